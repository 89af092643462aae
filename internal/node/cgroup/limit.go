//go:build linux

package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

// In microseconds. A short period keeps batch's bursts well inside a service's latency target.
const (
	shortPeriod = 20_000
	longPeriod  = 100_000 // Also for a limit whose quota in a short period would be under leastQuota.
	leastQuota  = 1_000   // The kernel refuses less.
)

// LeastCPU is the lowest limit that a group can be held to.
const LeastCPU = grant.Core * leastQuota / longPeriod

// Quota is a CPU limit as the kernel keeps it: so many microseconds in each period.
type Quota struct{ Time, Period int64 }

// QuotaFor returns the quota for a limit. It is never "max", nor less than the kernel accepts.
func QuotaFor(cpu grant.MilliCPU) Quota {
	if t := int64(cpu) * shortPeriod / int64(grant.Core); t >= leastQuota {
		return Quota{t, shortPeriod}
	}
	return LooseQuotaFor(cpu)
}

// LooseQuotaFor holds a group to a limit only over a longer time, so that it can use the short spells when more is idle.
func LooseQuotaFor(cpu grant.MilliCPU) Quota {
	return Quota{max(leastQuota, int64(cpu)*longPeriod/int64(grant.Core)), longPeriod}
}

// CPU returns the limit that q sets, or zero for none.
func (q Quota) CPU() grant.MilliCPU {
	if q.Time == unlimited || q.Period <= 0 {
		return 0
	}
	return grant.MilliCPU(q.Time * int64(grant.Core) / q.Period)
}

// SetQuota writes q. That also refills the quota, so don't write one that is there already.
func (g Group) SetQuota(q Quota) error {
	if g.V2 {
		return write(g.path(CPU, "", "cpu.max"), fmt.Sprintf("%d %d", q.Time, q.Period))
	}
	writes := [2][2]string{{"cpu.cfs_quota_us", itoa(q.Time)}, {"cpu.cfs_period_us", itoa(q.Period)}}
	if q.Period > shortPeriod { // Between the two writes, the limit must not be higher than before.
		writes[0], writes[1] = writes[1], writes[0]
	}
	for _, w := range writes {
		if err := write(g.path(CPU, w[0], ""), w[1]); err != nil {
			return err
		}
	}
	return nil
}

// LiftQuota leaves g with only its ancestors' CPU limits.
func (g Group) LiftQuota() error {
	if g.V2 {
		return write(g.path(CPU, "", "cpu.max"), "max")
	}
	return write(g.path(CPU, "cpu.cfs_quota_us", ""), "-1")
}

// SetWeight gives g a share of its parent's CPU in proportion to a request.
func (g Group) SetWeight(request grant.MilliCPU) error {
	if g.V2 {
		return write(g.path(CPU, "", "cpu.weight"), itoa(min(max(int64(request)/10, 1), 10_000)))
	}
	return write(g.path(CPU, "cpu.shares", ""), itoa(min(max(int64(request), 2), 262_144)))
}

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
	l, err := g.Limiter()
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

// Limiter reads back the limits of one group, since another program may change them. It is for one goroutine at a time.
type Limiter struct {
	group                               Group
	quota, period, idle, weight, memory file
	hasIdle                             bool
}

// Limiter opens g's limits.
func (g Group) Limiter() (*Limiter, error) {
	l := &Limiter{group: g}
	err := l.idle.open(g.path(CPU, "cpu.idle", "cpu.idle"))
	if l.hasIdle = err == nil; errors.Is(err, fs.ErrNotExist) { // Before Linux 5.15 the lowest weight is all there is.
		err = nil
	}
	err = cmp.Or(err, l.weight.open(g.path(CPU, "cpu.shares", "cpu.weight")))
	err = cmp.Or(err, l.quota.open(g.path(CPU, "cpu.cfs_quota_us", "cpu.max")),
		l.memory.open(g.path(Memory, "memory.limit_in_bytes", "memory.max")))
	if err == nil && !g.V2 {
		err = l.period.open(g.path(CPU, "cpu.cfs_period_us", ""))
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
	for _, f := range []*file{&l.quota, &l.period, &l.idle, &l.weight, &l.memory} {
		f.close()
	}
}

// HasIdle reports whether the kernel has cpu.idle.
func (l *Limiter) HasIdle() bool { return l.hasIdle }

// Quota returns the CPU limit in force.
func (l *Limiter) Quota() (q Quota, err error) {
	if l.group.V2 {
		err = l.quota.numbers(&q.Time, &q.Period)
	} else {
		err = cmp.Or(l.quota.numbers(&q.Time), l.period.numbers(&q.Period))
	}
	return q, err
}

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
	if l.group.V2 {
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
	return true, write(f.path, itoa(want))
}

// WholePages rounds a memory cap as the kernel does, so that it reads back the same.
func WholePages(b grant.Bytes) grant.Bytes { return b &^ grant.Bytes(os.Getpagesize()-1) }

// IsBusy reports whether err is v1's refusal to cap memory below its use.
func IsBusy(err error) bool { return errors.Is(err, unix.EBUSY) }

func itoa(n int64) string { return strconv.FormatInt(n, 10) }
