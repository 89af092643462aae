package session

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

// inConflict has a request whose second try met a broker that read its spec differently.
func inConflict(t *testing.T) *rig {
	r := openRig(t)
	r.allocate("x")
	r.answer("x", api.Unknown, 0)
	r.pass(time.Second)
	r.told = nil
	r.answer("x", api.Conflict, 0)
	r.wantTold()
	r.wantFree(7)
	return r
}

func TestAConflictWithItsOwnFirstTryIsAskedAboutAgain(t *testing.T) {
	r := inConflict(t)
	r.pass(time.Second)
	r.answer("x", api.Acknowledged, 0)
	r.wantTold("x yes")
}

func TestAnIDThatWasInConflictCanBeStoppedUntilItsEnd(t *testing.T) {
	r := inConflict(t)
	r.Stop("x")
	r.pass(Tick)
	if r.ended(1, "x"); fmt.Sprint(r.stopCalls) != "[[x]]" || r.Stop("x") {
		t.Fatal(r.stopCalls)
	}
	r.wantFree(8)
}

func TestAConflictAtTheFirstTryIsFinalInALaterSessionToo(t *testing.T) {
	r := openRig(t)
	r.Fenced(r.now, r.session)
	r.pass(time.Second)
	r.accept(api.Opened{})
	r.feed("a", api.Feed{Grants: []grant.Grant{grantOf("n", 1, 1, 8)}})
	r.allocate("x")
	r.told = nil
	r.answer("x", api.Conflict, 0)
	r.wantTold("x conflict")
	r.wantFree(8)
}
