//go:build linux

package cgroup

import (
	"errors"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/chore"
)

// DropNames drops the names and inodes that the kernel keeps for g, until they take at most so much or stop says so. Some of its
// file cache goes with them. It sets no limit, so nothing can be killed for it. It reports whether trying again is of no use.
func (g Group) DropNames(most grant.Bytes, stop func() bool) (stuck bool) {
	const progress = 4 * grant.MiB
	var reclaim file
	before, err := g.names()
	if err != nil || before <= most || reclaim.openFor(unix.O_WRONLY, g.path(Memory, "memory.force_empty", "memory.reclaim")) != nil {
		return true
	}
	defer reclaim.close()
	done := func() bool {
		left, err := g.names()
		return err != nil || left <= most || stop()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for again := true; again && !done(); {
		err := interruptWhen(done, func() error { _, err := unix.Write(reclaim.fd, []byte("16M")); return err })
		again = errors.Is(err, unix.EINTR) || g.V2 && err == nil // v1 ignores the amount, and returns once nothing more can go.
	}
	left, err := g.names()
	return err != nil || left > most+progress && max(left-before, before-left) < progress
}

// names returns what the kernel could drop besides file cache. On v1 it is all of the kernel's memory.
func (g Group) names() (grant.Bytes, error) {
	if g.V2 {
		n, err := readKey(g.path(Memory, "", "memory.stat"), "slab_reclaimable")
		return grant.Bytes(n), err
	}
	var n int64
	err := readNumbers(g.path(Memory, "memory.kmem.usage_in_bytes", ""), &n)
	return grant.Bytes(n), err
}

// dropKernelCaches frees the names and inodes that the kernel keeps for a group whose processes have gone. After its removal they
// would pass to the parent, where nothing bounds them. On v1 they would also count as used for ever.
// The group's file cache goes too, so a usual amount is left alone.
func (g Group) dropKernelCaches() {
	const usual = 16 * grant.MiB
	if g.Dirs[Memory] == "" {
		return
	}
	if kernel, err := g.names(); err != nil || kernel <= usual {
		return
	}
	if pids, err := readIDs(g.path(Memory, "cgroup.procs", "")); err == nil && len(pids) == 0 && len(g.Children()) == 0 {
		g.dropNamesInPieces()
	}
}

// dropNamesInPieces doubles a piece that dropped nothing, until the kernel has the time to say that nothing more can go.
func (g Group) dropNamesInPieces() {
	const shortest = time.Millisecond
	for piece := shortest; ; chore.Yield() {
		before, _ := g.names() // If it can't be read, nothing is dropped either.
		began := time.Now()
		over := func() bool { return time.Since(began) >= piece }
		if g.DropNames(0, over); !over() {
			return
		}
		piece *= 2
		if left, _ := g.names(); left < before {
			piece = shortest
		}
	}
}
