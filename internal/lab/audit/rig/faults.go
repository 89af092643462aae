//go:build linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"syscall"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/lab/kit/netfault"
)

// inflict makes a fault, keeps it for a while, records it and undoes it.
func (c *cluster) inflict(ctx context.Context, f record.Fault, span time.Duration) error {
	if f.Harm == record.Rollback {
		if err := c.copyDisks(f.Targets...); err != nil {
			return err
		}
		sleep(ctx, 5*time.Second)
	}
	var undos []func() error
	for _, name := range f.Targets {
		undo, err := c.harm(f, name)
		if err != nil {
			return fmt.Errorf("%s %s %s: %w", f.Harm, f.Role, name, err)
		}
		undos = append(undos, undo)
	}
	f.From = c.log.Now()
	c.announce(f.Harm, f.Role, f.Targets, "for", span)
	sleep(ctx, span)
	c.log.Add(record.Event{Fault: &f})
	var err error
	for _, undo := range undos {
		err = errors.Join(err, undo())
	}
	return err
}

// harm harms one part, and returns how to undo it.
func (c *cluster) harm(f record.Fault, name string) (func() error, error) {
	part, node := c.parts[name], c.nodes[name]
	signal := func(s syscall.Signal) func() error { return func() error { return part.Signal(s) } }
	switch {
	case f.Role == record.Keeper:
		keepers := node.Keepers()
		if len(keepers) == 0 {
			return nil, errors.New("it is not running")
		}
		return func() error { return nil }, syscall.Kill(keepers[0], syscall.SIGKILL)
	case f.Role == record.Node && f.Harm == record.Kill:
		return func() error { c.rebooted.Store(int64(c.log.Now())); return node.Boot() }, node.PowerOff()
	case f.Role == record.Node && f.Harm == record.Pause:
		wake := node.Freeze()
		return func() error { wake(); return nil }, nil
	}
	switch f.Harm {
	case record.Kill:
		return part.Start, part.Kill()
	case record.Restart:
		return part.Start, part.End(syscall.SIGTERM)
	case record.Wipe:
		return part.Start, errors.Join(part.Kill(), c.pullDisk(name))
	case record.Rollback:
		return part.Start, errors.Join(part.Kill(), c.putDiskBack(name))
	case record.Pause:
		return signal(syscall.SIGCONT), part.Signal(syscall.SIGSTOP)
	case record.Silence:
		return signal(syscall.SIGUSR2), part.Signal(syscall.SIGUSR1)
	case record.SlowDisk:
		return func() error { return os.Remove(c.syncFile(name)) }, os.WriteFile(c.syncFile(name), []byte(slowSync.String()), 0o600)
	case record.CutLink, record.DropLarge, record.Lose, record.Delay:
		c.spoilLinks(name, f.Harm, betweenZones[f.Harm])
		return func() error { c.spoilLinks(name, f.Harm, netfault.Conditions{}); return nil }, nil
	default:
		c.net.cut(name, f.Harm)
		return func() error { c.net.cut(name, ""); return nil }, nil
	}
}

// killKeeperThenAgent leaves a node to the keeper that replaced the first, for longer than batch may last without one.
func (c *cluster) killKeeperThenAgent(ctx context.Context, random *rand.Rand) error {
	node := []string{c.anyNode(random)}
	if err := c.inflict(ctx, record.Fault{Harm: record.Kill, Role: record.Keeper, Targets: node}, 3*time.Second); err != nil {
		return err
	}
	return c.inflict(ctx, record.Fault{Harm: record.Kill, Role: record.Agent, Targets: node}, 22*time.Second)
}

func (c *cluster) killAllQueues(ctx context.Context, _ *rand.Rand) error {
	return c.inflict(ctx, record.Fault{Harm: record.Kill, Role: record.Queue, Targets: c.queueNames()}, 2*time.Second)
}

// pullDisk takes a part's folder away in one step, because a node's containers may still be writing to it.
func (c *cluster) pullDisk(name string) error {
	return os.Rename(c.disk(name), fmt.Sprint(c.disk(name), ".pulled-", c.log.Now().Milliseconds()))
}

func (c *cluster) oldDisk(name string) string { return c.disk(name) + ".old" }

// copyDisks copies the folders of running parts, as a crash of them all would leave them.
func (c *cluster) copyDisks(names ...string) (err error) {
	for _, name := range names {
		err = errors.Join(err, c.parts[name].Signal(syscall.SIGSTOP))
	}
	for _, name := range names {
		err = errors.Join(err, c.copyFolder(name))
	}
	for _, name := range names {
		err = errors.Join(err, c.parts[name].Signal(syscall.SIGCONT))
	}
	return err
}

func (c *cluster) copyFolder(name string) error {
	if out, err := exec.Command("cp", "-a", c.disk(name), c.oldDisk(name)).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// putDiskBack replaces a part's folder with its copy.
func (c *cluster) putDiskBack(name string) error {
	return errors.Join(c.pullDisk(name), os.Rename(c.oldDisk(name), c.disk(name)))
}

func sleep(ctx context.Context, span time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(span):
	}
}
