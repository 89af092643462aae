package bench

import (
	"runtime"
	"runtime/metrics"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// hugeFrom is the size of heap from which misses of the TLB cost more than huge pages waste.
const hugeFrom = 96 << 20

// keepHeapHuge backs a large heap with transparent huge pages as it grows. Go leaves that to the machine's setting, which is
// often "madvise". Each simulated node is out of the caches by its next step (journal/designs/where-the-time-goes.md).
func keepHeapHuge() {
	mapped, advised := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}, uint64(hugeFrom)
	var done uintptr
	for range time.Tick(time.Second) {
		if metrics.Read(mapped); mapped[0].Value.Uint64() > advised+advised/32 {
			advised, done = mapped[0].Value.Uint64(), adviseHeap(done)
		}
	}
}

// adviseHeap makes the heap huge above an address, and returns its end. A kernel that refuses costs only speed.
func adviseHeap(above uintptr) uintptr {
	const piece = 2 << 20 // Each is collapsed under the lock of the address space.
	from, to := heapRange()
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_HUGEPAGE)
	for at := max(from, above); at < to; at += piece {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, at, piece, unix.MADV_COLLAPSE)
	}
	return to
}

// heapRange returns the run of adjacent writable mappings that holds an object of the heap.
func heapRange() (from, to uintptr) {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	object := new([64]byte)
	pinner.Pin(object) // This also keeps it off the stack.
	inside := uintptr(unsafe.Pointer(object))
	self, err := procfs.Self()
	if err != nil {
		return 0, 0
	}
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		switch {
		case !m.Perms.Write:
		case m.StartAddr == to:
			to = m.EndAddr
		case m.StartAddr <= inside:
			from, to = m.StartAddr, m.EndAddr
		}
	}
	return from, to
}
