//go:build linux

package exec

import (
	"context"
	"errors"
	"os"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/sandbox"
)

var _ host.Execer = (*Driver)(nil)

// running returns a task whose own command runs.
func (d *Driver) running(id container.ID) (*task, error) {
	for t := range d.live.all() {
		switch {
		case t.ID != id:
		case t.CommandExited() || t.Doomed().Err() != nil:
			return nil, errors.New("the container's command has ended")
		case !t.Launching():
			return t, nil
		}
	}
	if _, err := os.Stat(d.at.admitted(id)); err == nil {
		return nil, host.ErrNotReady
	}
	return nil, errors.New("the agent does not run this container itself; for a pod under a kubelet, use kubectl exec")
}

// CheckExec implements [host.Execer].
func (d *Driver) CheckExec(id container.ID) error {
	t, err := d.running(id)
	if err == nil && !t.record.Joinable {
		return errors.New("an agent of 0.3.0 started the container, so nothing else can run in it")
	}
	return err
}

// Exec implements [host.Execer].
func (d *Driver) Exec(id container.ID, command host.ExecCommand) (*host.ExecProcess, error) {
	t, err := d.running(id)
	if err != nil {
		return nil, err
	}
	warned := t.Folder.Has(string(rundir.Warned))
	ctx, kill := context.WithCancel(context.Background())
	process, err := d.launcher.Join(ctx, &sandbox.Running{
		Waiter: t.waiter, PID: t.record.PID, Scratch: d.disk.Folder(id), Status: t.status(), UID: t.record.UID, Group: t.Group, Parent: t.Parent,
	}, command)
	if err != nil {
		kill()
		return nil, err
	}
	go tick.Every(ctx, leftoverLook, func() { // The container's end must not wait for it.
		if t.CommandExited() {
			kill()
		}
	})
	wait, closeStreams := process.Wait, process.Close
	process.Wait = func() (int32, error) {
		code, err := wait()
		return t.execCode(code, warned), err
	}
	process.Close = func() {
		kill()
		closeStreams()
	}
	return process, nil
}

// execCode is what an exec that has just exited may report. Its own code may only be what it made of a child that was killed or warned with the container.
func (t *task) execCode(own int32, warnedBefore bool) int32 {
	switch e := t.folderEvidence(); {
	case e.killed != nil || t.Doomed().Err() != nil || t.mayHaveLostAProcess():
		if own != terminatedCode {
			return killedCode
		}
	case e.warned != nil && !warnedBefore && own == 0:
		return terminatedCode
	}
	return own
}
