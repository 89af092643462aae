//go:build linux

package cgroup

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"sublet.example/sublet/grant"
)

// Machine reads the whole machine, as a [Meter] reads a group. The root group's own files would leave out
// interrupts, stolen time and the kernel's memory. It is for one goroutine at a time.
type Machine struct {
	stat, meminfo file
	cpus          int
	began         time.Time
	unlocked
}

// The rows of /proc/meminfo that a Machine reads, in this order.
const (
	infoTotal = iota
	infoAvailable
	infoActiveFile
	infoDirty
	infoWriteback
	infoAnon
	infoShmem
	infoInactiveFile
	infoCached
	infoBuffers
	infoUnevictable
	infoMlocked
	infoMapped
	infoRows
)

var meminfoKeys = []string{
	"MemTotal:", "MemAvailable:", "Active(file):", "Dirty:", "Writeback:", "AnonPages:", "Shmem:", "Inactive(file):", "Cached:", "Buffers:",
	"Unevictable:", "Mlocked:", "Mapped:",
}

// OpenMachine returns a reader of the machine, and its capacity.
func OpenMachine() (*Machine, grant.Resources, error) {
	m := &Machine{began: time.Now()}
	online, err := OnlineCPUs()
	var info [infoRows]int64
	err = cmp.Or(err, m.stat.open("/proc/stat"), m.meminfo.open("/proc/meminfo"))
	if err = cmp.Or(err, m.meminfo.table(meminfoKeys, info[:])); err != nil {
		m.Close()
		return nil, grant.Resources{}, err
	}
	m.cpus = len(online)
	return m, grant.Resources{CPU: grant.MilliCPU(m.cpus) * grant.Core, Memory: grant.Bytes(info[infoTotal]) * grant.KiB}, nil
}

// Close releases the files.
func (m *Machine) Close() {
	m.stat.close()
	m.meminfo.close()
}

// CPU returns a counter of the time in which the CPUs were not idle. Only its differences mean anything, and it may
// fall back by a hundredth of a second. It goes by idle time, which the kernel measures; busy time is only sampled.
func (m *Machine) CPU() (time.Duration, error) {
	var buf [256]byte
	text, err := m.stat.read(buf[:])
	if err != nil {
		return 0, err
	}
	text, isTotal := bytes.CutPrefix(text, []byte("cpu "))
	idle, ok := idleTime(text)
	if !isTotal || !ok {
		return 0, fmt.Errorf("%s does not start with the CPUs' times", m.stat.path)
	}
	return time.Since(m.began)*time.Duration(m.cpus) - idle, nil
}

// Memory returns the machine's memory.
func (m *Machine) Memory() (Usage, error) {
	var info [infoRows]int64
	err := m.meminfo.table(meminfoKeys, info[:])
	// What mlock holds is mapped. The rest of what can't be evicted may be files in a ramfs.
	mostLocked := min(info[infoMlocked], m.mayBeLocked(info[infoMapped]<<10)>>10) + max(0, info[infoUnevictable]-info[infoMlocked])
	heap := lazilyFreed(info[infoActiveFile]+info[infoInactiveFile], info[infoCached]+info[infoBuffers]-info[infoShmem], mostLocked)
	return Usage{
		Total:       grant.Bytes(info[infoTotal]) * grant.KiB,
		Used:        grant.Bytes(info[infoTotal]-info[infoAvailable]+heap+info[infoDirty]+info[infoWriteback]) * grant.KiB,
		Anonymous:   grant.Bytes(info[infoAnon]+info[infoShmem]) * grant.KiB,
		Dirty:       grant.Bytes(info[infoDirty]+info[infoWriteback]) * grant.KiB,
		ActiveCache: grant.Bytes(info[infoActiveFile]) * grant.KiB,
		Clean:       grant.Bytes(max(0, info[infoActiveFile]+info[infoInactiveFile]-heap-info[infoDirty]-info[infoWriteback])) * grant.KiB,
		AllMapped:   grant.Bytes(info[infoMapped]) * grant.KiB,
	}, err
}
