package report

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

func TestWorkCountsByWhenItWasDone(t *testing.T) {
	r := judged(busy)
	useful, lost, idle := 60.0+60+4*30, 30.0, 10.0*150
	near(t, "harvest", r.Harvest, useful/(2*idle))
	near(t, "the harvest of a", r.Groups["a"].Harvest, useful/idle)
	near(t, "the harvest of b", r.Groups["b"].Harvest, 0)
	near(t, "ceiling", r.Ceiling, 0.8)
	near(t, "rework", r.Rework, lost/(useful+lost))
	for i, want := range []float64{60.0 / 600, 60.0 / 1200, 120.0 / 1200} {
		near(t, fmt.Sprint("the harvest of minute ", i), r.Minutes[i].Harvest, want)
	}
	equal(t, "containers", r.Containers, Containers{Acknowledged: 3, Finished: 1, Killed: 1, Running: 1})
	equal(t, "killed_by_reason", r.KilledByReason, map[string]int64{"reclaimed_memory": 1})
	near(t, "finished_per_second", r.FinishedPerSecond, 1.0/150)
	near(t, "slowdown's p99", r.Slowdown.P99, 1.333)
	equal(t, "kill_seen", r.KillSeen, Time{50, 50, 50, 1})
	equal(t, "kill_seen_from_signal", r.KillSeenFromSignal, Time{250, 250, 250, 1})
	if r.Err() != nil {
		t.Error(r.Err())
	}
}

func TestOnlyReclaimsCountAsKills(t *testing.T) {
	r := judged(func(s *script) {
		s.until(40 * sec)
		for _, why := range []container.Reason{container.ReclaimedCPU, container.KernelOOM, container.Stopped, container.NodeLost} {
			s.start(container.ID(why.String()), size(1, 1))
			s.end(container.ID(why.String()), why, 0)
		}
	})
	near(t, "kills_per_node_hour", r.KillsPerNodeHour, 2/(2*150.0/3600))
}

func TestAnEndReportedDuringAPauseIsNoWait(t *testing.T) {
	for _, afterWake := range []time.Duration{0, tick} { // Before the node has caught up with the scheduler, and after.
		r := judged(func(s *script) {
			s.start("c", size(1, 1))
			s.until(40 * sec)
			s.taps[0].Changed(s.now, history.Paused)
			s.now += sec
			s.scheduler.Record(s.now, &container.Record{ID: "c", Node: "a-0", State: container.Ended, End: container.End{Reason: container.NodeLost}})
			s.now += sec
			s.second(s.now)
			s.taps[0].Changed(s.now, history.Healthy)
			s.until(s.now + afterWake)
			s.taps[0].Died(s.now, "c", container.End{Reason: container.LeaseExpired}, 0)
			s.taps[0].Gone(s.now, "c")
		})
		equal(t, "kill_seen", r.KillSeen, Time{})
	}
}

func TestAKillReportedJustBeforeAPowerLossCountsWheneverTheJudgeHearsOfIt(t *testing.T) {
	for _, untilLoss := range []time.Duration{tick, 2 * sec} { // Before the node has caught up with the scheduler, and after.
		r := judged(func(s *script) {
			s.start("reported", size(1, 1))
			s.start("unreported", size(1, 1))
			s.until(40 * sec)
			s.taps[0].Died(s.now, "unreported", container.End{Reason: container.ReclaimedCPU}, 0)
			s.end("reported", container.ReclaimedCPU, 0)
			s.until(s.now + untilLoss)
			s.taps[0].Changed(s.now, history.Off)
		})
		equal(t, "the count of kill_seen", r.KillSeen.Count, 1)
	}
}

func TestMissesCountOnlyWhenBatchCausedThem(t *testing.T) {
	misses := func(s *script) {
		s.start("c", size(1, 1))
		for _, p := range []struct{ until, with, alone time.Duration }{
			{10 * sec, sec, 0}, {70 * sec, 40 * msec, 0}, {73 * sec, 41 * msec, 40 * msec}, {90 * sec, sec, 41 * msec},
		} {
			s.p99 = history.Second{P99: p.with, AloneP99: p.alone}
			s.until(p.until)
		}
	}
	r := judged(misses)
	near(t, "slo_miss", r.SLOMiss, 3.0/300)
	near(t, "slo_miss_worst_minute", r.SLOMissWorstMinute, 3.0/120)
	equal(t, "the broken guards", r.BrokenGuards(), []string{"slo_miss", "slo_miss_worst_minute"})
	if r.GuardsHeld || r.Err() != nil {
		t.Errorf("guards_held is %v and the error %v; a broken guard is no broken promise", r.GuardsHeld, r.Err())
	}

	run := newRun()
	run.Name = "real-node"
	r = judgeRun(run, misses)
	if !slices.Contains(r.Guards, Guard{Name: "missed_replica_seconds", Value: 3, Limit: 4, Held: true}) || !r.GuardsHeld {
		t.Errorf("real-node's guards are %+v", r.Guards)
	}
}

func TestServiceP99WeighsRequests(t *testing.T) {
	r := judged(func(s *script) {
		s.step.Requests = []history.Sample{{Weight: 1e6, Latency: sec}}
		s.until(30 * sec)
		s.step.Requests = []history.Sample{
			{Weight: 98, Latency: 3 * msec, Alone: 3 * msec}, {Weight: 1.5, Latency: 41 * msec, Alone: 9 * msec}, {Weight: 0.5, Latency: sec, Alone: sec},
		}
	})
	equal(t, "service_p99_ms", r.ServiceP99, map[string]float64{"web": 41})
	equal(t, "service_p99_alone_ms", r.ServiceP99Alone, map[string]float64{"web": 9})
	equal(t, "the broken guards", r.BrokenGuards(), []string{"service_p99_ms.web"})
}

func TestDisturbancesAreTimedForEachReplicaAndResource(t *testing.T) {
	r := judged(func(s *script) {
		s.until(40 * sec)
		s.step.HurtCPU = []int32{0, 1}
		s.until(40*sec + 2*tick)
		s.step.HurtCPU, s.step.HurtMemory = nil, []int32{0}
		s.until(40*sec + 5*tick)
		s.step.HurtMemory = nil
	})
	equal(t, "restore", r.Restore, Restore{CPU: Time{200, 200, 200, 2}, Memory: Time{300, 300, 300, 1}})
	equal(t, "the broken guards", r.BrokenGuards(), []string{"restore.memory.p99"})
}

func TestShrinkSeenStartsATenthOfTheMachineBelowTheTarget(t *testing.T) {
	r := judged(func(s *script) {
		s.hold(size(8, 40), size(0, 0))
		s.until(40 * sec)
		s.step.Idle.CPU = 6001 // Just short of a tenth of the machine.
		s.until(50 * sec)
		s.step.Idle.CPU = 6000
		s.until(50*sec + 420*msec)
		s.hold(size(6, 40), size(0, 0))
		s.until(60 * sec)
		s.step.Idle.Memory = 30 * grant.GiB // And this one ends by itself.
		s.until(60*sec + tick)
		s.step = calm
	})
	equal(t, "shrink_seen", r.ShrinkSeen, Time{100, 420, 420, 2})
}

func TestLendSeenTimesOnlyQuickRisesThatLast(t *testing.T) {
	rise := func(over, stays time.Duration, targets ...int) Time {
		return judged(func(s *script) {
			s.hold(size(1, 40), size(0, 0))
			s.step.Idle.CPU = 2000
			s.until(40 * sec)
			for i := range over / tick {
				s.step.Idle.CPU = 2000 + grant.MilliCPU(5000*(i+1)/(over/tick))
				s.until(s.now + tick)
			}
			reached := s.now
			for _, cores := range targets {
				s.until(s.now + sec)
				s.hold(size(cores, 40), size(0, 0))
			}
			s.until(reached + stays)
			s.step.Idle.CPU = 6999
		}).LendSeen
	}
	equal(t, "after a step", rise(tick, 30*sec, 4, 5), Time{2100, 2100, 2100, 1})
	equal(t, "after a ramp of 10 s", rise(10*sec, 30*sec, 5), Time{1100, 1100, 1100, 1})
	equal(t, "after a slower one", rise(11*sec, 30*sec, 5), Time{})
	equal(t, "when it does not stay", rise(tick, 29*sec, 5), Time{})
	equal(t, "when it is never lent", rise(tick, 30*sec, 4), Time{140000, 140000, 140000, 1})
}

func TestAReversalIsAFallAfterARise(t *testing.T) {
	for want, targets := range [][]int{{8, 7, 8, 7}, {8, 7, 6, 5, 6, 5}, {8, 2, 3, 4, 2, 3, 1}} {
		r := judged(func(s *script) {
			s.until(40 * sec)
			for _, cores := range targets {
				s.hold(size(cores, 40), size(0, 0))
			}
			s.scheduler.Forgot(s.now)
		})
		near(t, fmt.Sprint("the reversals of ", targets), r.ReversalsPerNodeHour, float64(want)/(2*150.0/3600))
	}
}

func TestOutlookIsRightOnlyIfIdleNeverFellBelowIt(t *testing.T) {
	r := judged(func(s *script) {
		s.hold(size(8, 40), size(8, 40))
		s.until(100 * sec)
		s.step.Idle.CPU = 7000
		s.until(100*sec + tick)
		s.step = calm
	})
	equal(t, "the outlook", r.Groups["a"].Outlook, map[string]Outlook{"1m": {Right: 0.5, Foretold: ratio(16, 17), Count: 2}})
}

func TestWaitsLastUntilAStartOrAnAnswer(t *testing.T) {
	r := judged(func(s *script) {
		s.until(40 * sec)
		s.scheduler.Arrived(s.now, "placed", size(1, 1), 0, 0)
		s.scheduler.Arrived(s.now, "passed over", size(8, 30), 0, 0)
		s.ask("1", "placed", size(1, 1))
		s.until(41 * sec)
		s.refuse("1", container.NoLink) // An answer, but no end to the gap.
		s.ask("2", "placed", size(1, 1))
		s.scheduler.Answered(s.now, &api.Answer{ID: "2", Outcome: api.Unavailable})
		s.until(42 * sec)
		s.ask("2", "placed", size(1, 1))
		s.until(43 * sec)
		s.admit("2")
		s.scheduler.Probed(s.now, &api.Request{ID: "probe", Node: "a-0"})
		s.until(44 * sec)
		s.refuse("probe", container.StaleVersion)
	})
	equal(t, "place", r.Place, Time{1000, 2000, 2000, 2})
	near(t, "placing_gap_ms", r.PlacingGap, 3000)
	equal(t, "refused_by_reason", r.RefusedByReason, map[string]int64{"no_link": 1})
	equal(t, "probes_refused", r.ProbesRefused, 1)
	equal(t, "queue_wait", r.QueueWait, Time{3000, 140000, 140000, 2})
	equal(t, "the largest size", r.TaskSizes[1], TaskSize{8, 30, 1, 0, 0, Time{140000, 140000, 140000, 1}})
	equal(t, "the broken guards", r.BrokenGuards(), []string{"largest_tasks_start_ratio", "largest_tasks_finish_ratio"})
}

func TestAGapEndsWhenTheSchedulerCouldAskAndDoesNot(t *testing.T) {
	gap := func(grantAt, askAt time.Duration) float64 {
		return judged(func(s *script) {
			s.until(40 * sec)
			s.ask("1", "t", size(1, 1))
			s.refuse("1", container.NoLink)
			s.until(40*sec + grantAt)
			s.hold(size(8, 40), size(0, 0))
			s.until(40*sec + askAt)
			s.ask("2", "t", size(1, 1))
			s.until(s.now + 500*msec)
			s.admit("2")
		}).PlacingGap
	}
	near(t, "asked again at once", gap(2*sec, 3*sec), 3500)
	near(t, "not asked for a minute", gap(2*sec, time.Minute), 2000)
	near(t, "without a grant for a minute", gap(time.Minute, time.Minute), 60500)
}

func TestPassingOverLargeTasksLowersTheirStartRatio(t *testing.T) {
	of := func(counts ...int64) float64 {
		var sizes []sizeCell
		for i := 0; i < len(counts); i += 2 {
			sizes = append(sizes, sizeCell{Size: size(1, i+1), Arrived: counts[i], Started: counts[i+1]})
		}
		return largestStartRatio(sizes)
	}
	near(t, "with fair starts", of(70, 35, 20, 10, 10, 5), 1)
	near(t, "with half of their share", of(950, 975, 50, 25), 0.5)
	// Counting the whole of the second size would hide that the largest never start.
	near(t, "when the largest are just under 5%", of(700, 730, 260, 270, 40, 0), 270.0/26/50)
}

func TestBrokerUseLeavesOutTheWarmUp(t *testing.T) {
	r := judged(func(s *script) {
		for at, cpu := range map[time.Duration]time.Duration{10 * sec: sec, 30 * sec: 100 * sec, 130 * sec: 350 * sec} {
			history.HarnessTap{Sink: s.sink}.Brokers(at, cpu, grant.Bytes(200-at/sec)*grant.MiB)
		}
	})
	equal(t, "broker", r.Broker, &BrokerUse{CPUCores: 2.5, RSSMiB: 170})
}

func TestAThinHistoryDoesNotPass(t *testing.T) {
	for want, play := range map[string]func(*script){
		"stops before the end":    func(s *script) { s.start("c", size(1, 1)); s.until(s.run.Duration) },
		"too few steps":           func(s *script) { s.start("c", size(1, 1)); s.now = 2 * time.Minute; s.renew(); s.finish() },
		"no container was ever":   func(s *script) { s.scheduler.Arrived(0, "t", size(1, 1), 0, 0); s.finish() },
		"a promise broke: lost 1": func(s *script) { s.start("c", size(1, 1)); s.taps[0].Gone(0, "c"); s.finish() },
	} {
		j := NewJudge(newRun(), Whole)
		play(newScript(j.run, j, j.Advance))
		if r := j.Finish().Report(); r.Err() == nil || !strings.Contains(r.Err().Error(), want) || r.GuardsHeld {
			t.Errorf("got %v, want %q", r.Err(), want)
		}
	}
}
