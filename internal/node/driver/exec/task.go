//go:build linux

package exec

import (
	"cmp"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/sandbox"
)

// task is one container, in an agent or a keeper. It implements [control.Processes].
type task struct {
	*control.Container
	record record        // Only its own goroutine changes it, and only until it has started.
	waiter *proc.Process // The same. Nil if none was started, or it had gone when the task was adopted.

	failure atomic.Pointer[failure]     // The first.
	filled  atomic.Pointer[func() bool] // See [Driver.NoteShortage].

	noLeftoversAt time.Duration // Its CPU time. Only [Driver.endLeftovers] touches it.

	looking atomic.Bool   // Whoever sets it may touch leftFor.
	leftFor time.Duration // How long the processes that its command left behind have had.

	wholeAt atomic.Pointer[time.Time] // By then it had lost no process to the kernel's killer. Nil if no such time is known.
	clock   *wallClock                // That of its files.

	doubted bool // See [Driver.Doubt].
}

func (l Layout) handle(r *record) control.Handle {
	return control.Handle{
		ID: r.ID, Parent: l.Batch, Group: l.group(r.ID), Folder: l.folder(r.ID),
		Request: r.Request, CPULimit: r.CPULimit, Priority: r.Priority, Notice: r.Notice, Patience: r.Patience, Started: r.Started,
	}
}

func newTask(at Layout, r record) *task {
	t := &task{record: r, clock: machineClock}
	t.Container = control.New(at.handle(&r), t)
	return t
}

// adoptTask returns the task that a run folder describes. It may block.
func adoptTask(at Layout, id container.ID) (*task, error) {
	r, err := readRecord(at.folder(id).Path(recordFile))
	if err != nil {
		return nil, err
	}
	waiter, err := proc.Find(r.PID, r.Birth)
	if err != nil {
		return nil, err
	}
	t := &task{record: r, waiter: waiter, clock: machineClock}
	t.Container = control.Adopt(at.handle(&r), t, r.PID, r.deadline())
	return t, nil
}

func (t *task) status() sandbox.Status { return sandbox.Status(t.Folder) }

func (t *task) Spawned() bool       { return t.waiter != nil }
func (t *task) Launching() bool     { return t.status().Launching() }
func (t *task) CommandExited() bool { return t.status().CommandExited() }

// Stop kills the waiter. That is the first process of a PID namespace, so the kernel kills the rest, in parallel, and it exits only after them.
func (t *task) Stop() { t.waiter.Signal(unix.SIGKILL) }

func (t *task) Wait() {
	t.waiter.Wait()
	t.waiter.Close()
}

// waiterPID is zero until the command may have begun.
func (t *task) waiterPID() int {
	pid, _ := t.Init()
	return pid
}

// failure is a kill, and the error for which it was asked. An end has only the text of that.
type failure struct {
	why container.End
	err error
}

// fail kills the task, and keeps the error as evidence.
func (t *task) fail(why container.End, err error) {
	t.failure.CompareAndSwap(nil, &failure{why, err})
	t.Kill(why)
}

func (t *task) failByNode(err error) { t.fail(nodeFault(err), err) }

// unlessKilled runs a step that may hang with the disk. A kill leaves it behind, so it must change nothing in the task.
func (t *task) unlessKilled(step func() error) error {
	done := make(chan error, 1)
	go func() { done <- step() }()
	select {
	case err := <-done:
		return err
	case <-t.Doomed().Done():
		return t.Doomed().Err()
	}
}

// settled reports whether an agent has fixed the task's end.
func (t *task) settled() bool {
	_, ok := t.Folder.Mark(rundir.Ended)
	return ok
}

// settle fixes the task's end, unless an earlier agent has, and returns the one that stands.
func (t *task) settle(end container.End) container.End {
	_ = t.Folder.SetMark(rundir.Ended, end) // It fails for one that never had a folder, and that no later agent will find.
	if m, ok := t.Folder.Mark(rundir.Ended); ok {
		return m.End
	}
	return end
}

// folderEvidence returns what the run folder says of the task's end.
func (t *task) folderEvidence() *evidence {
	e := &evidence{Outcome: t.status().Outcome(), request: t.record.Request.Memory, mayOutgrow: t.record.MayOutgrow, leftovers: t.killedLeftovers()}
	if m, ok := t.Folder.Mark(rundir.Warned); ok {
		e.warned = &m.End
	}
	if m, ok := t.Folder.Mark(rundir.Killed); ok {
		e.killed = &m.End
	}
	return e
}

// exited reports whether the command has ended by itself, as far as the run folder shows.
func (t *task) exited() bool { return t.folderEvidence().endedByItself() }

// evidence adds what the kernel and this process know. The task's processes must be gone, and its cgroup still there. It closes oom, which may be nil.
func (t *task) evidence(oom *cgroup.OOMWatch) *evidence {
	e := t.folderEvidence()
	if why := t.State().End; e.killed == nil && t.Doomed().Err() != nil && why.Reason != 0 {
		e.killed = &why // It had no process left to kill, or its mark could not be written.
	}
	if f := t.failure.Load(); f != nil && e.killed != nil && *e.killed == f.why { // Or else another kill came first.
		e.killedFor = f.err
	}
	switch {
	case t.Group.RefusedPIDFromAbove(t.Parent):
		e.pids = refusedPID
	case t.Parent.TimesAtPIDCap() > t.record.PIDsRefused:
		e.pids = maybeRefusedPID
	}
	oom = cmp.Or(oom, t.Group.CountOOM())
	defer oom.Close()
	e.oom = t.Explain(oom.Outcome())
	return e
}
