//go:build linux

package runner

import (
	"math"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

// threadReads is how many threads are looked at each second, for each of the node's cores. One takes up to 40 µs, and the
// agent's CPU is the services' loss.
const threadReads = 400

// census counts a group's threads that are running, or waiting for a core. It can be taken in pieces.
type census struct {
	at        mono.Time // Of its last piece.
	left      []int
	runnable  int
	launching bool // The launcher's threads say nothing of the command's. They outlive its error file, until the exec has ended them.
}

func beginCensus(g cgroup.Group) *census {
	threads, _ := g.Threads() // A group that is gone has none.
	return &census{left: threads}
}

func (c *census) done() bool { return len(c.left) == 0 || c.runnable == mostThreads }

// take looks at up to so many more threads, and returns how many it did.
func (c *census) take(most int) (read int) {
	for ; read < most && !c.done(); read++ {
		runs, launcher := isRunnable(c.left[0])
		if c.left, c.launching = c.left[1:], c.launching || launcher; runs {
			c.runnable++
		}
	}
	return read
}

func (c *census) result() int {
	if c.launching {
		return min(c.runnable, 1)
	}
	return c.runnable
}

// runnable takes a whole census at once.
func runnable(g cgroup.Group) int {
	c := beginCensus(g)
	c.take(math.MaxInt)
	return c.result()
}

// censuses shares threadReads among containers. The zero value is ready, for one goroutine at a time.
type censuses struct {
	at        mono.Time
	allowance float64
	open      map[*task]*census
}

// take goes on with each container's census, and returns the results of those that it finished.
func (all *censuses) take(now mono.Time, cores float64, due []*task) map[*task]int {
	all.allowance += now.Sub(all.at).Seconds() * threadReads * cores
	all.at, all.allowance = now, min(all.allowance, askEvery.Seconds()*threadReads*cores)
	results, open := map[*task]int{}, map[*task]*census{}
	for i, t := range due {
		c := all.open[t]
		if c == nil || now.Sub(c.at) > askEvery {
			launching := t.folder.text(errorFile) != ""
			c = beginCensus(t.group)
			c.launching = launching
		}
		c.at = now
		if all.allowance -= float64(c.take(int(all.allowance) / (len(due) - i))); c.done() {
			results[t] = c.result()
		} else {
			open[t] = c
		}
	}
	all.open = open
	return results
}
