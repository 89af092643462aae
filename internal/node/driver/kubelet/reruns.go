//go:build linux

package kubelet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/rundir"
)

// containerd can lose the code of a container that exits while it is down, and the kubelet takes that for a failure. So where no
// success is to be restarted, the gate notes which life of the runtime answers for each run. A later life may restart it only once
// the pod's status shows that it truly failed.

// runPrefix, with a container's name, is a link to the life of the runtime that answers for its last run.
const runPrefix = "run-"

// waitsEvery paces judgeWaits. A kubelet shows a refusal for some seconds, and then its own pause.
const waitsEvery = time.Second

// Wait is what a pod's status says of a container that the kubelet has yet to start.
type Wait struct {
	Container, Why string
	FailedID       string // The runtime's for its last try, if that has an exit code of its own which is not 0.
}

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

// has reports whether the gate let a container start.
func (r Runs) has(id string) bool {
	var c runtimeContainer
	return rundir.ReadJSON(r.gate.containerFile(id), &c, &c.Version) == nil && c.PID != 0
}

// Stopped takes the runtime's word of an exit. The runtime also says that of a container which the gate has refused, and which is no run.
func (r Runs) Stopped(id string, code int32) error {
	switch {
	case !r.has(id):
		return nil
	case code != 0:
		return r.Failed()
	}
	return r.Know()
}

// MayFollow says whether there may be another run yet. The kubelet shows a refusal beside the last run's end, for the agent to judge.
func (r Runs) MayFollow() error {
	switch life, err := os.Readlink(r.link()); {
	case life == r.life, errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	default:
		return errors.New(inDoubt(life))
	}
}

// inDoubt names the life, so that a status from an earlier outage says nothing of this one.
func inDoubt(life string) string {
	return fmt.Sprintf("%sthe restart waits for the last run's result, since that run's runtime (%s) is gone", lentpod.KillMarker, life)
}

// judgeWaits answers the gate's refusals. It lets a container that failed be restarted, and ends the pod of one that may have succeeded.
func (i *instance) judgeWaits() {
	for _, wait := range i.d.cfg.Kubernetes.Waits(i.record.UID) {
		runs := i.d.cfg.gate(&i.record).Runs(wait.Container, "")
		switch life, err := os.Readlink(runs.link()); {
		case err != nil || !strings.Contains(wait.Why, inDoubt(life)):
		case runs.has(wait.FailedID): // A start that met the latch fails too, and hides the run before it.
			_ = runs.Failed() // The next call tries again.
		default:
			i.failWithNoResult(fmt.Errorf("container %s has no result, since the runtime restarted at its exit; it may have succeeded", wait.Container))
		}
	}
}
