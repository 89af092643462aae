//go:build linux

package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
)

func (r *Runner) adoptRunning() error {
	if err := proc.WithholdFiles(); err != nil { // Waiters and holders outlive this process, and must not keep a lock that it was given.
		return err
	}
	if err := r.openDisk(); err != nil {
		return err
	}
	ids, err := listIDs(r.at.containers())
	var begin []func()
	for _, id := range ids {
		t, waiter, err := r.adopt(id)
		switch {
		case errors.Is(err, fs.ErrNotExist): // Its agent died before it could run.
			if err := os.RemoveAll(string(r.at.folder(id))); err != nil {
				return err
			}
			continue
		case errors.Is(err, errDamaged):
			r.cfg.Log.Warn("a container's record is damaged; unless it had ended, it is killed and will be reported lost", "cause", err)
			r.complain(errors.Join(Destroy(r.at.group(id), r.at.Dying), os.RemoveAll(string(r.at.folder(id)))))
			continue
		case err != nil:
			return fmt.Errorf("adopting container %s: %w", id, err)
		}
		_ = t.openMeter()                 // The group of a container that has ended may be gone.
		oom, _ := t.group.WatchOOM(r.oom) // Its group may be gone, and then its end is marked.
		if t.record.OwnNetwork {
			r.network.Adopt(t.folder.path(networkFile), waiter)
		}
		if t.record.Log == "" { // Nothing vouches for its output, and its memory may never have been bounded.
			t.kill(container.End{Reason: container.NodeFault, Detail: "it was started by a release before 0.3.0, whose containers this one can't adopt"})
		}
		log := r.logs.Begin(id)
		if err := r.attach(t, log); err != nil && waiter != nil { // For one that has ended, seal says so.
			t.kill(nodeFault(err))
		}
		if !t.settled() {
			if err := inOrder(func() error { return r.checkScratch(t) }, log.Check); err != nil {
				t.kill(nodeFault(err))
			}
		}
		if waiter != nil { // Its own may have been killed.
			if err := errors.Join(t.folder.pipes().StartHolder(), r.disk.StartStamper()); err != nil {
				r.cfg.Log.Warn("a container would not outlive this agent", "container", id, "cause", err)
			}
		}
		begin = append(begin, func() {
			r.supervise(t, log, false, func() (*proc.Process, *cgroup.OOMWatch, error) { return waiter, oom, nil })
		})
	}
	for _, supervise := range begin { // None may end until all are known, or it would pass for the last.
		supervise()
	}
	return err
}

// adoptEnded lists the ends that no agent had been told to forget when the machine last went down.
func (r *Runner) adoptEnded() error {
	ids, err := listIDs(r.cfg.ends())
	for _, id := range ids {
		path := filepath.Join(r.cfg.ends(), string(id))
		switch kept, err := readRecord(path); {
		case r.byID[id] != nil:
		case errors.Is(err, errNewerFormat):
			return err
		case err != nil || kept.End == nil || kept.ID != id:
			r.cfg.Log.Warn("dropped a damaged end; its container will be reported lost", "file", path, "cause", err)
			r.complain(os.Remove(path))
		default:
			kept.Started = 1 // Another boot's clock means nothing; it is older than all that run.
			t := newTask(r.at, kept)
			t.finish(*kept.End)
			r.add(t)
		}
	}
	return err
}

// ReleaseOrphans ends the holders of containers whose folders have been removed.
func (l Layout) ReleaseOrphans() { output.ReleaseOrphans(l.RunDir, containersDir) }

// sweep kills and removes what no container accounts for, as after the loss of the run folder.
func (r *Runner) sweep() {
	r.work.Go(r.at.ReleaseOrphans)
	drafts, _ := filepath.Glob(filepath.Join(r.cfg.ends(), ".*")) // An agent died while it wrote these.
	for _, path := range drafts {
		if !strings.HasSuffix(path, fmt.Sprint(".", os.Getpid())) {
			r.complain(os.Remove(path))
		}
	}
	for _, name := range r.at.Batch.Children() {
		if id := container.ID(strings.TrimPrefix(name, groupPrefix)); r.byID[id] == nil {
			r.work.Go(func() { r.complain(Destroy(r.at.Batch.Leaf(name), r.at.Dying)) })
		}
	}
	ids, _ := listIDs(r.cfg.scratch("")) // Open has just made the folder.
	for _, id := range ids {
		if t := r.byID[id]; t == nil || r.tidied[t] == nil {
			r.work.Go(func() { r.removeScratch(id) })
		}
	}
}
