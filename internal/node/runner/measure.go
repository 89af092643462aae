//go:build linux

package runner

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

// Measure refreshes the readings that are due. It takes a fresh reading of batch and the meter that gave it, and
// returns the part of that memory which no container holds. Of that, stray is what would outlast the containers, such as the
// files that one left in a shared tmpfs. The rest is the sweepers', which go with them.
func (b *Table) Measure(now mono.Time, batch *cgroup.Usage, meter *cgroup.Meter) (unheld, stray grant.Bytes) {
	if now.Sub(b.measuredAt) > 2*host.Step { // Another process has been in charge, and its victims must not be chosen again.
		for _, t := range b.tasks {
			t.resumeDenial(now)
			if m, ok := t.folder.mark(killedFile); ok && t.advance(host.Dying, m.At, m.End) {
				t.doom() // Its killer may have stopped between the mark and the signal.
			}
		}
	}
	b.measuredAt = now
	moved := apart(batch.Used, b.measured.Used) > blur/2 || batch.Huge != b.measured.Huge
	if moved {
		b.measured = *batch
	}
	var held, huge grant.Bytes
	sum := func(read func(*task)) {
		held, huge = 0, 0
		for _, t := range b.tasks {
			t.mu.Lock()
			read(t)
			held, huge = held+t.state.Memory, huge+t.state.Huge
			t.mu.Unlock()
		}
	}
	sum(func(t *task) { t.measureLocked(now, moved) })
	// Memory that turns huge, or takes the place of cache, leaves a container's charge as it was.
	if apart(max(0, batch.Used-held), b.unheld) > blur || moved && apart(batch.Huge-huge, b.unheldHuge) > blur {
		sum(func(t *task) { t.readMemoryLocked(-1) })
		if b.sweepers != nil {
			b.sweeping = b.sweepers.Memory()
		}
		after, err := meter.Memory() // What a victim freed meanwhile is not stray.
		if err != nil {
			after = *batch
		}
		most := max(0, min(batch.Used, after.Used)-held)
		b.unheld, b.unheldHuge = min(max(b.unheld, most-batch.Churn(&after)), most), batch.Huge-huge
	}
	for i := range b.list { // The caller of Containers still holds it.
		if t := b.byID[b.list[i].ID]; t != nil {
			c := t.snapshot()
			b.list[i].Memory, b.list[i].Huge, b.list[i].Dirty, b.list[i].Inodes = c.Memory, c.Huge, c.Dirty, c.Inodes
		}
	}
	clearly := func(memory grant.Bytes) grant.Bytes {
		if memory <= blur {
			return 0
		}
		return min(memory, batch.Used)
	}
	return clearly(b.unheld), clearly(b.unheld - b.sweeping)
}

// Reread reads every container's memory afresh, and returns what they hold besides file cache.
func (b *Table) Reread() (held grant.Bytes) {
	for _, t := range b.tasks {
		t.mu.Lock()
		t.readMemoryLocked(-1)
		held += t.state.Memory - t.state.Dirty
		t.mu.Unlock()
	}
	return held
}

func apart(a, b grant.Bytes) grant.Bytes { return max(a-b, b-a) }

func (t *task) measureLocked(now mono.Time, moved bool) {
	due := now.Sub(t.readAt) >= readEvery || t.state.Phase == host.Dying
	if t.meter == nil {
		return
	}
	if due {
		t.readAt = now
		if cpu, err := t.meter.CPU(); err == nil {
			// One that has not run holds what it did, unless batch's memory has moved.
			due, t.state.CPU = cpu != t.state.CPU || t.state.Phase == host.Dying || t.state.Dirty > 0, cpu
		}
		t.denial.read(now, t.state.CPU, t.fullSpeed())
	}
	switch {
	case t.sweep.unread:
		t.sweep.unread = t.sweep.running
		t.readMemoryLocked(-1)
	case due || moved:
		t.readMemoryLocked(grant.MiB)
	}
}

// readMemoryLocked keeps the last reading if it can't get a new one.
func (t *task) readMemoryLocked(slack grant.Bytes) {
	if t.meter == nil {
		return
	}
	if usage, err := t.meter.MemoryWithin(slack); err == nil {
		smallPages := usage.Used - usage.Huge - usage.Dirty
		if t.state.Phase == host.Dying && t.usage.Used > 0 { // A huge page is uncounted as it is unmapped, well before it is free.
			smallPages = min(smallPages, small(&t.state))
		}
		t.usage, t.state.Memory, t.state.Huge, t.state.Dirty = usage, usage.Used, usage.Used-usage.Dirty-smallPages, usage.Dirty
		t.countInodesLocked()
	}
}

// countInodesLocked finds how much of the kernel's memory beyond page tables is files in /dev/shm. On cgroup v1 the rest may be
// names on a disk, which a kill does not have to free. Few containers have enough of it for their files to be counted.
func (t *task) countInodesLocked() {
	const forAPageTable, inodeSize = 128, grant.KiB // The first is bytes of memory for each of the kernel's, at the least.
	u := &t.usage
	kernel := max(0, u.Used-u.Anonymous-u.Dirty-u.Anonymous/forAPageTable-blur)
	every := host.Step
	if apart(kernel, t.inodesOf) < grant.MiB { // It may be the stacks of many threads, which make the listing below dear.
		every = 10 * time.Second
	}
	if t.state.Inodes = min(t.state.Inodes, kernel); t.state.Phase >= host.Dying || kernel == 0 || mono.Now().Sub(t.inodesAt) < every {
		return
	}
	pids, _ := t.group.Processes() // The next reading tries again.
	for _, pid := range pids {
		var shm unix.Statfs_t
		if pid != t.waiter && unix.Statfs(fmt.Sprintf("/proc/%d/root/dev/shm", pid), &shm) == nil {
			t.state.Inodes, t.inodesAt, t.inodesOf = min(kernel, grant.Bytes(shm.Files-shm.Ffree)*inodeSize), mono.Now(), kernel
			return
		}
	}
}
