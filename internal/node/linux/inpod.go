//go:build linux

package linux

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// An agent's pod may be restarted or deleted at any time, and the runtime then kills all that is in its cgroup. So such an agent starts
// the keeper outside the pod: in the machine's own mount namespace, and in a cgroup beside batch.

// abandonedAfter is how long such a keeper waits for another agent's pod, before it takes Sublet to be uninstalled. An upgrade pulls
// its image in that time.
const abandonedAfter = 5 * time.Minute

const keeperSuffix = "-keeper"

func (s Scope) keeperGroup() cgroup.Group { return s.Parent.Child(s.Name + keeperSuffix) }

// startKeeper starts a keeper's command.
func (cfg *Config) startKeeper(cmd *exec.Cmd) error {
	if !cfg.InPod {
		return cmd.Start()
	}
	const highestWeight = 100 * grant.Core
	group := cfg.Scope.keeperGroup()
	if err := errors.Join(group.Make(), group.SetWeight(highestWeight)); err != nil {
		return err
	}
	dir, err := os.Open(group.String())
	if err != nil {
		return err
	}
	defer dir.Close()
	cmd.Path, cmd.Args = fmt.Sprintf("/proc/%d/root%s", os.Getpid(), cmd.Path), append(cmd.Args, "--remove-after", abandonedAfter.String())
	for _, name := range cfg.StateFiles {
		cmd.Args = append(cmd.Args, "--state-file", name)
	}
	cmd.SysProcAttr.UseCgroupFD, cmd.SysProcAttr.CgroupFD = true, int(dir.Fd())
	return proc.StartOnHost(cmd)
}

// AwaitOtherAgent returns once no agent has a state folder. In an upgrade, the new pod is started before the old one is stopped, so that
// the pull of its image does not use up the lent pods' lease.
func AwaitOtherAgent(ctx context.Context, stateDir string) error {
	for ctx.Err() == nil {
		lock, err := lockDir(stateDir)
		if err == nil {
			return lock.Close()
		} else if !errors.Is(err, errLocked) { // Open makes the folder, or says what is wrong with it.
			break
		}
	}
	return ctx.Err()
}

// replaceInherited kills the keeper of an earlier pod, once this agent is stepping and so will start its own. Nothing else would upgrade it.
func (k *keeperWatch) replaceInherited(ctx context.Context, dir runDir) {
	if mono.Sleep(ctx, host.LongestHold) != nil { // Then no beat is the last agent's.
		return
	}
	for !dir.agentIsAwake() {
		if mono.Sleep(ctx, host.Step) != nil {
			return
		}
	}
	pid := k.holder()
	inherited, err := proc.Open(pid)
	if err != nil { // It has gone.
		return
	}
	defer inherited.Close()
	if k.holder() == pid && k.started.Load() == 0 {
		inherited.Signal(unix.SIGKILL)
	}
}

// removal is what a keeper does in place of an uninstall, which can run nothing on the nodes.
type removal struct {
	after      time.Duration // Zero means never.
	stateFiles []string
}

// plan returns a function that waits until no agent's pod has been there for a while, and then removes all that the node has of
// Sublet. That returns at once if an agent is awake, since that one has a keeper of its own.
func (r *removal) plan(runBase string) func() error {
	dir, _ := runDirIn(runBase) // Then there is no site either.
	s, err := dir.readSite()    // Now, since an agent with no containers removes it as it stops.
	return func() error {
		if r.after == 0 {
			return nil
		} else if err != nil {
			return err
		}
		time.Sleep(host.LongestHold) // Then no beat is the last agent's.
		for seen := time.Now(); time.Since(seen) < r.after; time.Sleep(NRIBeat) {
			if dir.agentIsAwake() {
				return nil
			} else if NRIConnected(runBase) {
				seen = time.Now()
			}
		}
		if err := Remove(s.Scope, runBase, s.StateDir, r.stateFiles...); err != nil {
			return err
		}
		_ = os.Remove(filepath.Dir(s.StateDir)) // The kubelet made it for the agent's volume. It stays if anything else is in it.
		return errors.Join(s.Scope.Parent.Add(os.Getpid()), s.Scope.keeperGroup().Remove())
	}
}
