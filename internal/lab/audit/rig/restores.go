//go:build linux

package rig

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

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
	if err := c.startRestored(ctx, restore); err != nil {
		return err
	}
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

// putAllDisksBack takes a snapshot of every member's disk at one moment, works on for a while, and goes back to it.
func (c *cluster) putAllDisksBack(ctx context.Context, _ *rand.Rand) error {
	sleep(ctx, 10*time.Second)
	restore := record.Restore{Began: c.log.Now()}
	c.announce("snapshot")
	if err := c.copyDisks(c.members...); err != nil {
		return err
	}
	restore.Saved = c.log.Now()
	sleep(ctx, 20*time.Second)

	c.announce("all disks are put back")
	err := c.parts[schedulerName].Kill()
	for _, name := range c.members {
		err = errors.Join(err, c.parts[name].Kill(), c.putDiskBack(name))
	}
	if err := errors.Join(err, c.startRestored(ctx, restore)); err != nil {
		return err
	}
	said, _ := c.operate(ctx, "status") // It fails, for the problem.
	c.mustSay("a rollback of the ledger", said, "rolled back")
	sleep(ctx, 20*time.Second)
	return nil
}

// startRestored starts the members and the scheduler, and lets them work.
func (c *cluster) startRestored(ctx context.Context, restore record.Restore) error {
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

	return nil
}

// restoreQueue copies the leader's folder while it is stopped, works on for a while, and restores that as docs/scheduler.md says.
func (c *cluster) restoreQueue(ctx context.Context, _ *rand.Rand) error {
	name, err := c.activeQueue(ctx)
	if err != nil {
		return err
	}
	restore := record.Restore{Began: c.log.Now()}
	c.announce("backup of", name)
	if err := errors.Join(c.parts[name].End(syscall.SIGTERM), c.copyFolder(name), c.parts[name].Start()); err != nil {
		return err
	}
	restore.Saved = c.log.Now()
	sleep(ctx, 20*time.Second)

	for _, q := range c.queueNames() {
		err = errors.Join(err, c.parts[q].Kill(), c.pullDisk(q))
	}
	c.during(record.Fault{Harm: record.Rollback, Role: record.Queue, Targets: c.queueNames()}, func() { sleep(ctx, 2*time.Second) })
	c.log.Add(record.Event{QueueRestore: &restore})
	since := map[string]int{}
	for _, q := range c.queueNames() {
		since[q] = len(c.output(q))
	}
	if err := errors.Join(err, os.Rename(c.oldDisk(name), c.disk(name)), c.startAll(c.queueNames()...)); err != nil {
		return err
	}
	sleep(ctx, 15*time.Second)
	var said []byte
	for _, q := range c.queueNames() {
		said = append(said, c.output(q)[since[q]:]...)
	}
	c.mustSay("a restore of the queue", said, "a newer copy of this one")
	return nil
}

// mustSay records whether the operator was told of something.
func (c *cluster) mustSay(what string, said []byte, words string) {
	c.log.Add(record.Event{Attempt: &record.Attempt{Guard: record.Alarms, What: what, Allowed: !bytes.Contains(said, []byte(words)), Said: tail(said)}})
}
