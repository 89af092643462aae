//go:build linux

package cgroup

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/grant"
)

// Machine reads the whole machine, as a [Meter] reads a group. The root group's own files would leave out
// interrupts, stolen time and the kernel's memory. It is for one goroutine at a time.
type Machine struct {
	stat, meminfo file
	cpus          int
	began         time.Time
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
	infoRows
)

var meminfoKeys = []string{"MemTotal:", "MemAvailable:", "Active(file):", "Dirty:", "Writeback:", "AnonPages:", "Shmem:"}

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
	const idle, iowait, tick = 3, 4, 10 * time.Millisecond
	var buf [256]byte
	text, err := m.stat.read(buf[:])
	if err != nil {
		return 0, err
	}
	text, ok := bytes.CutPrefix(text, []byte("cpu "))
	var fields [iowait + 1]int64
	for i := 0; ok && i < len(fields); i++ {
		fields[i], text, ok = cutNumber(text)
	}
	if !ok {
		return 0, fmt.Errorf("%s does not start with the CPUs' times", m.stat.path)
	}
	return time.Since(m.began)*time.Duration(m.cpus) - time.Duration(fields[idle]+fields[iowait])*tick, nil
}

// Memory returns the machine's memory.
func (m *Machine) Memory() (Usage, error) {
	var info [infoRows]int64
	err := m.meminfo.table(meminfoKeys, info[:])
	return Usage{
		Total:       grant.Bytes(info[infoTotal]) * grant.KiB,
		Used:        grant.Bytes(info[infoTotal]-info[infoAvailable]+info[infoDirty]+info[infoWriteback]) * grant.KiB,
		Anonymous:   grant.Bytes(info[infoAnon]+info[infoShmem]) * grant.KiB,
		ActiveCache: grant.Bytes(info[infoActiveFile]) * grant.KiB,
	}, err
}

// OnlineCPUs returns the numbers of the machine's CPUs.
func OnlineCPUs() ([]int, error) {
	list, err := readText("/sys/devices/system/cpu/online")
	if err != nil {
		return nil, err
	}
	return ParseCPUs(list)
}

// ParseCPUs reads a rising list of CPUs as the kernel writes it, such as "0-3,8".
func ParseCPUs(list string) ([]int, error) {
	var cpus []int
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, badFirst := strconv.ParseUint(from, 10, 13)
		last, badLast := strconv.ParseUint(to, 10, 13)
		if badFirst != nil || badLast != nil || last < first || len(cpus) > 0 && int(first) <= cpus[len(cpus)-1] {
			return nil, fmt.Errorf("%.60q is not a rising list of CPUs, such as 0-3,8", list)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, int(cpu))
		}
	}
	return cpus, nil
}
