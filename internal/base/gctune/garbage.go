// Package gctune keeps Go's collector from delaying a broker, a member of the ledger or a scheduler.
package gctune

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

const (
	// percent is how far the heap may grow past what is live. These servers hold thousands of connections and hundreds
	// of thousands of records, so each collection takes a tenth of a second, and slows every request that it meets.
	percent = 150
	// tightPercent is the same after SpareMemory.
	tightPercent = 25
	// PutOff adds this much room, but no more than extraBytes.
	extraPercent = 250
	extraBytes   = 2 << 30
)

var (
	ours       atomic.Bool // This package sets the collector's pace.
	tight      atomic.Bool
	puttingOff atomic.Int32 // Calls of PutOff whose collection is not done.
)

// CollectSeldom trades memory for fewer collections in this process, unless GOGC says otherwise.
func CollectSeldom() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(usualPercent())
		ours.Store(true)
	}
}

// SpareMemory says whether most of the heap lies idle, as a long queue does. That makes no garbage, so it needs no room
// to grow. It does nothing unless CollectSeldom has taken effect.
func SpareMemory(on bool) {
	if tight.Swap(on) != on && ours.Load() && puttingOff.Load() == 0 {
		debug.SetGCPercent(usualPercent())
	}
}

func usualPercent() int {
	if tight.Load() {
		return tightPercent
	}
	return percent
}

// PutOff delays the next collection until resume is called, or the extra room is used up. It does nothing unless
// CollectSeldom has taken effect. GOMEMLIMIT still holds.
func PutOff() (resume func()) {
	if !ours.Load() {
		return func() {}
	}
	puttingOff.Add(1)
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(usualPercent() + int(min(extraPercent, 100*extraBytes/max(1, live[0].Value.Uint64()))))
	return func() {
		go func() {
			runtime.GC() // While there is room. A heap past its goal would stop all that allocates until this was done.
			if puttingOff.Add(-1) == 0 {
				CollectSeldom()
			}
		}()
	}
}
