package envelope

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
)

// run takes so many steps, in which victims go at once. It returns the cost of their teardown.
func (m *machine) run(steps int) (cost unit.CoreSeconds) {
	for range steps {
		o := m.step()
		m.containers = slices.DeleteFunc(m.containers, func(k host.Container) bool {
			if o.Killing(&k) {
				cost += reclaim.PagesOf(&k).Cost()
			}
			return o.Killing(&k)
		})
	}
	return cost
}

// jump raises the service's load in a step in which batch takes every core that is left.
func (m *machine) jump(used float64) {
	m.used = used
	m.sample.BatchCPU += unit.Duration((m.sample.Capacity.CPU.Cores() - used) * host.Step.Seconds())
	m.run(1)
}

func TestABadStepClearsWhatALateRaceWouldNeedOnlyIfThatWouldLastTooLong(t *testing.T) {
	for used, cleared := range map[float64]bool{28: false, 31.04: true} {
		m := newMachine(size(32, 256), size(32, 250))
		for range 24 {
			m.add(size(1, 4), 4*grant.GiB, 3970*grant.MiB)
		}
		if cost := m.run(200); cost > 0 {
			t.Fatalf("a calm node killed, under %+v", m.Node.Tolerance)
		}
		m.jump(used)
		m.run(4)
		if held := reclaim.Allocated(m.containers).Memory; cleared && held > m.Node.Tolerance.Unrequested || !cleared && len(m.containers) < 24 {
			t.Errorf("at %v cores, batch keeps %v", used, held)
		}
	}
}

func TestKillsForAHeldServiceWaitForAnOldDisturbanceToEnd(t *testing.T) {
	m := newMachine(size(8, 64), size(6, 32))
	m.used = 5.8
	for range 6 {
		m.add(size(1, 4), 4*grant.GiB, 3800*grant.MiB)
	}
	m.run(100)
	for range 17 { // Another service waits, behind a victim that lingers.
		m.sample.Services = append(m.sample.Services[:1], host.Service{Request: size(0, 1), Held: true})
		m.containers[5].Phase, m.containers[5].End.Reason = host.Dying, container.ReclaimedMemory
		m.step()
	}
	m.containers = m.containers[:5]
	m.run(1)
	m.sample.Services[1].Held = false
	m.run(4)

	m.sample.Services = append(m.sample.Services, host.Service{Request: size(2, 30), Held: true})
	if o := m.step(); len(o.Evict) > 0 || !o.Limits.Clearing {
		t.Fatalf("it evicted %d containers in the old disturbance, under %+v", len(o.Evict), o.Limits)
	}
	if m.run(9); len(m.containers) > 0 {
		t.Errorf("%d containers stay after it", len(m.containers))
	}
}

func TestFastGrowthKillsNothingThatFitsBesideTheRequests(t *testing.T) {
	m := newMachine(size(64, 256), size(64, 240))
	for range 7 {
		m.add(size(1, 2), 2*grant.GiB, 2*grant.GiB)
	}
	for v := &m.sample.Services[0]; v.Memory < v.Request.Memory; {
		if v.Memory += 60 * grant.GiB; m.run(1) > 0 {
			t.Fatalf("it killed with the service at %v", v.Memory)
		}
	}
}

func TestAnAgentsRestartOnOneCoreCutsNoNoticeShort(t *testing.T) {
	m := newMachine(size(1, 4), size(1, 1))
	for range 4 {
		m.add(grant.Resources{CPU: 100, Memory: 64 * grant.MiB}, 32*grant.MiB, 0)
		m.containers[len(m.containers)-1].Phase = host.Warned
	}
	m.containers[0].Phase, m.containers[0].Since = host.Dying, m.sample.At
	m.containers = append(m.containers, m.containers[0])
	m.containers[4].ID, m.containers[4].Phase, m.containers[4].Started, m.containers[4].Denied = "starved", host.Live, m.sample.At.Add(-time.Hour), time.Minute
	m.Envelope, m.used = Envelope{}, 0
	if m.run(10); len(m.containers) != 3 {
		t.Errorf("%d of the 3 warned containers stay", len(m.containers))
	}
}

func TestAFullMachineDoesNotPassForAQuietOne(t *testing.T) {
	const cores, load, noise = 16, 15.5, 1.2
	m, random := newMachine(size(cores, 64), size(cores, 60)), rand.New(rand.NewPCG(1, 0))
	var late float64
	for step := range 3000 {
		mean := load
		if step < 600 {
			mean = load / 2
		}
		wanted := mean + late + noise*math.Sqrt(mean/load)*random.NormFloat64()
		m.used, late = min(wanted, cores), max(0, wanted-cores)
		m.step()
	}
	if m.Load.Noise < 0.75*noise {
		t.Errorf("the noise is taken to be %.2f cores, not %v", m.Load.Noise, noise)
	}
}
