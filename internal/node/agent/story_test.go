package agent

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/host/hosttest"
	"sublet.example/sublet/internal/node/planner"
)

var size = hosttest.Size

// story is an agent on a hand-moved machine, with a broker that grants whatever is offered until it is silenced.
type story struct {
	*testing.T
	host *hosttest.Host
	core *Core

	silent  bool // The broker answers nothing.
	terms   link.Terms
	last    link.Report
	unheard bool
	answers map[container.ID]container.Refusal
	ends    []link.Ended
	hangups int
}

func newStory(t *testing.T, capacity, use grant.Resources) *story {
	return newStoryRequesting(t, capacity, use, use.CPU) // The rest is room for teardown, which most stories are not about.
}

func newStoryRequesting(t *testing.T, capacity, use grant.Resources, request grant.MilliCPU) *story {
	s := &story{T: t, host: hosttest.New(capacity, use), answers: map[container.ID]container.Refusal{}}
	s.host.Service.Request.CPU = request
	s.restart()
	s.relink()
	s.run(20 * time.Second)
	return s
}

func (s *story) Hello(link.Hello) {}
func (s *story) Hangup()          { s.hangups++ }

func (s *story) Report(r *link.Report) {
	s.last, s.unheard, s.ends = *r, true, append(s.ends, r.Ends...)
	for _, a := range r.Answers {
		s.answers[a.ID] = a.Refusal
	}
}

func (s *story) restart() {
	s.core = New(Config{Node: "n", Machine: "m", Incarnation: link.Incarnation(s.host.Now)}, s.host, planner.New, s)
}

func (s *story) relink() {
	s.terms = link.Terms{Version: grant.Version{Cluster: 1, Epoch: s.terms.Version.Epoch + 1}, Lease: grant.DefaultLease}
	s.core.Connected(s.host.Now)
	s.core.Welcome(s.host.Now, link.Welcome{Cluster: 1, Epoch: s.terms.Version.Epoch})
}

func (s *story) run(d time.Duration) {
	for range d / host.Step {
		s.host.Advance()
		s.terms.FitWithin = max(0, s.terms.FitWithin-host.Step)
		s.core.Step(s.host.Now)
		if s.unheard && !s.silent {
			if s.terms.Target != s.last.Offer || s.terms.Falls != s.last.Falls {
				s.terms.Version.Counter++
			}
			s.terms.Target, s.terms.Falls, s.terms.Renews, s.unheard = s.last.Offer, s.last.Falls, s.last.Sent, false
			s.order(link.Order{})
		}
	}
}

func (s *story) order(o link.Order) {
	o.Terms = s.terms
	s.core.Order(s.host.Now, &o)
}

// start orders a container under the broker's newest version, and returns the node's answer.
func (s *story) start(id container.ID, spec container.Spec) container.Refusal {
	s.Helper()
	delete(s.answers, id)
	s.order(link.Order{Starts: []link.Start{{ID: id, Version: s.terms.Version, Spec: &spec}}})
	refusal, answered := s.answers[id]
	if !answered {
		s.Fatalf("no answer for %s", id)
	}
	return refusal
}

// fill starts n containers, a second apart, named c0, c1 and so on.
func (s *story) fill(n int, spec container.Spec) {
	s.Helper()
	for range n {
		if refusal := s.start(container.ID(fmt.Sprint("c", len(s.host.Starts))), spec); refusal != 0 {
			s.Fatalf("refused as %v under %+v", refusal, s.terms)
		}
		s.run(time.Second)
	}
}

func (s *story) wantEnds(want map[container.ID]container.Reason) {
	s.Helper()
	if len(s.ends) != len(want) {
		s.Fatalf("got ends %+v, want %v", s.ends, want)
	}
	for _, e := range s.ends {
		if e.End.Reason != want[e.ID] {
			s.Errorf("%s ended as %+v, want %v", e.ID, e.End, want[e.ID])
		}
	}
}
