//go:build linux

package control

import (
	"fmt"
	"os"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// worthListing is the least in small pages for which a container's processes are read.
	worthListing = 128 * grant.MiB
	// They are read every listEvery, and the result stands for twice as long.
	listEvery = 250 * time.Millisecond
	// mostListed bounds what that costs.
	mostListed = 256
)

// largest is what is known of a container's largest process. The container's lock guards it.
type largest struct {
	reading bool
	at      mono.Time
	held    grant.Bytes // Its anonymous memory, in pages of any size. Zero if that is not known.
	of      grant.Bytes // The least that the container has had in small pages since.
}

// followLargestLocked sets [host.Container.LargestShare]. All that the container has added since the last reading may be that process's.
func (c *Container) followLargestLocked(now mono.Time) {
	l, all := &c.sweep.largest, small(&c.state)
	l.of, c.state.LargestShare = min(l.of, all), 0
	if all < worthListing {
		return
	}
	if l.held > 0 && now.Sub(l.at) <= 2*listEvery {
		unmapped := c.usage.Shared + c.state.Inodes // The last process to go frees its files.
		c.state.LargestShare = min(1, float64(l.held+unmapped+all-l.of)/float64(all))
	}
	if l.reading || now.Sub(l.at) < listEvery {
		return
	}
	l.reading = true
	go func() {
		pids, _ := c.Group.Processes() // A group that is gone has none.
		held := mostHeldBy(pids)
		c.mu.Lock()
		defer c.mu.Unlock()
		*l = largest{at: now, held: held, of: all}
	}()
}

func mostHeldBy(pids []int) (most grant.Bytes) {
	if len(pids) > mostListed {
		return 0
	}
	for _, pid := range pids {
		var mapped, resident, ofFiles int
		statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)) // One that has exited holds none.
		_, _ = fmt.Sscan(string(statm), &mapped, &resident, &ofFiles)
		most = max(most, grant.Bytes((resident-ofFiles)*os.Getpagesize()))
	}
	return most
}
