package headroom

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/unit"
	"sublet.example/sublet/mono"
)

// machine has 8 cores, and three services that request equal parts of them and declare no targets.
type machine struct {
	Load
	meter  Meter
	sample host.Sample
}

func newMachine() *machine {
	m := &machine{sample: host.Sample{At: mono.Time(time.Hour), Capacity: grant.Resources{CPU: 8 * grant.Core}}}
	for _, name := range []string{"web", "db", "search"} {
		m.sample.Services = append(m.sample.Services, host.Service{Workload: name, Request: grant.Resources{CPU: 8 * grant.Core / 3}})
	}
	return m
}

// step has batch and each service use so many cores.
func (m *machine) step(batch float64, services ...float64) {
	m.sample.At = m.sample.At.Add(host.Step)
	m.sample.BatchCPU += time.Duration(batch * float64(host.Step))
	for i, cores := range services {
		m.sample.Services[i].CPU += time.Duration(cores * float64(host.Step))
	}
	m.meter.Read(&m.sample, &m.Load)
}

func TestBatchMayFillAHalfIdleMachineWhoseCountersAreNoisy(t *testing.T) {
	m, random := newMachine(), rand.New(rand.NewPCG(1, 1))
	var limited, doubted int
	const warmUp, steps = 50, 2000
	for step := range warmUp + steps {
		each := (3.7 + 0.3*random.NormFloat64()) / 3
		m.step(8-3*each, each, each, each)
		if step >= warmUp && m.Quota() < 8 {
			limited++
		}
		if step >= warmUp && m.Harm() != NoHarm {
			doubted++
		}
	}
	if limited > 0 || doubted > 0 {
		t.Errorf("of %d steps, %d had a quota and %d were doubted", steps, limited, doubted)
	}
}

func TestTheMarginForUnknownTargetsGoesByTheServiceThatUsesLeast(t *testing.T) {
	for use, want := range map[[3]float64]float64{{1, 1, 1}: 1.08, {1, 1.5, 1.5}: 1.44, {0.1, 2, 2}: 1.56, {0, 2, 2}: 1.56, {}: 0.36} {
		m := newMachine()
		for range 20 {
			m.step(0, use[:]...)
		}
		if math.Abs(float64(m.Needs.MostSpare)-want) > 0.01 {
			t.Errorf("services that use %v may need %.2f spare cores, not %v", use, m.Needs.MostSpare, want)
		}
	}
}

func TestAFullMachineHarmsOnlyServicesThatAreNotAllRealTime(t *testing.T) {
	m := newMachine()
	m.Limit = 8
	for i := range m.sample.Services {
		m.sample.Services[i].RealTime = true
	}
	for range 20 {
		m.step(0.8, 2.4, 2.4, 2.4)
	}
	if m.Quota() < 8 || m.BatchRan() {
		t.Errorf("beside real-time services the quota is %.1f, and blame is %v", m.Quota(), m.BatchRan())
	}
	m.sample.Services[1].RealTime = false
	m.step(0.8, 2.4, 2.4, 2.4)
	if m.Quota() >= 0.8 || !m.BatchRan() || !m.Overloaded() {
		t.Errorf("a step after one has lost that, the quota is %.1f: %+v", m.Quota(), m.Load)
	}
}

func TestWhatLeaksThroughALimitOfZeroIsNotBlamed(t *testing.T) {
	for _, c := range []struct {
		limit, batch unit.Cores
		ran          bool
	}{{0, 0.05, false}, {0, 0.5, true}, {0.05, 0.05, true}, {1, 0, false}} {
		if l := (Load{Capacity: 8, Limit: c.limit, Batch: c.batch}); l.BatchRan() != c.ran {
			t.Errorf("%+v: it says the opposite", c)
		}
	}
}
