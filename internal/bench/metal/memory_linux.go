package metal

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/history"
	"sublet.example/sublet/internal/scenario"
	"sublet.example/sublet/mono"
)

const (
	hugePage = 2 << 20
	// ballastLead is how long before the services want memory it is freed for them.
	ballastLead = 15 * time.Millisecond
	// mostDemands bounds the steps by which memory may lag.
	mostDemands = 1 << 12
)

// followMemory calls move with the bytes that were wanted and are wanted now, in a straight line through each step.
func followMemory(origin mono.Time, demands <-chan demand, move func(from, to int64)) {
	const parts = 5
	var held, from int64
	for d := range demands {
		for part := int64(1); part <= parts; part++ {
			if want := (from + (d.Memory-from)*part/parts) / hugePage * hugePage; want != held {
				sleepUntil(origin.Add(d.At - history.StepLength*time.Duration(parts+1-part)/parts))
				move(held, want)
				held = want
			}
		}
		from = d.Memory
	}
}

// hold keeps as much of a region faulted in as is demanded.
func hold(region []byte, cpu int, origin mono.Time, demands <-chan demand) {
	pin(cpu)
	followMemory(origin, demands, func(from, to int64) {
		if to > from {
			touch(region[from:to])
		} else {
			release(region[to:from])
		}
	})
}

// ballastFor returns the most memory that the services of a group's node will ask for.
func ballastFor(g *scenario.Group) (most grant.Bytes) {
	for _, v := range g.Services {
		most += grant.Bytes(float64(v.Replicas) * float64(v.Request.Memory) * v.Memory.Max)
	}
	return most
}

// trim holds, outside a node, the memory that its services are not asking for, and frees it just before they do.
//
// On a virtual machine the first touch of a page is the host's fault too, and up to a hundred times slower. Some hosts
// also take freed pages back within a second. No service could then grow as fast as a scenario asks, unless it is handed
// pages that were in use a moment ago. Each CPU keeps those that were last freed on it, so both use the same one.
func trim(ballast []byte, cpu int, origin mono.Time, demands <-chan demand) {
	refill := make(chan []byte, mostDemands)
	defer close(refill)
	first := <-demands
	refill <- ballast[first.Memory:]
	go func() { // Not on the node's CPU.
		for part := range refill {
			touch(part)
		}
		_ = unix.Munmap(ballast)
	}()
	pin(cpu)
	// The node outweighs this process. Where real time is refused, the pages come a little late.
	_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
	followMemory(origin.Add(-ballastLead), demands, func(from, to int64) {
		if to > from {
			release(ballast[from:to])
		} else {
			refill <- ballast[to:from]
		}
	})
}

// pin holds the calling goroutine to one CPU, and to a thread that ends with it.
func pin(cpu int) {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(cpu)
	_ = unix.SchedSetaffinity(0, &set) // The CPU is one of the run's own.
}

func release(region []byte) { _ = unix.Madvise(region, unix.MADV_DONTNEED) } // It can't fail on what reserve mapped.
