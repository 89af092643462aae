//go:build linux

package cgroup

import (
	"bytes"
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"sublet.example/sublet/grant"
)

// Usage is the memory of a group or of the machine.
type Usage struct {
	Used        grant.Bytes // All but clean file cache, which the kernel takes back by itself.
	Anonymous   grant.Bytes // The part of Used that belongs to processes, or lies in tmpfs.
	ActiveCache grant.Bytes // Recently used file cache. The kubelet counts it as used.
}

// Meter reads one group and those beneath it. Once the group is removed every read fails, even if another is made
// at the same path, so a Meter's counters never start again unseen. It is for one goroutine at a time.
type Meter struct {
	v2                          bool
	cpu, charged, stat, stalled file

	last        Usage
	lastCharged int64
}

// The rows of memory.stat that a Meter reads, in this order.
const (
	statAnon = iota
	statShmem
	statActive
	statInactive
	statDirty
	statWriteback
	statSlab // Not on v1.
	statRows
)

var (
	statV1 = []string{"total_rss", "total_shmem", "total_active_file", "total_inactive_file", "total_dirty", "total_writeback"}
	statV2 = []string{"anon", "shmem", "active_file", "inactive_file", "file_dirty", "file_writeback", "slab_reclaimable"}
	cpuV2  = []string{"usage_usec"}
)

// Meter opens g's counters.
func (g Group) Meter() (*Meter, error) {
	m := &Meter{v2: g.V2}
	err := cmp.Or(
		m.cpu.open(g.path(CPUAcct, "cpuacct.usage", "cpu.stat")),
		m.charged.open(g.path(Memory, "memory.usage_in_bytes", "memory.current")),
		m.stat.open(g.path(Memory, "memory.stat", "memory.stat")))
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

// Close releases the files.
func (m *Meter) Close() {
	for _, f := range []*file{&m.cpu, &m.charged, &m.stat, &m.stalled} {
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

// MemoryWithin returns the last reading again, unless the group's total charge has moved by more than slack. That
// costs a tenth as much, but misses memory that takes the place of the group's own cache.
func (m *Meter) MemoryWithin(slack grant.Bytes) (Usage, error) {
	var charged int64
	if err := m.charged.numbers(&charged); err != nil {
		return Usage{}, err
	}
	if max(charged-m.lastCharged, m.lastCharged-charged) <= int64(slack) {
		return m.last, nil
	}
	var stat [statRows]int64
	keys := statV1
	if m.v2 {
		keys = statV2
	}
	if err := m.stat.table(keys, stat[:]); err != nil {
		return Usage{}, err
	}
	clean := max(0, stat[statActive]+stat[statInactive]-stat[statDirty]-stat[statWriteback]) + stat[statSlab]
	used := max(0, charged-clean)
	m.lastCharged, m.last = charged, Usage{
		Used:        grant.Bytes(used),
		Anonymous:   grant.Bytes(min(used, stat[statAnon]+stat[statShmem])), // The kernel updates the rows lazily.
		ActiveCache: grant.Bytes(stat[statActive]),
	}
	return m.last, nil
}

// Stalled returns the total time in which some thread waited for a CPU, or zero without WatchPressure.
func (m *Meter) Stalled() (time.Duration, error) {
	if m.stalled.path == "" {
		return 0, nil
	}
	var buf [256]byte
	text, err := m.stalled.read(buf[:])
	if err != nil {
		return 0, err
	}
	_, text, _ = bytes.Cut(text, []byte("total=")) // The line for "some" is first.
	micros, _, ok := cutNumber(text)
	if !ok {
		return 0, fmt.Errorf("%s has no total", m.stalled.path)
	}
	return time.Duration(micros) * time.Microsecond, nil
}
