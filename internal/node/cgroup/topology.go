//go:build linux

package cgroup

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/grant"
)

// SomeCPUs reads a part of the machine's CPUs, as a [Machine] reads them all. Each CPU's counter moves in steps of 10 ms.
type SomeCPUs struct {
	cpus  Set
	idle  []time.Duration // Of each, as last read.
	stat  file
	buf   []byte
	began time.Time
}

// OpenCPUs returns a reader of CPUs that are online.
func OpenCPUs(cpus Set) (*SomeCPUs, error) {
	const mostLine = 256
	s := &SomeCPUs{cpus: cpus, began: time.Now(), buf: make([]byte, mostLine), idle: make([]time.Duration, len(cpus))}
	if len(cpus) > 0 {
		s.buf = make([]byte, mostLine*(cpus[len(cpus)-1]+2))
	}
	return s, s.stat.open("/proc/stat")
}

// Close releases the file. A nil SomeCPUs has none.
func (s *SomeCPUs) Close() {
	if s != nil {
		s.stat.close()
	}
}

// CPU is [Machine.CPU]. One that has gone offline counts as busy.
func (s *SomeCPUs) CPU() (time.Duration, error) {
	text, err := s.stat.read(s.buf)
	if err != nil {
		return 0, err
	}
	for line := range bytes.Lines(text) {
		line, isCPU := bytes.CutPrefix(line, []byte("cpu"))
		if !isCPU || bytes.HasPrefix(line, []byte(" ")) {
			continue
		}
		cpu, times, _ := cutNumber(line)
		i, ours := slices.BinarySearch(s.cpus, int(cpu))
		if idle, ok := idleTime(times); ours && ok {
			s.idle[i] = idle
		} else if ours {
			return 0, fmt.Errorf("%s has no times for CPU %d", s.stat.path, cpu)
		}
	}
	busy := time.Since(s.began) * time.Duration(len(s.cpus))
	for _, idle := range s.idle {
		busy -= idle
	}
	return busy, nil
}

// idleTime parses the numbers of one of the CPUs' lines in /proc/stat.
func idleTime(text []byte) (_ time.Duration, ok bool) {
	const idle, iowait, tick = 3, 4, 10 * time.Millisecond
	var fields [iowait + 1]int64
	for i := range fields {
		if fields[i], text, ok = cutNumber(text); !ok {
			return 0, false
		}
	}
	return time.Duration(fields[idle]+fields[iowait]) * tick, true
}

// SpareMemory returns the memory of some NUMA nodes that is free, or holds file cache.
func SpareMemory(nodes Set) (spare grant.Bytes, err error) {
	for _, node := range nodes {
		text, err := os.ReadFile(fmt.Sprintf("%s/node%d/meminfo", nodeFolder, node))
		if err != nil {
			return 0, err
		}
		for line := range strings.Lines(string(text)) { // Such as "Node 0 MemFree: 1024 kB".
			if f := strings.Fields(line); len(f) > 3 && (f[2] == "MemFree:" || f[2] == "Inactive(file):" || f[2] == "Active(file):") {
				n, err := strconv.ParseInt(f[3], 10, 64)
				if err != nil {
					return 0, err
				}
				spare += grant.Bytes(n) * grant.KiB
			}
		}
	}
	return spare, nil
}

// Throttles counts the periods in which g ran out of its own CPU quota.
func (g Group) Throttles() int64 {
	n, _ := readKey(g.path(CPU, "cpu.stat", "cpu.stat"), "nr_throttled") // A group without the controller has no such row.
	return n
}

// ThrottlesWithin adds those of the groups beneath it.
func (g Group) ThrottlesWithin() int64 {
	n := g.Throttles()
	for _, name := range children(g.Dirs[CPU]) {
		n += g.Only(CPU).Child(name).ThrottlesWithin()
	}
	return n
}
