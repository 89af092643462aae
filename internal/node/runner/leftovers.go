//go:build linux

package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/proc"
)

// A command may exit while a process that it started still has its output in hand, as after `exec > >(tee log)`. Nothing that
// can be seen from outside tells such a process from one that is idle. So the waiter gives no exit code until every process is
// gone, and exit 0 stands only if each went by itself, or had detached itself from the command as a daemon does.

const (
	leftoverLook = 250 * time.Millisecond
	// leftoverGrace is how long daemons may stay, and leftoverLimit how long any other process may.
	leftoverGrace, leftoverLimit = 5 * time.Second, time.Minute
	// heldUpSlowing is how much longer both are while the container waits for CPU.
	heldUpSlowing = 10
	readsAtOnce   = 20
)

var (
	errAttached    = errors.New("a process running")
	errAwake       = errors.New("a daemon at work")
	errHoldsOutput = errors.New("a daemon that has its standard output or error, or a named output, open")
	errOwesOutput  = errors.New("a daemon that may yet write a named output")
)

func (r *Runner) endLeftovers(ctx context.Context) {
	tick.Every(ctx, leftoverLook, func() {
		for t := range r.live.all() {
			if code := t.folder.text(leftFile); code != "" && t.folder.running() && t.looking.CompareAndSwap(false, true) {
				go func() { // A look at a throttled process may wait for long.
					defer t.looking.Store(false)
					t.lookAtLeftovers(&r.turns.censuses.reads, code == "0")
				}()
			}
		}
	})
}

func (t *task) lookAtLeftovers(reads *proc.Budget, succeeded bool) {
	t.liftDeadline()
	if t.record.KillLeftovers {
		if t.leftFor += leftoverLook; t.leftFor > leftoverLook { // Until they are gone, a kill would still fail it.
			proc.SignalGroup(t.group, unix.SIGKILL, t.waiterPID())
		}
		return
	}
	if t.heldUp.Load() {
		t.leftFor += leftoverLook / heldUpSlowing
	} else {
		t.leftFor += leftoverLook
	}
	if t.leftFor < leftoverGrace {
		return
	}
	look := leftoverLooker{task: t, reads: reads}
	switch daemons, other := look.daemons(); {
	case other == nil && t.leftFor < 2*leftoverLimit: // A daemon may fork faster than it is killed.
		t.endedSessions = look.sessions
		proc.SignalSome(t.group, unix.SIGKILL, func(pid int) bool { return slices.Contains(daemons, pid) && look.isDetached(pid) })
	case t.leftFor < leftoverLimit:
		t.leftFor += proc.ReadTime(look.files) // So long looks are few.
	case succeeded:
		t.kill(container.End{Reason: container.OverDisk, Detail: fmt.Sprintf(
			"its command exited and left %v, so its output may not be whole; have the command wait for that, or kill it", cmp.Or(other, errAwake))})
	default:
		proc.SignalGroup(t.group, unix.SIGKILL, t.waiterPID())
	}
}

// leftoverLooker is one look at what a command has left behind.
type leftoverLooker struct {
	*task
	reads    *proc.Budget
	files    int          // Read so far.
	sessions map[int]bool // Those that may be a daemon's, by their leaders.
}

// isDetached reports whether a process is in a session whose leader has outlived the command. One whose leader has exited by
// itself may have been made for the command, or for a script that it ran.
func (l *leftoverLooker) isDetached(pid int) bool {
	session, err := unix.Getsid(pid)
	return err == nil && l.sessions[session]
}

func (l *leftoverLooker) pay() {
	if l.files++; l.files%readsAtOnce == 0 {
		l.reads.Await(readsAtOnce)
	}
}

// daemons returns the processes that are left if all are daemons, and otherwise what else there is, which may need them.
func (l *leftoverLooker) daemons() (daemons []int, _ error) {
	pids, err := l.group.Processes()
	if err != nil {
		return nil, errAttached
	}
	l.sessions = map[int]bool{}
	maps.Copy(l.sessions, l.endedSessions)
	for _, pid := range pids {
		if session, _ := unix.Getsid(pid); session == pid && pid != l.waiterPID() { // One that has gone leads none.
			l.sessions[pid] = true
		}
	}
	for _, pid := range pids {
		if l.isDetached(pid) {
			daemons = append(daemons, pid)
		} else if status, there := proc.ReadStatus(pid); there && !status.Root { // Only the waiter and its sleep are root's.
			return nil, errAttached
		}
	}
	for _, pid := range daemons {
		if err := l.checkDaemon(pid); err != nil && l.isDetached(pid) {
			return nil, err
		}
	}
	return daemons, nil
}

func (l *leftoverLooker) checkDaemon(pid int) error {
	l.pay()
	if status, _ := proc.ReadStatus(pid); status.State != proc.Sleeping { // Nor can the files be listed once its first thread has exited.
		return errAwake
	}
	var outputs []proc.Inode
	for _, name := range []string{outputFile, stderrFile} {
		if stream, err := proc.InodeOf(l.folder.path(name)); err == nil {
			outputs = append(outputs, stream)
		} else if !proc.IsGone(err) {
			return errHoldsOutput
		}
	}
	for _, inScratch := range l.record.Outputs {
		l.pay()
		file, err := proc.StatxAs(pid, asSeen(inScratch, l.record.Checkpoint))
		if err != nil {
			return errOwesOutput
		}
		outputs = append(outputs, proc.InodeInStatx(file))
	}
	for file, err := range proc.HeldFiles(pid, len(l.record.Outputs) > 0) {
		if l.pay(); err != nil || slices.Contains(outputs, proc.InodeInStatx(file)) {
			return errHoldsOutput
		}
	}
	return nil
}
