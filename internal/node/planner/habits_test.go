package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/host/hosttest"
	"sublet.example/sublet/mono"
)

func TestAHabitThatWasOverDoesNotReturnAsTheNewContainersAge(t *testing.T) {
	var h habits
	now := mono.Time(1)
	for _, used := range []float64{0, 3, 0, 3, 0} {
		now = now.Add(time.Minute)
		h.memoryPeaks.add(now, used, 0.1)
	}
	for _, step := range []struct {
		after, life time.Duration
		recurs      bool
	}{{0, 0, true}, {5 * time.Minute, 0, false}, {7 * time.Minute, 2 * time.Minute, false}} {
		h.life = step.life.Seconds()
		if _, _, recurs := h.memoryRise(now.Add(step.after), 0, 4); recurs != step.recurs {
			t.Errorf("%v after the last surge, the node keeps room for another: %t", step.after, recurs)
		}
	}
}

// The span grows twelve times as fast as a container ages, so no peak leaves it within the hour.
func TestAHabitEndsOnceItsPeakIsOverdueThoughContainersRunOn(t *testing.T) {
	for _, c := range []struct {
		surges           int
		gap, holds, over time.Duration
	}{
		{2, time.Minute, 4 * time.Minute, 6 * time.Minute}, {2, 4 * time.Minute, 5 * time.Minute, 6 * time.Minute}, {3, 20 * time.Minute, 25 * time.Minute, 30 * time.Minute},
	} {
		h, now := habits{life: time.Hour.Seconds()}, mono.Time(1)
		for range c.surges {
			now = now.Add(c.gap)
			for i, used := range []float64{0, 3, 0} {
				h.memoryPeaks.add(now.Add(time.Duration(i)*time.Second), used, 0.1)
			}
			h.memoryRise(now.Add(2*time.Second), 0, 4)
		}
		_, _, early := h.memoryRise(now.Add(c.holds), 0, 4)
		if _, _, late := h.memoryRise(now.Add(c.over), 0, 4); !early || late {
			t.Errorf("after %d surges %v apart, room is kept at %v: %t, and at %v: %t", c.surges, c.gap, c.holds, early, c.over, late)
		}
	}
}

// The machine, the gap and the wait are those of the audit of lent pods, with the seed 4103.
func TestAnEmptyNodeLendsMemoryWithinEightMinutesOfASecondSurge(t *testing.T) {
	const gap, climb, top, wait = 444 * time.Second, 2800 * time.Millisecond, 17200 * time.Millisecond, 8 * time.Minute
	n := &node{Host: hosttest.New(size(8, 3.8), size(1, 0.4)), policy: New(nil)}
	n.in.Sharing = grant.DefaultSharing
	n.run(time.Minute)
	usual, open := n.Use, n.d.Offer.Memory
	for _, id := range []container.ID{"first", "second"} {
		_ = n.Start(id, &container.Spec{Request: size(0.55, 1.3)})
		n.run(gap - climb - top)
		for range climb / host.Step {
			n.Use.Memory += grant.Bytes(float64(grant.GiB) * host.Step.Seconds())
			n.run(host.Step)
		}
		n.run(top)
		n.Use = usual
	}
	if n.run(wait); n.d.Offer.Memory < open/2 {
		t.Errorf("after %d kills it offers %v of %v, bound by %v", len(n.Kills), n.d.Offer.Memory, open, n.d.Usage.Bound)
	}
	if n.run(3 * time.Minute); n.d.Offer.Memory < open/2 {
		t.Errorf("once a third surge is overdue, it offers %v of %v", n.d.Offer.Memory, open)
	}
}
