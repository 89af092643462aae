package metal

import (
	"maps"
	"slices"
	"sync"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/judge/history"
)

// lag is how long a step stays open. Its requests and its events come from other processes, some of them late.
const lag = 3 * time.Second

// record puts one node's steps, events and requests in order, and writes them to its history.
// It is safe for concurrent use.
type record struct {
	mu       sync.Mutex
	index    int32
	sink     history.NodeSink
	census   fleet.Census
	written  time.Duration   // The time of the last thing that was.
	events   []history.Event // In the order of their times.
	steps    []*openStep
	running  map[container.ID]*task
	replicas []*latencies
}

type task struct {
	request grant.Resources
	work    time.Duration // Zero if it is not known.
	died    bool
	paused  bool
}

type openStep struct {
	history.Step
	within []int32 // The replicas that are there, and ask for no more CPU than their request.
	placed []int32
	held   grant.Bytes // The part of batch's memory that is not the kernel's own.
}

// latencies is one replica's requests that are not yet in a step.
type latencies struct {
	service  int32
	target   time.Duration
	pending  []request // In no order.
	through  time.Duration
	released time.Duration // By its start hook. Zero if it was not held.
	second   []time.Duration
}

type request struct{ arrived, took time.Duration }

// event takes what an agent or the machine saw. A container's end may come from both, and the first stands.
func (r *record) event(e history.Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.running[e.ID]
	switch e.Kind {
	case history.Started:
		r.running[e.ID], e.CPUTime = &task{request: e.Size, work: e.CPUTime}, 0
	case history.Died:
		if t == nil || t.died {
			return
		}
		if t.died = true; t.work > 0 { // The launch and the teardown are no progress.
			e.CPUTime = min(e.CPUTime, t.work)
		}
	case history.Suspended, history.Resumed:
		if t == nil {
			return
		}
		t.paused = e.Kind == history.Suspended
	case history.Gone:
		if t == nil {
			return
		}
		delete(r.running, e.ID)
	default:
	}
	r.census.Count(&e)
	e.Node = r.index
	at := len(r.events)
	for e.Kind == history.Died && at > 0 && r.events[at-1].At > e.At && r.events[at-1].ID != e.ID {
		at-- // Only a death is known later than it happens. All else keeps the order in which it came.
	}
	r.events = slices.Insert(r.events, at, e)
}

func (r *record) runningIDs() []container.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.running))
}

func (r *record) served(replica int, s *served) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.replicas[replica]
	for i := range min(len(s.Arrived), len(s.Took)) {
		l.pending = append(l.pending, request{s.Arrived[i], s.Took[i]})
	}
	l.through, l.released = max(l.through, s.Through), s.Released
}

// step takes the machine's readings, and works out how fast its containers ran.
func (r *record) step(s *openStep) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var wanted grant.MilliCPU
	for _, t := range r.running {
		if !t.died && !t.paused {
			wanted += t.request.CPU
		}
	}
	if len(r.running) == 0 && s.held < grant.MiB { // The rest is the kernel's own leftovers of removed cgroups.
		s.Batch.Memory = 0
	}
	if s.Speed = 1; wanted > 0 {
		s.Speed = min(1, float32(s.Batch.CPU)/float32(wanted))
	}
	r.census.Idle, r.census.Batch = s.Idle, s.Batch
	r.steps = append(r.steps, s)
	r.writeLocked(s.At - lag)
}

// intruded keeps the worst intrusion since the run began.
func (r *record) intruded(i fleet.Intrusion) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i.At > 0 {
		r.census.Add(fleet.Census{Intrusion: i})
	}
}

// close writes all that is left. The last steps' requests may still be under way, so those steps are dropped.
func (r *record) close(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.writeLocked(now - 5*history.StepLength)
	r.steps = nil
	r.writeEventsLocked(history.Forever)
}

func (r *record) writeLocked(until time.Duration) {
	for ; len(r.steps) > 0 && r.steps[0].At <= until; r.steps = r.steps[1:] {
		s := r.steps[0]
		r.writeEventsLocked(s.At)
		for _, replica := range s.placed {
			r.replicas[replica].fill(s, replica, s.At%time.Second == 0)
		}
		r.sink.Step(&s.Step)
		r.written = s.At
	}
}

func (r *record) writeEventsLocked(until time.Duration) {
	for ; len(r.events) > 0 && r.events[0].At <= until; r.events = r.events[1:] {
		e := &r.events[0]
		e.At = max(e.At, r.written)
		r.sink.Event(e)
		r.written = e.At
	}
}

// fill adds the requests that arrived in a step. One that has still not been answered counts as having taken
// the whole lag, and again with its true time once that is known. There is no run without batch to compare with,
// so every miss is laid at batch's door.
func (l *latencies) fill(s *openStep, replica int32, closesSecond bool) {
	if held := l.released != 0 && s.At-history.StepLength < l.released; held && !slices.Contains(s.HurtMemory, replica) {
		s.HurtMemory = append(slices.Clone(s.HurtMemory), replica)
	}
	var took []time.Duration
	l.pending = slices.DeleteFunc(l.pending, func(r request) bool {
		if r.arrived <= s.At {
			took = append(took, r.took)
			s.Requests = append(s.Requests, history.Sample{Service: l.service, Weight: 1, Latency: r.took})
		}
		return r.arrived <= s.At
	})
	if l.through < s.At && len(took) == 0 {
		took = append(took, lag)
	}
	if p99(took) > l.target && slices.Contains(s.within, replica) && !slices.Contains(s.HurtMemory, replica) {
		s.HurtCPU = append(s.HurtCPU, replica)
	}
	if l.second = append(l.second, took...); closesSecond {
		s.Seconds = append(s.Seconds, history.Second{Service: l.service, P99: p99(l.second)})
		l.second = l.second[:0]
	}
}

// p99 returns the least time that at most a hundredth of the requests exceed. It sorts them.
func p99(took []time.Duration) time.Duration {
	if len(took) == 0 {
		return 0
	}
	slices.Sort(took)
	return took[len(took)-1-len(took)/100]
}
