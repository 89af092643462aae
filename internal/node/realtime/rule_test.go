package realtime

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const step = 100 * time.Millisecond

// story is a node of 8 cores.
type story struct {
	rule     Rule
	now      mono.Time
	node     Node
	services []Reading
}

func newStory(ordinary grant.MilliCPU, requests ...grant.MilliCPU) *story {
	s := &story{node: Node{Capacity: 8 * grant.Core, Requested: ordinary}}
	for i, request := range requests {
		s.services, s.node.Requested = append(s.services, Reading{Name: fmt.Sprint(i), Request: request, CPU: time.Hour}), s.node.Requested+request
	}
	s.use(step)
	return s
}

// use returns the verdicts after the services have used so many cores each for a time.
func (s *story) use(span time.Duration, cores ...float64) (verdicts []Verdict) {
	for range span / step {
		for i, used := range cores {
			s.services[i].CPU += times(step, used)
		}
		s.now = s.now.Add(step)
		verdicts = s.rule.Step(s.now, s.node, s.services)
	}
	return verdicts
}

func expect(t *testing.T, when string, got []Verdict, want ...Verdict) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("%s: %q; want %q", when, got, want)
	}
}

func TestARushWithinTheRequestsKeepsThePriority(t *testing.T) {
	s, random := newStory(0, 4000, 4000), rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		all, share := 6.4+1.6*random.Float64(), 0.4+0.2*random.Float64()
		expect(t, "at 90%", s.use(step, all*share, all*(1-share)), Allowed, Allowed)
	}
}

func TestOnlyTheServiceThatPassesItsRequestLosesItsPriority(t *testing.T) {
	s := newStory(4000, 2000, 2000)
	s.use(time.Hour) // Nothing is saved up.
	expect(t, "at twice its request", s.use(3*step, 4, 1), OverRequest, Allowed)
	expect(t, "while it goes on", s.use(time.Minute, 4, 1), OverRequest, Allowed)
	expect(t, "just after", s.use(calmFor/2, 1, 1), OverRequest, Allowed)
	expect(t, "once it is calm", s.use(calmFor/2, 1, 1), Allowed, Allowed)
}

func TestServicesThatFillTheNodeAllLoseTheirPrioritySoon(t *testing.T) {
	for name, s := range map[string]*story{
		"that requested it":         newStory(0, 4000, 4000),
		"that each requested it":    newStory(0, 8000, 8000),
		"beside a small normal one": newStory(500, 3750, 3750),
	} {
		expect(t, name, s.use(3*step, 4, 4), OverRequest, OverRequest)
	}
}

func TestALateAgentEndsEveryServicesPriority(t *testing.T) {
	s := newStory(0, 4000, 4000)
	s.node.AgentLate = true
	expect(t, "at once", s.use(step), AgentLate, AgentLate)
	s.node.AgentLate = false
	expect(t, "once it is back", s.use(calmFor), Allowed, Allowed)
}
