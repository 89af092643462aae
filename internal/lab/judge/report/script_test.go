package report

import (
	"flag"
	"math"
	"reflect"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

var update = flag.Bool("update", false, "write a new sample under testdata")

const (
	sec  = time.Second
	msec = time.Millisecond
	tick = history.StepLength
)

func size(cores, gib int) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cores) * grant.Core, Memory: grant.Bytes(gib) * grant.GiB}
}

// newRun has two groups of one 20-core node, and scores from 30 s to 3 min.
func newRun() *history.Run {
	return &history.Run{
		Name: "test", Mode: history.Replay, Policy: "sublet", Duration: 3 * time.Minute, Warmup: 30 * sec, Members: 3,
		Groups:   []history.Group{{Name: "a", Nodes: 1, Capacity: size(20, 100)}, {Name: "b", Nodes: 1, Capacity: size(20, 100)}},
		Services: []history.Service{{Name: "web", Target: 40 * msec, LoadSteps: 2}},
	}
}

// script plays a run in which both nodes have 10 idle cores and hold a grant of 8. The tests act on node a-0.
type script struct {
	run       *history.Run
	sink      history.Sink
	second    func(now time.Duration)
	taps      [2]*history.NodeTap
	scheduler *history.SchedulerTap

	now    time.Duration
	step   history.Step
	p99    history.Second
	terms  link.Terms
	starts map[container.ID]grant.Resources
}

func newScript(run *history.Run, sink history.Sink, second func(time.Duration)) *script {
	s := &script{
		run: run, sink: sink, second: second, scheduler: history.NewSchedulerTap(sink, run), starts: map[container.ID]grant.Resources{},
		step: calm, p99: history.Second{P99: 5 * msec, AloneP99: 4 * msec},
		terms: link.Terms{Version: grant.Version{Cluster: 1, Epoch: 1, Counter: 1}, Target: size(8, 40), Lease: grant.DefaultLease},
	}
	for i := range s.taps {
		s.taps[i] = history.NewNodeTap(sink, i)
		s.taps[i].Welcome(0, link.Welcome{Cluster: 1, Epoch: 1})
	}
	s.renew()
	return s
}

var calm = history.Step{Idle: size(10, 50), Ceiling: 8000, Speed: 1}

func (s *script) renew() {
	s.terms.Renews = mono.Time(s.now + 1)
	for _, tap := range s.taps {
		tap.Report(s.now, &link.Report{Sent: s.terms.Renews})
		tap.Order(s.now, &link.Order{Terms: s.terms})
	}
}

func (s *script) until(end time.Duration) {
	for next := s.now.Truncate(tick) + tick; next <= end; next += tick {
		s.now = next
		mine, other := s.step, calm
		mine.At, other.At = next, next
		if next%sec == 0 {
			mine.Seconds, other.Seconds = []history.Second{s.p99}, []history.Second{{P99: 5 * msec}}
			s.renew()
			s.second(next)
		}
		s.taps[0].Step(&mine)
		s.taps[1].Step(&other)
	}
	s.now = end
}

func (s *script) ask(id container.ID, task string, r grant.Resources) {
	s.scheduler.Requested(s.now, task, &api.Request{ID: id, Node: "a-0", Spec: &container.Spec{Request: r}})
	s.starts[id] = r
}

func (s *script) admit(id container.ID) {
	s.taps[0].Order(s.now, &link.Order{Terms: s.terms, Starts: []link.Start{{ID: id, Version: s.terms.Version}}})
	s.taps[0].Started(s.now, id, s.starts[id])
	s.scheduler.Answered(s.now, &api.Answer{ID: id, Node: "a-0", Outcome: api.Acknowledged})
}

func (s *script) refuse(id container.ID, why container.Refusal) {
	s.scheduler.Answered(s.now, &api.Answer{ID: id, Node: "a-0", Outcome: api.Refused, Refusal: why})
}

func (s *script) start(id container.ID, r grant.Resources) {
	s.scheduler.Arrived(s.now, string(id), r, 0, 0)
	s.ask(id, string(id), r)
	s.admit(id)
}

// end has the container gone 200 ms after it dies, and the scheduler told 50 ms after that.
func (s *script) end(id container.ID, why container.Reason, progress time.Duration) {
	s.taps[0].Died(s.now, id, container.End{Reason: why}, progress)
	s.until(s.now + 200*msec)
	s.taps[0].Gone(s.now, id)
	s.until(s.now + 50*msec)
	s.scheduler.Record(s.now, &container.Record{ID: id, Node: "a-0", State: container.Ended, End: container.End{Reason: why}})
}

func (s *script) hold(target, outlook grant.Resources) {
	s.scheduler.Held(s.now, &grant.Grant{Node: "a-0", Target: target, Amount: size(20, 100), Outlook: grant.Outlook{Minute: outlook}})
}

func (s *script) finish() {
	s.until(max(s.now, s.run.Duration))
	history.HarnessTap{Sink: s.sink}.Finished(s.now)
}

func judgeRun(run *history.Run, play func(*script)) *Report {
	j := NewJudge(run, Whole)
	s := newScript(run, j, j.Advance)
	play(s)
	s.finish()
	return j.Finish().Report()
}

func judged(play func(*script)) *Report { return judgeRun(newRun(), play) }

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 1e-6 {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s is %+v, want %+v", what, got, want)
	}
}

// busy has work that spans the warm-up's end at two speeds, work that is killed in the tail, and work that outlasts it.
func busy(s *script) {
	history.HarnessTap{Sink: s.sink}.Fault(history.Fault{At: 50 * sec, Until: 70 * sec, Do: "kill", Target: "leader", Brokers: []int{0}})
	s.hold(size(8, 40), size(8, 40))
	s.start("spans", size(2, 4))
	s.until(60 * sec)
	s.step.Speed = 0.5
	s.until(120 * sec)
	s.step.Speed = 1
	s.end("spans", container.Exited, 180*sec)
	s.until(150 * sec)
	s.start("killed", size(1, 2))
	s.start("outlasts", size(4, 8))
	s.until(200 * sec)
	s.end("killed", container.ReclaimedMemory, 50*sec)
}
