//go:build linux

package linux

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

// SpareThreads leaves the Go runtime so many idle threads, which it keeps. While a victim waits to be moved, the kernel
// lets no process on the machine make a thread, and a runtime that needs one then stands still.
func SpareThreads(n int) {
	var started sync.WaitGroup
	started.Add(n)
	for range n {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started.Done()
			started.Wait()
		}()
	}
	started.Wait()
}

// mostForks is how many the agent may have under way: three starts, a probe, a sweeper, a download, a keeper and a systemctl.
const mostForks = 8

// OutlastForks keeps a fork that blocks from stopping the rest of this process. A fork can wait for seconds, for the lock on mounts or
// on moves between cgroups, which a starved container may hold.
//
// Go can't preempt a goroutine that forks. So that keeps one of the runtime's processors, and a collection that began meanwhile
// would stop every other goroutine until it was done. This leaves a processor for each fork, and collects only between forks.
func OutlastForks() {
	runtime.GOMAXPROCS(mostForks + 2)
	debug.SetGCPercent(-1)
	go collectBetweenForks()
}

// collectBetweenForks collects whenever half as much as is live has been allocated.
func collectBetweenForks() {
	const leastGarbage, shortestNap, longestNap = 2 << 20, 10 * time.Millisecond, time.Second
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var collectedAt, before uint64
	for nap := shortestNap; ; time.Sleep(nap) {
		metrics.Read(heap)
		allocated, allowed := heap[0].Value.Uint64(), max(leastGarbage, heap[1].Value.Uint64()/2)
		if allocated-collectedAt >= allowed {
			syscall.ForkLock.RLock() // Every fork holds it for writing.
			runtime.GC()
			syscall.ForkLock.RUnlock()
			collectedAt = allocated
		}
		if allocated-before > allowed/2 {
			nap = max(nap/4, shortestNap)
		} else {
			nap = min(2*nap, longestNap)
		}
		before = allocated
	}
}
