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
// file cache goes with them. It sets no hard limit, so nothing can be killed for it. It reports whether trying again is of no use.
//
// The kernel frees a dropped name only after a grace period of RCU. So if none seems to have gone, this waits for stop.
func (g Group) DropNames(most grant.Bytes, stop func() bool) (stuck bool) {
	const progress, lookEvery = 4 * grant.MiB, 10 * time.Millisecond
	before, err := g.names()
	if err != nil || before <= most {
		return true
	}
	for g.reclaimNames(most, stop); ; time.Sleep(lookEvery) {
		left, err := g.names()
		stuck = err != nil || left > most+progress && max(left-before, before-left) < progress
		if !stuck || err != nil || stop() {
			return stuck
		}
	}
}

// reclaimNames is DropNames, but returns as soon as the kernel can reclaim no more.
func (g Group) reclaimNames(most grant.Bytes, stop func() bool) {
	done := func() bool {
		left, err := g.names()
		return err != nil || left <= most || stop()
	}
	if g.V2 && !g.canReclaim() {
		g.reclaimUntil(done, g.reclaimByHigh)
		return
	}
	var reclaim file
	if reclaim.openFor(unix.O_WRONLY, g.path(Memory, "memory.force_empty", "memory.reclaim")) != nil {
		return
	}
	defer reclaim.close()
	g.reclaimUntil(done, func() error { _, err := unix.Write(reclaim.fd, []byte(itoa(int64(reclaimAtOnce)))); return err })
}

const reclaimAtOnce = 16 * grant.MiB

var errLittleReclaimed = errors.New("the kernel reclaimed less than was asked")

// canReclaim reports whether a v2 group has memory.reclaim, which came with Linux 5.19.
func (g Group) canReclaim() bool {
	return unix.Access(g.path(Memory, "", "memory.reclaim"), unix.F_OK) == nil
}

// reclaimByHigh does what memory.reclaim would, by lowering memory.high for the length of one call.
func (g Group) reclaimByHigh() error {
	var before, after int64
	charged := g.path(Memory, "", "memory.current")
	if err := readNumbers(charged, &before); err != nil {
		return err
	}
	err := errors.Join(g.SetMemoryHigh(max(0, grant.Bytes(before)-reclaimAtOnce)), readNumbers(charged, &after), g.SetMemoryHigh(NoHigh))
	if err == nil && grant.Bytes(before-after) < reclaimAtOnce/2 {
		return errLittleReclaimed
	}
	return err
}

// UndoCutDrop lifts the limit that DropNames leaves on an older kernel, if its caller dies in the middle.
func (g Group) UndoCutDrop() {
	if g.V2 && !g.canReclaim() {
		_ = g.SetMemoryHigh(NoHigh) // The group may have gone.
	}
}

func (g Group) reclaimUntil(done func() bool, reclaim func() error) {
	const tries = 3 // Any signal, such as a child's end, cuts a write to memory.high short, and the kernel does not say so.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for fruitless := 0; fruitless < tries && !done(); {
		switch err := interruptWhen(done, reclaim); {
		case errors.Is(err, errLittleReclaimed):
			fruitless++
		case errors.Is(err, unix.EINTR) || g.V2 && err == nil: // v1 ignores the amount, and returns once nothing more can go.
			fruitless = 0
		default:
			return
		}
	}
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
		if g.reclaimNames(0, over); !over() {
			return
		}
		piece *= 2
		if left, _ := g.names(); left < before {
			piece = shortest
		}
	}
}
