package gctune

import (
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	bulkMessage = 256 << 10
	bulkRoom    = 48 << 20
	bulkFor     = time.Second
	// leastHeap is what Go scales by the percentage, if less than that is live.
	leastHeap = 4 << 20
)

var inBulk atomic.Bool

// NoteMessage is told the size of a message that passes through this process. A small heap would be collected after each large one,
// so it then gets bulkRoom for garbage for a while. It does nothing unless CollectSeldom or KeepLean has taken effect.
func NoteMessage(size int) {
	if size < bulkMessage || !inCharge() || inBulk.Swap(true) {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	roomy := int(100 * bulkRoom / max(leastHeap, live[0].Value.Uint64()))
	adjust(func() { setting.forBulk = roomy })
	time.AfterFunc(bulkFor, func() {
		adjust(func() { setting.forBulk = 0 })
		inBulk.Store(false)
	})
}
