//go:build linux

package cgroup

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/offload"
)

// MoveWithin bounds the move of a victim out of its throttled group. The move waits on a kernel lock that a starved process may hold.
const MoveWithin = 150 * time.Millisecond

// move puts a process in one folder. With CONFIG_RT_GROUP_SCHED, the kernel refuses that while any of its threads has real-time priority,
// even if an usher has only lent it. So a refusal stands only once it has outlasted any loan, which is about 10 ms at worst.
func move(pid int, dir string, sleep func(time.Duration)) error {
	for pause := 50 * time.Microsecond; ; pause *= 2 {
		err := write(filepath.Join(dir, "cgroup.procs"), strconv.Itoa(pid))
		if !errors.Is(err, unix.EINVAL) || pause > 20*time.Millisecond {
			return err
		}
		sleep(pause)
	}
}

// ShellJoin defines the function join, with which a shell moves itself to one of [Group.JoinFiles]. It tries again as move does.
// A loan ends when its thread sleeps.
const ShellJoin = `join() { for try in 1 2 3 4; do echo 0 2>/dev/null >"$1" && return; sleep 0.005; done; echo 0 >"$1"; }
`

// JoinFiles returns the files to which a process with one thread writes 0 to join g, and parent wherever g has no
// folder. On v1 these are the files for a single thread, which spare it the kernel's slow lock on all processes.
// The CPU's comes last: each write holds a lock on all cgroups, and after that one the writer may have idle priority.
func (g Group) JoinFiles(parent Group) []string {
	joined := Group{Dirs: map[Controller]string{}}
	maps.Copy(joined.Dirs, parent.Dirs)
	maps.Copy(joined.Dirs, g.Dirs)
	var files []string
	others := slices.DeleteFunc(joined.folders(), func(dir string) bool { return dir == joined.Dirs[CPU] })
	for _, dir := range append(others, joined.Dirs[CPU]) {
		if g.V2 || dir == joined.Dirs[Unified] {
			files = append(files, filepath.Join(dir, "cgroup.procs"))
		} else {
			files = append(files, filepath.Join(dir, "tasks"))
		}
	}
	return files
}

// Add moves a process, with all its threads, into g. On v2 the memory that it has stays charged where it was.
// The kernel silently leaves a process that has begun to exit.
func (g Group) Add(pid int) error {
	for _, dir := range g.folders() {
		if err := move(pid, dir, time.Sleep); err != nil {
			return err
		}
	}
	return nil
}

// Join is Add, and also moves the process into parent wherever g has no folder.
func (g Group) Join(parent Group, pid int) error {
	joined := Group{V2: g.V2, Dirs: maps.Clone(parent.Dirs)}
	maps.Copy(joined.Dirs, g.Dirs)
	delete(joined.Dirs, Systemd)
	return joined.Add(pid)
}

// movePasses bounds the rounds of a move. A process may fork while the others move.
const movePasses = 4

// moving lets one Drain at a time into the kernel, which takes them in turn anyway. So a move that is held up there
// ties up one thread, however many wait.
var moving sync.Mutex

// behindMoves does the same for each victim's writes that wait in the kernel for a move to end.
var behindMoves sync.Mutex

func writeInTurn(path, value string) error {
	behindMoves.Lock()
	defer behindMoves.Unlock()
	return writeIfThere(path, value)
}

// Drain moves g's processes to the other group's share of the CPU. It waits no longer than the given time.
func (g Group) Drain(to Group, within time.Duration) {
	g.DrainOnly(to, within, func(int) bool { return true })
}

// DrainOnly is Drain for some of the processes.
func (g Group) DrainOnly(to Group, within time.Duration, moves func(pid int) bool) {
	offload.Within(within, func() {
		moving.Lock()
		defer moving.Unlock()
		for range movePasses {
			pids, _ := g.Processes() // A group that is gone has none.
			pids = slices.DeleteFunc(pids, func(pid int) bool { return !moves(pid) })
			for _, pid := range pids {
				_ = to.Only(CPU).Add(pid) // One that has exited needs no move.
			}
			if len(pids) == 0 {
				return
			}
		}
	})
}
