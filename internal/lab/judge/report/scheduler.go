package report

import (
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/check"
	"sublet.example/sublet/internal/lab/judge/history"
)

// schedulerJudge takes the figures that need no node's record. Its maps hold only what is waiting.
type schedulerJudge struct {
	run     *history.Run
	periods periods
	check   *check.Fleet
	cells   [][]cell // As in the summary.
	sizes   map[grant.Resources]*sizeCell
	jobs    []jobCell // As in the summary.

	tasks    map[string]task // Arrived, and not yet started.
	requests map[container.ID]request
	nodes    []placing

	turnarounds turnarounds

	first, last history.Event // Readings of the brokers, after the warm-up.
	peakMemory  grant.Bytes
}

type task struct {
	at    time.Duration
	size  *sizeCell
	job   *jobCell // Nil if the run names none.
	kills int32
	long  bool
}

type request struct {
	at    time.Duration
	task  string
	node  int32
	probe bool
}

// askAgain is how soon a scheduler that still wants a node asks it again, once it holds the node's grant.
const askAgain = time.Second

// placing follows how long one node's requests go without a useful answer.
type placing struct {
	group   int
	waiting int           // Requests with no final answer.
	granted bool          // The scheduler holds a grant that is not closed.
	since   time.Duration // The first request after the last useful answer, or none.
	// idleFrom is since when the scheduler has held a grant with no request waiting, or none. If it asks nothing
	// for askAgain, the gap ended there: the node may be full, and no answer can come to a question never put.
	idleFrom time.Duration

	longest   time.Duration // Or none.
	longestAt time.Duration
}

func (p *placing) noteIdle(at time.Duration) {
	if p.since != none && p.idleFrom == none && p.waiting == 0 && p.granted {
		p.idleFrom = at
	}
}

func newSchedulerJudge(run *history.Run) *schedulerJudge {
	s := &schedulerJudge{
		run: run, periods: periodsOf(run), check: check.NewFleet(run), cells: newSummary(run).data.Cells,
		sizes: map[grant.Resources]*sizeCell{}, tasks: map[string]task{}, requests: map[container.ID]request{},
		turnarounds: newTurnarounds(), jobs: make([]jobCell, len(run.Jobs)),
	}
	for group, g := range run.Groups {
		s.nodes = append(s.nodes, slices.Repeat([]placing{{group: group, since: none, idleFrom: none, longest: none}}, g.Nodes)...)
	}
	return s
}

func (s *schedulerJudge) cell(node int32, at time.Duration) *cell {
	group := len(s.run.Groups)
	if node != history.NoNode {
		group = s.nodes[node].group
	}
	return &s.cells[group][s.periods.of(at)]
}

func (s *schedulerJudge) scored(at time.Duration) bool {
	return at > s.run.Warmup && at <= s.run.Duration
}

func (s *schedulerJudge) event(e *history.Event) {
	s.check.Event(e)
	if t, succeeded, killed := s.turnarounds.event(e); succeeded || killed {
		s.ended(t, e, succeeded)
	}
	switch e.Kind {
	case history.Arrived:
		s.arrived(e)
	case history.Requested, history.Probed:
		s.requested(e)
	case history.Held:
		if e.Node != history.NoNode {
			s.nodes[e.Node].granted = !e.Size.IsZero()
			s.nodes[e.Node].noteIdle(e.At)
		}
	case history.Answered, history.Settled:
		s.answered(e)
	case history.Measured:
		if e.At < s.run.Warmup || e.At > s.run.Duration {
			return
		}
		if s.last, s.peakMemory = *e, max(s.peakMemory, e.Size.Memory); s.first.Kind == 0 {
			s.first = *e
		}
	default:
	}
}

func (s *schedulerJudge) ended(t task, e *history.Event, succeeded bool) {
	if succeeded {
		s.cell(e.Node, e.At).observe(turnaround, e.At-t.at)
	} else if t.kills > 1 {
		s.cell(e.Node, e.At).Counts[killedAgain]++
	}
	if e.At <= s.run.Warmup {
		return
	}
	if succeeded {
		t.size.Finished++
	}
	if t.job != nil {
		t.job.ended(t, e.At, succeeded)
	}
}

func (s *schedulerJudge) arrived(e *history.Event) {
	if _, again := s.tasks[e.Task]; again {
		return
	}
	size := s.sizes[e.Size]
	if size == nil {
		size = &sizeCell{Size: e.Size}
		s.sizes[e.Size] = size
	}
	if e.At >= s.run.Warmup && e.At <= s.run.Duration {
		size.Arrived++
	}
	t := task{at: e.At, size: size, long: e.CPUTime >= longTask}
	if e.Job >= 0 && int(e.Job) < len(s.jobs) {
		t.job = &s.jobs[e.Job]
	}
	s.tasks[e.Task] = t
	s.turnarounds.arrive(e.Task, t)
}

func (s *schedulerJudge) requested(e *history.Event) {
	if _, retry := s.requests[e.ID]; retry {
		return
	}
	s.requests[e.ID] = request{e.At, e.Task, e.Node, e.Kind == history.Probed}
	if e.Node == history.NoNode {
		return
	}
	p := &s.nodes[e.Node]
	if p.idleFrom != none && e.At > p.idleFrom+askAgain {
		s.endGap(e.Node, p.since, p.idleFrom)
	}
	if p.waiting, p.idleFrom = p.waiting+1, none; p.since == none {
		p.since = e.At
	}
}

// answered takes the first word that settles a request, be it the answer or the id's final record.
func (s *schedulerJudge) answered(e *history.Event) {
	r, ok := s.requests[e.ID]
	if !ok || e.Outcome == api.Unknown || e.Outcome == api.Unavailable {
		return
	}
	delete(s.requests, e.ID)
	c := s.cell(r.node, e.At)
	refused := e.Outcome == api.Refused || e.Refusal != 0
	admitted := !refused && (e.Outcome == api.Acknowledged || e.Kind == history.Settled)
	if admitted || e.Refusal == container.StaleVersion || e.Refusal == container.NoRoom {
		s.endGap(r.node, r.at, e.At)
	}
	if r.node != history.NoNode {
		s.nodes[r.node].waiting--
		s.nodes[r.node].noteIdle(e.At)
	}
	switch {
	case r.probe && refused:
		c.Counts[probesRefused]++
	case refused:
		c.Counts[refusedBy+counter(e.Refusal%reasonSlots)]++
	}
	if r.probe {
		return
	}
	c.observe(place, e.At-r.at)
	if t, first := s.tasks[r.task]; first && admitted {
		delete(s.tasks, r.task)
		s.waited(t, c, e.At)
		if s.scored(e.At) {
			t.size.Started++
		}
	}
}

func (s *schedulerJudge) waited(t task, c *cell, until time.Duration) {
	c.observe(queueWait, until-t.at)
	if until > s.run.Warmup {
		t.size.Wait.add((until - t.at).Microseconds(), 1)
	}
}

// endGap takes a useful answer to a request that was made at the given time.
func (s *schedulerJudge) endGap(node int32, asked, at time.Duration) {
	if node == history.NoNode {
		return
	}
	p := &s.nodes[node]
	if p.since != none {
		asked = min(asked, p.since)
	}
	if p.since, p.idleFrom = none, none; at > s.run.Warmup && at-asked > p.longest {
		p.longest, p.longestAt = at-asked, at
	}
}

// finish books the waits that never ended, and hands everything in.
func (s *schedulerJudge) finish(d *summaryData) {
	for _, t := range s.tasks {
		s.waited(t, s.cell(history.NoNode, history.Forever), d.End)
	}
	for _, arrived := range s.turnarounds.arrived {
		s.cell(history.NoNode, history.Forever).observe(turnaround, d.End-arrived.at)
		if arrived.job != nil {
			arrived.job.Turnaround.add((d.End - arrived.at).Microseconds(), 1)
		}
	}
	d.Jobs = s.jobs
	for _, r := range s.requests {
		if !r.probe {
			s.cell(r.node, history.Forever).observe(place, d.End-r.at)
		}
	}
	for node := range s.nodes {
		p := &s.nodes[node]
		if p.idleFrom != none {
			s.endGap(int32(node), p.since, p.idleFrom)
		} else if p.since != none {
			s.endGap(int32(node), p.since, d.End)
		}
		if p.longest != none {
			s.cell(int32(node), p.longestAt).observe(placingGap, p.longest)
		}
	}
	for group, row := range s.cells {
		for period := range row {
			d.Cells[group][period].merge(&row[period])
		}
	}
	for _, size := range s.sizes {
		d.addSize(size)
	}
	if span := s.last.At - s.first.At; span > 0 {
		d.Brokers = &BrokerUse{
			CPUCores: ratio(float64(s.last.CPUTime-s.first.CPUTime), float64(span)), RSSMiB: int64(s.peakMemory / grant.MiB),
		}
	}
	d.Findings.Merge(&s.check.Found)
	d.Schedulers++
}
