//go:build linux

package linux

import (
	"runtime"
	"sync"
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
