//go:build linux

package kubelet

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
)

// Run is a run of one of a lent pod's containers.
type Run struct {
	ID string // The runtime's.
	// SharesPIDs says that it has no PID namespace of its own. Its shim then kills all that is in its scope, once, at its exit.
	SharesPIDs bool

	gate   *Gate
	scope  cgroup.Group
	pid    int // Of its first process.
	logDir string
}

// Running returns the runs that are in scopes of systemd's. runc stops a scope, with all that is in it, as it removes the container.
// With the cgroupfs driver, a stray process would make that removal fail.
func (l Layout) Running() (all []Run) {
	ids, _ := rundir.ListIDs(l.pods()) // What can't be read is left to [Runs.MayFollow].
	for _, id := range ids {
		r, err := l.readRecord(id)
		if err != nil {
			continue
		}
		g := l.gate(&r)
		var sandbox Sandbox
		if rundir.ReadJSON(g.folder.Path(sandboxFile), &sandbox, &sandbox.Version) != nil {
			continue
		}
		for _, name := range g.Group.Children() {
			stem, isScope := strings.CutSuffix(name, ".scope") // PREFIX-ID
			run := Run{ID: stem[strings.LastIndex(stem, "-")+1:], gate: g, scope: g.Group.Child(name)}
			var c runtimeContainer
			if !isScope || rundir.ReadJSON(g.containerFile(run.ID), &c, &c.Version) != nil {
				continue
			}
			if leads, err := proc.LeadsPIDNamespace(c.PID); err == nil {
				run.SharesPIDs, run.pid, run.logDir = !leads, c.PID, filepath.Join(sandbox.LogDir, c.Name)
				all = append(all, run)
			}
		}
	}
	return all
}

// HoldOutput keeps what the run writes while the runtime is away. The caller must call release once that is back, which completes the
// log of a run that has exited meanwhile.
func (r Run) HoldOutput() (release func() error, _ error) {
	shim, err := proc.ParentOf(r.pid)
	if err != nil {
		return nil, err
	}
	output, err := holdUnread(shim, r.ID)
	if err != nil {
		return nil, err
	}
	return func() error {
		defer output.close()
		return output.finishLog(proc.OnHost(r.logDir))
	}, nil
}

// Join moves a placeholder into the run's scope. After an error the caller must kill it, since systemd may have given the scope up.
func (r Run) Join(pid int) error {
	if err := r.seat(pid); err != nil {
		return err
	}
	inside, err := r.scope.Processes()
	if err == nil && !slices.Contains(inside, r.pid) {
		return errors.New("it has exited already")
	}
	return err
}

// Rejoin is Join for a run that shares its PIDs, and has exited. It needs no scope of systemd's, since runc itself kills what such a
// container leaves. systemd removes the emptied cgroup once, which may be at any point in this.
func (r Run) Rejoin(pid int) (err error) {
	if err := r.gate.Ended(); err != nil && !r.gate.folder.Has(finishedFile) {
		return err
	}
	for range 2 {
		if err = r.scope.Make(); err == nil {
			err = r.seat(pid)
		}
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ENODEV) {
			break
		}
	}
	return err
}

// seat puts a placeholder in a group of its own beneath the scope, where the runtime counts it and a kill can spare it.
func (r Run) seat(pid int) error {
	seat := r.scope.Child(cgroup.Bystanders)
	if err := seat.Make(); err != nil {
		return err
	}
	return seat.Add(pid)
}

// hasPlaceholders reports whether the exit code of any container in a pod's cgroup depends on one.
func hasPlaceholders(pod cgroup.Group) bool {
	return slices.ContainsFunc(pod.Children(), func(scope string) bool { return pod.Child(scope).Child(cgroup.Bystanders).Populated() })
}

// hasMoreThanPlaceholders is [cgroup.Group.Populated] for the pod's own processes. Beside a placeholder it misses one that has begun to exit.
func hasMoreThanPlaceholders(pod cgroup.Group) bool {
	if !hasPlaceholders(pod) {
		return pod.Populated()
	}
	own, _ := pod.Processes() // A group that is gone has none.
	return len(own) > 0
}

func killAllButPlaceholders(pod cgroup.Group) error {
	if !hasPlaceholders(pod) {
		return pod.Kill()
	}
	proc.Halt(pod, unix.SIGKILL, 0)
	return nil
}
