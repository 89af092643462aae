//go:build linux

package judge

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

// task is all that is known of one key in Sublet's own queue.
type task struct {
	key        string
	job        *job // If it is in one.
	runs       time.Duration
	sent       record.Time            // When it first was.
	answers    []timed[record.Submit] // Its acknowledgements.
	listings   []timed[record.Queued]
	containers []*story
}

type tasks struct {
	byKey     map[string]*task
	cancelled map[uint64]record.Time // When each was first asked to be.
}

func (all tasks) of(key string) *task {
	if all.byKey[key] == nil {
		all.byKey[key] = &task{key: key}
	}
	return all.byKey[key]
}

func (all tasks) add(e record.Event) {
	if e.Submit != nil {
		t := all.of(e.Submit.ID)
		t.sent = cmp.Or(t.sent, e.Submit.Sent)
	}
	switch {
	case e.Submit != nil && e.Submit.Number != 0:
		t := all.of(e.Submit.ID)
		t.runs, t.answers = e.Submit.Runs, append(t.answers, timed[record.Submit]{e.At, e.Submit})
	case e.Queued != nil:
		t := all.of(e.Queued.Key)
		t.listings = append(t.listings, timed[record.Queued]{e.At, e.Queued})
	case e.Cancel != nil:
		all.cancelled[e.Cancel.Number] = cmp.Or(all.cancelled[e.Cancel.Number], e.At)
	}
}

func (all tasks) cancelledBy(t *task, at record.Time) bool {
	return slices.ContainsFunc(t.listings, func(l timed[record.Queued]) bool {
		when, ok := all.cancelled[l.is.Number]
		return ok && when <= at
	})
}

// mayStop reports whether Sublet's own scheduler had cause to stop a container. One that never wrote can't be traced to its task.
func (all tasks) mayStop(s *story, at record.Time) bool {
	return s.asked == never && len(all.cancelled) > 0 && (s.key == "" || all.cancelledBy(all.byKey[s.key], at))
}

// final returns the first listing in which the task was final.
func (t *task) final() (timed[record.Queued], bool) {
	i := slices.IndexFunc(t.listings, func(l timed[record.Queued]) bool { return l.is.Final() })
	if i < 0 {
		return timed[record.Queued]{}, false
	}
	return t.listings[i], true
}

// noTaskLost: an acknowledged task is final in the last list. A brief one got there by itself, once the faults were over.
func noTaskLost(f *facts, r *Result) {
	settled := f.phases[record.Settled]
	if len(f.tasks.byKey) > 0 && f.phases[record.Finished] == 0 {
		r.doubt(settled, "the submitter did not finish")
		return
	}
	for _, t := range f.tasks.byKey {
		if len(t.answers) == 0 {
			continue
		}
		r.Cases++
		const brief = 2 * time.Second // A longer one may meet a surge each time.
		final, _ := t.final()
		switch last := t.listings[max(0, len(t.listings)-1):]; {
		case len(last) == 0 || last[0].at < settled || !last[0].is.Final():
			r.violate(t.answers[0].at, "task %s was acknowledged, and is not final in the last list", t.key)
		case t.runs < brief && final.at > settled:
			r.violate(t.answers[0].at, "task %s had not run to its end when the faults were long over", t.key)
		}
	}
}

// oneTaskAKey: keys and numbers go together, in every answer and list.
func oneTaskAKey(f *facts, r *Result) {
	keys := map[uint64]string{}
	for _, t := range f.tasks.byKey {
		r.count(len(t.answers) > 1)
		var first uint64
		see := func(at record.Time, number uint64) {
			first, keys[number] = cmp.Or(first, number), cmp.Or(keys[number], t.key)
			if number != first || keys[number] != t.key {
				r.violate(at, "number %d went to both %s and %s, or %s also has %d", number, keys[number], t.key, t.key, first)
			}
		}
		for _, a := range t.answers {
			see(a.at, a.is.Number)
		}
		for _, l := range t.listings {
			see(l.at, l.is.Number)
		}
	}
}

// oneContainerATask: a task runs again only when its last container is gone, and had not exited by itself, or is a job's and has cause to.
func oneContainerATask(f *facts, r *Result) {
	for _, t := range f.tasks.byKey {
		r.count(len(t.containers) > 1)
		for _, s := range t.containers {
			if slices.ContainsFunc(s.lives[1:], func(l timed[record.Life]) bool { return l.is.Started }) {
				r.violate(s.admitted, "%s of task %s started twice", s.id, t.key)
			}
			for _, earlier := range t.containers {
				// A machine that wakes may write a last few lines, of a container that was reported as lost long before.
				if earlier.admitted >= s.admitted || f.frozenAt(s.node, s.admitted) {
					continue
				}
				overlaps := slices.ContainsFunc(earlier.lives, func(l timed[record.Life]) bool {
					return l.at > s.admitted+f.skew && !f.frozenAt(earlier.node, l.at)
				})
				if overlaps || len(earlier.ends) > 0 && earlier.ends[0].Reason == "REASON_EXITED" && !f.mayFollow(t, earlier, s.admitted) {
					r.violate(s.admitted, "task %s ran as %s, though %s still ran or had exited", t.key, s.id, earlier.id)
				}
			}
		}
	}
}

// trueTaskState: a final state is borne out by the task's containers, never changes, and is the end of its running.
func trueTaskState(f *facts, r *Result) {
	for _, t := range f.tasks.byKey {
		final, ok := t.final()
		if !ok {
			continue
		}
		r.Cases++
		wrong := !f.tasks.cancelledBy(t, final.at)
		if final.is.State != record.Cancelled {
			wrong = (final.is.State == record.Succeeded) != (final.is.Code == 0) ||
				!slices.ContainsFunc(t.containers, func(s *story) bool { return s.exit() != nil && *s.exit() == final.is.Code })
		}
		changed := slices.ContainsFunc(t.listings, func(l timed[record.Queued]) bool { return l.is.Final() && *l.is != *final.is })
		ranOn := slices.ContainsFunc(t.containers, func(s *story) bool { return s.lastRan > final.at+f.skew && !f.frozenAt(s.node, s.lastRan) })
		if wrong || changed || ranOn {
			r.violate(final.at, "task %s was listed as %s with code %d, which the record does not bear out", t.key, final.is.State, final.is.Code)
		}
	}
}
