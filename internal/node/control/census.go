//go:build linux

package control

import (
	"maps"
	"math"
	"slices"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// census counts a group's threads that are running, or waiting for a core. It can be taken in pieces.
type census struct {
	began, at     mono.Time // Its first piece, and its last.
	left, running []int
	launching     bool // The launcher's threads say nothing of the command's. They outlive its error file, until the exec has ended them.
}

func beginCensus(g cgroup.Group) *census {
	threads, _ := g.Threads() // A group that is gone has none.
	return &census{left: threads}
}

func (c *census) done() bool { return len(c.left) == 0 || len(c.running) == mostThreads }

// take looks at up to so many more threads, and returns how many it did.
func (c *census) take(most int) (read int) {
	for ; read < most && !c.done(); read++ {
		thread := c.left[0]
		status, _ := proc.ReadStatus(thread)
		if c.left, c.launching = c.left[1:], c.launching || status.Name == "sublet-keeper"; status.State == proc.Running {
			c.running = append(c.running, thread)
		}
	}
	return read
}

func (c *census) result() int {
	if c.launching {
		return min(len(c.running), 1)
	}
	return len(c.running)
}

// runnable takes a whole census at once.
func runnable(g cgroup.Group) int {
	c := beginCensus(g)
	c.take(math.MaxInt)
	return c.result()
}

// noneYet is the result of a census that is slow, and has so far found no thread that runs.
const noneYet = -1

// censuses is the containers' newest. The zero value is ready, for one goroutine at a time.
type censuses struct {
	reads  proc.Budget // Any goroutine may use this.
	newest map[*Container]*census
}

// take goes on with each container's census, and returns the results that it has.
func (all *censuses) take(now mono.Time, cores float64, due []*Container) map[*Container]int {
	all.reads.Refill(now, cores)
	maps.DeleteFunc(all.newest, func(_ *Container, c *census) bool { return now.Sub(c.at) > 4*askEvery })
	results := map[*Container]int{}
	for i, k := range due {
		c := all.resume(now, k)
		switch all.reads.Spend(c.take(all.reads.Left() / (len(due) - i))); {
		case c.done():
			results[k] = c.result()
		case len(c.running) == 0 && now.Sub(c.began) > askEvery:
			results[k] = noneYet
		}
	}
	return results
}

// resume returns a container's census, which may have rested for some passes, or begins one with the threads that ran in the last.
func (all *censuses) resume(now mono.Time, k *Container) *census {
	last := all.newest[k]
	if last != nil && !last.done() {
		last.at = now
		return last
	}
	launching := k.processes.Launching()
	c := beginCensus(k.Group)
	c.began, c.at, c.launching = now, now, launching
	if last != nil {
		front := 0
		for i, thread := range c.left {
			if slices.Contains(last.running, thread) {
				c.left[front], c.left[i], front = thread, c.left[front], front+1
			}
		}
	}
	if all.newest == nil {
		all.newest = map[*Container]*census{}
	}
	all.newest[k] = c
	return c
}
