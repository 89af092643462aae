package planner

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func usheredNode(moves host.Ushering) *node {
	n := newNode(nil)
	n.in.Sharing, n.Ushers.Moves = grant.DefaultSharing, moves
	n.run(30 * time.Second)
	return n
}

func (n *node) wantOffer(t *testing.T, when string, least, most float64) {
	t.Helper()
	if cores := n.d.Offer.CPU.Cores(); cores < least || cores > most {
		t.Errorf("%s it offers %v cores, not %v to %v", when, cores, least, most)
	}
}

func TestFasterThreadsMakeALeanerOffer(t *testing.T) {
	for _, moves := range []host.Ushering{host.MovesBatch, host.MovesAll} {
		n := usheredNode(moves)
		n.wantOffer(t, "with 18 of 32 cores idle", 23, 25)
		n.fill(23)
		n.run(5 * time.Minute)
		n.wantOffer(t, "once it is full", 25, 26)
	}
}

func TestALeanOfferGrowsWhileTheTasksThatTakeItUpSleep(t *testing.T) {
	n := usheredNode(host.MovesAll)
	n.Asleep = true
	n.fill(10)
	n.wantOffer(t, "with most of it left", 23, 26)
	n.fill(25)
	n.wantOffer(t, "once it is taken up", 28, 45)
}

func TestWithUshersTheOfferStaysOpenInASurgeUntilAContainerHasWaitedAMinute(t *testing.T) {
	n := usheredNode(host.MovesAll)
	n.Use.CPU = 28 * grant.Core
	n.run(5 * time.Second)
	n.wantOffer(t, "with 4 cores idle", 11, 14)
	for range 13 {
		_ = n.Start(container.ID(fmt.Sprint("c", len(n.Starts))), &container.Spec{Request: size(1, 2)})
	}
	n.offers = nil
	if n.run(58 * time.Second); len(n.offers) > 0 {
		t.Errorf("beside containers that get 0.3 of their requests, the offer changes to %v", n.offers)
	}
	n.run(2 * time.Second)
	n.wantOffer(t, "after a minute of that", 0, 0)
}

func TestWithUshersTheOfferClosesInASurgeWhileBatchIsStopped(t *testing.T) {
	n := usheredNode(host.MovesAll)
	n.Use.CPU = 26 * grant.Core
	n.fill(5)
	n.run(5 * time.Second)
	n.spike(31.6, 2*time.Second)
	n.wantOffer(t, "after 2 s in which batch was stopped", 0, 0)
	n.run(2 * time.Second)
	n.wantOffer(t, "once batch has had the idle cores for 2 s", 12, 15)
}

func TestWithUshersTheOfferClosesInASurgeWhileSlowThreadsLeaveMostOfTheIdleCores(t *testing.T) {
	for got, want := range map[float64]bool{1.4: true, 3.5: false} { // Of 7 idle cores, for containers that request 12.
		c := cpuState{estimate: new(estimate), deep: true}
		c.estimate.capacity, c.estimate.demand, c.held.cpu = 64, 57, 12
		var p overcommit
		for range 30 {
			c.now = c.now.Add(host.Step)
			p.busyAt = c.now
			p.countSpeed(&c, &reading{capacity: 64, batch: got}, got/12, 7)
		}
		if closed := p.underMinShare(&c); closed != want {
			t.Errorf("when batch gets %v cores, closed is %v", got, closed)
		}
	}
}

func TestUshersThatMoveOnlyBatchDoNotKeepTheOfferOpen(t *testing.T) {
	n := usheredNode(host.MovesBatch)
	n.fill(23)
	n.spike(28, 2*time.Second)
	n.wantOffer(t, "2 s into a surge", 0, 0)
}

func TestALeanOfferFollowsAnEbbWithinTheSecond(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += host.Step {
		n := usheredNode(host.MovesAll)
		n.spike(28, 20*time.Second+phase)
		n.run(900 * time.Millisecond)
		n.wantOffer(t, "0.9 s after a surge", 16, 25)
	}
}

func TestWithUshersBatchIsLimitedOnlyIfDearerRequestsWouldFillTheMachine(t *testing.T) {
	n := usheredNode(host.MovesAll)
	if n.spike(29.5, 3*time.Second); n.Limits.CPU != n.Capacity.CPU {
		t.Errorf("with 2.5 cores idle the limit is %v", n.Limits.CPU)
	}
	if n.spike(30.5, 3*time.Second); n.Limits.CPU == 0 || n.Limits.CPU > grant.Core/2 {
		t.Errorf("with 1.5 cores idle the limit is %v", n.Limits.CPU)
	}
}

func TestTasksThatNeedLittleMemoryGetAThreadOnEveryCore(t *testing.T) {
	n := usheredNode(host.MovesAll)
	for i := range 24 {
		_ = n.Start(container.ID(fmt.Sprint("c", i)), &container.Spec{Request: size(1, 0.5)})
	}
	n.run(2 * time.Second)
	n.wantOffer(t, "2 s after it has filled", 30, 34)
}

func TestLapsesOfTheUshersInOneSurgeDoNotDelayTheOfferAfterIt(t *testing.T) {
	n := usheredNode(host.MovesAll)
	n.fill(8)
	n.Use.CPU = 29 * grant.Core
	for _, spell := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second} {
		n.Ushers.Moves = host.MovesAll
		n.run(3 * time.Second)
		n.Ushers.Moves = host.MovesBatch
		n.run(spell)
	}
	n.wantOffer(t, "after the last lapse", 0, 0)
	n.Use.CPU = 14 * grant.Core
	n.run(2 * time.Second)
	n.wantOffer(t, "2 s after the surge", 20, 34)
}
