//go:build linux

package exec

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"sync"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

const noteEvery = 30 * time.Second

// memoryTime adds up one container's memory over time, which the kernel does not. Its exported fields are noted in usageFile, for the next agent.
type memoryTime struct {
	Version     int
	At          mono.Time
	Memory      grant.Bytes // At that time.
	ByteSeconds float64
}

func (y *memoryTime) add(now mono.Time, memory grant.Bytes) {
	if now > y.At {
		y.ByteSeconds += float64(y.Memory+memory) / 2 * now.Sub(y.At).Seconds()
		y.At, y.Memory = now, memory
	}
}

// usageCount is the count of one container that runs.
type usageCount struct {
	t     *task
	mu    sync.Mutex
	ended bool
	sum   memoryTime
	noted memoryTime
}

// countUsage samples a container that has been started, until the function that it returns is called for the total.
// The container's processes must be gone by then.
func (d *Driver) countUsage(t *task) func() container.Usage {
	began := cmp.Or(t.record.Began, t.Started)
	c := &usageCount{t: t, noted: memoryTime{At: mono.Now()}}
	if rundir.ReadJSON(t.Folder.Path(usageFile), &c.sum, &c.sum.Version) != nil {
		c.sum = memoryTime{Version: rundir.Version, At: began}
	}
	d.counts.Store(c, nil)
	return func() container.Usage {
		c.mu.Lock()
		defer c.mu.Unlock()
		d.counts.Delete(c)
		ended := max(began, t.endedAt())
		c.sum.add(ended, c.sum.Memory)
		c.ended = true
		toWall := func(at mono.Time) container.UnixMilli {
			return container.UnixMilli(time.Now().Add(at.Sub(mono.Now())).UnixMilli())
		}
		return container.Usage{Started: toWall(began), Ended: toWall(ended), CPU: cpuTime(t.Group), Memory: container.ByteSeconds(c.sum.ByteSeconds)}
	}
}

// cpuTime is zero for a group that has been removed.
func cpuTime(g cgroup.Group) time.Duration {
	meter, err := g.Meter()
	if err != nil {
		return 0
	}
	defer meter.Close()
	cpu, _ := meter.CPU()
	return cpu
}

// sampleAll takes the table's own readings at each of the agent's steps, so that a container costs no wake-up and no system call.
func (d *Driver) sampleAll(ctx context.Context) {
	tick.Every(ctx, host.Step, func() {
		now := mono.Now()
		for key := range d.counts.Range {
			key.(*usageCount).sample(now)
		}
	})
}

func (c *usageCount) sample(now mono.Time) {
	memory := c.t.State().Memory
	if memory == 0 { // It has not been read yet.
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sum.Memory == 0 && now.Sub(c.sum.At) > time.Second { // No agent has counted so far.
		c.sum.Memory = memory
	}
	c.addLocked(now, memory)
}

// addLocked notes the sum whenever the next agent, which carries the last noted memory forward, would be a tenth out.
func (c *usageCount) addLocked(now mono.Time, memory grant.Bytes) {
	c.sum.add(now, memory)
	if change := max(memory-c.noted.Memory, c.noted.Memory-memory); !c.ended && (change > max(memory/10, grant.MiB) || now.Sub(c.noted.At) >= noteEvery) {
		c.noted = c.sum
		b, _ := json.Marshal(c.sum)
		_ = os.WriteFile(c.t.Folder.Path(usageFile), b, 0o600) // Without it, the next agent goes by what it finds.
	}
}

// endedAt goes by the files, since no agent may have been there to see the end.
func (t *task) endedAt() mono.Time {
	if at, exited := t.status().ExitedAt(); exited {
		return mono.Now().Add(-max(0, time.Since(at)))
	}
	if m, ok := t.Folder.Mark(rundir.Killed); ok {
		return m.At
	}
	return mono.Now()
}
