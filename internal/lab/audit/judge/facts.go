//go:build linux

package judge

import (
	"maps"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

const never = record.Time(math.MaxInt64 / 2)

// timed is a part of an event, with the event's time.
type timed[T any] struct {
	at record.Time
	is *T
}

// story is all that is known of one id.
type story struct {
	id      string
	asks    []timed[record.Ask] // Without rivals.
	answers []timed[record.Answer]
	stops   []timed[record.Stop]
	ends    []end
	lives   []timed[record.Life]

	// The first time at which each was known, or never.
	asked, acknowledged, admitted, refused, ended, firstAlive record.Time

	key       string      // Of its task, if Sublet's own scheduler placed it.
	node      string      // Where it ran, or else where it was acknowledged.
	lastRan   record.Time // The time of its last line, or zero.
	lastAlive record.Time // The same, or the last census that found it.
	escaped   bool        // A census found it outside batch's cgroup.
}

type end struct {
	record.Final
	at       record.Time
	from, to string // The cursors around its page. A list has none.
}

func (s *story) request() record.Size {
	if len(s.asks) == 0 {
		return record.Size{}
	}
	return s.asks[0].is.Request
}

// exit returns the code with which the container said that it would exit, if it got that far.
func (s *story) exit() *int {
	if len(s.lives) == 0 {
		return nil
	}
	return s.lives[len(s.lives)-1].is.Exit
}

// warned returns when it first said that it had had SIGTERM, or never.
func (s *story) warned() record.Time {
	if i := slices.IndexFunc(s.lives, func(l timed[record.Life]) bool { return l.is.Warned }); i >= 0 {
		return s.lives[i].at
	}
	return never
}

// since returns a time at which it had not yet ended: the last at which it was alive, or was first asked for.
func (s *story) since() record.Time {
	if s.asked == never {
		return s.lastAlive
	}
	return max(s.lastAlive, s.asked)
}

// lost reports whether it ended as node_lost.
func (s *story) lost() bool { return len(s.ends) > 0 && s.ends[0].Reason == "REASON_NODE_LOST" }

// overran reports whether it ended at its own memory or deadline. trueReasons judges whether that was so.
func (s *story) overran() bool {
	return len(s.ends) > 0 && (s.ends[0].Reason == "REASON_OVER_MEMORY" || s.ends[0].Reason == "REASON_DEADLINE")
}

// sighting is a grant, as it was seen.
type sighting struct {
	record.Grant
	sent, at record.Time
}

type fault struct {
	record.Fault
	until record.Time
}

func (f fault) overlaps(from, until record.Time) bool { return f.From <= until && from <= f.until }

// facts are the events, sorted by subject.
type facts struct {
	skew     time.Duration
	stories  []*story            // In order of id.
	admitted map[string][]*story // By node.
	grants   map[string][]sighting
	targets  map[string]record.Size // By node and version.
	services map[string][]timed[record.Service]
	ushered  map[string][]record.Time // When a census found that a node's ushers worked.
	lists    []timed[record.Grants]
	calls    []timed[record.Call]
	sessions []timed[record.Opened]
	faults   []fault
	phases   map[record.Phase]record.Time
	closures []timed[record.Closure]
	attempts []timed[record.Attempt]
	restore  timed[record.Restore]
	tasks    tasks
	jobs     jobs
	pods     map[string]*pod // By UID.

	numbers      []timed[uint64] // Of the sessions that the observer saw.
	zoneFaults   []fault         // They are not among the faults, so that they excuse nothing.
	queueRestore timed[record.Restore]
}

func gather(events []record.Event, skew time.Duration) *facts {
	f := &facts{skew: skew, ushered: map[string][]record.Time{}, admitted: map[string][]*story{}, grants: map[string][]sighting{}, targets: map[string]record.Size{},
		services: map[string][]timed[record.Service]{}, phases: map[record.Phase]record.Time{}}
	f.tasks = tasks{byKey: map[string]*task{}, cancelled: map[uint64]record.Time{}}
	f.jobs.byNumber = map[uint64]*job{}
	all := stories{}
	for _, e := range events {
		all.add(e)
		f.add(e)
		f.tasks.add(e)
		f.jobs.add(e)
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		s := all[id]
		f.stories = append(f.stories, s)
		if s.key != "" {
			t := f.tasks.of(s.key)
			t.containers = append(t.containers, s)
		}
		if s.admitted != never {
			f.admitted[s.node] = append(f.admitted[s.node], s)
		}
	}
	f.joinJobs()
	f.pods = gatherPods(events, f.stories)
	return f
}

func (f *facts) add(e record.Event) {
	switch {
	case e.Census != nil && e.Census.Ushered:
		f.ushered[e.Census.Node] = append(f.ushered[e.Census.Node], e.At)
	case e.Grants != nil:
		for _, g := range e.Grants.Grants {
			f.grants[g.Node] = append(f.grants[g.Node], sighting{g, e.Grants.Sent, e.At})
			f.targets[g.Node+" "+g.Version] = f.targets[g.Node+" "+g.Version].Max(g.Target)
		}
		if e.Grants.Sent != 0 {
			f.lists = append(f.lists, timed[record.Grants]{e.At, e.Grants})
		}
	case e.Service != nil:
		f.services[e.Service.Node] = append(f.services[e.Service.Node], timed[record.Service]{e.At, e.Service})
	case e.Call != nil:
		f.calls = append(f.calls, timed[record.Call]{e.At, e.Call})
	case e.Opened != nil:
		f.sessions = append(f.sessions, timed[record.Opened]{e.At, e.Opened})
	case e.Fault != nil && e.Fault.Role == record.Zone:
		f.zoneFaults = append(f.zoneFaults, fault{*e.Fault, e.At})
	case e.Fault != nil:
		f.faults = append(f.faults, fault{*e.Fault, e.At})
	case e.Phase != nil:
		f.phases[*e.Phase] = e.At
	case e.Closure != nil:
		f.closures = append(f.closures, timed[record.Closure]{e.At, e.Closure})
	case e.Attempt != nil:
		f.attempts = append(f.attempts, timed[record.Attempt]{e.At, e.Attempt})
	case e.Session != nil:
		f.numbers = append(f.numbers, timed[uint64]{e.At, e.Session})
	case e.QueueRestore != nil:
		f.queueRestore = timed[record.Restore]{e.At, e.QueueRestore}
	case e.Restore != nil:
		f.restore = timed[record.Restore]{e.At, e.Restore}
	}
}

type stories map[string]*story

func (all stories) of(id string) *story {
	if all[id] == nil {
		all[id] = &story{id: id, asked: never, acknowledged: never, admitted: never, refused: never, ended: never, firstAlive: never}
	}
	return all[id]
}

func (all stories) add(e record.Event) {
	switch {
	case e.Ask != nil && !e.Ask.Rival:
		s := all.of(e.Ask.ID)
		s.asks, s.asked = append(s.asks, timed[record.Ask]{e.At, e.Ask}), min(s.asked, e.At)
	case e.Answer != nil:
		all.of(e.Answer.ID).addAnswer(e.At, e.Answer)
	case e.Stop != nil:
		s := all.of(e.Stop.ID)
		s.stops = append(s.stops, timed[record.Stop]{e.At, e.Stop})
	case e.Life != nil:
		s := all.of(e.Life.ID)
		s.lives = append(s.lives, timed[record.Life]{e.At, e.Life})
		s.node, s.lastRan, s.admitted = e.Life.Node, e.At, min(s.admitted, e.At)
		s.firstAlive, s.lastAlive, s.key = min(s.firstAlive, e.At), e.At, e.Life.Key
	case e.Census != nil:
		for _, id := range e.Census.IDs {
			s := all.of(id)
			s.node, s.firstAlive, s.lastAlive = e.Census.Node, min(s.firstAlive, e.At), e.At
			s.escaped = s.escaped || slices.Contains(e.Census.Outside, id)
		}
	case e.Ends != nil:
		for _, final := range e.Ends.Records {
			s := all.of(final.ID)
			s.ends = append(s.ends, end{final, e.At, e.Ends.From, e.Ends.To})
			if e.Ends.To != "" {
				s.ended = min(s.ended, e.At)
			}
			if final.State == record.StateRefused {
				s.refused = min(s.refused, e.At)
			}
		}
	}
}

func (s *story) addAnswer(at record.Time, a *record.Answer) {
	s.answers = append(s.answers, timed[record.Answer]{at, a})
	switch {
	case a.Rival:
	case a.Outcome == record.Refused:
		s.refused = min(s.refused, at)
	case a.Outcome == record.Acknowledged:
		s.acknowledged, s.admitted = min(s.acknowledged, at), min(s.admitted, at)
		if s.lastAlive == 0 {
			s.node = a.Node
		}
	}
}

// running returns the containers that a node had certainly admitted by one time, and that still ran at another.
func (f *facts) running(node string, by, still record.Time) []*story {
	var found []*story
	for _, s := range f.admitted[node] {
		if s.admitted <= by && s.lastAlive >= still {
			found = append(found, s)
		}
	}
	return found
}

func requests(stories []*story) record.Size {
	var sum record.Size
	for _, s := range stories {
		sum = sum.Plus(s.request())
	}
	return sum
}

// struck reports whether a part was under a fault at some time in a span. With no harms, any fault counts.
func (f *facts) struck(name string, from, until record.Time, harms ...record.Harm) bool {
	return slices.ContainsFunc(f.faults, func(x fault) bool {
		return slices.Contains(x.Targets, name) && x.overlaps(from, until) && (harms == nil || slices.Contains(harms, x.Harm))
	})
}

// frozenAt reports whether a whole machine was paused at a time, or had only just woken.
func (f *facts) frozenAt(node string, at record.Time) bool {
	return slices.ContainsFunc(f.faults, func(x fault) bool {
		return x.Role == record.Node && x.Harm == record.Pause && slices.Contains(x.Targets, node) &&
			x.overlaps(at-wakeBound-f.skew, at)
	})
}
