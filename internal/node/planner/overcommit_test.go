package planner

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

func overcommittingNode() *node {
	n := newNode(nil)
	n.in.Sharing = grant.DefaultSharing
	n.run(30 * time.Second)
	return n
}

func TestAnEmptyNodeOffersAboutAThreadForEachCore(t *testing.T) {
	if offer := overcommittingNode().d.Offer.CPU; offer < 28*grant.Core || offer > 32*grant.Core {
		t.Errorf("with 18 of 32 cores idle, it offers %v", offer)
	}
}

func TestTheOfferPassesTheNodesCoresWhileTasksLeaveThemIdle(t *testing.T) {
	n := overcommittingNode()
	n.Asleep = true
	n.fill(28)
	if offer := n.d.Offer.CPU; offer < 38*grant.Core || offer > 45*grant.Core {
		t.Errorf("with 18 of 32 cores idle, it offers %v", offer)
	}
}

func TestASqueezedNodeAdmitsNothingAndReopensSoonAfterTheSurge(t *testing.T) {
	n := overcommittingNode()
	n.fill(28)
	n.spike(28, 2*time.Second)
	if n.d.Offer.CPU != 0 {
		t.Errorf("2 s into the surge it offers %v", n.d.Offer)
	}
	n.spike(28, 2*time.Minute)
	n.run(2 * time.Second)
	if n.d.Offer.CPU < 17*grant.Core || len(n.Kills) > 0 {
		t.Errorf("2 s after it, it offers %v, and has killed %v", n.d.Offer, n.Kills)
	}
}

func TestANodeFollowsAChangeOfItsPoolsTerms(t *testing.T) {
	n := overcommittingNode()
	n.in.Sharing = grant.Sharing{}
	n.run(time.Minute)
	if n.d.Offer.CPU != 18*grant.Core {
		t.Errorf("without overcommit it offers %v", n.d.Offer)
	}
	n.in.Sharing = grant.DefaultSharing
	n.run(20 * time.Second)
	if n.d.Offer.CPU < 28*grant.Core {
		t.Errorf("with it again, it offers %v", n.d.Offer)
	}
}

func TestNothingIsOfferedBesideContainersThatTheKeeperHasJustHeld(t *testing.T) {
	n := overcommittingNode()
	n.fill(4)
	n.Limits.CPU = 0
	for range 60 {
		n.Advance()
	}
	n.offers = nil
	n.run(2 * time.Second)
	if slices.ContainsFunc(n.offers, func(o grant.Resources) bool { return o.CPU > 0 }) {
		t.Errorf("it offered %v", n.offers)
	}
	n.run(3 * time.Second)
	if n.d.Offer.CPU == 0 {
		t.Error("it stays closed")
	}
}
