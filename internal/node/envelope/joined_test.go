package envelope

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
)

func TestServicesThatWakeAreNotTakenToBeAsQuietAsInTheirSleep(t *testing.T) {
	m := newMachine(size(2, 8), size(2, 7))
	m.used = 0
	if m.run(600); m.Load.Noise > headroom.UsualNoise/10 {
		t.Fatalf("asleep, the noise is %.2f cores", m.Load.Noise)
	}
	m.used = 1.94
	if m.run(20); m.Load.Noise < headroom.UsualNoise {
		t.Errorf("on a machine too full to show it, the noise is taken to be %.2f cores", m.Load.Noise)
	}
}

func TestARacesStallAndTeardownShareOneBudget(t *testing.T) {
	for each, stays := range map[grant.Bytes]bool{2600 * grant.MiB: true, 3050 * grant.MiB: false} {
		m := newMachine(size(48, 192), size(48, 181))
		m.sample.Services[0].P99Target, m.sample.Services[0].Memory = 13*time.Millisecond, 130*grant.GiB
		m.run(30)
		for range 4 { // In a stall that took the whole budget, the larger ones would give back enough too.
			m.add(size(1, 8), each, 0)
		}
		if killed := m.run(1) > 0; killed == stays {
			t.Errorf("containers of %v should stay: %v, under %+v", each, stays, m.Node.Tolerance)
		}
	}
}

// besideBatch takes steps in which batch uses so many cores, and returns the last limit.
func (m *machine) besideBatch(steps int, cores float64) (limit grant.MilliCPU) {
	for range steps {
		m.sample.BatchCPU += unit.Duration(cores * host.Step.Seconds())
		limit = m.step().Limits.CPU
	}
	return limit
}

// hover has the service's use swing by so many cores from step to step, which passes for noise.
func (m *machine) hover(used, swing, batch float64) {
	for range 100 {
		m.used, swing = used+swing, -swing
		m.besideBatch(1, batch)
	}
	m.used = used
}

func TestAProbeAtOverHalfOfItsTargetBearsOutOneTightStep(t *testing.T) {
	for _, c := range []struct {
		spike   float64
		p99     time.Duration
		stopped bool
	}{{28, 26 * time.Millisecond, true}, {28, 8 * time.Millisecond, false}, {25, 26 * time.Millisecond, false}} {
		m := newMachine(size(32, 128), size(32, 120))
		m.sample.Services[0].P99 = 8 * time.Millisecond
		m.hover(25, 0.6, 4)
		m.used = c.spike
		m.besideBatch(1, 4)
		m.used = 25
		m.besideBatch(5, 4)
		m.sample.Services[0].P99 = c.p99
		if limit := m.besideBatch(1, 4); (limit == 0) != c.stopped {
			t.Errorf("after a step at %v cores and a p99 of %v, the limit is %v", c.spike, c.p99, limit)
		}
	}
}

func TestBatchStopsBeforeACostlyRaceIfNoiseCouldHideABadStep(t *testing.T) {
	for _, c := range []struct {
		used    float64
		growth  grant.Bytes
		stopped bool
	}{{13.7, 3 * grant.GiB, true}, {13.7, 0, false}, {8, 3 * grant.GiB, false}} {
		m := newMachine(size(16, 192), size(16, 188))
		m.sample.Services[0].P99, m.sample.Services[0].Memory = 4*time.Millisecond, 130*grant.GiB
		m.add(size(1, 8), 3*grant.GiB, 0)
		m.hover(c.used, 0.3, 1)
		m.sample.Services[0].Memory += c.growth
		if limit := m.besideBatch(1, 1); (limit == 0) != c.stopped {
			t.Errorf("at %v cores, and %v more in a step, the limit is %v", c.used, c.growth, limit)
		}
	}
}

func TestASparedContainerGoesEarlyIfItsDeadlineAndARaceWouldNotFitOneDisturbance(t *testing.T) {
	for others, stays := range map[int]bool{4: true, 20: false} {
		m := newMachine(size(32, 256), size(32, 244))
		m.add(size(1, 3), 3*grant.GiB, 0)
		for range others {
			m.add(size(1, 4), 4*grant.GiB, 3970*grant.MiB)
		}
		k := &m.containers[0]
		if m.run(3) > 0 || !stays && m.Node.Exposed(k) {
			t.Fatalf("before its deadline: %+v", m.Node.Tolerance)
		}
		if fits := m.atRisk+reclaim.PagesOf(k).Cost() <= m.Node.Tolerance.Budget; fits != stays {
			t.Fatalf("beside %d others a race costs %.2f core-seconds of %.2f", others, m.atRisk, m.Node.Tolerance.Budget)
		}
		k.Paused, k.Started, k.Denied = true, k.Started.Add(-time.Hour), host.MostDenied-4*time.Second
		if o := m.step(); o.Killing(k) == stays {
			t.Errorf("beside %d others it should stay: %v, under %+v", others, stays, m.Node.Tolerance)
		}
	}
}

func TestADisturbanceAllowsForTheAgeOfAContainersCount(t *testing.T) {
	m := newMachine(size(32, 256), size(32, 100))
	m.add(size(1, 6), 6*grant.GiB, 0)
	m.run(100)
	k := &m.containers[0]
	k.Started, k.Denied = k.Started.Add(-time.Hour), host.MostDenied-3300*time.Millisecond
	m.jump(31.04)
	if m.run(2); len(m.containers) > 0 {
		t.Error("its count may leap in the disturbance's last second, and it stays until then")
	}
}
