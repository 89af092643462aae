package simnode

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/host"
)

// usheredRig runs so many threads of batch beside a load, whose requests batch makes no dearer.
func usheredRig(t *testing.T, setting scenario.Ushering, cores int, work time.Duration, load float64, threads int) *rig {
	t.Helper()
	s := testScenario(t, fmt.Sprintf("cpu_request: 8, memory_request: 16Gi, work: %v, interference: 0, cpu: {points: [[0s, %v]]}, memory: {points: [[0s, 0.1]]}", work, load))
	s.Fleet[0].Capacity.CPU = grant.MilliCPU(cores) * grant.Core
	s.Fleet[0].Services[0].Request.CPU = s.Fleet[0].Capacity.CPU
	s.SetUshers(setting)
	s.Batch.ThreadsPerCore = 1
	r := rigOf(s)
	for i := range threads {
		r.start(container.ID(fmt.Sprint(i)), 1, 1, time.Hour)
	}
	r.runTo(time.Second)
	return r
}

func TestUsheredThreadsHarvestNoMoreThanOnAKernel(t *testing.T) {
	for _, measured := range []struct {
		load    float64
		threads int
		harvest float64
	}{
		{0.45, 4, 0.77}, {0.45, 5, 0.885}, {0.45, 6, 0.955}, {0.45, 8, 0.997}, {0.7, 2, 0.535}, {0.7, 4, 0.86}, {0.7, 8, 0.994},
		{0.85, 1, 0.33}, {0.85, 4, 0.9}, {0.85, 8, 0.985}, {0.9, 1, 0.345}, {0.9, 2, 0.605}, {0.9, 4, 0.896}, {0.9, 8, 0.973},
	} {
		r := usheredRig(t, scenario.UshersAll, 8, 2*ms, measured.load, measured.threads)
		// These are of a machine on which a request costs the ushers 14 µs, so what it costs beyond that may come on top.
		cheaper := r.step.demand
		cheaper.requests *= 14e-6 / tollPerRequest
		least := (measured.harvest - 0.07) * (1 - r.step.demand.toll()) / (1 - cheaper.toll())
		if got := r.harvest(); got > measured.harvest || got < least {
			t.Errorf("a kernel gave %+v, and the machine gives %.3f", measured, got)
		}
	}
	if got := usheredRig(t, scenario.UshersAll, 8, ms/5, 0.85, 8).harvest(); got > 0.79 || got < 0.72 {
		t.Errorf("beside requests of 0.2 ms a kernel gave 0.79, and the machine gives %.3f", got)
	}
}

func TestUshersCostNoLessThanWhereACallTakes150Microseconds(t *testing.T) {
	for load, harvest := range map[float64]float64{0.45: 0.965, 0.85: 0.77} {
		if got := usheredRig(t, scenario.UshersAll, 30, 2*ms, load, 30).harvest(); got > harvest || got < harvest-0.03 {
			t.Errorf("at a load of %v a kernel left %v to batch, and the machine leaves %.3f", load, harvest, got)
		}
	}
}

func (r *rig) harvest() float64 { return r.steps[8].Batch.CPU.Cores() / r.steps[8].Idle.CPU.Cores() }

// overdueShare returns the share of batch's time that is overdue, from 2 s to 12 s.
func (r *rig) overdueShare() float64 {
	r.runTo(2 * time.Second)
	before := r.sample()
	r.runTo(12 * time.Second)
	after := r.sample()
	return float64(after.Ushers.Overdue-before.Ushers.Overdue) / float64(after.BatchCPU-before.BatchCPU)
}

func TestHinderedUshersAreNoEasierToFindOutThanOnAKernel(t *testing.T) {
	for _, measured := range []struct {
		load    float64
		threads int // These give batch and the ushers about the cores that they had.
		overdue float64
	}{{0.45, 8, 0.02}, {0.77, 2, 0.2}} {
		r := usheredRig(t, scenario.UshersAll, 8, 2*ms, measured.load, measured.threads)
		r.StrikeUshers(&scenario.Event{Fault: scenario.Fault{Do: scenario.Hinder, Target: scenario.Ushers}})
		if got := r.overdueShare(); got > measured.overdue || got < measured.overdue/5 {
			t.Errorf("a kernel gave %+v, and the machine gives %.3f", measured, got)
		}
	}
}

func TestOnlyUshersThatMoveAllThreadsAndWorkSpareTheServices(t *testing.T) {
	for _, c := range []struct {
		setting scenario.Ushering
		fault   scenario.Action
		target  scenario.Target
		hurt    bool
		reads   host.Ushering
		// This share of batch's time is overdue.
		least, most float64
	}{
		{scenario.UshersAll, "", "", false, host.MovesAll, 0.02, 0.05},
		{scenario.UshersAll, scenario.Hinder, scenario.Ushers, true, host.MovesAll, 0.8, 1},
		{scenario.UshersAll, scenario.Pause, scenario.Ushers, true, host.MovesNothing, 0, 0},
		{scenario.UshersAll, scenario.Kill, scenario.Agents, true, host.MovesNothing, 0, 0},
		{scenario.UshersAll, scenario.Pause, scenario.Agents, false, host.MovesAll, 0.02, 0.05},
		{scenario.UshersBatch, "", "", true, host.MovesBatch, 0, 0},
		{scenario.UshersOff, "", "", true, host.MovesNothing, 0, 0},
	} {
		r := usheredRig(t, c.setting, 8, 3*ms, 0.88, 8)
		if c.fault != "" {
			r.StrikeUshers(&scenario.Event{Fault: scenario.Fault{Do: c.fault, Target: c.target}})
		}
		if r.runTo(time.Second + host.UsherSilence); c.fault != "" && r.sample().Ushers.Moves != host.MovesAll {
			t.Errorf("%+v: the fault shows sooner than it must on a kernel", c)
		}
		r.runTo(2 * time.Second)
		soon := r.sample().Ushers.Moves
		overdue, later := r.overdueShare(), r.sample().Ushers.Moves
		if hurt := r.count(hurtCPU) > 0; hurt != c.hurt || soon != c.reads || later != c.reads || overdue < c.least || overdue > c.most {
			t.Errorf("%+v: hurt is %v, they move %v and then %v, and %.2f is overdue", c, hurt, soon, later, overdue)
		}
	}
}
