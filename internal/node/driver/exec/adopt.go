//go:build linux

package exec

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
)

func (d *Driver) adoptRunning() error {
	if err := proc.WithholdFiles(); err != nil { // Waiters and holders outlive this process, and must not keep a lock that it was given.
		return err
	}
	if err := d.openDisk(); err != nil {
		return err
	}
	ids, err := rundir.ListIDs(d.at.containers())
	for _, id := range ids {
		t, err := adoptTask(d.at, id)
		switch {
		case errors.Is(err, fs.ErrNotExist): // Its agent died before it could run.
			if err := os.RemoveAll(string(d.at.folder(id))); err != nil {
				return err
			}
			continue
		case errors.Is(err, rundir.ErrDamaged):
			d.cfg.Log.Warn("a container's record is damaged; unless it had ended, it is killed and will be reported lost", "cause", err)
			d.complain(errors.Join(control.Destroy(d.at.group(id), d.at.Dying), os.RemoveAll(string(d.at.folder(id)))))
			continue
		case err != nil:
			return fmt.Errorf("adopting container %s: %w", id, err)
		}
		d.resume(t)
	}
	return err
}

// resume takes over from the agent that started a task, and kills it if it can no longer succeed.
func (d *Driver) resume(t *task) {
	oom, _ := t.Group.WatchOOM(d.oom) // Its group may be gone, and then its end is marked.
	t.SetAddresses(t.record.Addresses)
	if t.record.OwnNetwork {
		d.network.Adopt(t.Folder.Path(networkFile), t.waiter)
	}
	if t.record.Log == "" { // Nothing vouches for its output, and its memory may never have been bounded.
		t.failByNode(errors.New("it was started by a release before 0.3.0, whose containers this one can't adopt"))
	}
	log := d.logs.Begin(t.ID)
	if err := d.attach(t, log); err != nil && t.waiter != nil { // For one that has ended, seal says so.
		t.failByNode(err)
	}
	if !t.settled() {
		for _, err := range []error{d.checkScratch(t), log.Check()} {
			if err != nil {
				t.failByNode(err)
			}
		}
	}
	if t.waiter != nil { // Its holder may have been killed.
		if err := d.outliveAgent(t); err != nil {
			d.cfg.Log.Warn("a container would not outlive this agent", "container", t.ID, "cause", err)
		}
	}
	d.list(t, log, func() (*cgroup.OOMWatch, error) { return oom, nil })
}

// adoptEnded lists the ends that no agent had been told to forget when the machine last went down.
func (d *Driver) adoptEnded() error {
	ids, err := rundir.ListIDs(d.cfg.ends())
	for _, id := range ids {
		path := filepath.Join(d.cfg.ends(), string(id))
		switch kept, err := readRecord(path); {
		case d.byID[id] != nil:
		case errors.Is(err, rundir.ErrNewerFormat):
			return err
		case err != nil || kept.End == nil || kept.ID != id:
			d.cfg.Log.Warn("dropped a damaged end; its container will be reported lost", "file", path, "cause", err)
			d.complain(os.Remove(path))
		default:
			d.listEnded(kept, *kept.End)
		}
	}
	return err
}

// ReleaseOrphans ends the holders of containers whose folders have been removed.
func (l Layout) ReleaseOrphans() { output.ReleaseOrphans(l.RunDir, containersDir) }

// sweep kills and removes what no container accounts for, as after the loss of the run folder.
func (d *Driver) sweep() {
	d.work.Go(d.at.ReleaseOrphans)
	drafts, _ := filepath.Glob(filepath.Join(d.cfg.ends(), ".*")) // An agent died while it wrote these.
	for _, path := range drafts {
		if !strings.HasSuffix(path, fmt.Sprint(".", os.Getpid())) {
			d.complain(os.Remove(path))
		}
	}
	for _, name := range d.at.Batch.Children() {
		if d.cfg.Foreign != nil && d.cfg.Foreign(name) {
			continue
		}
		if id := container.ID(strings.TrimPrefix(name, groupPrefix)); d.byID[id] == nil {
			d.work.Go(func() { d.complain(control.Destroy(d.at.Batch.Leaf(name), d.at.Dying)) })
		}
	}
	for _, id := range d.disk.List() {
		if i := d.byID[id]; i == nil || i.tidy == nil {
			d.work.Go(func() { d.removeScratch(id) })
		}
	}
}
