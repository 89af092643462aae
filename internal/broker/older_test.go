package broker

import (
	"strings"
	"testing"

	"sublet.example/sublet/grant"
)

func TestAnAgentFromBeforeTheOldestLevelIsToldToUpgrade(t *testing.T) {
	w, h := newWorld(t, 1), hello("n")
	h.Level = grant.Level040 - 1
	if why := w.dial(0, h).rejected; !strings.Contains(why, "0.3.0 or older") {
		t.Errorf("it is told %q", why)
	}
}
