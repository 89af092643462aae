package broker

import (
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestASpecIsKeptFromAnAgentThatWouldIgnoreAPartOfIt(t *testing.T) {
	w, h := newWorld(t, 1), hello("n")
	h.Level = grant.Level030
	n := w.connect(0, h)
	r := n.request("a")
	r.Spec.StreamStdin = true
	answer := w.allocate(n.host, r)
	refused(t, answer, container.GrantClosed)
	equal(t, "its grant's level", answer.Grant.Level, grant.Level030)
}

func TestAnAgentFromBeforeTheOldestLevelIsToldToUpgrade(t *testing.T) {
	w, h := newWorld(t, 1), hello("n")
	h.Unsupported = true
	if why := w.dial(0, h).rejected; !strings.Contains(why, "older than 0.3.0") {
		t.Errorf("it is told %q", why)
	}
}
