//go:build linux

package scratch

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/chore"
	"sublet.example/sublet/internal/node/proc"
)

const (
	// maxFiles bounds the files and folders in one container's scratch space.
	maxFiles = 200_000
	// countEvery is the longest time between two counts, which matters only when others free as much as batch takes.
	countEvery = time.Minute
	// countShare keeps counting to one part in so many of the time.
	countShare = 20
	blockSize  = 512 // The unit of a file's count of blocks.
)

// Room is an amount of a file system: what is left of it, or what a container holds.
type Room struct {
	Bytes grant.Bytes
	Files int64
}

// User is a container that has scratch space.
type User struct {
	ID    container.ID
	Space Space
	// Unnamed returns the size of the files that it has removed, and still holds open or mapped.
	Unnamed func() grant.Bytes
	// Exited reports whether its command has ended by itself.
	Exited func() bool
	Kill   func(container.End)
	// Fail kills it for a fault of the disk.
	Fail func(error)
}

// Guard holds each container to a bound on its scratch space. It counts only when the disk has filled by enough for some
// container to be over that.
type Guard struct {
	Disk  *Disk
	Bound grant.Bytes

	roomiest  Room // Since the last count.
	fullest   Room // The most that any container held then.
	countedAt time.Time
	restUntil time.Time

	counts   atomic.Pointer[[2]count] // The last, and the last that had settled by then.
	evicting atomic.Bool
	halting  atomic.Bool

	// Only Evict touches these.
	lastFree  Room
	eviction  *eviction // Nil while the disk is not short.
	clearedBy time.Time // When the wait for the room of the last victims ends. Zero once that room is back.
}

// count is what each container held at one time.
type count struct {
	at   time.Time
	free Room
	held map[container.ID]Room
}

// settledCount returns a count from before the present shortage, by which to tell who has grown.
func (g *Guard) settledCount() count {
	switch counts := g.counts.Load(); {
	case counts == nil:
		return count{}
	case time.Since(counts[0].at) >= settleTime:
		return counts[0]
	default:
		return counts[1]
	}
}

// Check kills the containers that hold more scratch space than they may, or have lost it. It can be slow. Call it about once
// a second, from one goroutine, with a fresh reading of the disk.
func (g *Guard) Check(free Room, users []User) {
	if began := time.Now(); g.due(free, began) {
		g.roomiest, g.fullest, g.countedAt = free, Room{}, began
		now := count{free: free, held: map[container.ID]Room{}}
		var rested time.Duration
		rest := func() {
			from := time.Now()
			chore.Yield()
			rested += time.Since(from)
		}
		for _, u := range users {
			now.held[u.ID] = g.count(u, rest)
		}
		now.at = time.Now()
		g.counts.Store(&[2]count{now, g.settledCount()})
		g.restUntil = began.Add(countShare * (time.Since(began) - rested))
	}
	last, err := g.Disk.faults.last() // After the count, so that one which filled the disk itself ends by that name.
	for _, u := range users {
		if err != nil || last == u.Space.Fault {
			continue
		}
		if fault := g.Disk.faults.since(u.Space.Fault); fault != nil { // It may have begun since last was read.
			u.Fail(fault)
		}
	}
}

func (g *Guard) due(free Room, now time.Time) bool {
	g.roomiest = g.roomiest.max(free)
	suspect := g.fullest.Bytes+g.roomiest.Bytes-free.Bytes > g.Bound/2 || g.fullest.Files+g.roomiest.Files-free.Files > maxFiles/2
	return !now.Before(g.restUntil) && (suspect || now.Sub(g.countedAt) >= countEvery)
}

func (g *Guard) count(u User, rest func()) Room {
	held, err := measureTree(g.Disk.Path(u.ID), u.Unnamed(), g.Bound, rest)
	if err != nil {
		u.Kill(container.End{Reason: container.OverDisk, Detail: container.Clip(err.Error())})
	}
	if err := g.Disk.Check(u.ID, u.Space, u.Exited()); err != nil {
		u.Fail(err)
	}
	g.fullest = g.fullest.max(held)
	return held
}

// Written returns how much of a file's blocks count against the bound on scratch space. XFS sets up to twice a growing file's size
// aside beyond its end, which is not its writer's doing, and takes that back later.
func Written(size, blocks int64) grant.Bytes {
	held := blocks * blockSize
	within := min(size, held)
	return grant.Bytes(max(within, held-2*within))
}

// measureTree returns the disk space and the files beneath dir, on top of what is unnamed. It stops with an error once
// either is past its bound. It calls rest before each file.
func measureTree(dir string, unnamed, bound grant.Bytes, rest func()) (held Room, err error) {
	held.Bytes = unnamed
	written := unnamed
	err = eachFile(dir, rest, func(size, blocks int64) error {
		held = held.plus(Room{grant.Bytes(blocks * blockSize), 1})
		switch written += Written(size, blocks); {
		case written > bound:
			return fmt.Errorf("it wrote more than the %v of scratch space that the node allows", bound)
		case held.Files > maxFiles:
			return fmt.Errorf("it made more than %d files", maxFiles)
		}
		return nil
	})
	return held, err
}

// Usage returns what is [Written] beneath dir. It can be slow, and yields as a chore.
func Usage(dir string) (written grant.Bytes, err error) {
	err = eachFile(dir, chore.Yield, func(size, blocks int64) error {
		written += Written(size, blocks)
		return nil
	})
	return written, err
}

// eachFile calls count for each name beneath dir, with zeros for a file that it has seen by another.
func eachFile(dir string, rest func(), count func(size, blocks int64) error) error {
	seen := map[proc.Inode]bool{} // A file may have several names, or be moved ahead of the count.
	return filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		rest()
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if errors.Is(err, syscall.ENAMETOOLONG) {
			return errors.New("its scratch space has folders nested too deep to measure")
		} else if err != nil {
			return nil //nolint:nilerr // The container is changing its files as they are counted.
		}
		stat := info.Sys().(*syscall.Stat_t)
		switch again := seen[proc.InodeIn(stat)]; {
		case again && info.IsDir():
			return fs.SkipDir
		case again:
			return count(0, 0)
		case stat.Blocks > 0 || info.IsDir(): // Empty files are free, so any number may come.
			seen[proc.InodeIn(stat)] = true
		}
		return count(stat.Size, stat.Blocks)
	})
}
