package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

func TestAMachineThatStaysRefusedStopsClaimingAReboot(t *testing.T) {
	self, start := introduction{boot: "new", earlierBoot: "old"}, mono.Time(time.Hour)
	claim := func(after time.Duration, rejected string) string {
		var h link.Hello
		self.fillIn(start.Add(after), &h)
		self.welcomed(start.Add(after), &link.Welcome{Rejected: rejected})
		return h.EarlierBoot
	}
	claim(0, "the broker can't reach the ledger")
	for after, want := range []string{"old", "old", ""} { // Its old link is fenced between the first two.
		if got := claim(time.Minute+time.Duration(after)*(link.Silence+time.Second), link.NameTaken); got != want {
			t.Errorf("refusal %d: it claims %q, want %q", after, got, want)
		}
	}
}
