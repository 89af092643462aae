//go:build linux

package runner

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// pipeEnds is the processes that have a pipe or a FIFO open.
type pipeEnds struct {
	writers []int
	readers []int // Only those that would see its end once the writers are gone.
	inputs  []int // The readers that have it as standard input.
}

// pipesAmong returns the pipes that lead from one of the processes to another. It takes a process that has gone to have none.
func pipesAmong(reads procReads, pids []int) map[string]*pipeEnds {
	pipes := map[string]*pipeEnds{}
	for _, pid := range pids {
		dir := fmt.Sprint("/proc/", pid, "/fd/")
		files, _ := os.ReadDir(dir)
		reads(2 * len(files))
		for _, f := range files {
			var stat unix.Statx_t // A network file system is not asked.
			link, err := f.Info()
			if err != nil || unix.Statx(unix.AT_FDCWD, dir+f.Name(), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &stat) != nil ||
				stat.Mode&unix.S_IFMT != unix.S_IFIFO {
				continue
			}
			name := fmt.Sprint(stat.Dev_major, stat.Dev_minor, stat.Ino)
			if pipes[name] == nil {
				pipes[name] = new(pipeEnds)
			}
			pipes[name].add(pid, f.Name(), link.Mode())
		}
	}
	maps.DeleteFunc(pipes, func(_ string, p *pipeEnds) bool {
		writes := func(pid int) bool { return slices.Contains(p.writers, pid) }
		p.readers, p.inputs = slices.DeleteFunc(p.readers, writes), slices.DeleteFunc(p.inputs, writes)
		return len(p.writers) == 0 || len(p.readers) == 0
	})
	return pipes
}

// add takes the mode of a file's link in /proc, which says how it is open.
func (p *pipeEnds) add(pid int, fd string, mode fs.FileMode) {
	if mode&0o200 != 0 {
		p.writers = append(p.writers, pid)
	} else if p.readers = append(p.readers, pid); fd == "0" {
		p.inputs = append(p.inputs, pid)
	}
}

// flow is how leftover processes lead into each other.
type flow struct {
	feeders map[int][]int // The writers of the pipes that each one reads.
	parent  func(pid int) int
	sources map[int]map[int]bool
}

// sourcesOf returns a process, and all whose output may reach it through any others.
func (f *flow) sourcesOf(pid int) map[int]bool {
	if f.sources[pid] == nil {
		found := map[int]bool{pid: true}
		for next := []int{pid}; len(next) > 0; next = next[1:] {
			for _, other := range f.feeders[next[0]] {
				if !found[other] {
					found[other], next = true, append(next, other)
				}
			}
		}
		f.sources[pid] = found
	}
	return f.sources[pid]
}

// isFed reports whether a process reads from one that its own output does not reach.
func (f *flow) isFed(pid int) bool {
	for source := range f.sourcesOf(pid) {
		if !f.sourcesOf(source)[pid] {
			return true
		}
	}
	return false
}

func (f *flow) ancestors(pid int) (all []int) {
	for pid = f.parent(pid); pid != 0 && !slices.Contains(all, pid); pid = f.parent(pid) {
		all = append(all, pid)
	}
	return all
}

// spareParents takes out of heads each that may be waiting for a descendant which another head feeds. Of two that may be waiting for each
// other, the elder has started the other and gone on to be a helper.
func (f *flow) spareParents(heads map[int]bool) {
	type pair struct{ parent, feeder int }
	waits := map[pair]bool{}
	for reader := range f.feeders {
		for _, parent := range f.ancestors(reader) {
			for feeder := range f.sourcesOf(reader) {
				if heads[parent] && heads[feeder] && !f.sourcesOf(parent)[feeder] {
					waits[pair{parent, feeder}] = true
				}
			}
		}
	}
	for w := range waits {
		if !waits[pair{w.feeder, w.parent}] || !slices.Contains(f.ancestors(w.feeder), w.parent) {
			delete(heads, w.parent)
		}
	}
}

// upstream returns the writers that nothing feeds. Failing those, it returns the writers in rings that nothing feeds, and of them if it can only
// those whose standard input is not from another. The function returns a process's parent, or zero if that is no leftover.
func upstream(pipes map[string]*pipeEnds, parent func(pid int) int) map[int]bool {
	f, heads := &flow{map[int][]int{}, parent, map[int]map[int]bool{}}, map[int]bool{}
	var readers, inputs []int
	for _, p := range pipes {
		for _, pid := range p.writers {
			heads[pid] = true
		}
		for _, pid := range p.readers {
			f.feeders[pid] = append(f.feeders[pid], p.writers...)
		}
		readers, inputs = append(readers, p.readers...), append(inputs, p.inputs...)
	}
	maps.DeleteFunc(heads, func(pid int, _ bool) bool { return f.isFed(pid) })
	free := maps.Clone(heads)
	if f.spareParents(free); len(free) > 0 {
		heads = free
	}
	for _, fed := range [][]int{readers, inputs} {
		first := maps.Clone(heads)
		for _, pid := range fed {
			delete(first, pid)
		}
		if len(first) > 0 {
			return first
		}
	}
	return heads
}

// parentOf returns zero for a process that has gone.
func parentOf(pid int) (parent int) {
	status, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/status"))
	_, rest, _ := strings.Cut(string(status), "\nPPid:")
	_, _ = fmt.Sscan(rest, &parent)
	return parent
}

func hasUnreadInput(pid int) bool {
	input := fmt.Sprint("/proc/", pid, "/fd/0")
	name, _ := os.Readlink(input) // One that has gone has none.
	return strings.HasPrefix(name, "pipe:") && hasUnread(input)
}

func hasUnread(pipe string) bool {
	fd, err := openNonblocking(pipe, unix.O_RDONLY|unix.O_NOCTTY)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	unread, _ := unix.IoctlGetInt(fd, unix.TIOCINQ)
	return unread > 0
}
