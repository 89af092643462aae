package planner

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestANodeThatLostARaceLendsForADayOnlyWhatAFullMachineCanFree(t *testing.T) {
	n := holding(4, 4, 4, 4, 4, 4, 4, 4, 4, 4)
	usual := n.Use
	n.Use = size(31.5, 50)
	n.grow(60, time.Second)
	n.Use = usual
	n.grow(0, time.Minute)
	offer := func(request grant.Resources) float64 {
		n.Service.Request = request
		n.run(time.Minute)
		return n.d.Offer.Memory.GiB()
	}
	if all, fewCores, littleMemory := offer(size(32, 128)), offer(size(20, 128)), offer(size(32, 60)); all < 35 || all > 50 || fewCores < 70 || littleMemory < 70 {
		t.Errorf("of 78 GiB it offers %.0f; %.0f with 12 cores unrequested, and %.0f with the memory unrequested", all, fewCores, littleMemory)
	}
	if n.run(waryFor); offer(size(32, 128)) < 70 {
		t.Errorf("a day later it offers %v", n.d.Offer)
	}
}

func TestAHotMachineGivesBackAheadWhatItCouldNotFreeInASurge(t *testing.T) {
	n := holding(6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6)
	n.Use.CPU = 29500
	if n.grow(0, 5*time.Second); n.Held(host.Dying).Memory > 54*grant.GiB || n.Held(host.Dying).Memory < 30*grant.GiB {
		t.Errorf("it still holds %v", n.Held(host.Dying))
	}
}

func TestVictimsAreHurriedOnlyWhereTheyWouldLoseTheRace(t *testing.T) {
	hurries := func(cores, gibs float64) (hurried bool) {
		n := holding(4, 4, 4, 4, 4, 4, 4, 4, 4, 4)
		n.Use = size(cores, 51)
		for n.run(time.Second); n.Use.Memory < 86*grant.GiB; hurried = hurried || n.Limits.Hurry {
			n.Use.Memory += bytes(gibs / 10) // No victim gives anything back.
			if n.run(host.Step); n.Limits.Hurry && n.Limits.CPU != 0 {
				t.Errorf("batch has %v cores beside hurried victims", n.Limits.CPU)
			}
		}
		return hurried
	}
	if cool, slow, both := hurries(14, 20), hurries(31, 3), hurries(31, 20); cool || slow || !both {
		t.Errorf("hurried on a cool machine: %v; ahead of slow growth: %v; of fast growth on a hot machine: %v", cool, slow, both)
	}
}

func TestVictimsThatWouldCrowdTheServicesDieGentlyUntilTheirMemoryIsNeeded(t *testing.T) {
	n := holding(2, 2, 2, 2, 2, 2)
	for i := range n.Containers() {
		n.Kill(n.Containers()[i].ID, container.End{Reason: container.Stopped})
	}
	for _, step := range []struct {
		use    grant.Resources
		gentle bool
	}{{size(14, 50), false}, {size(28, 50), true}, {size(28, 118), false}} {
		n.Use = step.use
		if n.run(2 * time.Second); n.Limits.Gentle != step.gentle {
			t.Errorf("at %+v it is %v", step, n.Limits.Gentle)
		}
	}
}

func TestKillsAtTheBrinkLeaveTheServicesASecondsRest(t *testing.T) {
	n := holding(slices.Repeat([]float64{1}, 12)...)
	n.grow(4, 16*time.Second)
	n.Use.CPU = 31700
	n.grow(0, time.Second)
	var rounds []time.Duration
	for at := time.Duration(0); at < 4*time.Second; at += host.Step {
		before := len(n.Kills)
		if n.grow(2, host.Step); len(n.Kills) > before {
			rounds = append(rounds, at)
		}
	}
	if len(rounds) < 2 || rounds[len(rounds)-1]-rounds[len(rounds)-2] < 1500*time.Millisecond {
		t.Errorf("killed at %v", rounds)
	}
}

func TestNoContainerIsSparedAtTheCostOfAHigherPriority(t *testing.T) {
	containers := []host.Container{{Request: size(1, 1)}, {Request: size(1, 4), Priority: 1}}
	request := func(k *host.Container) grant.Resources { return k.Request }
	if got := Victims(containers, size(0, 3), request); !slices.Equal(got, []int{0, 1}) {
		t.Errorf("picked %v", got)
	}
	containers[1].Priority, containers[1].CPU = 0, time.Minute
	if got := Victims(containers, size(0, 3), request); !slices.Equal(got, []int{1}) {
		t.Errorf("within one priority, picked %v", got)
	}
}
