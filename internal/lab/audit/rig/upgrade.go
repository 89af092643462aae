//go:build linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/internal/lab/audit/record"
)

// The steps of this file follow "Upgrade" in docs/operating.md.

// mixedFor is how long each mix of two releases runs.
const mixedFor = 4 * time.Second

// program returns the sublet that every part and command runs.
func (s Settings) program() string {
	if s.From == "" {
		return s.Sublet
	}
	return filepath.Join(s.Dir, "programs", "sublet")
}

// install puts a release in the program's place, as a package would: what is running goes on with the old files.
func (s Settings) install(sublet string) error {
	if err := os.MkdirAll(filepath.Dir(s.program()), 0o755); err != nil {
		return err
	}
	for _, suffix := range []string{"-server", "-agent", "", "-keeper"} {
		content, err := os.ReadFile(sublet + suffix)
		if errors.Is(err, fs.ErrNotExist) && sublet == s.From { // 0.3.0 has neither of the first two.
			continue
		}
		if err != nil {
			return err
		}
		if err := renameio.WriteFile(s.program()+suffix, content, 0o755); err != nil {
			return err
		}
	}
	return nil
}

// restartAll restarts every member, and then every agent, one at a time.
func (c *cluster) restartAll(ctx context.Context, _ *rand.Rand) error {
	if err := c.restartMembers(ctx, 0); err != nil {
		return err
	}
	for _, name := range c.nodeNames() {
		if err := c.restart(ctx, record.Agent, name, 0); err != nil {
			return err
		}
	}
	return nil
}

// upgrade installs the new release under the running parts, and restarts each.
func (c *cluster) upgrade(ctx context.Context) error {
	c.announce("install", c.Sublet)
	if err := c.install(c.Sublet); err != nil {
		return err
	}
	sleep(ctx, mixedFor)
	if err := c.restartMembers(ctx, mixedFor); err != nil {
		return err
	}
	if len(c.queues) > 0 {
		c.replicateQueue()
		if err := errors.Join(c.startAll(c.queueNames()[1:]...), c.restart(ctx, record.Queue, c.queueNames()[0], 2*mixedFor)); err != nil {
			return err
		}
	}
	for _, name := range c.nodeNames() {
		if err := errors.Join(c.restart(ctx, record.Keeper, name, mixedFor), c.restart(ctx, record.Agent, name, mixedFor)); err != nil {
			return err
		}
	}
	return c.noneRunsOldFiles()
}

func (c *cluster) restartMembers(ctx context.Context, rest time.Duration) error {
	for _, name := range c.members {
		if _, err := c.operate(ctx, "ledger", "ok-to-stop", "--wait", name); err != nil {
			return err
		}
		if _, err := c.operate(ctx, "ledger", "step-down", name); err != nil {
			return err
		}
		if err := c.restart(ctx, record.Broker, name, rest); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) restart(ctx context.Context, role record.Role, name string, rest time.Duration) error {
	defer sleep(ctx, rest)
	return c.inflict(ctx, record.Fault{Harm: record.Restart, Role: role, Targets: []string{name}}, 0)
}

// noneRunsOldFiles fails if the upgrade has missed a part.
func (c *cluster) noneRunsOldFiles() error {
	var pids []int
	for _, part := range c.parts {
		pids = append(pids, part.PID())
	}
	for _, node := range c.nodes {
		pids = append(pids, node.Keepers()...)
	}
	for _, pid := range pids {
		// A part that is down has no program.
		if file, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); strings.HasPrefix(file, c.program()) && strings.HasSuffix(file, " (deleted)") {
			return fmt.Errorf("after the upgrade, process %d still runs %s", pid, file)
		}
	}
	return nil
}
