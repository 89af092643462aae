package agent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
)

func TestStartsPastTheBoundOfOneStepAreNotRefusedForRoom(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	tiny := container.Spec{Request: size(0.001, 0.001)}
	for i := range s.core.decision.Advice.MostStarts {
		s.start(container.ID(fmt.Sprint("c", i)), tiny)
	}
	if got := s.start("one more", tiny); got != container.Overloaded {
		t.Errorf("with %v of %v allocated, it answered %v", s.core.allocated, s.terms.Target, got)
	}
}

func TestALeavingAgentStaysUntilTheLedgerHasSettledEveryStart(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.terms.NoSqueeze = true
	s.fill(3, small)
	s.core.Leave(s.host.Now)
	s.silent = true
	if s.run(3 * time.Second); s.core.Left() {
		t.Fatal("it left before the broker had seen its offer fall")
	}
	s.terms.Version.Counter++
	s.terms.Target, s.terms.Falls = s.last.Offer, s.last.Falls
	if s.order(link.Order{Pending: true}); s.core.Left() {
		t.Fatal("it left beside a start that is not settled")
	}
	s.silent, s.unheard = false, false
	if s.run(host.Step); !s.core.Left() {
		t.Error("it did not ask again")
	}
	s.wantEnds(nil)
}

func TestABrokerThatLeftTheListIsStillDialledLast(t *testing.T) {
	d := NewDialer("n", []string{"seed:1"}, 1)
	d.Learn([]string{"restarting:1", "live:1"})
	d.Learn([]string{"live:1"})
	if got := d.Others(""); len(got) != 3 || got[2] != "restarting:1" {
		t.Errorf("it dials %v", got)
	}
	for i := range 100 {
		d.Learn([]string{fmt.Sprint("new:", i)})
	}
	if got := d.Others(""); len(got) != 2+maxFormer || !slices.Contains(got, "new:98") {
		t.Errorf("after many replacements it dials %v", got)
	}
}
