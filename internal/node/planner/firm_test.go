package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

const probeTarget = 40 * time.Millisecond

// crowdedNode is full of containers that get 0.6 of their requests at idle priority, beside a healthy probe.
func crowdedNode() *node {
	n := warmNode()
	n.IdleSpeed, n.Service.P99, n.Service.P99Target = 0.6, 4*time.Millisecond, probeTarget
	n.fill(18)
	return n
}

func TestOnlyBatchThatIsCrowdedOutGetsAFirmHoldAndThenUnderALimit(t *testing.T) {
	n := warmNode()
	if n.fill(18); n.Limits.Firm {
		t.Error("batch that gets all that it wants has a firm hold")
	}
	n = crowdedNode()
	if l := n.Limits; !l.Firm || l.CPU > 18*grant.Core || n.Speed() < 0.9 {
		t.Errorf("limits %+v, speed %.2f", l, n.Speed())
	}
	if n.spike(29, host.Step); n.Limits.Firm || n.Limits.CPU != 0 {
		t.Errorf("one step after a jump the limits are %+v", n.Limits)
	}
}

func TestWithoutAProbeAFirmHoldNeedsSeveralIdleCores(t *testing.T) {
	n := crowdedNode()
	n.Service.P99 = 0
	if n.run(5 * time.Second); !n.Limits.Firm {
		t.Error("it has none beside 18 idle cores")
	}
	n.Use.CPU, n.IdleSpeed = 29*grant.Core, 0.05
	for range 50 {
		if n.run(host.Step); n.Limits.Firm {
			t.Fatal("it has one beside 3")
		}
	}
}

func TestAFirmHoldThatHurtsIsTriedLessAndLess(t *testing.T) {
	n := crowdedNode()
	var tries int
	for range 10 * time.Minute / host.Step {
		if n.Service.P99 = 4 * time.Millisecond; n.Limits.Firm {
			n.Service.P99, tries = probeTarget, tries+1
		}
		n.run(host.Step)
	}
	if tries < 3 || tries > 9 {
		t.Errorf("it was tried in %d steps of ten minutes", tries)
	}
}

func TestNerveIsEarnedByTrialsAndLostByHarm(t *testing.T) {
	var n nerve
	run := func(seconds int, tried bool, strain float64) {
		for range 10 * seconds {
			n.learn(&reading{span: 0.1, capacity: 8, used: 3.6, batch: 3.6, strain: strain, slowest: 0.1, preempts: true}, tried, false)
		}
	}
	if run(60, false, 0.2); n.share != 0 {
		t.Errorf("batch that kept away from its limit earned %.2f", n.share)
	}
	if run(60, true, 0.6); n.share != 0 {
		t.Errorf("trials under strain earned %.2f", n.share)
	}
	if run(10, true, 0.2); n.share != mostNerve {
		t.Errorf("calm trials earned %.2f", n.share)
	}
	run(3, true, 0.9)
	if run(30, true, 0.2); n.share > mostNerve/4 {
		t.Errorf("half a minute after harm it is back at %.2f", n.share)
	}
}

func TestTheMarginShrinksOnlyWithAProbeAndWhereServicesPreemptBatch(t *testing.T) {
	reserve := func(preempts bool, probe time.Duration) grant.MilliCPU {
		n := warmNode()
		n.Preempts, n.Service.P99, n.Service.P99Target = preempts, probe, probeTarget
		n.fill(4)
		n.Use.CPU = 29500
		n.run(8 * time.Second)
		return n.d.Usage.Reserve.CPU
	}
	const calm = probeTarget / 8
	if whole, blind, shrunk := reserve(false, calm), reserve(true, 0), reserve(true, calm); shrunk > whole/2 || blind < whole || shrunk <= 0 {
		t.Errorf("the reserve is %v, %v without preemption, and %v without a probe", shrunk, whole, blind)
	}
}

func TestHighPressureUnderAFirmHoldStopsBatchForOneStep(t *testing.T) {
	n := crowdedNode()
	n.Use.CPU, n.IdleSpeed = 24*grant.Core, 0.2
	if n.run(5 * time.Second); !n.Limits.Firm {
		t.Fatalf("limits %+v", n.Limits)
	}
	n.Service.Stalled += host.Step / 2
	if n.run(host.Step); n.Limits.CPU != 0 {
		t.Errorf("after a step of high pressure the limits are %+v", n.Limits)
	}
	if n.run(host.Step); n.Limits.CPU < 5*grant.Core {
		t.Errorf("a calm step later they are %+v", n.Limits)
	}
}

func TestPiledUpServicesGetOneStepOfIdlePriority(t *testing.T) {
	n := crowdedNode()
	n.Service.Stalled += host.Step * 9 / 10
	if n.run(host.Step); n.Limits.Firm || n.Limits.CPU < 10*grant.Core {
		t.Errorf("after a step of high pressure the limits are %+v", n.Limits)
	}
	if n.run(host.Step); !n.Limits.Firm {
		t.Error("the hold did not come back")
	}
}

func TestAProbeThatIsAnsweredAtOnceStillLeavesAMargin(t *testing.T) {
	n := warmNode()
	n.Service.P99, n.Service.P99Target, n.Use.CPU = 100*time.Microsecond, probeTarget, 30*grant.Core
	if n.run(time.Minute); n.d.Usage.Reserve.CPU < 80 {
		t.Errorf("limits %+v, and a reserve of %v", n.Limits, n.d.Usage.Reserve.CPU)
	}
}
