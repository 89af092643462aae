package placement

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// pool runs tasks on equal nodes. Each lasts from 5 to 15 s.
type pool struct {
	*rig
	target  grant.Resources
	free    []grant.Resources
	running []placed
	random  *rand.Rand
	held    map[Team]grant.Resources // Summed over the steps.
}

type placed struct {
	*job
	node  int
	until mono.Time
}

func newPool(nodes int, target grant.Resources) *pool {
	p := &pool{rig: newRig(), target: target, random: rand.New(rand.NewPCG(1, 2)), held: map[Team]grant.Resources{}}
	for node := range nodes {
		p.free = append(p.free, target)
		p.room(node, target, target)
	}
	return p
}

func (p *pool) queue(tasks int, team Team, request grant.Resources) {
	for range tasks {
		p.add("", Shape{Team: team, Request: request})
	}
}

func (p *pool) run(span time.Duration) {
	for end := p.now.Add(span); p.now < end; p.now = p.now.Add(100 * time.Millisecond) {
		p.running = slices.DeleteFunc(p.running, func(s placed) bool {
			if s.until <= p.now {
				p.Use(s.Team, grant.Resources{}.Sub(s.Request))
				p.free[s.node] = p.free[s.node].Add(s.Request)
				p.room(s.node, p.free[s.node], p.target)
			}
			return s.until <= p.now
		})
		for j, node, ok := p.Next(p.now); ok; j, node, ok = p.Next(p.now) {
			p.Use(j.Team, j.Request)
			p.free[node] = p.free[node].Sub(j.Request)
			p.running = append(p.running, placed{j, node, p.now.Add(time.Duration(5000+p.random.IntN(10_000)) * time.Millisecond)})
		}
		for _, s := range p.running {
			p.held[s.Team] = p.held[s.Team].Add(s.Request)
		}
	}
}

func (p *pool) share(team Team) float64 {
	return max(float64(p.held[team].CPU)/float64(p.target.CPU), float64(p.held[team].Memory)/float64(p.target.Memory))
}

func TestSharesFollowTheWeights(t *testing.T) {
	for name, c := range map[string]struct {
		nodes        int
		heavy, light grant.Resources
	}{
		"alike":                          {10, size(1, 1), size(1, 1)},
		"eight tasks can't be cut 2 : 1": {1, size(1, 1), size(1, 1)},
		"one wants memory":               {10, size(0.5, 4), size(1, 1)},
		"the heavy team's are large":     {20, size(4, 4), size(0.5, 1)},
		"the light team's are large":     {20, size(0.5, 1), size(4, 4)},
	} {
		p := newPool(c.nodes, size(8, 32))
		p.SetTerms(1, Terms{Weight: 2})
		p.queue(20_000, 0, c.light)
		p.run(time.Minute)
		p.queue(20_000, 1, c.heavy)
		p.run(time.Minute)
		clear(p.held)
		p.run(10 * time.Minute)
		ratio := p.share(1) / p.share(0)
		if t.Logf("%s: %.2f : 1, on %.0f%% of the CPU", name, ratio, float64(p.held[0].CPU+p.held[1].CPU)/float64(c.nodes*8000*60)); math.Abs(ratio/2-1) > 0.1 {
			t.Errorf("%s: the shares are %.2f : 1", name, ratio)
		}
	}
}

func TestTwoTeamsSplitAnEmptyPool(t *testing.T) {
	p := newPool(10, size(8, 32))
	p.run(time.Second)
	p.queue(1, 0, size(9, 1)) // They fit no node, and are first in their lines.
	p.queue(1, 1, size(9, 1))
	p.queue(100, 0, size(1, 1))
	p.queue(100, 1, size(1, 1))
	if p.run(time.Second); p.Used(0) != size(40, 40) || p.Used(1) != size(40, 40) {
		t.Fatal(p.Used(0), p.Used(1))
	}
}

func TestATeamsFirstTaskTakesTheNextRoomBehindAMillion(t *testing.T) {
	p := newPool(4, size(8, 32))
	p.SetTerms(0, Terms{Weight: 1000})
	for range 1_000_000 {
		p.add("", Shape{Request: size(1, 1), Priority: 9})
	}
	p.run(time.Minute)
	p.queue(10, 1, size(1, 1)) // With so little weight, each is the first of a team that runs nothing.
	for p.InLine(1) > 0 {
		before := p.InLine(0)
		if p.run(time.Millisecond); p.Used(1).IsZero() && p.InLine(0) < before {
			t.Fatal("the flood took room first")
		}
	}
}

func TestQuotaThatAKillFreesIsUsedAtOnceOnAnotherNode(t *testing.T) {
	p := newPool(2, size(8, 32))
	p.SetTerms(0, Terms{Weight: 1, Quota: grant.Total{CPU: grant.Core}})
	p.queue(2, 0, size(1, 1))
	p.run(time.Millisecond)
	p.room(p.running[0].node, grant.Resources{}, grant.Resources{})
	p.Use(0, size(-1, -1))
	p.want(t, "")
}

func TestAQuotaHoldsInAnEmptyPoolAndStarvesNoLargeTask(t *testing.T) {
	p := newPool(10, size(8, 32))
	p.SetTerms(0, Terms{Weight: 1, Quota: grant.Total{CPU: 6 * grant.Core}})
	p.queue(20, 0, size(1, 1))
	p.queue(1, 0, size(5, 1))
	p.queue(1, 0, size(7, 1)) // Over the whole quota. It must hold up nothing.
	p.queue(1000, 0, size(1, 1))
	var largeRan bool
	for range 3000 {
		if p.run(time.Millisecond); p.Used(0).CPU > 6*grant.Core {
			t.Fatal(p.Used(0))
		}
		largeRan = largeRan || slices.ContainsFunc(p.running, func(s placed) bool { return s.Request == size(5, 1) })
	}
	if !largeRan || p.Used(0).CPU != 6*grant.Core {
		t.Fatalf("the large task ran: %v; the team holds %v", largeRan, p.Used(0))
	}
	p.SetTerms(0, Terms{Weight: 1})
	if p.run(time.Millisecond); p.Used(0).CPU < 70*grant.Core {
		t.Fatalf("without its quota, the team holds %v", p.Used(0))
	}
}

func TestALargeTaskGetsItsNodeBesideAnotherTeamsStream(t *testing.T) {
	for _, quota := range []grant.Total{{}, {CPU: 9500}} {
		for _, nodes := range []int{1, 2, 3, 4, 8} {
			p := newPool(nodes, size(11, 32))
			p.SetTerms(1, Terms{Weight: 1, Quota: quota})
			p.queue(50_000, 0, size(1, 1))
			p.queue(50_000, 1, size(1, 1))
			for try := range 10 {
				p.run(30 * time.Second)
				p.add("large", Shape{Team: 1, Request: size(8, 8), Priority: 5})
				began := p.now
				for p.run(time.Millisecond); !slices.ContainsFunc(p.running, func(s placed) bool { return s.name == "large" }); p.run(time.Millisecond) {
					if p.now.Sub(began) > time.Minute { // Four times the longest task.
						t.Fatalf("with a quota of %v on %d nodes, large task %d does not start", quota, nodes, try)
					}
				}
			}
		}
	}
}

func TestATaskThatFitsNoNodeCostsItsTeamNoShare(t *testing.T) {
	p := newPool(10, size(8, 32))
	p.SetTerms(2, Terms{Weight: 1, Quota: grant.Total(size(1, 1))})
	p.queue(1, 1, size(1, 1000))
	for team := range Team(3) {
		p.queue(20_000, team, size(1, 1))
	}
	p.run(time.Minute)
	clear(p.held)
	if p.run(5 * time.Minute); math.Abs(p.share(0)/p.share(1)-1) > 0.05 {
		t.Errorf("equal teams hold %.2f : 1", p.share(0)/p.share(1))
	}
}
