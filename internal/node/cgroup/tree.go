//go:build linux

package cgroup

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// Bystanders is the name of a group, at any depth beneath a Nested one, whose processes are not that one's own. They are not listed
// with it, and so are neither signalled nor moved. [Group.Kill] and [Group.Populated] still take them in.
const Bystanders = "sublet-bystanders"

// listIDs reads a list of processes or threads: g's own and, if g is Nested, those of the groups beneath it.
func (g Group) listIDs(v1, v2 string) ([]int, error) {
	ids, err := readIDs(g.path(CPU, v1, v2))
	if err != nil || !g.Nested {
		return ids, err
	}
	for _, name := range g.Children() {
		if name == Bystanders {
			continue
		}
		child := g.Child(name)
		child.Nested = true
		more, _ := child.listIDs(v1, v2) // A group that has just gone has none.
		ids = append(ids, more...)
	}
	return ids, nil
}

// Kill sends SIGKILL to every process in and beneath a v2 group, also to one that is just being forked. A group that is not there is
// no error.
func (g Group) Kill() error { return writeInTurn(g.path(Unified, "", "cgroup.kill"), "1") }

// Populated reports whether any process may be in or beneath a v2 group. One that is still freeing its memory counts.
func (g Group) Populated() bool {
	n, err := readKey(g.path(Unified, "", "cgroup.events"), "populated")
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ENODEV)
	}
	return n > 0
}

// ReclaimAll drops a v2 group's file cache, which would otherwise stay charged to its parent once the group is removed.
func (g Group) ReclaimAll() {
	var charged int64
	if readNumbers(g.path(Memory, "", "memory.current"), &charged) == nil {
		_ = write(g.path(Memory, "", "memory.reclaim"), itoa(charged)) // It fails if any is left, as some of the kernel's always is.
	}
}

// OOMCounts is what the out-of-memory killer has done in and beneath a v2 group.
type OOMCounts struct {
	Kills     int64 // Of processes, whichever group or machine ran out.
	Shortages int64 // At the limit of the group, or of one beneath it.
	Own       int64 // The Shortages at the group's own limit.
}

// CountOOMs reads the kills first, so that the shortage behind each is counted too.
func (g Group) CountOOMs() (n OOMCounts, err error) {
	var errs [3]error
	n.Kills, errs[0] = readKey(g.path(Memory, "", "memory.events"), "oom_kill")
	if n.Kills > 0 {
		n.Shortages, errs[1] = readKey(g.path(Memory, "", "memory.events"), "oom")
		n.Own, errs[2] = readKey(g.path(Memory, "", "memory.events.local"), "oom")
	}
	return n, errors.Join(errs[:]...)
}
