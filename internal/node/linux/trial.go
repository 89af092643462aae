//go:build linux

package linux

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// Trial is what running one container showed of a machine.
type Trial struct {
	Took time.Duration
	Idle bool     // The kernel has cpu.idle.
	IO   []string // The files that lowered batch's IO priority.

	Ushers UsherState // They knew no service, and so moved none.
}

// RunTrial does all that an agent would, once, in cgroups of its own and in a new folder in dir. It removes both.
func RunTrial(ctx context.Context, cfg Config, dir string) (t Trial, err error) {
	cfg.onOwnDisk = CheckOwnDisk(cfg.StateDir) == nil
	if dir, err = os.MkdirTemp(dir, "sublet-trial"); err != nil {
		return t, err
	}
	cfg.StateDir, cfg.RunDir, cfg.Sources = filepath.Join(dir, "state"), filepath.Join(dir, "run"), nil
	cfg.Scope.Name += "-trial-" + strconv.Itoa(os.Getpid())
	if cfg.Scope.confined() && cfg.Scope.Parent.Exists() {
		cfg.Scope.CPUs, cfg.Scope.Memory = "", 0 // Leave the limits of a node that is in use as they are.
	}
	cfg.Containers.Access.BareCommands = true
	cfg.Containers.Volume.Exactly, cfg.DiskReserve = 16*grant.MiB, 0 // A node that is in use needs its room.
	defer func() { err = errors.Join(err, Remove(cfg.Scope, cfg.RunDir, cfg.StateDir), os.RemoveAll(dir)) }()
	h, err := Open(cfg)
	if err != nil {
		return t, err
	}
	t.Idle, t.IO = h.throttle.limiter.HasIdle(), cfg.Scope.batch().LowerIO()
	began := time.Now()
	err = h.runTrial(ctx)
	t.Took = time.Since(began)
	for t.Ushers = h.Ushers(); err == nil && t.Ushers.Why == ushersStarting; t.Ushers = h.Ushers() {
		h.keepOut()
		err = mono.Sleep(ctx, host.Step/10)
	}
	return t, errors.Join(err, h.Close())
}

const trialWithin = 10 * time.Second

// keepOut keeps the keeper out. If a step came late, it would find no room on a full node, and kill the container.
func (h *Host) keepOut() {
	now := mono.Now()
	h.Arm(host.Watch{Beat: now.Add(trialWithin), LeaseStart: now, Lease: grant.DefaultLease})
}

func (h *Host) runTrial(ctx context.Context) error {
	const code = 7
	ctx, cancel := context.WithTimeout(ctx, trialWithin)
	defer cancel()
	spec := &container.Spec{
		Command: []string{proc.Shell, "-c", "echo ok >/tmp/file && exit " + strconv.Itoa(code)},
		Request: grant.Resources{CPU: grant.Core, Memory: 64 * grant.MiB},
	}
	for started := false; ; started = true {
		h.keepOut()
		if err := errors.Join(h.Sample(new(host.Sample)), h.Enforce(host.Limits{Resources: spec.Request})); err != nil {
			return err
		}
		if !started {
			if err := h.Start("trial", spec); err != nil {
				return err
			}
		}
		if c := h.Containers()[0]; c.Phase == host.Gone && c.End.Reason == container.Exited && c.End.ExitCode == code {
			return nil
		} else if c.Phase == host.Gone {
			return fmt.Errorf("a trial container ended as %v with code %d: %s", c.End.Reason, c.End.ExitCode, c.End.Detail)
		}
		select {
		case <-h.wake:
		case <-time.After(host.Step):
		case <-ctx.Done():
			return fmt.Errorf("a trial container did not finish: %w", ctx.Err())
		}
	}
}
