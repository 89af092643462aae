package keeper

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/host/hosttest"
	"sublet.example/sublet/internal/node/reclaim"
)

func TestAKillForMemoryAtAnyMomentLetsNoneJoinTheLast(t *testing.T) {
	for _, count := range []int{8, 14, 20, 28, 36} { // From two thirds of a budget to three.
		var joined []time.Duration
		for at := time.Second; at < 14*time.Second; at += host.Step {
			p := newPacked(t, hosttest.Size(32, 256), count, reclaim.Pages{Request: 4 * grant.GiB, Small: 384 * grant.MiB})
			p.Use.Memory = p.Capacity.Memory - p.Held(host.Gone).Memory
			w := p.Armed()
			w.Used = p.Use.Memory
			p.Arm(w)
			p.run(at)
			p.Use.Memory += grant.MiB
			if p.run(15*time.Second - at); !p.Held(host.Gone).IsZero() {
				t.Fatalf("it still holds %v", p.Held(host.Gone))
			}
			if p.longest > reclaim.Restore {
				joined = append(joined, at)
			}
		}
		if len(joined) > 0 {
			t.Errorf("%d containers could slow the service for too long, after a kill at any of %v", count, joined)
		}
	}
}

func TestABriefSilenceCostsAFullNodeWithAShortLeaseNothing(t *testing.T) {
	p := newPacked(t, hosttest.Size(32, 256), 36, reclaim.Pages{Request: 4 * grant.GiB, Small: 384 * grant.MiB})
	w := p.Armed()
	w.Lease = grant.Lease{Hold: 10 * time.Second, Expiry: 15 * time.Second}
	p.Arm(w)
	if p.run(3 * time.Second / 2); len(p.Kills) > 0 {
		t.Errorf("killed %v", p.Kills)
	}
}

func TestASilenceOfSixSecondsCostsAFullNodeNothing(t *testing.T) {
	const count = 36
	p := newPacked(t, hosttest.Size(32, 256), count, reclaim.Pages{Request: 4 * grant.GiB, Small: 384 * grant.MiB})
	var broken error
	if p.run(6 * time.Second); len(p.Kills) > 0 {
		broken = fmt.Errorf("%d of %d were killed: %s", len(p.Kills), count, p.Find(p.Kills[0]).End.Detail)
	}
	knownbug.Shows(t, "absent-agent-loses-small-pages", "of 36 were killed", broken)
}
