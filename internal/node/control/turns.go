//go:build linux

package control

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// A container that is mostLag seconds at full speed behind the others, and trying to run, has those ahead sit out.
	mostLag = 0.15
	// No more lead or lag is kept than this. A long lead would be paid back in a minute that it is no part of.
	leadBound, lagBound = 1.0, 5.0
	// ampleSpeed is well over the minimum share. Above it, uneven shares are left alone.
	ampleSpeed = 0.5
	// askEvery is how long the answer stands, to whether a container is trying to run.
	askEvery = 1500 * time.Millisecond
	// turnCost is the time between passes for each container, so that reading them takes a fixed share of a core.
	turnCost = 5 * time.Millisecond
	// enoughRunning is the cores that those in the running must be able to use, as a multiple of the quota.
	enoughRunning = 1.25
	// catchUpSpeed is the speed that a container may need, for the rest of some minute, before it counts as behind.
	catchUpSpeed = 0.45
	// mostThreads bounds the threads of one container that are counted as trying to run.
	mostThreads = 64
)

// turns shares batch's quota by request. Weights don't: when a throttled group has more threads than cores, recent
// kernels give each new period to the same few, and the rest get nothing for minutes.
type turns struct {
	at      mono.Time // Of the last pass.
	need    Need
	wanting []*Container // Reused.

	asking   offload.Call[map[*Container]int]
	censuses censuses // Only that call takes them.
}

// turn is one container's standing.
type turn struct {
	cpu     time.Duration // Its counter at the last pass.
	counted bool
	used    float64 // Core-seconds in that pass.
	threads int     // Those that were trying to run, when last asked.
	most    int     // The most of those, since it was last seen asleep.
	lead    float64 // Seconds at full speed, over the mean of those that want more.
	doubted bool
	askAt   mono.Time
	out     bool // It is to sit out.
	swollen bool // It waits for its file cache to go, which is no want of CPU.
	writer  bool // It is swollen with dirty pages.
	escaped bool // As such, it has dirtied more in spite of its quota.

	leastDirty grant.Bytes // Since it has been a writer.

	unwanted grant.MilliCPU // As in [host.Container].
	normalAt mono.Time      // Since when it has had the normal policy.
}

// Supply is the CPU that batch as a whole has.
type Supply struct {
	Cores     float64        // The node's.
	Busy      float64        // The share of them that everything but batch uses.
	Scarce    bool           // A container may be getting less than it wants.
	Weighted  bool           // Batch has a weight, in place of idle priority.
	Quota     grant.MilliCPU // Zero unless batch is using most of it.
	OwedSince mono.Time      // As in [host.Limits].
}

// perThread returns the cores that one thread can get: at idle priority, only the gaps of one.
func (s Supply) perThread() float64 {
	if s.Weighted {
		return 1
	}
	return 1 - s.Busy
}

// Need is what the containers that want more CPU need of batch as a whole.
type Need struct {
	Wanted float64 // The cores that they could use, within their requests.
	Behind bool    // One is on its way to less than a third of its request, over a minute.
	// Thinnest is the fewest threads for each core that it could use, of those that are behind.
	Thinnest float64
}

// TakeTurns counts what each container is denied, and evens out their speeds under a quota.
func (t *Table) TakeTurns(now mono.Time, supply Supply) Need {
	q := &t.turns
	span := now.Sub(q.at)
	if span < max(host.Step*3/4, turnCost*time.Duration(len(t.containers))) {
		return q.need
	}
	q.at, q.wanting, q.need = now, q.wanting[:0], Need{Thinnest: mostThreads}
	for _, c := range t.containers {
		c.standing.out = false
		switch paused := c.State().Paused; {
		case (!supply.Scarce || c.standing.swollen || c.pause.allowance.spent()) && !paused:
			c.standing.counted = false
		case !c.readTurn(now):
		case paused:
			c.denial.seen.add(now, span.Seconds())
		default:
			q.wanting = append(q.wanting, c)
		}
	}
	trying := q.ask(now, span, max(1, supply.Cores))
	q.wanting = slices.DeleteFunc(q.wanting, func(c *Container) bool { return !c.wantsMore(now, span, trying) })
	for _, c := range q.wanting {
		q.need.add(now, c, supply.OwedSince)
	}
	q.count(now, span.Seconds())
	if supply.Quota > 0 {
		q.deal(span.Seconds(), supply)
	}
	for _, c := range t.containers {
		c.heldUp.Store(c.State().Paused || c.standing.writer || slices.Contains(q.wanting, c))
		c.applyTurn(now, supply.Weighted)
	}
	t.saveDenials(now)
	return q.need
}

// fullSpeed is the cores of its request that the container has the threads to use.
func (c *Container) fullSpeed() float64 {
	if most := c.standing.most; most > 0 && most < mostThreads {
		return min(c.Request.CPU.Cores(), float64(most))
	}
	return c.Request.CPU.Cores()
}

func (n *Need) add(now mono.Time, c *Container, owedSince mono.Time) {
	n.Wanted += c.fullSpeed()
	if c.denial.neededSpeed(now, now.Sub(max(c.Started, owedSince))) > catchUpSpeed {
		n.Behind, n.Thinnest = true, min(n.Thinnest, float64(c.standing.threads)/c.fullSpeed())
	}
}

// applyTurn sets the normal policy again now and then, since a container that was starting may have undone it.
func (c *Container) applyTurn(now mono.Time, weighted bool) {
	s := &c.standing
	switch due := weighted && now.Sub(s.normalAt) >= askEvery; {
	case !due && (weighted || s.normalAt == 0), !c.hasGroup(), c.State().Phase >= host.Dying:
	default:
		if s.normalAt = 0; weighted {
			s.normalAt = now
		}
		c.weighted.Store(weighted)
		go c.keepPolicy()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state.Phase < host.Dying { // A victim's quota is its killer's.
		c.keepHeldLocked(c.pause.want || s.out, false)
	}
}

// LetGo ends every pause and every turn that a container is sitting out, for this process or for one that has died.
func (t *Table) LetGo() {
	for _, c := range t.containers {
		c.standing = turn{normalAt: c.standing.normalAt}
		c.hold(false)
	}
}

// count brings the leads up to date.
func (q *turns) count(now mono.Time, span float64) {
	var used, requested, lead float64
	for _, c := range q.wanting {
		cores := c.fullSpeed()
		used, requested, lead = used+c.standing.used, requested+cores, lead+cores*c.standing.lead
	}
	for _, c := range q.wanting {
		s, mean := &c.standing, used/requested
		had := s.used / c.fullSpeed()
		c.denial.seen.add(now, span-had)
		s.lead -= max(0, lead/requested) // Those that have left took their lags with them.
		gained := had - min(mean, ampleSpeed*span)
		if mean > ampleSpeed*span {
			gained = min(gained, max(0, -s.lead))
		}
		s.lead = min(max(s.lead+gained, -lagBound), leadBound)
	}
}

// deal keeps the hindmost running, and as many more as it takes to use the quota. The rest sit out.
func (q *turns) deal(span float64, supply Supply) {
	if !slices.ContainsFunc(q.wanting, func(c *Container) bool { return c.standing.lead < -mostLag }) {
		return
	}
	slices.SortStableFunc(q.wanting, func(a, b *Container) int { return cmp.Compare(a.standing.lead, b.standing.lead) })
	var running float64
	for _, c := range q.wanting {
		s := &c.standing
		s.out = running >= enoughRunning*supply.Quota.Cores() && s.lead > -mostLag
		running += max(s.used/span, supply.perThread()*max(float64(s.threads), min(1, c.Request.CPU.Cores())))
	}
}

// readTurn reads the container's counter, and reports whether it has run since the last pass.
func (c *Container) readTurn(now mono.Time) bool {
	s := &c.standing
	cpu, running := c.readCPU()
	counted := s.counted
	s.used, s.cpu, s.counted = (cpu - s.cpu).Seconds(), cpu, running
	if running {
		c.denial.read(now, cpu, c.fullSpeed())
	}
	return running && counted
}

// ask counts the threads that are trying to run, in those containers that got little and are due to be asked.
func (q *turns) ask(now mono.Time, span time.Duration, cores float64) map[*Container]int {
	var due []*Container
	for _, c := range q.wanting {
		s := &c.standing
		if s.most > 0 && s.used > float64(s.most)*span.Seconds()*1.1 { // It has more threads by now, or its counter was read late.
			s.most, s.askAt = 0, now
		}
		if now >= s.askAt && !c.ranAmply(span) {
			due = append(due, c)
		}
	}
	if len(due) == 0 && !q.asking.Outstanding() {
		return nil
	}
	trying, _ := q.asking.Try(cgroup.OpenWithin, func() map[*Container]int { // Until it comes, the last answers stand.
		return q.censuses.take(now, cores, due)
	})
	return trying
}

func (c *Container) ranAmply(span time.Duration) bool {
	return c.standing.used >= ampleSpeed*span.Seconds()*c.Request.CPU.Cores()
}

// wantsMore reports whether the container takes part in this pass. One that got little must show that it was trying to run.
func (c *Container) wantsMore(now mono.Time, span time.Duration, trying map[*Container]int) bool {
	s := &c.standing
	if c.ranAmply(span) {
		s.unwanted = 0
		return true
	}
	if threads, asked := trying[c]; asked {
		switch {
		case threads == noneYet: // The last answer is too old to count against it.
			return false
		case threads > 0:
			s.threads, s.most, s.askAt = threads, max(s.most, threads), now.Add(askEvery)
		case s.threads > 0 && !s.doubted: // It may only be between two pieces of work, so it is asked again.
			s.doubted = true
			return true
		default:
			s.threads, s.most, s.lead, s.askAt = 0, 0, 0, now.Add(askEvery)
		}
		s.doubted, s.unwanted = false, max(0, c.Request.CPU-grant.MilliCPU(s.threads)*grant.Core)
	}
	return s.threads > 0
}

func (c *Container) readCPU() (cpu time.Duration, running bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.meter == nil || c.state.Phase >= host.Dying {
		return 0, false
	}
	cpu, err := c.meter.CPU()
	return cpu, err == nil
}
