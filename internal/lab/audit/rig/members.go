//go:build linux

package rig

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

// The cards of this file follow docs/ledger.md.

func brokerFault(harm record.Harm, names ...string) record.Fault {
	return record.Fault{Harm: harm, Role: record.Broker, Targets: names}
}

// during records a fault that is in force already, and lasts for as long as f runs.
func (c *cluster) during(fault record.Fault, f func()) {
	fault.From = c.log.Now()
	c.announce(fault.Harm, fault.Role, fault.Targets)
	f()
	c.log.Add(record.Event{Fault: &fault})
}

// risk runs a "sublet ledger" command that must be refused.
func (c *cluster) risk(ctx context.Context, what string, args ...string) {
	out, err := c.operate(ctx, append([]string{"ledger"}, args...)...)
	// A mistake in the call has the exit code 2.
	var exit interface{ ExitCode() int }
	c.log.Add(record.Event{Attempt: &record.Attempt{Guard: record.Members, What: what, Allowed: err == nil, Said: string(out),
		Unclear: err != nil && (!errors.As(err, &exit) || exit.ExitCode() != 1)}})
}

// replace starts a spare, and puts it in a member's place.
func (c *cluster) replace(ctx context.Context, old string, flags ...string) error {
	spare, before, after := c.spares[0], c.members, slices.Clone(c.members)
	c.spares, after[slices.Index(after, old)] = c.spares[1:], spare
	c.setMembers(after)
	if err := c.parts[spare].Start(); err != nil {
		return err
	}
	c.announce("replace", old, "with", spare, flags)
	_, err := c.operate(ctx, append([]string{"ledger", "replace", old, named(c.ledgers, []string{spare}), "--members", named(c.ledgers, before)}, flags...)...)
	return err
}

// replaceRunning replaces the leader.
func (c *cluster) replaceRunning(ctx context.Context, _ *rand.Rand) error {
	brokers, err := c.leaderFirst(ctx)
	if err != nil {
		return err
	}
	c.risk(ctx, "remove --gone of a member that answers", "remove", brokers[1], "--gone")
	if err := c.replace(ctx, brokers[0]); err != nil {
		return err
	}
	select {
	case <-c.parts[brokers[0]].Gone():
	case <-time.After(time.Minute):
		return errors.New(brokers[0] + " still runs, a minute after it was removed")
	}
	c.during(brokerFault(record.Replace, brokers[0]), func() { sleep(ctx, 3*time.Second) })
	return nil
}

// replaceGone loses the leader for good, restarts a second member, and ends its wait on the operator's word.
func (c *cluster) replaceGone(ctx context.Context, _ *rand.Rand) error {
	brokers, err := c.leaderFirst(ctx)
	if err != nil {
		return err
	}
	if err := c.parts[brokers[0]].Kill(); err != nil {
		return err
	}
	c.during(brokerFault(record.Replace, brokers[0]), func() {
		sleep(ctx, 3*time.Second)
		for _, name := range brokers[1:] {
			c.risk(ctx, "ok-to-stop with a member dead", "ok-to-stop", name)
		}
	})
	if err := errors.Join(c.parts[brokers[1]].Kill(), c.parts[brokers[1]].Start()); err != nil {
		return err
	}
	c.during(brokerFault(record.Wait, brokers[:2]...), func() { sleep(ctx, 6*time.Second) })
	return c.replace(ctx, brokers[0], "--gone")
}

// loseTheOnlyCopy has two members acknowledge writes that the third misses. Then one dies, and the other loses its disk.
// Plain Raft would now elect the third, and those writes would be lost.
func (c *cluster) loseTheOnlyCopy(ctx context.Context, _ *rand.Rand) error {
	brokers, err := c.leaderFirst(ctx)
	if err != nil {
		return err
	}
	dead, wiped, behind := brokers[0], brokers[1], brokers[2]
	c.net.cut(behind, record.Partition)
	c.during(brokerFault(record.Partition, behind), func() {
		sleep(ctx, 8*time.Second)
		c.risk(ctx, "ok-to-stop with a member cut off", "ok-to-stop", wiped)
	})
	if err := errors.Join(c.parts[dead].Kill(), c.parts[wiped].Kill(), c.pullDisk(wiped), c.parts[wiped].Start()); err != nil {
		return err
	}
	c.net.cut(behind, "")
	c.during(brokerFault(record.Wait, dead, wiped), func() {
		sleep(ctx, 3*time.Second)
		_, _ = c.operate(ctx, "ledger", "found", "--timeout", "2s") // It must change nothing, whatever it says.
		sleep(ctx, 5*time.Second)
	})
	return c.parts[dead].Start()
}

// backUpAndRestore takes a backup under load, works on for a while, and goes back to the backup.
func (c *cluster) backUpAndRestore(ctx context.Context, random *rand.Rand) error {
	sleep(ctx, 10*time.Second)
	file, restore := filepath.Join(c.Dir, "ledger.gz"), record.Restore{Began: c.log.Now()}
	c.announce("backup")
	if _, err := c.operate(ctx, "ledger", "backup", file); err != nil {
		return err
	}
	restore.Saved = c.log.Now()
	sleep(ctx, 20*time.Second)

	c.announce("restore")
	err := c.parts[schedulerName].Kill()
	for _, name := range c.members {
		err = errors.Join(err, c.parts[name].Kill(), c.pullDisk(name))
	}
	first := c.members[random.IntN(len(c.members))]
	_, failure := c.operate(ctx, "ledger", "restore", file, "--name", first, "--data", c.disk(first))
	if err := errors.Join(err, failure); err != nil {
		return err
	}
	// It goes in the scheduler's own log, which is how the scheduler learns of it.
	log, err := record.Open(c.Records(), schedulerName)
	if err != nil {
		return err
	}
	log.Add(record.Event{Restore: &restore})
	if err := errors.Join(log.Close(), c.startAll(c.members...), c.startAll(schedulerName)); err != nil {
		return err
	}
	sleep(ctx, 25*time.Second)

	return c.comeBackOld(ctx, first, c.members[(slices.Index(c.members, first)+1)%len(c.members)])
}

// comeBackOld starts a member on its disk from before the restore, with which it must not count. Then it gets an empty one.
func (c *cluster) comeBackOld(ctx context.Context, name, other string) error {
	old, _ := filepath.Glob(c.disk(name) + ".pulled-*") // The pattern is sound.
	if err := errors.Join(c.parts[name].Kill(), c.pullDisk(name), os.Rename(old[0], c.disk(name)), c.parts[name].Start()); err != nil {
		return err
	}
	c.announce(name, "is back on the former cluster's disk")
	sleep(ctx, 8*time.Second)
	c.risk(ctx, "ok-to-stop with a member of the former cluster", "ok-to-stop", other)
	_ = c.parts[name].Kill() // It may have refused to start.
	if err := errors.Join(c.pullDisk(name), c.parts[name].Start()); err != nil {
		return err
	}
	_, err := c.leaderFirst(ctx)
	return err
}
