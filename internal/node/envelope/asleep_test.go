package envelope

import (
	"testing"

	"sublet.example/sublet/grant"
)

// packed is 6 cores and 12 GiB, all of which a service has requested.
func packed(used float64) *machine {
	m := newMachine(size(6, 12), size(6, 12))
	m.used, m.sample.Services[0].Memory, m.sample.Services[0].P99Target = used, 0, 0
	m.run(30)
	return m
}

// growTo lets the first container grow to its memory.high in small pages, and reports whether it got to the given size.
func (m *machine) growTo(size grant.Bytes) bool {
	for range 50 {
		o, k := m.step(), &m.containers[0]
		if o.Killing(k) {
			return false
		}
		k.Memory = max(k.Memory, min(o.Limits.Containers[0].High, size))
		k.Paused, k.Collapsed = k.Memory < size, true
	}
	return m.containers[0].Memory == size
}

func TestAHeapInSmallPagesGrowsBesideASleepingServiceAndGoesWhenThatWakes(t *testing.T) {
	m := packed(0)
	m.add(size(1, 3), 0, 0)
	if !m.growTo(1800 * grant.MiB) {
		t.Fatalf("it got to %v", m.containers[0].Memory)
	}
	if m.Envelope = (Envelope{}); m.run(30) > 0 {
		t.Fatal("a new agent killed it")
	}
	if m.used = 2; m.run(15) == 0 {
		t.Error("it outlasted the service's sleep")
	}
}

func TestOnlyAServiceThatIsKnownToSleepRaisesTheReclaimBudget(t *testing.T) {
	awake, unannounced := packed(0.5), packed(0)
	unannounced.sample.Unannounced = size(6, 12)
	for _, m := range []*machine{awake, unannounced} {
		if m.add(size(1, 3), 0, 0); m.growTo(1800 * grant.MiB) {
			t.Errorf("it grew beside %v cores, with %v unannounced", m.used, m.sample.Unannounced)
		}
	}
}

func TestSmallFilesCountAtWhatTheyCostToDelete(t *testing.T) {
	for inodes, killed := range map[grant.Bytes]bool{0: false, 400 * grant.MiB: true} {
		m := newMachine(size(32, 128), size(8, 32))
		m.add(size(1, 2), 2*grant.GiB, 0)
		if m.containers[0].Inodes = inodes; m.run(1) > 0 != killed {
			t.Errorf("with %v of inodes, it is taken to cost %.2f s", inodes, m.Node.All.Longest)
		}
	}
}
