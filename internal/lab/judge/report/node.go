package report

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/check"
	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	// slowdownAfter is how long a container must live to count in slowdown.
	slowdownAfter = 10 * time.Second
	// worstSlowdown stands for a container that made no progress at all.
	worstSlowdown = 1000
	// requestScale turns a sample's weight, which may be a small part of one request, into an integer.
	requestScale = 1000
)

// nodeJudge checks one node and takes its figures. It sums them for a period, or a point of the charts, before
// it takes the judge's lock to hand them in.
type nodeJudge struct {
	judge  *Judge
	check  *check.Node
	group  int
	rounds int64 // The judge's, when the node last caught up.

	period    int
	periodEnd time.Duration
	idleCPU   grant.MilliCPU
	ceiling   grant.MilliCPU
	roofline  grant.MilliCPU
	services  []serviceCell
	entries   []entry

	pointIndex  int // Or -1 before the run and in its tail, which no chart shows.
	pointEnd    time.Duration
	pointLength time.Duration
	point       point

	// pace is the sum of Step.Speed so far, and paceAt its value as each period ended. A container's work is
	// spread over the periods of its life in proportion.
	pace    float64
	paceAt  []float64
	running []runningContainer
	killed  map[container.ID]kill // Not yet reported to the scheduler.
	stopped bool
	doubted []doubtedKill

	seen seen

	inboxMu sync.Mutex
	inbox   []history.Event
	spare   []history.Event
}

// entry is one addition to a counter or, if observed, to a measure.
type entry struct {
	period   int32
	observed bool
	index    int16
	value    int64
}

type runningContainer struct {
	id     container.ID
	use    grant.Resources // At full speed, and fully grown.
	at     time.Duration
	period int
	pace   float64
	// reported is set if the scheduler has its end already, as it does for a node that was paused for long.
	reported bool
	paused   bool
	missed   float64  // Of the node's pace, while it was paused.
	calm     calmTime // Of its life so far.
}

// calmTime is the steps in which services used under two thirds of the node, and the sum of the speeds in them.
type calmTime struct {
	steps int
	pace  float64
}

func (c *runningContainer) pause(paused bool, pace float64) {
	if paused && !c.paused {
		c.missed -= pace
	} else if !paused && c.paused {
		c.missed += pace
	}
	c.paused = paused
}

func (c *runningContainer) countCalm(speed float32) {
	if c.calm.steps++; !c.paused {
		c.calm.pace += float64(speed)
	}
}

type kill struct {
	signalled, gone time.Duration
	// silenced is when the node stopped. A later report is not timed, since the node did not live to make it. An earlier
	// one may still be on its way to the judge.
	silenced time.Duration
}

func newNodeJudge(j *Judge, node int) *nodeJudge {
	group, _ := j.run.GroupOf(node)
	n := &nodeJudge{
		judge: j, check: check.NewNode(j.run, node, j.faults), group: group, periodEnd: j.periods.end(0),
		services: make([]serviceCell, len(j.run.Services)), killed: map[container.ID]kill{},
		pointLength: pointLength(j.run), pointIndex: -1,
	}
	n.seen = newSeen(n, j.run.Groups[group].Capacity)
	n.check.OnDisturbance = func(r check.Resource, end, length time.Duration) { n.observe(restoreCPU+measure(r), end, length) }
	n.check.OnStarved = func(at time.Duration) { n.count(starvedWhenCalm, at, 1) }
	n.check.OnSqueezedStart = func(at time.Duration) { n.count(squeezedStarts, at, 1) }
	n.check.OnHeld = func(at, length, unearned time.Duration) {
		n.observe(held, at, length)
		n.observe(heldUnearned, at, unearned)
	}
	return n
}

func (n *nodeJudge) count(c counter, at time.Duration, value int64) {
	n.entries = append(n.entries, entry{period: int32(n.judge.periods.of(at)), index: int16(c), value: value})
}

func (n *nodeJudge) observe(m measure, at, length time.Duration) {
	n.entries = append(n.entries, entry{int32(n.judge.periods.of(at)), true, int16(m), length.Microseconds()})
}

// Step implements history.NodeSink.
func (n *nodeJudge) Step(s *history.Step) {
	n.check.Step(s)
	n.moveTo(s.At)
	n.idleCPU += s.Idle.CPU
	n.ceiling += s.Ceiling
	n.roofline += s.Roofline
	n.settleKills(s.At, s.Idle.Memory)
	n.pace += float64(s.Speed)
	if n.check.Calm(s.Idle.CPU) {
		for i := range n.running {
			n.running[i].countCalm(s.Speed)
		}
	}
	for i, r := range [allSeries]grant.Resources{s.Idle, n.check.Honoured(s.At), n.check.Allocated(), s.Batch} {
		n.point.CPU[i] += int64(r.CPU)
		n.point.Memory[i] += int64(r.Memory / grant.MiB)
	}
	for _, second := range s.Seconds {
		n.second(second)
	}
	if n.period > 0 {
		for _, r := range s.Requests {
			service, weight := &n.services[r.Service], int64(r.Weight*requestScale+0.5)
			service.Latency.add(r.Latency.Microseconds(), weight)
			if r.Alone > 0 {
				service.Alone.add(r.Alone.Microseconds(), weight)
			}
		}
	}
	n.seen.waiting = append(n.seen.waiting, idleStep{s.At, s.Idle})
	if n.judge.rounds.Load() != n.rounds {
		n.catchUp()
	}
}

func (n *nodeJudge) second(s history.Second) {
	target := n.judge.run.Services[s.Service].Target
	var missed int64
	if s.P99 > target && s.AloneP99 <= target {
		missed = 1
	}
	n.services[s.Service].Seconds++
	n.services[s.Service].Missed += missed
	// One stalled replica must not hide the rest of a chart.
	with, alone := min(s.P99, 10*target), min(s.AloneP99, 10*target)
	n.point.latency(int(s.Service)).merge(latencyPoint{1, with.Microseconds(), alone.Microseconds(), missed})
}

// Event implements history.NodeSink.
func (n *nodeJudge) Event(e *history.Event) {
	n.check.Event(e)
	switch e.Kind {
	case history.Started:
		n.moveTo(e.At)
		n.count(started, e.At, 1)
		n.running = append(n.running, runningContainer{id: e.ID, use: cmp.Or(e.Amount, e.Size), at: e.At, period: n.period, pace: n.pace})
	case history.Died:
		n.moveTo(e.At)
		n.died(e)
	case history.Suspended, history.Resumed:
		if i := n.find(e.ID); i >= 0 {
			n.running[i].pause(e.Kind == history.Suspended, n.pace)
		}
	case history.Gone:
		if k, ok := n.killed[e.ID]; ok {
			k.gone = e.At
			n.killed[e.ID] = k
		}
	case history.Changed:
		if n.stopped = e.Condition == history.Paused || e.Condition == history.Off; n.stopped {
			for id, k := range n.killed {
				k.silenced = min(k.silenced, e.At)
				n.killed[id] = k
			}
		}
	default:
	}
}

func (n *nodeJudge) find(id container.ID) int {
	return slices.IndexFunc(n.running, func(c runningContainer) bool { return c.id == id })
}

func (n *nodeJudge) died(e *history.Event) {
	i := n.find(e.ID)
	if i < 0 {
		return
	}
	c, work := n.running[i], usefulWork
	n.running = slices.Delete(n.running, i, i+1)
	c.pause(false, n.pace)
	n.count(endedBy+counter(e.Reason%reasonSlots), e.At, 1)
	if e.Reason == container.Exited {
		n.point.Finished++
	} else {
		work = lostWork
		n.point.Kills++
		n.countKill(e, &c)
		if !n.stopped && !c.reported {
			n.killed[e.ID] = kill{e.At, history.Forever, history.Forever}
		}
	}
	n.account(&c, e.At, e.CPUTime, work)
}

// account books a container's work under the periods in which it was done, and its slowdown.
func (n *nodeJudge) account(c *runningContainer, at, progress time.Duration, work counter) {
	left, from := progress.Microseconds(), c.pace
	for period := c.period; period < n.period && n.pace > c.pace; period++ {
		part := int64(float64(progress.Microseconds()) * (n.paceAt[period] - from) / (n.pace - c.pace))
		n.entries = append(n.entries, entry{period: int32(period), index: int16(work), value: part})
		left, from = left-part, n.paceAt[period]
	}
	n.entries = append(n.entries, entry{period: int32(n.period), index: int16(work), value: left})
	if wall := at - c.at; wall >= slowdownAfter {
		n.observeSlowdown(slowdown, float64(wall)*c.use.CPU.Cores()/float64(max(progress, 1)))
	}
	if time.Duration(c.calm.steps)*history.StepLength >= slowdownAfter {
		n.observeSlowdown(calmSlowdown, float64(c.calm.steps)/c.calmProgress(n.pace, progress))
	}
}

// calmProgress returns how many steps at full speed the container had in its calm time. The node's speed is a mean over its
// containers, so it only says which part of the container's own progress that was.
func (c *runningContainer) calmProgress(pace float64, progress time.Duration) float64 {
	if c.calm.pace == 0 {
		return 0
	}
	part := c.calm.pace / max(c.calm.pace, pace-c.pace-c.missed)
	return part * float64(max(progress, 1)) / c.use.CPU.Cores() / float64(history.StepLength)
}

func (n *nodeJudge) observeSlowdown(m measure, ratio float64) {
	n.entries = append(n.entries, entry{int32(n.period), true, int16(m), int64(min(worstSlowdown, ratio)*1000 + 0.5)})
}

// moveTo hands in the period and the point that have ended before the given time.
func (n *nodeJudge) moveTo(at time.Duration) {
	if at > n.periodEnd {
		n.handInPeriod()
		for n.period = n.judge.periods.of(at); len(n.paceAt) < n.period; {
			n.paceAt = append(n.paceAt, n.pace)
		}
		n.periodEnd = n.judge.periods.end(n.period)
	}
	if at > n.pointEnd {
		n.handInPoint()
		n.pointIndex = int((at - 1) / n.pointLength)
		n.pointEnd = min(time.Duration(n.pointIndex+1)*n.pointLength, n.judge.run.Duration)
		if at > n.judge.run.Duration {
			n.pointIndex, n.pointEnd = -1, history.Forever
		}
	}
}

func (n *nodeJudge) handInPeriod() {
	n.judge.mu.Lock()
	row := n.judge.summary.data.Cells[n.group]
	c := &row[n.period]
	c.Counts[idleCPU] += int64(n.idleCPU)
	c.Counts[ceilingCPU] += int64(n.ceiling)
	c.Counts[rooflineCPU] += int64(n.roofline)
	for i := range n.services {
		if s := &n.services[i]; s.Seconds > 0 || len(s.Latency.Counts) > 0 {
			c.service(i).merge(s)
			s.Seconds, s.Missed = 0, 0
			s.Latency.reset()
			s.Alone.reset()
		}
	}
	for _, e := range n.entries {
		if e.observed {
			row[e.period].Measures[e.index].add(e.value, 1)
		} else {
			row[e.period].Counts[e.index] += e.value
		}
	}
	n.judge.mu.Unlock()
	n.idleCPU, n.ceiling, n.roofline, n.entries = 0, 0, 0, n.entries[:0]
}

func (n *nodeJudge) handInPoint() {
	if n.pointIndex >= 0 {
		n.judge.mu.Lock()
		n.judge.summary.data.Points[n.pointIndex].merge(&n.point)
		n.judge.mu.Unlock()
	}
	n.point = point{Latency: n.point.Latency[:0]}
}

// post leaves a scheduler's event for the node's own goroutine. A node outside the scope is nil, and takes none.
func (n *nodeJudge) post(e *history.Event) {
	if n == nil {
		return
	}
	n.inboxMu.Lock()
	n.inbox = append(n.inbox, *e)
	n.inboxMu.Unlock()
}

// catchUp goes through the scheduler's events and the node's idle capacity together, in the order of time, as far
// as both are complete.
func (n *nodeJudge) catchUp() {
	n.rounds = n.judge.rounds.Load()
	complete := time.Duration(n.judge.complete.Load())
	n.inboxMu.Lock()
	events := n.inbox
	n.inbox, n.spare = n.spare[:0], events
	n.inboxMu.Unlock()
	for i := range events {
		e := &events[i]
		n.check.Scheduler(e)
		switch e.Kind {
		case history.Held, history.Forgot:
			n.seen.stepsBefore(e.At + 1)
			n.seen.held(e)
		case history.Settled:
			n.reported(e.ID, e.At)
		default:
		}
	}
	n.seen.stepsBefore(complete)
}

func (n *nodeJudge) reported(id container.ID, at time.Duration) {
	if i := n.find(id); i >= 0 {
		n.running[i].reported = true
	}
	k, ok := n.killed[id]
	if delete(n.killed, id); ok && at >= k.signalled && at < k.silenced {
		n.observe(killSeen, at, at-min(at, k.gone))
		n.observe(killSeenFromSignal, at, at-k.signalled)
	}
}

func (n *nodeJudge) finish(end time.Duration) *check.Findings {
	n.catchUp()
	n.seen.finish(end)
	found := n.check.Finish(end)
	n.moveTo(end)
	n.settleKills(history.Forever, math.MaxInt64)
	for id := range n.killed {
		n.reported(id, end)
	}
	for i := range n.running {
		c := &n.running[i]
		n.count(running, history.Forever, 1)
		c.pause(false, n.pace)
		n.account(c, end, time.Duration((n.pace-c.pace-c.missed)*c.use.CPU.Cores()*float64(history.StepLength)), usefulWork)
	}
	n.handInPeriod()
	n.handInPoint()
	return found
}
