// Package garbage keeps Go's collector from delaying a broker, a member of the ledger or a scheduler.
package garbage

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

const (
	// percent is how far the heap may grow past what is live. These servers hold thousands of connections and hundreds
	// of thousands of records, so each collection takes a tenth of a second, and slows every request that it meets.
	percent = 150
	// PutOff adds this much room, but no more than extraBytes.
	extraPercent = 250
	extraBytes   = 2 << 30
)

// ours says that this package sets the collector's pace.
var ours atomic.Bool

// CollectSeldom trades memory for fewer collections in this process, unless GOGC says otherwise.
func CollectSeldom() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
		ours.Store(true)
	}
}

// PutOff delays the next collection until resume is called, or the extra room is used up. It does nothing unless
// CollectSeldom has taken effect. GOMEMLIMIT still holds.
func PutOff() (resume func()) {
	if !ours.Load() {
		return func() {}
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(percent + int(min(extraPercent, 100*extraBytes/max(1, live[0].Value.Uint64()))))
	return CollectSeldom
}
