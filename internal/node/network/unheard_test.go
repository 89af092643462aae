//go:build linux

package network

import (
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/egress"
	"sublet.example/sublet/internal/base/knownbug"
)

// writeToTheDead returns a task's connection, with a reply unread, on which the gateway has discarded a row.
func (r *rig) writeToTheDead() *net.TCPConn {
	task, server := r.call()
	r.send(server, acknowledged)
	abort(server)
	r.until("a row is discarded", func() bool {
		must(task.Write([]byte("row")))
		r.flows.mu.Lock()
		defer r.flows.mu.Unlock()
		return len(r.flows.byID) == 0 && r.flows.state == owing
	})
	return task
}

func (r *rig) awaitOutcome() (err error) {
	r.until("the outcome is known", func() (known bool) {
		known, err = must(r.flows.report.read()).outcome()
		return known && r.seated() == 0 && !errors.Is(err, errGatewayDied) // The holder of a report's lock sees none.
	})
	return err
}

func TestASlowSenderThatNeverReadsLearnsOfAReset(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		task := r.writeToTheDead()
		r.until("a write fails", func() bool {
			_, err := task.Write([]byte("row"))
			return err != nil
		})
	})
}

func TestDiscardedWritesAreNotReportedAsDeliveredIfTheirSenderNeverCameToTheReset(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		_ = r.writeToTheDead().Close()
		if err := r.awaitOutcome(); !errors.Is(err, errUnheard) {
			t.Errorf("the report says: %v", err)
		}
	})
}

func TestTheExitOfAWriterThatTookItsWholeReplyStands(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		task := r.writeToTheDead()
		must(io.ReadFull(task, make([]byte, acknowledged)))
		_ = task.Close()
		if err := r.awaitOutcome(); err != nil {
			t.Error(err)
		}
	})
}

// On the node's own network, this write fails.
func TestAWriteAfterItsServersResetFailsOrFailsItsTask(t *testing.T) {
	t.Parallel()
	for name, taken := range map[string]int{"the reply stays unread": 0, "the reply is then read": acknowledged} {
		t.Run(name, func(t *testing.T) {
			onBothPaths(t, func(t *testing.T, r *rig) {
				task, server := r.call()
				outer := r.outer()
				r.send(server, acknowledged)
				abort(server)
				r.until("the reset has reached the node", func() bool { return must(egress.Info(outer)).State == unix.BPF_TCP_CLOSE })
				_, refused := task.Write([]byte("row"))
				must(io.ReadFull(task, make([]byte, taken)))
				_ = task.Close()
				var broken error
				if refused == nil && r.awaitOutcome() == nil {
					broken = errors.New("the write succeeded, and so would the task")
				}
				knownbug.Shows(t, "write-after-a-reset-succeeds", "the write succeeded", broken)
			})
		})
	}
}

func TestAResetThatFollowsAServersEndReachesTheTaskBeforeItsNextWrite(t *testing.T) {
	t.Parallel()
	for name, provoke := range map[string]func(task, server *net.TCPConn){
		"a write draws it": func(task, server *net.TCPConn) { _, _ = server.Close(), must(task.Write([]byte("header"))) },
		"it comes unasked": func(_, server *net.TCPConn) { abort(server) },
	} {
		t.Run(name, func(t *testing.T) {
			onBothPaths(t, func(t *testing.T, r *rig) {
				task, server := r.call()
				r.send(server, 5)
				_ = server.CloseWrite()
				r.until("the task has the end", func() bool { return must(egress.Info(task)).State == unix.BPF_TCP_CLOSE_WAIT })
				provoke(task, server)
				r.until("the task has the reset", func() bool { return must(egress.Info(task)).State == unix.BPF_TCP_CLOSE })
				if _, err := task.Write([]byte("result")); !errors.Is(err, unix.EPIPE) {
					t.Errorf("its write gave %v", err)
				}
				r.expect(task, 5, nil)
				if err := r.awaitOutcome(); err != nil {
					t.Errorf("it was told, but the report says: %v", err)
				}
			})
		})
	}
}

// Over Ethernet this write fails, since it must wait for room. The reset can overtake a task's too, so it has many tries.
func TestALargeWriteToAServerThatHasClosedFailsOrFailsItsTask(t *testing.T) {
	onBothPaths(t, func(t *testing.T, r *rig) {
		var broken error
		for try := 0; try < 20 && broken == nil; try++ {
			task, server := r.call()
			_ = server.Close()
			r.until("the task has the end", func() bool { return must(egress.Info(task)).State == unix.BPF_TCP_CLOSE_WAIT })
			_, refused := task.Write(make([]byte, 300<<10))
			_ = task.Close()
			if r.awaitOutcome() == nil && refused == nil {
				broken = errors.New("the write succeeded, and so would the task")
			}
		}
		knownbug.Shows(t, "upload-to-a-dead-server-succeeds", "the write succeeded", broken)
	})
}

func TestAnUploadGoesOnAfterItsServersEnd(t *testing.T) {
	onBothPaths(t, func(_ *testing.T, r *rig) {
		task, server := r.call()
		_ = server.CloseWrite()
		r.expect(task, 0, nil)
		r.send(task, acknowledged)
		_ = task.Close()
		r.expect(server, acknowledged, nil)
		r.until("the seat is free", func() bool { return r.seated() == 0 })
	})
}
