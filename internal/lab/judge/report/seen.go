package report

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	shrinkShare   = 10               // Idle capacity falls this part of the machine below the target.
	reversalShare = 20               // A rise, and then a fall, each pass this part of the machine.
	riseShare     = 4                // Idle CPU rises by this part of the machine,
	riseSteps     = 100              // within these many steps,
	riseStays     = 30 * time.Second // and stays there for this long.

	outlookSpans = 3
	none         = -history.Forever
)

var outlookMinutes = [outlookSpans]int{1, 10, 60}

type idleStep struct {
	at   time.Duration
	idle grant.Resources
}

// began returns when the step's demand began. A wait counts from there, not from when the step was recorded.
func (s idleStep) began() time.Duration { return s.at - history.StepLength }

// seen compares a node's idle capacity with the grant that the scheduler holds: shrink_seen, lend_seen, the
// reversals and the outlook.
type seen struct {
	node     *nodeJudge
	capacity grant.Resources
	waiting  []idleStep // Steps that the scheduler's record has not reached.
	last     idleStep

	target  grant.Resources
	outlook grant.Outlook

	shortSince  time.Duration // Since when idle capacity has been far below the target, or none.
	cpu, memory swing
	rises       rises
	forecasts   forecasts
}

func newSeen(n *nodeJudge, capacity grant.Resources) seen {
	return seen{node: n, capacity: capacity, shortSince: none, last: idleStep{at: none}}
}

// stepsBefore takes the waiting steps that ended before the given time.
func (s *seen) stepsBefore(at time.Duration) {
	taken := 0
	for ; taken < len(s.waiting) && s.waiting[taken].at < at; taken++ {
		step := s.waiting[taken]
		if step.at > s.last.at+time.Second {
			s.interrupt()
		}
		s.last = step
		s.checkShrink(step.began())
		s.stepRises()
		s.stepForecasts()
	}
	s.waiting = s.waiting[:copy(s.waiting, s.waiting[taken:])]
}

// interrupt forgets what was under way when the machine stopped: it had no idle capacity to compare with.
func (s *seen) interrupt() {
	s.endShrink(s.last.at)
	s.rises, s.forecasts = rises{}, forecasts{}
}

func (s *seen) held(e *history.Event) {
	s.target, s.outlook = e.Size, e.Outlook
	if e.At > s.last.at+time.Second {
		s.interrupt()
	} else {
		s.checkShrink(e.At)
	}
	if e.Kind == history.Forgot {
		return // The grant has not fallen, although the scheduler can't use it.
	}
	s.heldRises(e.At)
	cpu := s.cpu.reverses(int64(s.target.CPU), int64(s.capacity.CPU/reversalShare))
	if s.memory.reverses(int64(s.target.Memory), int64(s.capacity.Memory/reversalShare)) || cpu {
		s.node.count(reversals, e.At, 1)
	}
}

func (s *seen) checkShrink(at time.Duration) {
	over := s.target.Sub(s.last.idle)
	over.CPU = s.target.CPU - s.node.check.MayLend(s.last.idle.CPU)
	if over.CPU*shrinkShare < s.capacity.CPU && over.Memory*shrinkShare < s.capacity.Memory {
		s.endShrink(at)
	} else if s.shortSince == none {
		s.shortSince = at
	}
}

func (s *seen) endShrink(at time.Duration) {
	if s.shortSince != none {
		s.node.observe(shrinkSeen, at, max(0, at-s.shortSince))
		s.shortSince = none
	}
}

func (s *seen) finish(end time.Duration) {
	if end > s.last.at+time.Second {
		end = s.last.at
	}
	s.endShrink(end)
	for _, r := range s.rises.open {
		if r.stayed {
			s.node.observe(lendSeen, end, end-r.at)
		}
	}
}

// swing follows one resource of a target between its peaks and troughs, so that a fall made of small steps counts.
type swing struct {
	rising  bool
	extreme int64 // The highest since the rise, or the lowest since the fall.
}

func (w *swing) reverses(target, threshold int64) bool {
	moved := target - w.extreme
	if w.rising {
		moved = -moved
	}
	if moved > 0 && moved <= threshold {
		return false
	}
	w.extreme = target
	if moved <= 0 {
		return false
	}
	w.rising = !w.rising
	return !w.rising
}

// rises looks for a sharp, lasting rise of idle CPU.
type rises struct {
	// recent is a ring of the last 10 s.
	recent [riseSteps]struct{ idle, target int32 }
	steps  int
	floor  grant.MilliCPU // At or below every idle in recent. It saves searching them at most steps.
	open   []rise
}

type rise struct {
	at, seenAt  time.Duration
	level, goal grant.MilliCPU // What idle must stay at, and what the target must reach.
	stayed      bool
}

func (s *seen) stepRises() {
	r, now := &s.rises, s.last
	if len(r.open) > 0 {
		s.settleRises()
	}
	quarter := s.capacity.CPU / riseShare
	watching := len(r.open) > 0 && !r.open[len(r.open)-1].stayed
	if r.steps > 0 && now.idle.CPU-r.floor >= quarter && !watching {
		low, target := r.trough()
		if r.floor = low; now.idle.CPU-low >= quarter {
			r.open = append(r.open, rise{at: now.began(), seenAt: none, level: low + quarter, goal: target + (2*quarter+2)/3})
			s.heldRises(now.began())
		}
	}
	slot := &r.recent[r.steps%riseSteps]
	slot.idle, slot.target = int32(now.idle.CPU), int32(s.target.CPU)
	r.floor = min(r.floor, now.idle.CPU)
	r.steps++
}

// trough returns the least idle CPU of the last 10 s, and the least target that the scheduler has held since then.
func (r *rises) trough() (idle, target grant.MilliCPU) {
	first := max(0, r.steps-riseSteps)
	low := r.recent[first%riseSteps]
	for i := first + 1; i < r.steps; i++ {
		if step := r.recent[i%riseSteps]; step.idle < low.idle {
			low = step
		} else {
			low.target = min(low.target, step.target)
		}
	}
	return grant.MilliCPU(low.idle), grant.MilliCPU(low.target)
}

// settleRises drops the rises that did not stay, and books those that stayed and have been seen.
func (s *seen) settleRises() {
	now := s.last
	for i := range s.rises.open {
		r := &s.rises.open[i]
		r.stayed = r.stayed || now.idle.CPU >= r.level && now.at-r.at >= riseStays
	}
	s.rises.open = slices.DeleteFunc(s.rises.open, func(r rise) bool {
		if r.stayed && r.seenAt != none {
			s.node.observe(lendSeen, r.seenAt, r.seenAt-r.at)
			return true
		}
		return !r.stayed && now.idle.CPU < r.level
	})
}

func (s *seen) heldRises(at time.Duration) {
	for i := range s.rises.open {
		if r := &s.rises.open[i]; r.seenAt == none && s.target.CPU >= r.goal {
			r.seenAt = at
		}
	}
}

// forecasts keeps the last hour's outlooks, one from the start of each minute, with what then stayed idle.
type forecasts struct {
	minutes []forecast // Oldest first.
	next    time.Duration
}

type forecast struct {
	outlook [outlookSpans]grant.Resources
	least   grant.Resources
}

func (s *seen) stepForecasts() {
	f, now := &s.forecasts, s.last
	if len(f.minutes) > 0 {
		current := &f.minutes[len(f.minutes)-1]
		current.least = current.least.Min(now.idle)
	}
	if now.at < f.next {
		return
	}
	for span, minutes := range outlookMinutes {
		if len(f.minutes) >= minutes {
			s.grade(counter(span), f.minutes[len(f.minutes)-minutes:])
		}
	}
	if len(f.minutes) == outlookMinutes[outlookSpans-1] {
		f.minutes = slices.Delete(f.minutes, 0, 1)
	}
	o := s.outlook
	f.minutes = append(f.minutes, forecast{[...]grant.Resources{o.Minute, o.TenMinutes, o.Hour}, now.idle})
	f.next = now.at + time.Minute
}

// grade books the outlook given at the start of the minutes. An outlook of nothing can't be wrong, so it counts
// only against how much was foretold.
func (s *seen) grade(span counter, minutes []forecast) {
	said, least := minutes[0].outlook[span], minutes[0].least
	for i := range minutes {
		least = least.Min(minutes[i].least)
	}
	at := s.last.began() // Within the last of the minutes.
	s.node.count(outlookCPU+span, at, int64(said.CPU))
	s.node.count(lastingCPU+span, at, int64(least.CPU))
	if said.CPU > 0 && said.Memory > 0 {
		s.node.count(outlooks+span, at, 1)
		if said.Fits(least) {
			s.node.count(outlooksRight+span, at, 1)
		}
	}
}
