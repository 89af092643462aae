//go:build linux

package cgroup

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

// SetWeight gives g a share of its parent's CPU in proportion to a request.
func (g Group) SetWeight(request grant.MilliCPU) error {
	if g.V2 {
		return write(g.path(CPU, "", "cpu.weight"), itoa(WeightFor(request)))
	}
	return write(g.path(CPU, "cpu.shares", ""), itoa(min(max(int64(request), 2), 262_144)))
}

// WeightFor returns the cpu.weight that SetWeight writes on v2.
func WeightFor(request grant.MilliCPU) int64 { return min(max(int64(request)/10, 1), 10_000) }

// SetMemory caps g's memory. Below present use the kernel first drops cache, which takes time; if that is not
// enough, v1 fails with EBUSY and v2 kills.
func (g Group) SetMemory(limit grant.Bytes) error {
	return write(g.path(Memory, "memory.limit_in_bytes", "memory.max"), itoa(int64(limit)))
}

// DenySwap keeps g out of swap, whose IO the services would pay for.
func (g Group) DenySwap() error {
	return writeIfThere(g.path(Memory, "memory.swappiness", "memory.swap.max"), "0")
}

// SetPIDs caps the number of g's processes and threads.
func (g Group) SetPIDs(n int) error {
	return write(g.path(PIDs, "pids.max", "pids.max"), strconv.Itoa(n))
}

// PIDs returns the number of g's processes and threads.
func (g Group) PIDs() (n int64, err error) {
	err = readNumbers(g.path(PIDs, "pids.current", "pids.current"), &n)
	return n, err
}

// SetCPUs keeps g on the given CPUs, such as "0-7".
func (g Group) SetCPUs(list string) error {
	if _, ok := g.Dirs[CPUSet]; !ok {
		return errors.New("the cpuset cgroup controller is not mounted")
	}
	return write(g.path(CPUSet, "cpuset.cpus", "cpuset.cpus"), list)
}

// LowerIO gives g the lowest IO priority that the kernel offers, and returns the files that took it.
func (g Group) LowerIO() []string {
	dir, ok := g.Dirs[IO]
	if !ok {
		return nil
	}
	var set []string
	for _, w := range [][2]string{
		{"io.prio.class", "idle"}, {"io.weight", "default 1"}, {"io.bfq.weight", "1"},
		{"blkio.prio.class", "idle"}, {"blkio.weight", "10"}, {"blkio.bfq.weight", "1"},
	} {
		if write(filepath.Join(dir, w[0]), w[1]) == nil {
			set = append(set, w[0])
		}
	}
	return set
}

// Limits returns g's own CPU and memory limits. One that is not set is zero.
func (g Group) Limits() (grant.Resources, error) {
	l, err := g.limiter(unix.O_RDONLY)
	if err != nil {
		return grant.Resources{}, err
	}
	defer l.Close()
	q, quotaErr := l.Quota()
	memory, memoryErr := l.Memory()
	r := grant.Resources{CPU: q.CPU()}
	if memory < unlimited/2 { // On v1 "no limit" is rounded down to a page.
		r.Memory = memory
	}
	return r, cmp.Or(quotaErr, memoryErr)
}

// Limiter writes the limits of one group, and reads them back, since another program may change them. It is for one
// goroutine at a time.
type Limiter struct {
	QuotaFile
	v2                         bool
	idle, weight, memory, high file
	hasIdle                    bool
}

// Limiter opens g's limits.
func (g Group) Limiter() (*Limiter, error) { return g.limiter(unix.O_RDWR) }

func (g Group) limiter(mode int) (*Limiter, error) {
	l := &Limiter{v2: g.V2}
	err := l.idle.openFor(mode, g.path(CPU, "cpu.idle", "cpu.idle"))
	if l.hasIdle = err == nil; errors.Is(err, fs.ErrNotExist) { // Before Linux 5.15 the lowest weight is all there is.
		err = nil
	}
	err = cmp.Or(err, l.weight.openFor(mode, g.path(CPU, "cpu.shares", "cpu.weight")), l.open(g, mode),
		l.memory.openFor(mode, g.path(Memory, "memory.limit_in_bytes", "memory.max")))
	if g.V2 && mode == unix.O_RDWR {
		err = cmp.Or(err, l.high.openFor(mode, g.path(Memory, "", "memory.high")))
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// Close releases the files. A nil Limiter has none.
func (l *Limiter) Close() {
	if l == nil {
		return
	}
	for _, f := range []*file{&l.time, &l.period, &l.idle, &l.weight, &l.memory, &l.high} {
		f.close()
	}
}

// HasIdle reports whether the kernel has cpu.idle.
func (l *Limiter) HasIdle() bool { return l.hasIdle }

// RaiseMemory is [Group.SetMemory] for a cap that is no lower than the one in force, which takes no time.
func (l *Limiter) RaiseMemory(limit grant.Bytes) error { return l.memory.write(itoa(int64(limit))) }

// Memory returns the memory cap in force.
func (l *Limiter) Memory() (grant.Bytes, error) {
	var n int64
	err := l.memory.numbers(&n)
	return grant.Bytes(n), err
}

// Priority is a group's standing with the CPU scheduler, among its siblings.
type Priority uint8

// The priorities.
const (
	Idle   Priority = iota // Its cores count as empty when a sibling's thread wakes.
	Lowest                 // The lowest weight.
	Usual
	Highest // The highest weight.
)

// KeepPriority gives the group a priority, and reports whether it had to write.
func (l *Limiter) KeepPriority(p Priority) (wrote bool, err error) {
	if l.hasIdle && p == Idle { // The kernel then fixes the weight, and refuses another.
		return keep(&l.idle, 1)
	}
	if l.hasIdle { // This puts the usual weight back.
		if wrote, err = keep(&l.idle, 0); err != nil {
			return wrote, err
		}
	}
	weights := [...]int64{Idle: 2, Lowest: 2, Usual: 1024, Highest: 262_144}
	if l.v2 {
		weights = [...]int64{Idle: 1, Lowest: 1, Usual: 100, Highest: 10_000}
	}
	reweighed, err := keep(&l.weight, weights[p])
	if errors.Is(err, unix.EINVAL) && l.hasIdle { // The agent or the keeper, handing over, has just made it idle again.
		err = nil
	}
	return wrote || reweighed, err
}

// keep writes a number to a file that does not hold it.
func keep(f *file, want int64) (wrote bool, err error) {
	var is int64
	if err := f.numbers(&is); err != nil || is == want {
		return false, err
	}
	return true, f.write(itoa(want))
}

// WholePages rounds a memory cap as the kernel does, so that it reads back the same.
func WholePages(b grant.Bytes) grant.Bytes { return b &^ grant.Bytes(os.Getpagesize()-1) }

// IsBusy reports whether err is v1's refusal to cap memory below its use.
func IsBusy(err error) bool { return errors.Is(err, unix.EBUSY) }

func itoa(n int64) string { return strconv.FormatInt(n, 10) }
