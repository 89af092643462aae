package metal

import (
	"encoding/binary"
	"io"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/mono"
)

const (
	hugePage = 2 << 20
	// handful is the most that is freed for a replica at once. A CPU keeps so few pages to itself.
	handful = 4 * hugePage
	// mostDemands bounds the steps by which memory may lag.
	mostDemands = 1 << 12
)

// move is a change in the bytes that a replica holds.
type move struct{ From, To int64 }

// hold keeps as much of a region faulted in as is demanded, in a straight line through each step. It tells its ballast of
// each move, and waits for the answer. ballast may be nil.
func hold(region []byte, cpu int, origin mono.Time, demands <-chan demand, ballast *os.File) {
	const parts = 5
	pin(cpu)
	var held, from int64
	for d := range demands {
		for part := int64(1); part <= parts; part++ {
			for want := (from + (d.Memory-from)*part/parts) / hugePage * hugePage; want != held; {
				sleepUntil(origin.Add(d.At - history.StepLength*time.Duration(parts+1-part)/parts))
				m := move{held, min(want, held+handful)}
				if binary.Write(ballast, binary.NativeEndian, m) == nil {
					_, _ = ballast.Read(make([]byte, 1)) // Without an answer the pages are only colder.
				}
				if held = m.To; m.To > m.From {
					touch(region[m.From:m.To])
				} else {
					release(region[m.To:m.From])
				}
			}
		}
		from = d.Memory
	}
}

// mostMemory returns the most that one of a service's replicas will ask for.
func mostMemory(v *scenario.Service) grant.Bytes {
	return grant.Bytes(float64(v.Request.Memory) * v.Memory.Max)
}

// ballastFor returns the most memory that the services of a group's node will ask for.
func ballastFor(g *scenario.Group) (most grant.Bytes) {
	for i := range g.Services {
		most += grant.Bytes(g.Services[i].Replicas) * mostMemory(&g.Services[i])
	}
	return most
}

// newBallast holds, outside a node, the memory that a replica is not asking for, and frees it as the replica does.
// It returns the replica's end of their socket, and lasts until that is closed.
//
// On a virtual machine the first touch of a page is the host's fault too, and up to a hundred times slower. Some hosts
// also take freed pages back within a second. No service could then grow as fast as a scenario asks, unless it is handed
// pages that were in use a moment ago. Each CPU keeps those that were last freed on it, so both use the same one.
func newBallast(first, most grant.Bytes, cpu int) (*os.File, error) {
	ballast, err := reserve(int64(most)+hugePage, true)
	if err != nil {
		return nil, err
	}
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		_ = unix.Munmap(ballast)
		return nil, os.NewSyscallError("socketpair", err)
	}
	refill := make(chan []byte, mostDemands)
	refill <- ballast[first:]
	go func() { // Not on the node's CPU.
		for part := range refill {
			touch(part)
		}
		_ = unix.Munmap(ballast)
	}()
	go func() {
		replica := os.NewFile(uintptr(ends[0]), "replica")
		defer replica.Close()
		defer close(refill)
		pin(cpu)
		trim(ballast, replica, refill)
	}()
	return os.NewFile(uintptr(ends[1]), "ballast"), nil
}

// trim makes the opposite of each of a replica's moves.
func trim(ballast []byte, replica io.ReadWriter, refill chan<- []byte) {
	// The node outweighs this process. Where real time is refused, the replica grows a little late.
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
	for m := (move{}); binary.Read(replica, binary.NativeEndian, &m) == nil; {
		if m.To > m.From {
			release(ballast[m.From:m.To])
		} else {
			refill <- ballast[m.To:m.From]
		}
		_, _ = replica.Write([]byte{0}) // If it has gone, the next read says so.
	}
}

// pin holds the calling goroutine to one CPU, and to a thread that ends with it.
func pin(cpu int) {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(cpu)
	_ = unix.SchedSetaffinity(0, &set) // The CPU is one of the run's own.
}

func release(region []byte) { _ = unix.Madvise(region, unix.MADV_DONTNEED) } // It can't fail on what reserve mapped.
