//go:build linux

package linux

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"

	"sublet.example/sublet/internal/base/tick"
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

// mostForks is how many the agent may have under way: one for a container, a resolver, a download, a keeper and a systemctl.
const mostForks = 5

// OutlastForks keeps a fork that blocks from stopping the rest of this process. A fork can wait for seconds, for the lock on mounts or
// on moves between cgroups, which a starved container may hold.
//
// Go can't preempt a goroutine that forks. So that keeps one of the runtime's processors, and a collection that began meanwhile
// would stop every other goroutine until it was done. This leaves a processor for each fork, and collects only between forks.
func OutlastForks() {
	runtime.GOMAXPROCS(mostForks + 1)
	const mostHeap = 900 << 20 // With a goal of over 1 GiB, Go would put its own tables in huge pages, which takes 6 MiB more.
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), mostHeap))
	debug.SetGCPercent(-1)
	go collectBetweenForks()
}

// collectBetweenForks collects whenever half as much as is live has been allocated.
func collectBetweenForks() {
	const leastGarbage, shortestNap, longestNap = 2 << 20, time.Second / 64, time.Second
	heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var collectedAt, before uint64
	for nap := shortestNap; ; <-tick.Next(nap) {
		metrics.Read(heap)
		allocated, allowed := heap[0].Value.Uint64(), max(leastGarbage, heap[1].Value.Uint64()/2)
		if allocated-collectedAt >= allowed {
			syscall.ForkLock.RLock() // Every fork holds it for writing.
			if nap == longestNap {
				debug.FreeOSMemory() // Nothing else gives back what a burst left.
			} else {
				runtime.GC()
			}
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

// CalmMonitor lets the sleeps of Go's monitor thread, which is a process's second, run 2 ms over. It would otherwise wake every 70 µs
// for as long as any goroutine runs, which costs a third as much as a step.
func CalmMonitor() {
	if dir, err := os.Open("/proc/self/task"); err == nil {
		defer dir.Close()
		if threads, _ := dir.Readdirnames(2); len(threads) == 2 {
			_ = os.WriteFile("/proc/"+threads[1]+"/timerslack_ns", []byte("2000000"), 0) // It takes CAP_SYS_NICE, and only saves CPU.
		}
	}
}
