//go:build linux

package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/lab/audit/record"
)

// volumeSize bounds each part's file system. It is in memory, and takes only what is written.
const volumeSize = "size=1g"

func (c *cluster) volume(name string) string { return filepath.Join(c.Dir, "disks", name) }

// volumes names the parts that have a file system of their own, which can be filled.
func (c *cluster) volumes() []string {
	switch c.Suite {
	case record.Operations:
		return slices.Concat(slices.Collect(maps.Keys(c.ledgers)), c.nodeNames())
	case record.QueueDisks:
		return c.queueNames()
	default:
		return nil
	}
}

func (c *cluster) mountVolumes() error {
	var err error
	for _, name := range c.volumes() {
		err = errors.Join(err, os.MkdirAll(c.volume(name), 0o755), unix.Mount("tmpfs", c.volume(name), "tmpfs", 0, volumeSize+",mode=755"))
	}
	return err
}

func (c *cluster) unmountVolumes() error {
	var err error
	for _, name := range c.volumes() {
		err = errors.Join(err, unix.Unmount(c.volume(name), unix.MNT_DETACH))
	}
	return err
}

// fill leaves a part's file system with no free block, and returns how to undo that.
func (c *cluster) fill(name string) (func() error, error) {
	dir := c.volume(name)
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return nil, err
	}
	const spare = 8 << 20 // It can't shrink below what is in use, which is growing.
	if err := unix.Mount("", dir, "", unix.MS_REMOUNT, fmt.Sprint("size=", int64(stat.Blocks-stat.Bfree)*stat.Bsize+spare)); err != nil {
		return nil, err
	}
	ballast := filepath.Join(dir, "ballast")
	if err := os.WriteFile(ballast, make([]byte, 2*spare), 0o600); !errors.Is(err, unix.ENOSPC) {
		return nil, errors.Join(errors.New("the disk did not fill"), err)
	}
	return func() error {
		return errors.Join(os.Remove(ballast), unix.Mount("", dir, "", unix.MS_REMOUNT, volumeSize))
	}, nil
}

// mustStop waits for a part whose disk is full to exit, and to say why after the given length of its output.
func (c *cluster) mustStop(ctx context.Context, role record.Role, name string, since int) {
	attempt := record.Attempt{Guard: record.BadDisks, What: "a full disk", Allowed: true, Said: "it still ran after 30 s"}
	select {
	case <-c.parts[name].Gone():
		said := c.output(name)[since:]
		attempt.Allowed, attempt.Said = !bytes.Contains(said, []byte("no space left")), tail(said)
	case <-time.After(30 * time.Second):
	}
	c.log.Add(record.Event{Attempt: &attempt})
	_ = c.parts[name].Kill() // It should be down already.
	c.during(record.Fault{Harm: record.Spoil, Role: role, Targets: []string{name}}, func() { sleep(ctx, 3*time.Second) })
}

func tail(said []byte) string { return string(said[max(0, len(said)-400):]) }

func (c *cluster) output(name string) []byte {
	text, _ := os.ReadFile(c.parts[name].Output) // With none, it has said nothing.
	return text
}

// fillDisk fills a part's disk, frees it, and starts the part again on what it had written.
func (c *cluster) fillDisk(ctx context.Context, role record.Role, name string) error {
	since := len(c.output(name))
	free, err := c.fill(name)
	if err != nil {
		return err
	}
	c.mustStop(ctx, role, name, since)
	return errors.Join(free(), c.parts[name].Start())
}

// fillMembersDisk fills the disk of the ledger's leader.
func (c *cluster) fillMembersDisk(ctx context.Context, _ *rand.Rand) error {
	brokers, err := c.leaderFirst(ctx)
	if err != nil {
		return err
	}
	return c.fillDisk(ctx, record.Broker, brokers[0])
}

// fillQueuesDisk fills the disk of the queue's leader.
func (c *cluster) fillQueuesDisk(ctx context.Context, _ *rand.Rand) error {
	name, err := c.activeQueue(ctx)
	if err != nil {
		return err
	}
	return c.fillDisk(ctx, record.Queue, name)
}

// damageQueuesDisk changes one letter of every task's command on the leader's disk. It must say so, and either set that aside
// and copy the queue again, or stop. Then it gets an empty disk.
func (c *cluster) damageQueuesDisk(ctx context.Context, _ *rand.Rand) error {
	name, err := c.activeQueue(ctx)
	if err != nil {
		return err
	}
	word, forged := []byte("container"), []byte("cOntainer")
	forge := func(file string, data []byte) error {
		return os.WriteFile(file, bytes.ReplaceAll(data, word, forged), 0)
	}
	since := len(c.output(name))
	if err := errors.Join(c.parts[name].Kill(), c.eachFileInUse(name, forge), c.parts[name].Start()); err != nil {
		return err
	}
	sleep(ctx, 10*time.Second)
	said := c.output(name)[since:]
	attempt := record.Attempt{Guard: record.BadDisks, What: "a damaged disk", Allowed: !bytes.Contains(said, []byte("is damaged")), Said: tail(said)}
	if c.parts[name].Kill() == nil { // It had not stopped.
		err = c.eachFileInUse(name, func(_ string, data []byte) error {
			attempt.Allowed = attempt.Allowed || bytes.Contains(data, forged)
			return nil
		})
	} else {
		err = c.pullDisk(name)
	}
	c.log.Add(record.Event{Attempt: &attempt})
	return errors.Join(err, c.parts[name].Start())
}

// eachFileInUse reads the files of a part that is down, but for those that it has set aside.
func (c *cluster) eachFileInUse(name string, take func(file string, data []byte) error) error {
	return filepath.WalkDir(c.disk(name), func(file string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(file, "/damaged-") {
			return err
		}
		data, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		return take(file, data)
	})
}

// damageMembersDisk changes one letter of a container's id on the leader's disk, which only a checksum can reveal.
func (c *cluster) damageMembersDisk(ctx context.Context, _ *rand.Rand) error {
	brokers, err := c.leaderFirst(ctx)
	if err != nil {
		return err
	}
	ask, err := c.lastAcknowledged()
	if err != nil {
		return err
	}
	name := brokers[0]
	if err := c.parts[name].Kill(); err != nil {
		return err
	}
	file := c.lastSegment(name)
	data, err := os.ReadFile(file)
	if err != nil || !bytes.Contains(data, []byte(ask.ID)) {
		return errors.Join(fmt.Errorf("%s is not in %s", ask.ID, file), err)
	}
	since, forged := len(c.output(name)), []byte("X"+ask.ID[1:])
	if err := errors.Join(os.WriteFile(file, bytes.ReplaceAll(data, []byte(ask.ID), forged), 0), c.parts[name].Start()); err != nil {
		return err
	}
	// It must come back by itself, having said why, with the damaged log set aside and nothing of it in use.
	if _, err := c.leaderFirst(ctx); err != nil {
		return err
	}
	said := c.output(name)[since:]
	aside, _ := filepath.Glob(filepath.Join(c.disk(name), "damaged-*", "entries", filepath.Base(file))) // The pattern is sound.
	if data, err = os.ReadFile(c.lastSegment(name)); err != nil {
		return err
	}
	c.log.Add(record.Event{Attempt: &record.Attempt{Guard: record.BadDisks, What: "a damaged disk", Said: string(said[:min(len(said), 400)]),
		Allowed: len(aside) == 0 || bytes.Contains(data, forged) || !bytes.Contains(said, []byte("checksum"))}})
	return nil
}

// lastSegment returns the file with a member's newest entries.
func (c *cluster) lastSegment(name string) string {
	segments, _ := filepath.Glob(filepath.Join(c.disk(name), "entries", "*")) // The pattern is sound.
	return slices.Max(append(segments, ""))
}
