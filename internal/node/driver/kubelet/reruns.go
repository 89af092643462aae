//go:build linux

package kubelet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
)

// containerd can lose the code of a container that exits while it is down, and the kubelet takes that for a failure. So where no
// success is to be restarted, the gate notes which life of the runtime answers for each run, and lets no later life restart it.

const (
	runPrefix = "run-"        // With a container's name, a link to the life of the runtime that answers for its last run.
	lostFile  = "lost-result" // A link to the name of a container whose result is lost.
)

// Runs is the runs of one of a pod's containers, as one life of the runtime sees them.
type Runs struct {
	gate       *Gate
	name, life string
}

// Runs is for a container that must not run again once it has succeeded.
func (g *Gate) Runs(name, runtimesLife string) Runs { return Runs{g, name, runtimesLife} }

func (r Runs) link() string { return r.gate.folder.Path(runPrefix + filepath.Base(r.name)) }

// Know notes that this runtime has started a run, or seen it exit.
func (r Runs) Know() error { return renameio.Symlink(r.life, r.link()) }

// Failed notes that any runtime may restart the container.
func (r Runs) Failed() error { return os.RemoveAll(r.link()) }

// MayFollow says whether there may be another run. If the last may have succeeded unseen, it has the agent or the keeper end the pod.
func (r Runs) MayFollow() error {
	switch life, err := os.Readlink(r.link()); {
	case life == r.life, errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return errors.Join(errors.New(killMessage(lostResult(r.name))), renameio.Symlink(r.name, r.gate.folder.Path(lostFile)))
}

func lostResult(name string) container.End {
	return container.End{Reason: container.NodeFault, Detail: fmt.Sprintf("container %s has no result, since the runtime restarted at its exit; it may have succeeded", name)}
}

func (p *pod) killIfResultLost() {
	if name, err := os.Readlink(p.Folder.Path(lostFile)); err == nil {
		p.Kill(lostResult(name))
	}
}

// Run is a run of a container that must not run again once it has succeeded.
type Run struct {
	ID     string // The runtime's.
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
			run := Run{ID: stem[strings.LastIndex(stem, "-")+1:], scope: g.Group.Child(name)}
			var c runtimeContainer
			if !isScope || rundir.ReadJSON(g.containerFile(run.ID), &c, &c.Version) != nil {
				continue
			}
			if _, err := os.Lstat(g.Runs(c.Name, "").link()); err == nil && c.PID != 0 {
				run.pid, run.logDir = c.PID, filepath.Join(proc.HostRoot, sandbox.LogDir, c.Name)
				all = append(all, run)
			}
		}
	}
	return all
}

// Accompany moves a process into the run's scope. After an error the caller must kill it, since systemd may have given the scope up.
// Otherwise it must call leave once the runtime is back, which completes the log of a run that has exited meanwhile.
func (r Run) Accompany(pid int) (leave func() error, _ error) {
	shim, err := proc.ParentOf(r.pid)
	if err != nil {
		return nil, err
	}
	output, err := holdUnread(shim, r.ID)
	if err != nil {
		return nil, err
	}
	if err := r.join(pid); err != nil {
		output.close()
		return nil, err
	}
	return func() error {
		defer output.close()
		return output.finishLog(r.logDir)
	}, nil
}

func (r Run) join(pid int) error {
	if err := r.scope.Add(pid); err != nil {
		return err
	}
	inside, err := r.scope.Processes()
	if err == nil && !slices.Contains(inside, r.pid) {
		return errors.New("it has exited already")
	}
	return err
}
