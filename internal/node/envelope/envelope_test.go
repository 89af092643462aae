package envelope

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
	"sublet.example/sublet/mono"
)

// machine is a node whose one service uses a steady share of the cores, under a planner that asks for everything.
type machine struct {
	Envelope
	sample     host.Sample
	containers []host.Container
	used       float64 // The service's cores.
}

func newMachine(capacity, request grant.Resources) *machine {
	m := &machine{used: request.CPU.Cores() / 3}
	m.sample = host.Sample{At: mono.Time(time.Hour), Capacity: capacity, Services: []host.Service{
		{Request: request, Memory: request.Memory / 4, P99Target: 40 * time.Millisecond},
	}}
	for range 30 {
		m.step()
	}
	return m
}

func size(cores, gib int) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cores) * grant.Core, Memory: grant.Bytes(gib) * grant.GiB}
}

func (m *machine) add(request grant.Resources, held, huge grant.Bytes) {
	id := container.ID(fmt.Sprint("c", len(m.containers)))
	m.containers = append(m.containers, host.Container{ID: id, Request: request, Memory: held, Huge: huge, Started: m.sample.At})
}

func (m *machine) inputs() *Inputs { return &Inputs{Sample: &m.sample, Containers: m.containers} }

func (m *machine) step() Orders {
	s := &m.sample
	s.At, s.BatchMemory = s.At.Add(host.Step), 0
	s.Services[0].CPU += time.Duration(m.used * float64(host.Step))
	for _, k := range m.containers {
		s.BatchMemory += k.Memory
	}
	o := Orders{Limits: host.Limits{Resources: s.Capacity}, Offer: s.Capacity}
	m.Look(m.inputs())
	m.Clamp(m.inputs(), &o)
	return o
}

func TestTheReclaimCostIsWithinItsBoundsOneStepAfterContainersGrowToMemoryHigh(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		cores := 4 << random.IntN(6)
		m := newMachine(size(cores, 4*cores), size(cores-random.IntN(2), 4*cores-random.IntN(cores)))
		for range 1 + random.IntN(cores/2) {
			m.add(size(1, 1+random.IntN(4)), 0, 0)
		}
		for range 40 {
			o := m.step()
			if len(o.Evict) > 0 { // Together they have raised the price of small pages.
				m.containers = slices.DeleteFunc(m.containers, func(k host.Container) bool { return o.Killing(&k) })
				if o = m.step(); len(m.Node.Excesses(nil)) > 0 {
					t.Fatalf("seed %d: the kills left a reclaim cost of %+v", seed, m.Node.Tolerance)
				}
			}
			for i, limits := range o.Limits.Containers {
				k := &m.containers[i]
				k.Memory = max(k.Memory, min(limits.High, k.Request.Memory))
				k.Paused = k.Memory < k.Request.Memory
			}
		}
		if len(m.containers) > 0 && m.sample.BatchMemory == 0 {
			t.Fatalf("seed %d: nothing could grow, under %+v", seed, m.Node.Tolerance)
		}
	}
}

func TestSmallPagesAreKilledWhereHugeOnesStay(t *testing.T) {
	for _, c := range []struct {
		name    string
		request grant.Resources
		huge    grant.Bytes
		kills   int
	}{
		{"huge", size(32, 128), 6 * grant.GiB, 0},
		{"small", size(32, 128), 0, 1},
		{"small, in memory that nobody has requested", size(32, 100), 0, 0},
	} {
		m := newMachine(size(32, 128), c.request)
		m.add(size(1, 6), 6*grant.GiB, c.huge)
		if o := m.step(); len(o.Evict) != c.kills {
			t.Errorf("%s: evicted %+v", c.name, o.Evict)
		}
	}
}

func TestNoContainerIsSparedByARaceThatKillsAHigherPriority(t *testing.T) {
	m := newMachine(size(32, 128), size(32, 100))
	for i := range 12 {
		m.add(size(1, 6), 6*grant.GiB, 6*grant.GiB)
		m.containers[i].Priority = 1
	}
	for range 3 {
		m.add(size(1, 4), 4*grant.GiB, 0)
	}
	m.sample.Services[0].Memory = 70 * grant.GiB
	o := m.step()
	if !o.Killing(&m.containers[11]) {
		t.Fatalf("the race took only %+v", o.Evict)
	}
	for i := 12; i < len(m.containers); i++ {
		if !o.Killing(&m.containers[i]) {
			t.Errorf("%s runs on", m.containers[i].ID)
		}
	}
}

func TestCostlyContainersLeaveRoomForOneThatTurnsHuge(t *testing.T) {
	m := newMachine(size(32, 128), size(32, 114))
	grow := func(huge float64) *host.Container {
		m.add(size(1, 2), LeastHigh, 0)
		k := &m.containers[len(m.containers)-1]
		for range 40 {
			k.Paused, k.Huge = k.Memory < k.Request.Memory, grant.Bytes(huge*float64(k.Memory))
			o := m.step()
			if len(o.Evict) > 0 {
				t.Fatalf("evicted %+v", o.Evict)
			}
			k.Memory = o.Limits.Containers[len(m.containers)-1].High
		}
		return k
	}
	for !grow(0).Paused {
	}
	m.containers = m.containers[:len(m.containers)-1]
	if len(m.containers) < 4 || grow(0.97).Paused {
		t.Errorf("the node holds %+v", m.containers)
	}
}

func TestAVictimBesideAnIdleServiceCutsNoNoticeShort(t *testing.T) {
	m := newMachine(size(1, 4), size(1, 1))
	m.used = 0
	for range 30 {
		m.step()
	}
	for range 2 {
		m.add(grant.Resources{CPU: 100, Memory: 64 * grant.MiB}, 32*grant.MiB, 0)
	}
	m.containers[0].Phase, m.containers[0].Since, m.containers[0].End.Reason = host.Dying, m.sample.At, container.ReclaimedCPU
	m.containers[1].Phase = host.Warned
	if o := m.step(); len(o.Evict) > 0 || o.Limits.Hurry {
		t.Errorf("it evicted %+v, under %+v", o.Evict, o.Limits)
	}
}

func TestAGapInTheLooksIsNoSignOfABusyMachine(t *testing.T) {
	m := newMachine(size(32, 128), size(32, 100))
	m.add(size(1, 1), grant.GiB, grant.GiB)
	m.sample.At = m.sample.At.Add(48 * time.Second)
	for range 100 {
		if o := m.step(); len(o.Evict) > 0 {
			t.Fatalf("it evicted %+v", o.Evict)
		}
	}
}

func TestAHeldServiceWaitsUntilItsVictimsAreGone(t *testing.T) {
	m := newMachine(size(32, 128), size(8, 32))
	for range 10 {
		m.add(size(1, 8), 8*grant.GiB, 8*grant.GiB)
	}
	m.sample.Services = append(m.sample.Services, host.Service{Request: size(8, 64), Held: true})
	o := m.step()
	m.containers = slices.DeleteFunc(m.containers, func(k host.Container) bool { return o.Killing(&k) })
	if left := reclaim.Allocated(m.containers).Memory; !o.Limits.Clearing || !o.Limits.Hurry || left != 24*grant.GiB { // No race may follow.
		t.Fatalf("%v of batch stays, under %+v", left, o.Limits)
	}
	if o = m.step(); o.Limits.Clearing {
		t.Error("the service is still held")
	}
}

func TestARestartOnAFullMachineKillsCostlyContainersInBatches(t *testing.T) {
	m := newMachine(size(32, 384), size(32, 256))
	for range 5 {
		m.add(size(1, 4), 4*grant.GiB, 0)
	}
	m.Envelope, m.used = Envelope{}, 31
	for range 300 {
		o := m.step()
		var cost unit.CoreSeconds
		m.containers = slices.DeleteFunc(m.containers, func(k host.Container) bool {
			if o.Killing(&k) {
				cost += reclaim.PagesOf(&k).Cost()
			}
			return o.Killing(&k)
		})
		if cost > m.Node.Tolerance.Budget {
			t.Fatalf("one batch cost %.2f core-seconds, of a budget of %.2f", cost, m.Node.Tolerance.Budget)
		}
	}
	if held := reclaim.Allocated(m.containers).CPU; held > 3*grant.Core {
		t.Errorf("batch still holds %v beside one idle core", held)
	}
}

func TestBatchThatCrowdsTheServicesIsStoppedForOverASecond(t *testing.T) {
	m := newMachine(size(32, 128), size(32, 128))
	m.used = 31
	for step := 0; m.step().Limits.CPU > 0 || !m.breaker.tripped(m.sample.At); step++ {
		if m.sample.BatchCPU += host.Step; step > 10 {
			t.Fatal("batch has had the last idle core for over a second")
		}
	}
	m.used = 8
	for range 10 {
		if limit := m.step().Limits.CPU; limit > 0 {
			t.Fatalf("batch got %v within the calm second", limit)
		}
	}
	for range 10 {
		m.step()
	}
	if m.step().Limits.CPU == 0 {
		t.Error("batch stays stopped")
	}
}
