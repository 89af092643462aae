//go:build linux

package exec

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/stdin"
	"sublet.example/sublet/mono"
)

// A container with a streamed input has the carrier of package stdin as its waiter's sandbox.InputFD. The waiter's death is the
// container's, so while a command can still succeed, its input is open. Its holder and the agent have the carrier too: the
// kernel closes a killed waiter's files before it kills the command, which would see an end of input for that moment.

// WriteInput adds to a container's streamed standard input. Any goroutine may call it, but only one for each container.
func (d *Driver) WriteInput(chunk *link.InputChunk) link.InputAck {
	var of record
	switch err := rundir.ReadJSON(d.at.folder(chunk.ID).Path(recordFile), &of, &of.Version); {
	case errors.Is(err, fs.ErrNotExist): // It is still starting, or the ledger has its end and will say so.
		return link.InputAck{Full: true}
	case err != nil:
		return link.InputAck{Error: err.Error()}
	case !of.StreamStdin:
		return link.InputAck{Error: "the container's spec has no stream_stdin", Refused: true}
	}
	ack := link.InputAck{Closed: true}
	err := of.withCarrier(func(carrier int) (err error) {
		ack, err = stdin.Write(carrier, chunk)
		return err
	})
	if err != nil { // kernel.yama.ptrace_scope=3 forbids even root to reach the carrier.
		return link.InputAck{Error: err.Error(), Refused: errors.Is(err, unix.EPERM)}
	}
	return ack
}

// openCarrier returns nil if the waiter has gone. Otherwise the caller must close both.
func (r *record) openCarrier() (waiter *proc.Process, carrier int, _ error) {
	waiter, err := proc.Find(r.PID, r.Birth)
	if waiter == nil {
		return nil, -1, err
	}
	carrier, err = waiter.CopyFD(sandbox.InputFD)
	if err == nil {
		return waiter, carrier, nil
	}
	waiter.Close()
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EBADF) { // It is exiting.
		return nil, -1, nil
	}
	return nil, -1, err
}

// withCarrier calls use, unless the waiter has gone.
func (r *record) withCarrier(use func(carrier int) error) error {
	waiter, carrier, err := r.openCarrier()
	if waiter == nil {
		return err
	}
	defer waiter.Close()
	defer unix.Close(carrier)
	return use(carrier)
}

// holdCarrier keeps a streamed input open until all of the container's processes are gone, in case its holder is killed.
func (r *record) holdCarrier() {
	if !r.StreamStdin {
		return
	}
	if waiter, carrier, _ := r.openCarrier(); waiter != nil { // WriteInput reports any error.
		go func() {
			defer waiter.Close()
			defer unix.Close(carrier)
			waiter.Wait()
		}()
	}
}

// endAbandoned kills the containers that would wait for their input for ever.
func (d *Driver) endAbandoned(ctx context.Context) {
	var watches map[*task]stdin.Watch
	tick.Every(ctx, stdin.LookEvery, func() {
		next := map[*task]stdin.Watch{}
		for t := range d.live.all() {
			if !t.record.StreamStdin {
				continue
			}
			_ = t.record.withCarrier(func(carrier int) error { // One that can't be looked at starts its wait afresh.
				watch, now := watches[t], mono.Now()
				neglect, err := stdin.Neglect(carrier, now)
				if watch.Abandoned(now, neglect, t.State().CPU) {
					t.Kill(container.End{
						Reason: container.PastDeadline, Cause: container.CauseInputAbandoned,
						Detail: fmt.Sprintf("it sat idle for %v with its standard input open, and whatever wrote that has gone", stdin.AbandonedAfter),
					})
				}
				next[t] = watch
				return err
			})
		}
		watches = next
	})
}
