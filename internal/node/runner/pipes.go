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

// awaited maps each process to those that it may be waiting for: the writers of the pipes that it reads, and any reader of a pipe that descends from it.
type awaited map[int][]int

// awaitedAmong takes a function that returns a process's parent, or zero if that is no leftover.
func awaitedAmong(pipes map[string]*pipeEnds, parent func(pid int) int) awaited {
	a, climbed := awaited{}, map[int]bool{}
	for _, p := range pipes {
		for _, reader := range p.readers {
			a[reader] = append(a[reader], p.writers...)
			for child := reader; child != 0 && !climbed[child]; {
				climbed[child] = true
				above := parent(child)
				a[above], child = append(a[above], child), above
			}
		}
	}
	return a
}

// by returns a process and all that it may be waiting for, through any others.
func (a awaited) by(pid int) map[int]bool {
	found := map[int]bool{pid: true}
	for next := []int{pid}; len(next) > 0; next = next[1:] {
		for _, other := range a[next[0]] {
			if !found[other] {
				found[other], next = true, append(next, other)
			}
		}
	}
	return found
}

// firstRing returns one or more of the given processes that wait only for each other, or for nothing.
func (a awaited) firstRing(pids map[int]bool) map[int]bool {
	var ring map[int]bool
	for pid := range pids {
		if ring != nil && !ring[pid] {
			continue
		}
		if theirs := a.by(pid); ring == nil || len(theirs) < len(ring) {
			ring = theirs
		}
	}
	return ring
}

// upstream returns the writers that wait for no other. Failing those, it returns some of a ring that waits for nothing outside it: the writers
// that read from no other, or else those whose standard input is not from another, or else all.
func upstream(pipes map[string]*pipeEnds, parent func(pid int) int) map[int]bool {
	writers := map[int]bool{}
	var readers, inputs []int
	for _, p := range pipes {
		for _, pid := range p.writers {
			writers[pid] = true
		}
		readers, inputs = append(readers, p.readers...), append(inputs, p.inputs...)
	}
	waits := awaitedAmong(pipes, parent)
	free := maps.Clone(writers)
	if maps.DeleteFunc(free, func(pid int, _ bool) bool { return len(waits[pid]) > 0 }); len(free) > 0 {
		return free
	}
	ring := waits.firstRing(writers)
	maps.DeleteFunc(writers, func(pid int, _ bool) bool { return !ring[pid] })
	for _, fed := range [][]int{readers, inputs} {
		first := maps.Clone(writers)
		for _, pid := range fed {
			delete(first, pid)
		}
		if len(first) > 0 {
			return first
		}
	}
	return writers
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
