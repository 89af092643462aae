//go:build linux

package linux

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestWhatAnAgentAdmittedBeforeItFrozePastTheHoldIsNeverLaunched(t *testing.T) {
	at := func(second float64) mono.Time { return mono.Time((100 + second) * float64(time.Second)) }
	var l lapses
	beat := func(second, renewed float64) {
		l.note(host.Watch{Beat: at(second), LeaseStart: at(renewed), Lease: grant.Lease{Hold: 15 * time.Second, Expiry: 30 * time.Second}}, at(second))
	}
	expect := func(launched bool, when string, admitted, now float64) {
		t.Helper()
		if err := l.since(at(admitted), at(now)); (err == nil) != launched {
			t.Errorf("%s: %v", when, err)
		}
	}
	beat(0, 0)
	expect(true, "in a freeze within the hold", 0, 14)
	expect(false, "on waking, before the first step", 0, 22)
	beat(22, 0)
	expect(false, "after that step", 0, 22)
	beat(22.1, 22.1)
	expect(false, "under a new lease", 0, 22.1)
	expect(true, "admitted under that lease", 22.1, 22.2)

	for second := 22.2; second < 45; second += 0.1 {
		beat(second, 22.1)
	}
	expect(true, "in the fade of an agent that runs, and evicts by itself", 22.1, 45)
	expect(false, "after the expiry", 22.1, 53)
}
