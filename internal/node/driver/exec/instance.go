//go:build linux

package exec

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
)

// instance is a task in an agent. It implements [control.Instance].
type instance struct {
	*task
	d     *Driver
	image bool          // This agent starts it from one.
	tidy  chan struct{} // Closed once nothing of it is left but its end and its log. Nil if that was so when it was recovered.

	// Only the task's own goroutine changes these.
	start   func() (*cgroup.OOMWatch, error) // It holds the spec and its secrets, so it is dropped after its call.
	started func()
	seal    func() (output.Defect, error) // Its first call does the work.
	oom     *cgroup.OOMWatch
	usage   func() container.Usage
	unkept  error

	unstarted bool // Its start failed or was killed, before the command was let go.
}

// list takes on a task that has not ended.
func (d *Driver) list(t *task, log *output.Log, start func() (*cgroup.OOMWatch, error)) *instance {
	i := &instance{task: t, d: d, tidy: make(chan struct{}), start: start, started: d.starting.begin()}
	i.seal = sync.OnceValues(func() (output.Defect, error) { return d.seal(t, log) })
	i.usage = func() container.Usage { return container.Usage{} }
	d.byID[t.ID] = i
	return i
}

// listEnded takes on a task of which only the end is left.
func (d *Driver) listEnded(r record, end container.End) {
	r.Started = 1 // Another boot's clock means nothing; it is older than all that run.
	t := &task{record: r}
	t.Container = control.Ended(d.at.handle(&r), t, end)
	d.byID[r.ID] = &instance{task: t, d: d}
}

func (i *instance) Control() *control.Container { return i.Container }

func (i *instance) Run() {
	oom, err := i.start()
	i.oom, i.start, i.unstarted = oom, nil, err != nil
	if err != nil {
		i.fail(failedStart(err), err)
	} else if oom != nil {
		i.d.live.add(i.task, oom)
	}
	i.started()
	if err == nil {
		i.usage = i.d.countUsage(i.task)
		i.record.holdCarrier()
	}
	unkept := i.unlessKilled(i.keepOutput) // A disk or a store that hangs must not hold up a kill.
	undelivered := i.d.awaitDelivery(i.task)
	i.unkept = cmp.Or(unkept, undelivered)
}

// errNoExit is why nothing was kept of a container that did not end by itself.
var errNoExit = errors.New("its output was not kept")

// keepOutput waits for the command's end, and returns nil only once its output is on the disk and in the store. So no task
// succeeds whose result is lost.
func (i *instance) keepOutput() error {
	if i.waiter != nil {
		i.waiter.Wait()
	}
	if i.settled() || i.Doomed().Err() != nil || !i.exited() {
		return errNoExit
	}
	i.LiftDeadline()
	i.Emptied()
	if _, err := i.seal(); err != nil {
		return err
	}
	return i.d.upload(i.Doomed(), i.task)
}

func (i *instance) Notify(why container.End) error {
	if _, exited := i.status().ExitedAt(); exited {
		return nil
	}
	if err := i.Folder.SetMark(rundir.Warned, why); err != nil { // Without it, its exit would pass for its own.
		return err
	}
	go proc.SignalGroup(i.Group, cmp.Or(i.record.StopSignal, unix.SIGTERM), i.waiterPID())
	return nil
}

func (i *instance) Result() container.End {
	i.d.live.remove(i.task)
	e := i.gather()
	if err := e.nodesFailure(); err != nil {
		i.d.noteFailure(err, i.image)
	}
	end := e.decide()
	if (i.unstarted || e.Failure != sandbox.NoFailure) && end.Reason != container.FailedToStart {
		end.Cause = cmp.Or(end.Cause, container.CauseNeverBegan)
	}
	return i.settle(end)
}

// gather collects all the evidence of the task's end, and lets go of its network.
func (i *instance) gather() *evidence {
	e := i.evidence(i.oom)
	e.cutOff = i.d.release(i.task, e)
	e.unkept, e.lapsed = i.unkept, i.d.cfg.Lapsed(i.Started)
	if i.unkept == nil {
		e.defect, _ = i.seal() // It has returned, and with no error.
	}
	switch end := e.verdict(); { // A reclaim is neither, and so waits for no disk.
	case mayHaveFilledDisk(end):
		e.filledDisk = i.filledDisk()
	case isResult(end):
		e.leftMessage = i.d.leftMessage(i.task)
	}
	e.hasStore, e.hasCheckpoint, e.usage = i.d.cfg.Store != nil, i.record.Checkpoint != "", i.usage()
	return e
}

func (i *instance) Tidy(end container.End) {
	defer close(i.tidy)
	d, t := i.d, i.task
	announced := d.announceSave(t, end)
	d.noteLogs(end)
	kept := t.record
	kept.End = &end
	d.complain(rundir.CreateJSON(filepath.Join(d.cfg.ends(), string(t.ID)), kept))
	_, unsealed := i.seal()
	d.complain(unsealed)
	if unsealed != nil && end.Reason == container.Exited { // A part must not pass for the whole.
		d.logs.Remove(t.ID)
	}
	d.logs.NotePool(t.ID, kept.Pool)
	d.complain(d.saveCheckpoint(t, end, announced))
	d.complain(d.upload(context.Background(), t))
	var owedFor time.Duration
	if end.OutputOnNode && (len(kept.Outputs) > 0 || kept.Log == output.Whole) {
		owedFor = output.OwedFor
	}
	d.logs.Retire(t.ID, owedFor)
	t.AwaitCalm()
	d.removeScratch(t.ID) // First, or the group's removal would drop these files' names in long calls, and they would be read back.
	d.removals.enter()
	d.complain(t.Group.Remove())
	d.removals.leave()
}

// A node takes no work while it has more than mostSlowRemovals. On a busy node, batch can make files faster than the agent may delete them.
const slowRemoval, mostSlowRemovals = 5 * time.Second, 2

func (d *Driver) removeScratch(id container.ID) {
	slow := time.AfterFunc(slowRemoval, func() { d.slowRemovals.Add(1) })
	defer func() {
		if !slow.Stop() {
			d.slowRemovals.Add(-1)
		}
	}()
	dir, began := d.disk.Folder(id), time.Now()
	leave := func() bool { return d.closing.Load() && time.Since(began) > closeWithin } // The next agent goes on with it.
	if scratch.HasImage(dir) && d.cfg.Access.Images != nil {
		if err := d.cfg.Access.Images.Release(context.Background(), id); err != nil {
			// An empty folder stays, so that the next agent tries again.
			d.complain(errors.Join(err, d.disk.Remove(id, leave), os.MkdirAll(filepath.Join(dir, scratch.UpperDir), 0o700)))
			return
		}
	}
	d.complain(d.disk.Remove(id, leave))
}

func (i *instance) Forget() {
	d, t, doubted := i.d, i.task, i.doubted
	delete(d.byID, t.ID)
	d.work.Go(func() {
		if i.tidy != nil {
			<-i.tidy
		}
		_ = os.Remove(d.at.admitted(t.ID))       // After a boot there is none.
		_ = os.Remove(t.Folder.Path(recordFile)) // First, so that a crash never leaves a record with half its evidence.
		d.complain(os.RemoveAll(string(t.Folder)))
		d.complain(os.RemoveAll(filepath.Join(d.cfg.ends(), string(t.ID))))
		d.complain(d.discardCheckpoint(t, doubted))
	})
}
