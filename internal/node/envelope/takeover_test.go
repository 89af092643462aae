package envelope

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
)

func TestATakeoverInARaceSparesWhatTheAgentWouldHave(t *testing.T) {
	const mib = grant.MiB
	m := newMachine(size(8, 48), grant.Resources{CPU: 8 * grant.Core, Memory: 43745 * mib})
	s := &m.sample
	s.Services[0].Memory = 16000 * mib
	m.run(30)
	m.add(size(1, 2), 2048*mib, 246*mib)
	for _, gib := range []int{6, 6, 2, 2} {
		request := size(1, gib)
		m.add(request, request.Memory, request.Memory*945/1000)
	}
	if m.step(); m.Node.Exposed(&m.containers[0]) {
		t.Fatalf("before the race: %+v", m.Node.Tolerance)
	}

	// The service takes memory as fast as it may. The others have just been killed for that, and are enough.
	budget, before, used := m.Node.Tolerance.Budget, s.At, s.Services[0].Memory
	s.At, s.Services[0].Memory = before.Add(113*time.Millisecond), used+12040*mib
	for i := range m.containers[1:] {
		m.containers[1+i].Phase, m.containers[1+i].Since = host.Dying, s.At
	}
	var keeper Envelope
	var o Orders
	keeper.Node.Memory.Resume(before, used)
	keeper.Look(m.inputs())
	keeper.Clamp(m.inputs(), &o)
	if o.Killing(&m.containers[0]) {
		t.Errorf("it was killed, so the race costs %.2f core-seconds of a budget of %.2f", keeper.Node.Cost, budget)
	}
}

func TestWhatAnotherProcessFreedInAGapKeepsTheDisturbanceOpenUntilItsQueueIsGone(t *testing.T) {
	m := newMachine(size(8, 48), size(8, 40))
	m.used = 7.76
	m.add(size(1, 2), 1800*grant.MiB, 0)
	if m.run(30) > 0 {
		t.Fatalf("it was killed, under %+v", m.Node.Tolerance)
	}
	const gap = 4 * host.Step
	m.sample.At, m.containers = m.sample.At.Add(gap), nil
	m.sample.Services[0].CPU += unit.Duration(m.used * gap.Seconds())
	// Its 0.32 core-seconds take 1.3 s to work off, from the start of the gap at the earliest. A calm second must follow.
	if m.run(18); !m.breaker.violation.ongoing(m.sample.At) {
		t.Error("a batch of kills may follow already")
	}
}

func TestANewAgentOnAFullMachinePutsOffThePlannersKillsForAQueueThatItNeverSaw(t *testing.T) {
	for used, waits := range map[float64]bool{4: false, 7.76: true} {
		m := newMachine(size(8, 48), size(8, 40))
		m.add(grant.Resources{CPU: 100, Memory: grant.GiB}, grant.GiB, 0)
		m.used, m.Envelope = used, Envelope{}
		kills := func() bool {
			o := Orders{Evict: []Eviction{{ID: m.containers[0].ID}}}
			m.Clamp(m.inputs(), &o)
			return o.Killing(&m.containers[0])
		}
		if m.run(25); kills() == waits {
			t.Errorf("at %v cores, the kill should wait: %v", used, waits)
		}
		if m.run(int(reclaim.EvictionInterval/host.Step) - 25); !kills() {
			t.Errorf("at %v cores, it waits for over an interval", used)
		}
	}
}

func TestARaceJustAsASparedContainerExitsKeepsWithinTheBudget(t *testing.T) {
	const mib = grant.MiB
	for small := 128 * mib; small <= 1802*mib; small += 93 * mib {
		m := newMachine(size(8, 48), grant.Resources{CPU: 8 * grant.Core, Memory: 43745 * mib})
		m.add(size(1, 2), 2048*mib, 2048*mib-small)
		for _, gib := range []int{6, 6, 2, 2} {
			m.add(size(1, gib), size(1, gib).Memory, size(1, gib).Memory*97/100)
		}
		m.containers[0].Priority = 1 // Any excess is mended at the cost of the others.
		m.run(100)
		k := &m.containers[0]
		if len(m.containers) < 2 || k.Priority != 1 {
			t.Fatalf("with %v in small pages, it kept only %+v", small, m.containers)
		}
		k.Phase, k.Since, k.End.Reason = host.Dying, m.sample.At, container.Exited
		m.sample.Services[0].Memory = m.sample.Services[0].Request.Memory
		if cost := m.run(1); m.past.boosted && cost > m.Node.Tolerance.Budget {
			t.Errorf("with %v in small pages, it hurried %.2f core-seconds, of a budget of %.2f", small, cost, m.Node.Tolerance.Budget)
		}
	}
}
