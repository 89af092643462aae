package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// pressed shows a Policy a service that waits for a CPU for a share of each step.
type pressed struct {
	Policy
	share   float64
	stalled time.Duration
}

func (p *pressed) Decide(in *Inputs, d *Decision) {
	s := in.Sample
	p.stalled += time.Duration(p.share * float64(host.Step))
	s.Services[0].Stalled = p.stalled
	p.Policy.Decide(in, d)
}

// busyNode has services at three quarters of the machine, beside batch.
func busyNode() (*node, *pressed) {
	n := newNode(nil)
	p := &pressed{Policy: n.policy}
	n.policy, n.Use.CPU = p, 24*grant.Core
	n.run(30 * time.Second)
	n.fill(7)
	return n, p
}

// Real services that are well within their targets show such steps, with no batch as well.
func TestOneStepOfHighPressureDoesNotStopBatch(t *testing.T) {
	n, p := busyNode()
	for step := range 200 {
		if p.share = 0.15; step%10 == 9 {
			p.share = 0.42
		}
		if n.run(host.Step); n.Limits.CPU < 5*grant.Core {
			t.Fatalf("the limit is %v after step %d", n.Limits.CPU, step)
		}
	}
}

func TestPressureThatLastsStopsBatchWithinASecond(t *testing.T) {
	n, p := busyNode()
	p.share = 0.42
	if n.run(time.Second); n.Limits.CPU != 0 {
		t.Errorf("the limit is %v", n.Limits.CPU)
	}
}

func TestOneStepOfHighPressureStopsBatchIfNoCoreWasIdle(t *testing.T) {
	n, p := busyNode()
	for step := range 300 { // With this much noise, the counters alone would not tell.
		n.Use.CPU = milli(24 + 0.4*float64(step%3-1))
		n.run(host.Step)
	}
	p.share, n.Use.CPU = 0.42, milli(24.9)
	n.run(host.Step)
	p.share, n.Use.CPU = 0, milli(24)
	if n.run(time.Second / 2); n.Limits.CPU != 0 {
		t.Errorf("the limit is %v", n.Limits.CPU)
	}
}

func TestAJumpThatLuckMayHaveMadeLookHarmlessStopsBatchUntilTheLoadHasShownItself(t *testing.T) {
	for used, stopped := range map[float64]bool{25: false, 27.5: true} {
		n := newNode(nil)
		n.Use.CPU = 14 * grant.Core
		n.run(30 * time.Second)
		n.fill(12)
		for step := range 600 {
			n.Use.CPU = milli(14 + 0.4*float64(step%3-1))
			n.run(host.Step)
		}
		n.Use.CPU = milli(used)
		if n.run(time.Second / 2); (n.Limits.CPU == 0) != stopped {
			t.Errorf("half a second after a jump to %v cores, the limit is %v", used, n.Limits.CPU)
		}
	}
}
