//go:build linux

package usher

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// MostServices is how many services' cgroups the ushers can know.
const MostServices = 4096

// Board is a file in memory that the ushers share with the agent and the keeper. Nobody waits for anybody to read or write it.
// A program that lays it out otherwise must use another file.
type Board struct {
	mapped []byte
	page   *page
}

type page struct {
	// The ushers write these.
	beat, moves, overdue                             atomic.Int64
	servicesMoved, batchMoved, calls, strays, minded atomic.Int64

	// The agent writes these, and then raises named.
	named    atomic.Int64
	batch    atomic.Uint64
	count    atomic.Int64
	services [MostServices]atomic.Uint64

	ushers atomic.Int64 // How many loans are in use.
	loans  [mostCPUs]loan
}

const mostCPUs = 1024

// Counts are totals since the board was made. They are for people, and decide nothing.
type Counts struct {
	Services, Batch int64         // Moves of their threads.
	Calls           int64         // Times that an usher was woken for a thread.
	Strays          int64         // Moves that did not land where they were aimed.
	Minded          int64         // Times that the minder took back a priority.
	Overdue         time.Duration // As in host.Ushers.
}

// OpenBoard maps the board at a path, and makes it if there is none.
func OpenBoard(path string) (*Board, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("opening the ushers' board: %w", err)
	}
	defer f.Close()
	const size = int(unsafe.Sizeof(page{}))
	if err := proc.Fallocate(int(f.Fd()), int64(size)); err != nil { // Or a full file system would be a SIGBUS.
		return nil, fmt.Errorf("making room for the ushers' board %s: %w", path, err)
	}
	mapped, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, fmt.Errorf("mapping the ushers' board %s: %w", path, err)
	}
	return &Board{mapped, (*page)(unsafe.Pointer(&mapped[0]))}, nil
}

// Close unmaps it.
func (b *Board) Close() error { return unix.Munmap(b.mapped) }

// Name tells the ushers whose threads are whose, by the inode numbers of cgroups: in the unified hierarchy, or under cgroup v1 in
// that of cpuacct. A thread belongs to the nearest named cgroup at or above its own, and is left alone if there is none. With more
// than MostServices, only batch is moved.
func (b *Board) Name(batch uint64, services []uint64) {
	p := b.page
	changed := p.batch.Swap(batch) != batch
	for i, id := range services[:min(len(services), MostServices)] {
		changed = p.services[i].Swap(id) != id || changed
	}
	if p.count.Swap(int64(len(services))) != int64(len(services)) || changed {
		p.named.Add(1)
	}
}

// Mind ends any lift that the ushers have left stuck. now is from the machine's clock.
func (b *Board) Mind(now mono.Time) { b.page.mind(uint64(now), uint64(host.UsherSilence)) }

// Read returns what the ushers do.
func (b *Board) Read(now mono.Time) host.Ushers {
	u := host.Ushers{Overdue: time.Duration(b.page.overdue.Load())}
	if beat := mono.Time(b.page.beat.Load()); beat != 0 && now.Sub(beat) <= host.UsherSilence {
		u.Moves = host.Ushering(b.page.moves.Load())
	}
	return u
}

// Counts returns the totals.
func (b *Board) Counts() Counts {
	p := b.page
	return Counts{p.servicesMoved.Load(), p.batchMoved.Load(), p.calls.Load(), p.strays.Load(), p.minded.Load(), time.Duration(p.overdue.Load())}
}
