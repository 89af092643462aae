//go:build linux

package exec

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/mono"
)

// newRecord returns what a spec says of a container. After an error, that is only good for its end.
func newRecord(id container.ID, spec *container.Spec) (record, error) {
	limit, err := cpuLimitOf(spec)
	first := record{
		Version: rundir.Version, ID: id, Request: spec.Request, CPULimit: limit, Priority: spec.Priority,
		Notice: spec.Notice, Deadline: spec.Deadline, Patience: spec.Patience, Started: mono.Now(), Bounded: true, Joinable: true, Log: output.Whole,
		KillLeftovers: spec.Labels[container.LeftoversLabel] == container.LeftoversKilled,
	}
	if spec.Labels[container.LogLabel] == container.LogTail {
		first.Log = output.Tail
	}
	return first, err
}

// cpuLimitOf returns zero for a spec with no limit.
func cpuLimitOf(spec *container.Spec) (grant.MilliCPU, error) {
	text, ok := spec.Labels[container.CPULimitLabel]
	if !ok {
		return 0, nil
	}
	millis, err := strconv.ParseUint(text, 10, 31)
	if limit := grant.MilliCPU(millis); err == nil && limit >= spec.Request.CPU {
		return max(limit, cgroup.LeastCPU), nil
	}
	return 0, fmt.Errorf("the label %s must be a number of millicores, and no less than the request", container.CPULimitLabel)
}

// start runs a container. After an error the command has not been let go, though the task may have a waiter and an OOM watch.
func (d *Driver) start(t *task, log *output.Log, spec *container.Spec, user sandbox.User) (*cgroup.OOMWatch, error) {
	if err := d.makeScratch(t); err != nil {
		return nil, err
	}
	p, err := d.plan(t, spec, user)
	if err != nil {
		return nil, err
	}
	oom, err := d.letGo(t, log, p)
	return oom, sandbox.NodeFault(err)
}

// letGo confines a launcher and gives it its plan. Nothing in a spec can make it fail.
func (d *Driver) letGo(t *task, log *output.Log, p *sandbox.Plan) (*cgroup.OOMWatch, error) {
	d.starts.enter()
	defer d.starts.leave()
	d.killIfLapsed(t)
	if err := t.Doomed().Err(); err != nil { // The reason for its kill stands.
		return nil, err
	}
	if err := t.Confine(d.cfg.PIDs); err != nil {
		return nil, err
	}
	oom, err := t.Group.WatchOOM(d.oom)
	if err != nil {
		return nil, err
	}
	w, err := d.launcher.Prepare(t.ID, t.Folder, p)
	if err != nil {
		return oom, err
	}
	if err := d.spawn(t, log, w); err != nil {
		w.Abort()
		return oom, err
	}
	if err := t.unlessKilled(func() error { return d.disk.Show(t.ID, w.PID, w.Birth) }); err != nil {
		w.Abort()
		return oom, err
	}
	d.killIfLapsed(t)
	if !t.Begin(w.PID, t.record.deadline()) {
		w.Abort()
		return oom, nil
	}
	planned := d.starting.begin()
	go func() {
		defer planned()
		w.LetGo()
	}()
	return oom, nil
}

// spawn starts the waiter, and writes the record by which a later agent or a keeper finds it.
func (d *Driver) spawn(t *task, log *output.Log, w *sandbox.Waiter) error {
	defer w.CloseFiles()
	if log != nil { // A probe has none.
		if err := d.attach(t, log); err != nil {
			return err
		}
		if err := d.outliveAgent(t, w.Input...); err != nil {
			return err
		}
	}
	waiter, err := d.network.Enclose(t.Folder.Path(networkFile), func() (*proc.Process, error) { return w.Start(t.Group, t.Parent) })
	if err != nil {
		return err
	}
	t.waiter, t.record.PID, t.record.Birth = waiter, w.PID, w.Birth
	t.record.PIDsRefused = d.at.Batch.TimesAtPIDCap()
	t.record.Began, t.record.OwnNetwork = mono.Now(), d.cfg.Network != nil
	return rundir.CreateJSON(t.Folder.Path(recordFile), t.record)
}

// outliveAgent starts the processes that keep a task's streams open and its disk watched while no agent runs.
func (d *Driver) outliveAgent(t *task, input ...*os.File) error {
	return errors.Join(t.pipes().StartHolder(input...), d.disk.StartDiskWatchdog())
}

func (d *Driver) killIfLapsed(t *task) {
	if err := d.cfg.MayStart(t.Started); err != nil {
		t.Kill(container.End{Reason: container.LeaseExpired, Detail: err.Error()})
	}
}
