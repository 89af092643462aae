//go:build linux

package daemon

import (
	"cmp"
	"fmt"

	"github.com/prometheus/procfs"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/tuning"
)

// checkMemory looks at what decides how much memory can be lent.
func (d *doctor) checkMemory() {
	if d.note("huge pages", "batch's memory can be made huge, which is cheap to take back", unless(collapse.Supported(), "%s. The node lends less memory", collapse.Unsupported),
		Warning, "use such a kernel") {
		d.checkFragments()
	}
	d.note("heaps", tuning.ThisMachine(false).Heaps(), nil, OK, "")
	proc, err := procfs.NewDefaultFS()
	var swaps []*procfs.Swap
	if err == nil {
		swaps, _ = proc.Swaps() // A kernel without the file has no swap.
	}
	var size grant.Bytes
	for _, s := range swaps {
		size += grant.Bytes(s.Size) * grant.KiB
	}
	d.note("swap", "there is none", cmp.Or(err, unless(size == 0, "the machine has %v of swap. Batch never uses it, so a fuller machine pushes out "+
		"only the services' idle pages. Those count as used, but are slow to touch again", size)),
		Warning, "turn swap off, or set MemorySwapMax=0 or MemoryMin= for the services")
}

// checkFragments warns if huge pages may be scarce.
func (d *doctor) checkFragments() {
	proc, err := procfs.NewDefaultFS()
	var zones []procfs.BuddyInfo
	if err == nil {
		zones, err = proc.BuddyInfo()
	}
	const hugeOrder = 9
	var free, whole float64
	for _, zone := range zones {
		for order, blocks := range zone.Sizes {
			if free += blocks * float64(int(1)<<order); order >= hugeOrder {
				whole += blocks * float64(int(1)<<order)
			}
		}
	}
	saw := fmt.Sprintf("%.0f%% of the free memory is in whole huge pages", 100*whole/max(1, free))
	d.note("fragments", saw, cmp.Or(err, unless(whole >= free/10, "only %s. If the kernel can't compact the rest, the node lends less memory", saw)),
		Warning, "write 1 to /proc/sys/vm/compact_memory, and check again")
}
