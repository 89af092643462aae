//go:build linux

package cgroup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"sublet.example/sublet/grant"
)

// Usage is the memory of a group or of the machine.
type Usage struct {
	Used        grant.Bytes // All but clean file cache, which the kernel takes back by itself.
	Anonymous   grant.Bytes // The part of Used that belongs to processes, or lies in tmpfs.
	ActiveCache grant.Bytes // Recently used file cache. The kubelet counts it as used.
	Dirty       grant.Bytes // File cache that has yet to be written, which is part of Used.
	Clean       grant.Bytes // File cache that needs no writing.
	AllMapped   grant.Bytes // File cache and shared memory that processes have mapped.
	Total       grant.Bytes // The machine's size, which a balloon or hot-plug changes. Zero for a group.

	// Only a group's reading has these.
	Charged   grant.Bytes // Everything that counts against its cap.
	Sockets   grant.Bytes // The part of Used that is TCP and UDP buffers. On v1 it is not in Charged, and needs [Group.LimitSockets].
	Kernel    grant.Bytes // Only on v1: the part of Used that is the kernel's own, some of which it could drop.
	Moving    grant.Bytes // How far that moved during the reading.
	Huge      grant.Bytes // The part of Anonymous that is in huge pages.
	Shared    grant.Bytes // The part of Anonymous that lies in tmpfs or shared memory.
	Mapped    grant.Bytes // File cache that processes have mapped. It errs low beside a tmpfs that is not mapped.
	Refaulted grant.Bytes // A counter of the file cache that was reclaimed, and then read again.
	Swapped   grant.Bytes // On v2 it needs [Meter.WatchProtection], as do Min and Low.
	Min, Low  grant.Bytes // memory.min and memory.low.

	Unreclaimable grant.Bytes // Only on v2: the kernel's page tables, stacks and objects, but for those that it could drop.
}

// Without returns a group's reading, less the amounts that a group beneath it holds. Its settings and its counter stay.
func (u Usage) Without(inner *Usage) Usage {
	less := func(whole *grant.Bytes, part grant.Bytes) { *whole = max(0, *whole-part) }
	less(&u.Used, inner.Used)
	less(&u.Anonymous, inner.Anonymous)
	less(&u.ActiveCache, inner.ActiveCache)
	less(&u.Dirty, inner.Dirty)
	less(&u.Charged, inner.Charged)
	less(&u.Sockets, inner.Sockets)
	less(&u.Kernel, inner.Kernel)
	less(&u.Unreclaimable, inner.Unreclaimable)
	less(&u.Huge, inner.Huge)
	less(&u.Shared, inner.Shared)
	less(&u.Clean, inner.Clean)
	less(&u.Mapped, inner.Mapped)
	less(&u.AllMapped, inner.AllMapped)
	less(&u.Swapped, inner.Swapped)
	return u
}

// Meter reads one group and those beneath it. Once the group is removed every read fails, even if another is made
// at the same path, so a Meter's counters never start again unseen. It is for one goroutine at a time.
type Meter struct {
	v2                          bool
	cpu, charged, stat, stalled file
	swapped, min, low, sockets  file
	kernel                      file

	last Usage
	unlocked
}

// The rows of memory.stat that a Meter reads, in this order.
const (
	statAnon = iota
	statShmem
	statActive
	statInactive
	statDirty
	statWriteback
	statMapped
	statFile // With shared memory.
	statHuge // From here on, some kernels lack them.
	statRefaulted
	statSwapped
	statUnevictable
	statSharedHuge
	statSlab
	statSockets
	statObjects
	statPageTables
	statStacks
	statRows
)

var (
	statV1 = []string{
		"total_rss", "total_shmem", "total_active_file", "total_inactive_file", "total_dirty", "total_writeback", "total_mapped_file",
		"total_cache", "total_rss_huge", "total_workingset_refault_file", "total_swap", "total_unevictable",
	}
	statV2 = []string{
		"anon", "shmem", "active_file", "inactive_file", "file_dirty", "file_writeback", "file_mapped",
		"file", "anon_thp", "workingset_refault_file", "swap", "unevictable", "shmem_thp", "slab_reclaimable", "sock",
		"slab_unreclaimable", "pagetables", "kernel_stack",
	}
	cpuV2 = []string{"usage_usec"}
)

// Meter opens g's counters.
func (g Group) Meter() (*Meter, error) {
	m := &Meter{v2: g.V2}
	err := cmp.Or(
		m.cpu.open(g.path(CPUAcct, "cpuacct.usage", "cpu.stat")),
		m.charged.open(g.path(Memory, "memory.usage_in_bytes", "memory.current")),
		m.stat.open(g.path(Memory, "memory.stat", "memory.stat")))
	if err == nil && !g.V2 {
		err = errors.Join(m.sockets.openIfThere(g.path(Memory, "memory.kmem.tcp.usage_in_bytes", "")),
			m.kernel.openIfThere(g.path(Memory, "memory.kmem.usage_in_bytes", "")))
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// WatchPressure makes Stalled work. It fails unless the kernel tracks pressure, and g is in the v2 tree as well.
func (m *Meter) WatchPressure(g Group) error {
	dir, ok := g.Dirs[Unified]
	if !ok {
		return fmt.Errorf("%s has no pressure readings, as no cgroup2 file system is mounted", g)
	}
	if err := m.stalled.open(filepath.Join(dir, "cpu.pressure")); err != nil {
		return err
	}
	_, err := m.Stalled()
	if err != nil {
		m.stalled.close()
	}
	return err
}

// WatchProtection adds to each Usage what v2 keeps in files of their own.
func (m *Meter) WatchProtection(g Group) error {
	if !g.V2 {
		return nil
	}
	return cmp.Or(m.swapped.openIfThere(g.path(Memory, "", "memory.swap.current")),
		m.min.openIfThere(g.path(Memory, "", "memory.min")), m.low.openIfThere(g.path(Memory, "", "memory.low")))
}

// Close releases the files.
func (m *Meter) Close() {
	for _, f := range []*file{&m.cpu, &m.charged, &m.stat, &m.stalled, &m.swapped, &m.min, &m.low, &m.sockets, &m.kernel} {
		f.close()
	}
}

// CPU returns the CPU time used so far, that of removed children included.
func (m *Meter) CPU() (time.Duration, error) {
	var n [1]int64
	if m.v2 {
		err := m.cpu.table(cpuV2, n[:])
		return time.Duration(n[0]) * time.Microsecond, err
	}
	err := m.cpu.numbers(&n[0])
	return time.Duration(n[0]), err
}

// Memory reads the group's memory afresh.
func (m *Meter) Memory() (Usage, error) { return m.MemoryWithin(-1) }

// Churn returns how much may have come, gone or turned clean from the start of this reading to the end of a later one. The
// pages of a file that is being deleted pass for clean and for used in turn, so any reading in between may be out by as much.
func (u *Usage) Churn(later *Usage) grant.Bytes {
	return distance(later.Charged, u.Charged) + distance(later.Clean, u.Clean) + distance(later.Sockets, u.Sockets) + u.Moving + later.Moving
}

func distance(a, b grant.Bytes) grant.Bytes { return max(a-b, b-a) }

// MemoryWithin returns the last reading again, unless the group's total charge has moved by more than slack. That
// costs a tenth as much, but misses memory that takes the place of the group's own cache.
func (m *Meter) MemoryWithin(slack grant.Bytes) (Usage, error) {
	var charged int64
	if err := m.charged.numbers(&charged); err != nil {
		return Usage{}, err
	}
	var beside int64 // v1 keeps socket buffers out of the charge.
	moved := distance(grant.Bytes(charged), m.last.Charged)
	if m.sockets.path != "" {
		if err := m.sockets.numbers(&beside); err != nil {
			return Usage{}, err
		}
		moved += distance(grant.Bytes(beside), m.last.Sockets)
	}
	if moved <= slack {
		m.last.Moving = 0
		return m.last, nil
	}
	var stat [statRows]int64
	keys := statV1
	if m.v2 {
		keys = statV2
	}
	var least, low, kernel int64
	err := m.stat.tableWith(statHuge, keys, stat[:])
	for _, own := range [...]struct {
		*file
		n *int64
	}{{&m.swapped, &stat[statSwapped]}, {&m.min, &least}, {&m.low, &low}, {&m.kernel, &kernel}} {
		if err == nil && own.path != "" {
			err = own.numbers(own.n)
		}
	}
	var later int64
	if err = cmp.Or(err, m.charged.numbers(&later)); err != nil {
		return Usage{}, err
	}
	listed := stat[statActive] + stat[statInactive]
	heap := lazilyFreed(listed, stat[statFile]-stat[statShmem], min(stat[statUnevictable], m.mayBeLocked(stat[statMapped])))
	clean := max(0, listed-heap-stat[statDirty]-stat[statWriteback])
	// The rows were read at some charge between the two. Use has moved only as far as cache that came or went can't explain.
	unused := clean + stat[statSlab] - beside
	used := max(0, min(max(int64(m.last.Used), min(charged, later)-unused), max(charged, later)-unused))
	anonymous := min(used, stat[statAnon]+stat[statShmem]) // The kernel updates the rows lazily.
	m.last = Usage{
		Used: grant.Bytes(used), Anonymous: grant.Bytes(anonymous), ActiveCache: grant.Bytes(stat[statActive]),
		Charged: grant.Bytes(charged), Moving: grant.Bytes(max(later-charged, charged-later)), Huge: grant.Bytes(min(anonymous, stat[statHuge]+stat[statSharedHuge])),
		Shared: grant.Bytes(min(anonymous, stat[statShmem])), Clean: grant.Bytes(clean), Kernel: grant.Bytes(kernel),
		Dirty:  grant.Bytes(min(used-anonymous, stat[statDirty]+stat[statWriteback])),
		Mapped: grant.Bytes(max(0, stat[statMapped]-stat[statShmem])), Refaulted: grant.Bytes(stat[statRefaulted] * int64(os.Getpagesize())),
		Sockets: grant.Bytes(beside + stat[statSockets]), Swapped: grant.Bytes(stat[statSwapped]), Min: grant.Bytes(least), Low: grant.Bytes(low),
		AllMapped:     grant.Bytes(stat[statMapped]),
		Unreclaimable: grant.Bytes(stat[statObjects] + stat[statPageTables] + stat[statStacks]),
	}
	return m.last, nil
}

// lazilyFreed returns how much of the kernel's lists of file cache is heap. MADV_FREE puts pages there, and they stay there when
// the program writes to them again. No counter tells those from the ones that are still free, so all count as used.
//
// Cache that is locked is on neither list. No counter tells it from locked heap either, so the caller gives the most that there can
// be. A program that locks its heap may thus have as much of its mapped cache counted as used.
func lazilyFreed(listed, cache, mostLocked int64) int64 {
	return max(0, listed-max(0, cache-mostLocked))
}

// unlocked is mapped file cache that is known not to be locked.
type unlocked struct{ bytes int64 }

// SetUnlocked says how much of the mapped file cache is batch's, which may lock next to nothing. Without that, a file that batch
// maps on a node with locked heap would pass for the growth of a service.
func (u *unlocked) SetUnlocked(mapped grant.Bytes) { u.bytes = int64(mapped) }

func (u *unlocked) mayBeLocked(mapped int64) int64 { return max(0, mapped-u.bytes) }

// Stalled returns the total time in which some thread waited for a CPU, or zero without WatchPressure.
func (m *Meter) Stalled() (time.Duration, error) {
	if m.stalled.path == "" {
		return 0, nil
	}
	return m.stalled.pressure()
}

// pressure returns the total in a file of pressure readings.
func (f *file) pressure() (time.Duration, error) {
	var buf [256]byte
	text, err := f.read(buf[:])
	if err != nil {
		return 0, err
	}
	_, text, _ = bytes.Cut(text, []byte("total=")) // The line for "some" is first.
	micros, _, ok := cutNumber(text)
	if !ok {
		return 0, fmt.Errorf("%s has no total", f.path)
	}
	return time.Duration(micros) * time.Microsecond, nil
}
