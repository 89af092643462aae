//go:build linux

package runner

import (
	"encoding/json"
	"os"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

// The kernel counts CPU time, but not memory-time. So memory is sampled, often while a container is young.
const (
	firstSample   = 20 * time.Millisecond
	slowestSample = time.Second
	noteEvery     = 10 * time.Second
)

// memoryTime adds up one container's memory over time. Its exported fields are noted in usageFile, for the next agent.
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

// countUsage samples a container that has been started, until the function that it returns is called for the total.
// The container's processes must be gone by then.
func (t *task) countUsage() func() container.Usage {
	meter, err := t.group.Meter()
	if err != nil || t.record.Began == 0 { // It never ran, or its end is marked already, or its agent kept no count.
		return func() container.Usage { return container.Usage{} }
	}
	var y memoryTime
	if readJSON(t.folder.path(usageFile), &y, &y.Version) != nil {
		y = memoryTime{Version: formatVersion, At: t.record.Began}
	}
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		t.sample(meter, &y, stop)
	}()
	return func() container.Usage {
		close(stop)
		<-stopped
		defer meter.Close()
		ended := t.endedAt()
		y.add(ended, y.Memory)
		cpu, _ := meter.CPU() // Only the group's removal fails it.
		toWall := func(at mono.Time) container.UnixMilli {
			return container.UnixMilli(time.Now().Add(at.Sub(mono.Now())).UnixMilli())
		}
		return container.Usage{Started: toWall(t.record.Began), Ended: toWall(ended), CPU: cpu, Memory: container.ByteSeconds(y.ByteSeconds)}
	}
}

func (t *task) sample(meter *cgroup.Meter, y *memoryTime, stop <-chan struct{}) {
	timer := time.NewTimer(firstSample)
	defer timer.Stop()
	for noted := y.At; ; {
		select {
		case <-stop:
			return
		case <-timer.C:
		}
		now := mono.Now()
		pause := max(now.Sub(t.record.Began)/4, firstSample)
		if pause >= slowestSample { // The table's own readings will do. All are taken on one beat, so the agent wakes once.
			y.add(now, t.snapshot().Memory)
			pause = slowestSample - now.Sub(0)%slowestSample
		} else if usage, err := meter.MemoryWithin(grant.MiB); err == nil && t.folder.running() {
			y.add(now, usage.Used)
		}
		if now.Sub(noted) >= noteEvery {
			noted = now
			b, _ := json.Marshal(y)
			_ = os.WriteFile(t.folder.path(usageFile), b, 0o600) // Without it, the next agent goes by what it finds.
		}
		timer.Reset(pause)
	}
}

// running reports whether the waiter has yet to give an exit code.
func (f folder) running() bool {
	info, err := os.Stat(f.path(exitFile))
	return err == nil && info.Size() == 0
}

// endedAt goes by the files, since no agent may have been there to see the end.
func (t *task) endedAt() mono.Time {
	if info, err := os.Stat(t.folder.path(exitFile)); err == nil && info.Size() > 0 {
		return max(t.record.Began, mono.Now().Add(-max(0, time.Since(info.ModTime()))))
	}
	if m, ok := t.folder.mark(killedFile); ok {
		return max(t.record.Began, m.At)
	}
	return mono.Now()
}
