//go:build linux

package control

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// readEvery is how old a live container's readings may be, while batch's memory as a whole stands still.
	readEvery = 900 * time.Millisecond
	// blur is how far the kernel's lazy counts of one group may be out.
	blur = 8 * grant.MiB
)

// Measure refreshes the readings that are due. It takes a fresh reading of all the parents together and a way to get another, and
// returns the part of that memory which no container holds. Of that, stray is what would outlast the containers, such as the
// files that one left in a shared tmpfs. The rest is the sweepers', which go with them.
func (t *Table) Measure(now mono.Time, batch *cgroup.Usage, reread func() (cgroup.Usage, error)) (unheld, stray grant.Bytes) {
	if now.Sub(t.measuredAt) > 2*host.Step { // Another process has been in charge, and its victims must not be chosen again.
		for _, c := range t.containers {
			c.resumeDenial(now)
			c.resumeKill()
		}
	}
	t.measuredAt = now
	moved := apart(batch.Used, t.measured.Used) > blur/2 || batch.Huge != t.measured.Huge
	if moved {
		t.measured = *batch
	}
	var held, huge grant.Bytes
	sum := func(read func(*Container)) {
		held, huge = 0, 0
		for _, c := range t.containers {
			c.mu.Lock()
			read(c)
			held, huge = held+c.state.Memory, huge+c.state.Huge
			c.mu.Unlock()
		}
	}
	sum(func(c *Container) { c.measureLocked(now, moved) })
	// Memory that turns huge, or takes the place of cache, leaves a container's charge as it was.
	if apart(max(0, batch.Used-held), t.unheld) > blur || moved && apart(batch.Huge-huge, t.unheldHuge) > blur {
		sum(func(c *Container) { c.readMemoryLocked(-1) })
		t.sweeping = 0
		for _, sweepers := range t.sweepers {
			t.sweeping += sweepers.Memory()
		}
		after, err := reread() // What a victim freed meanwhile is not stray.
		if err != nil {
			after = *batch
		}
		most := max(0, min(batch.Used, after.Used)-held)
		t.unheld, t.unheldHuge = min(max(t.unheld, most-batch.Churn(&after)), most), batch.Huge-huge
	}
	t.surveyAll(now)
	for i := range t.list { // The caller of Containers still holds it.
		if c := t.byID[t.list[i].ID]; c != nil {
			c.killIfSocketsEscape()
			k := c.State()
			t.list[i].Memory, t.list[i].Huge, t.list[i].Dirty, t.list[i].Inodes = k.Memory, k.Huge, k.Dirty, k.Inodes
			t.list[i].Overhead = k.Overhead
		}
	}
	clearly := func(memory grant.Bytes) grant.Bytes {
		if memory <= blur {
			return 0
		}
		return min(memory, batch.Used)
	}
	return clearly(t.unheld), clearly(t.unheld - t.sweeping)
}

// Reread reads every container's memory afresh, and returns what they hold besides file cache.
func (t *Table) Reread() (held grant.Bytes) {
	for _, c := range t.containers {
		c.mu.Lock()
		c.readMemoryLocked(-1)
		held += c.state.Memory - c.state.Dirty
		c.mu.Unlock()
	}
	return held
}

func apart(a, b grant.Bytes) grant.Bytes { return max(a-b, b-a) }

func (c *Container) measureLocked(now mono.Time, moved bool) {
	due := now.Sub(c.readAt) >= readEvery || c.state.Phase == host.Dying
	if c.meter == nil {
		return
	}
	if due {
		c.readAt = now
		if cpu, err := c.meter.CPU(); err == nil {
			// One that has not run holds what it did, unless batch's memory has moved.
			due, c.state.CPU = cpu != c.state.CPU || c.state.Phase == host.Dying || c.state.Dirty > 0, cpu
		}
		c.denial.read(now, c.state.CPU, c.fullSpeed())
		c.state.Squeezed += c.squeeze.since(now, c.denial.seen.total)
	}
	switch {
	case c.sweep.unread:
		c.sweep.unread = c.sweep.running
		c.readMemoryLocked(-1)
	case due || moved:
		c.readMemoryLocked(grant.MiB)
	}
}

// readMemoryLocked keeps the last reading if it can't get a new one.
func (c *Container) readMemoryLocked(slack grant.Bytes) {
	if c.meter == nil {
		return
	}
	if usage, err := c.meter.MemoryWithin(slack); err == nil {
		usage = c.unmapping.mend(usage)
		smallPages := usage.Used - usage.Huge - usage.Dirty
		if c.state.Phase == host.Dying && c.usage.Used > 0 { // A huge page is uncounted as it is unmapped, well before it is free.
			smallPages = min(smallPages, small(&c.state))
		}
		c.usage, c.state.Memory, c.state.Huge, c.state.Dirty = usage, usage.Used, usage.Used-usage.Dirty-smallPages, usage.Dirty
		c.noteMemoryLocked(&usage)
		c.countInodesLocked()
	}
}

// countInodesLocked finds how much of the kernel's memory beyond page tables is files in /dev/shm. On cgroup v1 the rest may be
// names on a disk, which a kill does not have to free. Few containers have enough of it for their files to be counted.
func (c *Container) countInodesLocked() {
	const forAPageTable, inodeSize = 128, grant.KiB // The first is bytes of memory for each of the kernel's, at the least.
	u := &c.usage
	kernel := max(0, u.Used-u.Anonymous-u.Dirty-u.Anonymous/forAPageTable-blur)
	if c.Group.Nested && c.state.Phase < host.Dying { // A pod may have any number of tmpfs mounts, so all of it is taken for their files.
		c.state.Inodes = kernel
		return
	}
	every := host.Step
	if apart(kernel, c.inodesOf) < grant.MiB { // It may be the stacks of many threads, which make the listing below dear.
		every = 10 * time.Second
	}
	if c.state.Inodes = min(c.state.Inodes, kernel); c.state.Phase >= host.Dying || kernel == 0 || mono.Now().Sub(c.inodesAt) < every {
		return
	}
	pids, _ := c.Group.Processes() // The next reading tries again.
	for _, pid := range pids {
		var shm unix.Statfs_t
		if pid != c.init && unix.Statfs(fmt.Sprintf("/proc/%d/root/dev/shm", pid), &shm) == nil {
			c.state.Inodes, c.inodesAt, c.inodesOf = min(kernel, grant.Bytes(shm.Files-shm.Ffree)*inodeSize), mono.Now(), kernel
			return
		}
	}
}
