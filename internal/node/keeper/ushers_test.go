package keeper

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/host/hosttest"
)

// heldAfter returns how long after a frozen agent's last step the keeper holds batch back. The ushers stop, and the keeper takes
// a step, so long after that one.
func heldAfter(stop, phase time.Duration) time.Duration {
	h := hosttest.New(hosttest.Size(16, 64), hosttest.Size(14, 40))
	h.Limits.CPU = 16 * grant.Core
	w := host.Watch{Beat: h.Now, LeaseStart: h.Now, Lease: grant.DefaultLease, Used: h.Use.Memory, Ushered: true}
	for k, now := New(h), w.Beat.Add(phase); ; now = NextStep(now, &w) {
		if h.Now, h.Ushers.Moves = now, host.MovesAll; now.Sub(w.Beat) > stop+host.UsherSilence {
			h.Ushers.Moves = host.MovesNothing
		}
		if k.Step(now, w, false); h.Limits.CPU == 0 {
			return now.Sub(w.Beat)
		}
	}
}

func TestBatchIsHeldWithin200msOfTheUshersEndWhileTheAgentIsFrozen(t *testing.T) {
	const ms = time.Millisecond
	for phase := time.Duration(0); phase < host.Step; phase += 7 * ms {
		for stop := -host.UsherSilence; stop < 3*host.Step; stop += 7 * ms {
			if took := heldAfter(stop, phase) - stop; took > 200*ms {
				t.Fatalf("with the ushers' end at %v and a step at %v, it took %v", stop, phase, took)
			}
		}
		if at := heldAfter(time.Hour, phase); at <= envelope.AgentTimeout {
			t.Errorf("beside ushers that work, it took over after %v", at)
		}
	}
}
