package keeper

import (
	"errors"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/host/hosttest"
)

// abandoned returns a machine with two containers, whose agent has just taken its last step, and a way to let time pass.
func abandoned(t *testing.T) (*hosttest.Host, func(time.Duration)) {
	t.Helper()
	h := hosttest.New(hosttest.Size(16, 64), hosttest.Size(8, 40))
	h.Service.Request.CPU = 8 * grant.Core
	h.Limits.Resources = hosttest.Size(8, 20)
	for _, id := range []container.ID{"old", "young"} {
		if err := h.Start(id, &container.Spec{Request: hosttest.Size(2, 8)}); err != nil {
			t.Fatal(err)
		}
		h.Advance()
	}
	h.Arm(host.Watch{Beat: h.Now, LeaseStart: h.Now, Lease: grant.DefaultLease, Used: h.Use.Memory})
	k := New(h)
	return h, func(d time.Duration) {
		for range d / host.Step {
			h.Advance()
			k.Step(h.Now, h.Armed(), false)
		}
	}
}

func TestASilentAgentCostsBatchItsCPUAndNothingElse(t *testing.T) {
	h, run := abandoned(t)
	if run(2 * host.Step); h.Limits.CPU != 8*grant.Core {
		t.Errorf("it acted on one missed step: %v", h.Limits)
	}
	if run(10 * time.Second); h.Limits.CPU != 0 || h.Limits.Memory != 16*grant.GiB || len(h.Kills) != 0 {
		t.Errorf("limits %v, killed %v", h.Limits, h.Kills)
	}
}

func TestASilentAgentCostsAdmittedWorkNothingWhenEveryCoreIsRequested(t *testing.T) {
	h, run := abandoned(t)
	h.Service.Request.CPU = h.Capacity.CPU
	for _, id := range []container.ID{"old", "young"} {
		h.Find(id).Request.Memory, h.Find(id).Memory, h.Find(id).Huge = 2*grant.GiB, 2*grant.GiB, 2*grant.GiB
	}
	if run(10 * time.Second); h.Limits.CPU != 0 || len(h.Kills) != 0 {
		t.Errorf("limits %v, killed %v", h.Limits, h.Kills)
	}
}

func TestABreachOfTheReserveKillsWhatLosesLeast(t *testing.T) {
	h, run := abandoned(t)
	for range 40 {
		h.Use.Memory += grant.GiB / 5
		run(host.Step)
	}
	if !slices.Equal(h.Kills, []container.ID{"young"}) || h.Find("young").End.Reason != container.ReclaimedMemory {
		t.Errorf("killed %v: %+v", h.Kills, h.Containers())
	}
}

func TestTheKeeperHurriesVictimsOnlyInARace(t *testing.T) {
	hurries := func(each grant.Bytes) (hurried bool) {
		h, run := abandoned(t)
		h.Find("young").Memory = grant.GiB // Its request stops fitting long before memory runs out.
		for len(h.Kills) == 0 {
			h.Use.Memory += each
			run(host.Step)
			hurried = hurried || h.Limits.Hurry
		}
		return hurried
	}
	if slow, fast := hurries(grant.GiB/10), hurries(3*grant.GiB); slow || !fast {
		t.Errorf("hurried for slow growth: %v; for fast: %v", slow, fast)
	}
}

func TestBatchIsGoneWhenTheHoldEnds(t *testing.T) {
	h, run := abandoned(t)
	run(15 * time.Second)
	if !h.Held(host.Gone).IsZero() || h.Find("old").End.Reason != container.LeaseExpired {
		t.Errorf("%+v", h.Containers())
	}
}

func TestAnAgentThatStuttersLateInAnOutageLosesNothingBeforeItsHoldEnds(t *testing.T) {
	h, run := abandoned(t)
	w := h.Armed()
	w.LeaseStart = h.Now.Add(-16 * time.Second)
	h.Arm(w)
	if run(time.Second); len(h.Kills) > 0 {
		t.Errorf("killed %v", h.Kills)
	}
	if run(w.LeaseStart.Add(w.Lease.Hold).Sub(h.Now)); !h.Held(host.Gone).IsZero() {
		t.Errorf("%+v", h.Containers())
	}
}

func TestABlindKeeperKillsWithinThePromise(t *testing.T) {
	h, run := abandoned(t)
	h.SampleErr = errors.New("no such file")
	if run(time.Second); !h.Held(host.Gone).IsZero() {
		t.Errorf("%+v", h.Containers())
	}
}

func TestAClosedNodeLosesItsBatchWithNoAgent(t *testing.T) {
	h, run := abandoned(t)
	run(time.Second)
	h.Closed = "the disk is nearly full"
	run(host.Step)
	for _, k := range h.Containers() {
		if k.Phase < host.Dying || k.End.Reason != container.NodeFault {
			t.Errorf("%s is in phase %v, with the end %v", k.ID, k.Phase, k.End)
		}
	}
}

func TestTheFirstStepInChargeAlreadyKillsAheadOfGrowth(t *testing.T) {
	h, run := abandoned(t)
	for range envelope.AgentTimeout/host.Step + 1 {
		h.Use.Memory += 3 * grant.GiB / 2 // That leaves 2.5 GiB beyond the reserve, for under two steps more.
		run(host.Step)
	}
	if len(h.Kills) == 0 {
		t.Errorf("nothing was killed with the services at %v", h.Use.Memory)
	}
}

func TestAnUnansweredWakeUpMakesTheKeeperSetTheNext(t *testing.T) {
	h, _ := abandoned(t)
	h.Use.Memory += grant.GiB / 16
	if h.Advance(); !New(h).Step(h.Now, h.Armed(), true) || h.Limits.WakeAt <= h.Use.Memory || len(h.Kills) != 0 {
		t.Errorf("limits %+v, killed %v", h.Limits, h.Kills)
	}
}
