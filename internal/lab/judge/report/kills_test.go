package report

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/lab/judge/history"
)

func TestKillsAreCountedByCauseWithThoseAtBirthApart(t *testing.T) {
	r := judged(func(s *script) {
		kill := func(id container.ID, end container.End, work time.Duration) {
			s.start(id, size(1, 10))
			s.taps[0].Died(s.now, id, end, work)
			s.taps[0].Gone(s.now, id)
		}
		memory := container.End{Reason: container.ReclaimedMemory}
		kill("in the warm-up", memory, sec)
		s.until(40 * sec)
		s.start("stays", size(1, 20))
		kill("pages", container.End{Reason: container.ReclaimedMemory, Cause: container.CauseStaysSmall}, 999*msec)
		kill("lease", container.End{Reason: container.LeaseExpired}, sec)
		kill("too early", memory, sec)
		s.until(42 * sec)
		kill("taken", memory, sec)
		kill("taken at birth", memory, 0)
		s.until(51 * sec)
		s.step.Idle = size(10, 29)
		s.until(190 * sec)
		kill("tail", container.End{Reason: container.ReclaimedCPU}, sec)
	})
	equal(t, "kills", r.Kills, Kills{
		Share: ratio(6, 7), InTail: 1, AtBirth: map[string]int64{"pages": 1, "memory_taken": 1},
		AtWork: map[string]int64{"other": 1, "memory_not_taken": 1, "memory_taken": 1, "cpu": 1},
	})
}

func TestTheRooflineIsReportedBesideTheCeiling(t *testing.T) {
	r := judged(func(s *script) { s.step.Roofline = 4000; busy(s) }).Groups["a"]
	near(t, "the roofline", r.Roofline, 0.4)
	near(t, "the harvest over it", r.HarvestOverRoofline, 2*r.HarvestOverCeiling)
}

func TestTheSlowdownOfATaskGoesByTheCPUThatItWants(t *testing.T) {
	r := judged(func(s *script) {
		s.until(40 * sec)
		s.taps[0].StartedUsing(s.now, "c", size(4, 1), size(1, 1))
		s.until(60 * sec)
		s.end("c", container.Exited, 20*sec)
	})
	near(t, "the slowdown", r.Slowdown.P99, 1)
}

// attempts plays a task that is killed so many times, and then ends for the last reason, if there is one.
func (s *script) attempts(name string, job int, runTime time.Duration, ends ...container.Reason) {
	s.scheduler.Arrived(s.now, name, size(1, 1), job, runTime)
	for i, why := range ends {
		id := container.ID(fmt.Sprint(name, "-", i))
		s.ask(id, name, size(1, 1))
		s.admit(id)
		s.end(id, why, sec)
	}
}

func inJobs(shares ...float64) *history.Run {
	run := newRun()
	for _, share := range shares {
		run.Jobs, run.InJobs = append(run.Jobs, history.Job{Share: share, Request: size(1, 1)}), true
	}
	return run
}

func TestRepeatedKillsAndTheFateOfLongTasks(t *testing.T) {
	const killed, exited = container.ReclaimedCPU, container.Exited
	r := judgeRun(inJobs(1), func(s *script) {
		s.until(40 * sec)
		s.attempts("short", 0, time.Hour-1, killed, exited)
		s.attempts("spared", 0, time.Hour, exited)
		s.attempts("also spared", 0, time.Hour, exited)
		s.attempts("thrice", 0, time.Hour, killed, killed, killed, exited)
		s.attempts("waits", 0, time.Hour)
		s.ask("refused", "waits", size(1, 1))
		s.scheduler.Record(s.now, &container.Record{ID: "refused", Node: "a-0", State: container.Refused, Refusal: container.NoRoom})
	})
	equal(t, "kills of the same task again", [2]float64{float64(r.Kills.Again), r.Kills.AgainShare}, [2]float64{2, 0.25})
	equal(t, "long tasks", r.LongTasks, LongTasks{2, 1, ratio(2, 3)})
	equal(t, "the job's ends and turnarounds", [3]int64{r.Jobs[0].Finished, r.Jobs[0].Killed, r.Jobs[0].Turnaround.Count}, [3]int64{4, 4, 5})
}

func TestEachJobMustGetHalfOfItsShareOfTheFinishes(t *testing.T) {
	for finished, want := range map[int]float64{20: 0.5, 19: 0.475} {
		r := judgeRun(inJobs(0.59, 0.4, 0.01), func(s *script) { // The third is too small to judge.
			s.until(40 * sec)
			for i := range 100 {
				s.attempts(fmt.Sprint(i), min(1, max(0, finished-i)), sec, container.Exited)
			}
		})
		near(t, "the least ratio", r.JobFinishRatio, want)
		equal(t, "the guard broke", slices.Contains(r.BrokenGuards(), "job_finish_ratio"), want < 0.5)
	}
}
