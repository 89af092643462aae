package report

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
)

func TestATurnaroundLastsFromArrivalUntilSuccessOrTheRunsEnd(t *testing.T) {
	const told = 250 * msec // After a death: see script.end.
	attempt := func(s *script, id container.ID, at time.Duration) {
		s.until(at)
		s.ask(id, "task", size(1, 1))
		s.admit(id)
		s.until(at + 10*sec - told)
	}
	ended := func(id container.ID, code int32) *container.Record {
		return &container.Record{ID: id, Node: "a-0", State: container.Ended, End: container.End{Reason: container.Exited, ExitCode: code}}
	}
	const never = 140_000 // It arrives at 40 s, and the run ends at 180 s.
	for name, c := range map[string]struct {
		play func(*script)
		want float64
	}{
		"it waits, and runs": {func(s *script) { attempt(s, "1", 45*sec); s.end("1", container.Exited, 0) }, 15_000},
		"it is refused, is killed, and runs again": {func(s *script) {
			s.ask("1", "task", size(1, 1))
			s.refuse("1", container.NoRoom)
			attempt(s, "2", 45*sec)
			s.end("2", container.ReclaimedCPU, 0)
			attempt(s, "3", 70*sec)
			s.end("3", container.Exited, 0)
		}, 40_000},
		"a new scheduler hears of its success again": {func(s *script) {
			attempt(s, "1", 40*sec)
			s.scheduler.Forgot(s.now)
			s.end("1", container.Exited, 0)
			s.until(60 * sec)
			s.scheduler.Record(s.now, ended("1", 0))
		}, 10_000},
		"it succeeds in the tail": {func(s *script) { attempt(s, "1", 190*sec); s.end("1", container.Exited, 0) }, 160_000},
		"it never starts":         {func(*script) {}, never},
		"it never ends":           {func(s *script) { attempt(s, "1", 40*sec) }, never},
		"it exits on notice":      {func(s *script) { attempt(s, "1", 40*sec); s.end("1", container.Drained, 0) }, never},
		"it fails":                {func(s *script) { attempt(s, "1", 40*sec); s.scheduler.Record(s.now, ended("1", 3)) }, never},
	} {
		r := judged(func(s *script) {
			s.until(40 * sec)
			s.scheduler.Arrived(s.now, "task", size(1, 1), 0, 0)
			c.play(s)
		})
		equal(t, name+": turnaround", r.Turnaround, Time{c.want, c.want, c.want, 1})
		equal(t, name+": the guard on finishing broke", slices.Contains(r.BrokenGuards(), "largest_tasks_finish_ratio"), c.want == never)
	}
}
