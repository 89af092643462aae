package metal

import (
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/history"
	"sublet.example/sublet/internal/scenario"
)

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
// pages that were in use a moment ago.
func trim(ballast []byte, asked <-chan grant.Bytes) {
	const atOnce = 256 * hugePage
	held := 0
	for memory := range asked {
		want := min(held+atOnce, max(0, len(ballast)-int(memory))/hugePage*hugePage)
		if want < held {
			_ = unix.Madvise(ballast[want:held], unix.MADV_DONTNEED) // It can't fail on this region.
		} else if want > held {
			time.Sleep(history.StepLength / 2) // Until the services are letting go.
			touch(ballast[held:want])
		}
		held = want
	}
	_ = unix.Munmap(ballast)
}
