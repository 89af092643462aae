package planner

import (
	"fmt"
	"math"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// holding returns a node with containers of one core and so many GiB each, the oldest first.
func holding(gibs ...float64) *node {
	n := warmNode()
	n.FreeTime, n.Service.Request.CPU = time.Hour, 16*grant.Core // See grow.
	for i, gib := range gibs {
		_ = n.Start(container.ID(fmt.Sprint("c", i)), &container.Spec{Request: size(1, gib)})
		n.run(time.Second)
	}
	return n
}

// grow adds so many GiB a second to the service, while each victim frees 12. It returns the longest time for which
// allocations did not fit.
func (n *node) grow(gib float64, length time.Duration) (longest time.Duration) {
	var unfit time.Duration
	for range length / host.Step {
		n.Use.Memory += bytes(gib * host.Step.Seconds())
		for i := range n.Containers() {
			if k := &n.Containers()[i]; k.Phase == host.Dying {
				if k.Memory -= bytes(1.2); k.Memory <= 0 {
					n.Exit(k.ID, 0)
				}
			}
		}
		if n.run(host.Step); n.Held(host.Gone).Memory <= n.Capacity.Memory-n.Use.Memory {
			unfit = 0
		} else {
			unfit += host.Step
		}
		longest = max(longest, unfit)
	}
	return longest
}

func TestAllocationsFitAgainWithin2sWhateverTheVictimsSize(t *testing.T) {
	for _, gibs := range [][]float64{{24, 24, 24}, {12, 12, 12, 12, 12, 12}, {6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6}} {
		for _, rate := range []float64{2, 6, 12} {
			n := holding(gibs...)
			if unfit := n.grow(rate, time.Duration(60/rate)*time.Second); unfit >= 2*time.Second || len(n.Kills) == 0 {
				t.Errorf("%v at %v GiB/s: did not fit for %v, and killed %v", gibs, rate, unfit, n.Kills)
			}
		}
	}
}

func TestAShortSurgeDoesNotKillForWhereItWasHeading(t *testing.T) {
	n := holding(2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 6, 6, 6, 12, 12)
	n.grow(15, 2200*time.Millisecond) // It leaves 45 GiB, of the 62 that batch held.
	if n.grow(0, 5*time.Second); n.Held(host.Dying).Memory < 32*grant.GiB {
		t.Errorf("holds %v, having killed %v", n.Held(host.Dying), n.Kills)
	}
}

func TestADipThatUsuallyPassesAndDoesNotStillSparesTheOldest(t *testing.T) {
	n := warmNode()
	for range 4 {
		n.fill(16)
		n.run(90 * time.Second)
		n.spike(28, 20*time.Second)
		n.run(2 * time.Second)
	}
	n.run(90 * time.Second)
	n.Kills = nil
	oldest := n.Find("c0")
	if n.spike(28, 25*time.Second); len(n.Kills) != 0 || oldest.Phase != host.Live {
		t.Fatalf("did not wait for the dip to pass: killed %v", n.Kills)
	}
	if n.spike(28, time.Minute); n.Find("c0").Phase != host.Live || n.Held(host.Dying).CPU < 3*grant.Core {
		t.Errorf("holds %v, having killed %v", n.Held(host.Dying), n.Kills)
	}
}

func TestAContainerThatCrawlsFromItsStartIsGoneIn10s(t *testing.T) {
	crawl := func(neighboursAge time.Duration) error {
		n := warmNode()
		n.fill(4)
		n.run(neighboursAge)
		_ = n.Start("late", &container.Spec{Request: size(1, 2)})
		for range 10 { // Each second ends with a moment in which everything would fit.
			n.spike(31.8, 9*host.Step)
			n.run(host.Step)
		}
		if n.Find("late").Phase == host.Live {
			return fmt.Errorf("it lives on, with %v done", n.Find("late").CPU)
		}
		return nil
	}
	for _, age := range []int{0, 1, 2, 3, 4, 5, 60} {
		if err := crawl(time.Duration(age) * time.Second); err != nil {
			t.Errorf("%d s after its neighbours: %v", age, err)
		}
	}
}

func TestTheMarginCoversAWaitBehindANeighboursLongerRequests(t *testing.T) {
	q := sharedQueue{slack: math.Inf(1)}
	q.add(3, 0.002, 0.030)
	if alone := q.strain(); math.Abs(alone-2.0/30) > 1e-9 {
		t.Errorf("alone, its strain is %.3f", alone)
	}
	if q.add(22, 0.005, 0.060); q.strain() < 0.12 {
		t.Errorf("beside a busy neighbour it is %.3f, and the neighbour's own 0.083", q.strain())
	}
}

func TestAContainerThatWaitedOutADipIsNotKilledAsItCatchesUp(t *testing.T) {
	for ahead := 2 * time.Second; ahead < 12*time.Second; ahead += 300 * time.Millisecond {
		n := warmNode()
		for range 3 {
			n.spike(30, 20*time.Second)
			n.fill(15)
			n.run(90 * time.Second)
		}
		n.Kills = nil
		_ = n.Start("late", &container.Spec{Request: size(1, 2)})
		n.run(ahead)
		n.spike(30, 20*time.Second)
		if n.run(30 * time.Second); len(n.Kills) != 0 {
			t.Errorf("started %v ahead: killed %v", ahead, n.Kills)
		}
	}
}

func TestAnAgentThatStartsInARaceKillsAtItsFirstLook(t *testing.T) {
	n := warmNode()
	n.fill(12)
	n.policy, n.d, n.in = New(nil), Decision{}, Inputs{Inherited: host.Watch{Beat: n.Now, Used: n.Use.Memory, WakeAt: n.d.Limits.WakeAt}}
	n.Use.Memory += 35 * grant.GiB
	if n.run(host.Step); len(n.Kills) == 0 || !n.d.Limits.Hurry {
		t.Errorf("it killed %v, under %+v", n.Kills, n.d.Limits)
	}
}
