package queue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/gang"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// MaxGroup bounds the tasks of a job that start together.
	MaxGroup = 1024
	// mendWithin is how long a group that has started may lack a member.
	mendWithin = time.Minute
	// A group that is stopped within earlyStop of its start, time after time, rests for twice as long each time, up to longestRest.
	earlyStop, longestRest = 10 * time.Minute, time.Hour
	// pressAfter is how long the group that keeps room may gain none, before its team goes ahead of all others.
	// A group that needs more than its team's share would otherwise never start.
	pressAfter = time.Minute
	// mostDoublings bounds a group's patience, which doubles each time that it runs out. Among long tasks, room comes seldom.
	mostDoublings = 8
	// vainRest is how many times its patience a group rests, if that ran out for no known reason.
	vainRest = 4
)

// groupState is not stored. A new leader finds it from which members have containers.
type groupState uint8

const (
	gathering groupState = iota // Its members are in line, and room is reserved for those that placement has chosen.
	resting                     // They are out of line for a while.
	started                     // All were sent to their nodes. One that loses its container is placed by itself.
	stopping                    // That took too long. Those with no container are out of line until none has one.
)

// group is a job whose unfinished tasks start together.
type group struct {
	job     *job
	state   groupState
	inPhase [phases]int
	offers  []pick // The room that is reserved. Their specs are held.
	series  placement.Series
	// until is the end of a rest, or of the time for a member to come back. It is zero while a started group is whole.
	until      mono.Time
	yielded    bool      // It rests only because another has the turn.
	hopefulAt  mono.Time // While it keeps room: when it last gained some, or the pool could have held it.
	givenUp    uint8     // How often it has run out of patience.
	launchedAt mono.Time
	nextRest   time.Duration // See backOff.
	// blockers is the containers that outlasted its patience. Some may never end, so it keeps no room that it needs theirs for.
	blockers map[*task]container.ID
	dirty    bool
	// unexplained is set while a member that was stopped with no reason is yet to be cancelled.
	unexplained bool
	blame
}

type groups struct {
	allGroups   []*group // Oldest first.
	dirtyGroups []*group
	sweptAt     mono.Time
	turn        gang.Turn[group]
	pressing    string // The team of the turn's holder, after pressAfter.
}

// parked reports whether a group, which may be nil, keeps its queued members out of line.
func (g *group) parked() bool { return g != nil && (g.state == resting || g.state == stopping) }

func (g *group) withContainer() int { return g.inPhase[starting] + g.inPhase[running] }

func (g *group) queued() (members int) {
	for p := held; p <= loading; p++ {
		members += g.inPhase[p]
	}
	return members
}

func (c *Core) touchGroup(g *group) {
	if !g.dirty {
		g.dirty, c.dirtyGroups = true, append(c.dirtyGroups, g)
	}
}

// countMember is setPhase's part for a task of a group.
func (c *Core) countMember(g *group, from, to phase) {
	g.inPhase[from]--
	g.inPhase[to]++
	if c.session != nil { // A session starts with a sweep.
		c.touchGroup(g)
	}
}

// sweepGroups has each group looked at once a second, for what depends on the time.
func (c *Core) sweepGroups(now mono.Time) {
	if now.Sub(c.sweptAt) < time.Second {
		return
	}
	c.sweptAt = now
	for _, g := range c.allGroups {
		c.touchGroup(g)
	}
}

// tendGroups looks at those that have changed, and returns how many members it may have moved.
func (c *Core) tendGroups(now mono.Time) (members int) {
	dirty := c.dirtyGroups
	c.dirtyGroups = nil
	for _, g := range dirty {
		members += 1 + g.queued()
		c.tendGroup(now, g)
		g.dirty = false
	}
	return members
}

func (c *Core) tendGroup(now mono.Time, g *group) {
	switch {
	case g.unexplained && (g.state != stopping || g.withContainer() == 0):
		c.cancelUnexplained(now, g)
	case g.withContainer() > 0:
		c.mend(now, g)
	case g.undecided > 0:
		c.failGroup(now, g)
	case g.state == resting && now < g.until:
	case g.state == stopping:
		c.rest(now, g, g.backOff(now))
	case g.queued() == 0 || g.job.held || g.inPhase[backingOff] > 0:
		c.rest(now, g, 0)
	case g.state == gathering:
		c.gather(now, g)
	case g.state == resting && !c.couldFit(g):
		g.until = now.Add(lookAgain)
	default:
		c.setGroupState(g, gathering)
	}
}

// backOff returns the rest of a group that was stopped. One that nodes take and then can't hold would otherwise waste their room for ever.
func (g *group) backOff(now mono.Time) time.Duration {
	if now.Sub(g.launchedAt) > earlyStop {
		g.nextRest = 0
	}
	rest := g.nextRest
	g.nextRest = min(max(gang.Rest, 2*rest), longestRest)
	return rest
}

// setGroupState takes the queued members out of line, or puts them in it, to match.
func (c *Core) setGroupState(g *group, state groupState) {
	wasParked := g.parked()
	g.state, g.until, g.yielded = state, 0, false
	if g.parked() != wasParked {
		c.eachTaskOf(g.job, func(t *task) {
			if t.phase == ready || t.phase == capped {
				c.enqueue(t, c.placer.Return)
			}
		})
	}
	if state != gathering && c.turn.Holder() == g {
		c.endTurn()
	}
}

// endTurn puts the groups that waited for the turn back in line. Placement then decides, by team and rank, which has the next.
func (c *Core) endTurn() {
	c.turn.Release(c.turn.Holder())
	if team := c.pressing; team != "" {
		c.pressing = ""
		c.setTerms(team)
	}
	for _, g := range c.allGroups {
		if g.yielded {
			c.setGroupState(g, gathering)
		}
	}
}

func (c *Core) rest(now mono.Time, g *group, pause time.Duration) {
	c.setGroupState(g, resting)
	g.until = now.Add(pause)
	c.dropOffers(now, g, func(pick) bool { return true })
}

// gather starts a group that has all of its room, and decides whether one that has a part may keep that.
func (c *Core) gather(now mono.Time, g *group) {
	c.dropOffers(now, g, func(p pick) bool {
		node := c.session.Nodes()[p.node]
		return p.phase != loading || !c.reserved[p.node].Fits(node.Free()) || !p.constraint().Allows(node) || c.meetsWindow(p.task, node, p.request) ||
			c.placer.KeptForMore(p.node, p.shape, g.rank(), node.Grant.Target.Beyond(c.reserved[p.node])) // Each would wait for the other.
	})
	switch holder := c.turn.Holder(); {
	case len(g.offers) == g.queued():
		c.launch(now, g)
	case holder == g:
		c.keepRoom(now, g)
	case len(g.offers) == 0:
	case !c.couldFit(g):
		c.rest(now, g, lookAgain)
	case holder != nil && !g.outranks(holder):
		c.yield(now, g)
	case holder != nil:
		c.yield(now, holder)
		c.keepRoom(now, g)
	default:
		c.keepRoom(now, g)
	}
}

func (g *group) outranks(other *group) bool {
	return g.job.team == other.job.team && g.rank() > other.rank()
}

func (g *group) rank() placement.Rank { return placement.RankOf(g.job.load.shape.Priority, g.job.due) }

func (c *Core) yield(now mono.Time, g *group) {
	c.rest(now, g, lookAgain)
	g.yielded = true
}

func (c *Core) keepRoom(now mono.Time, g *group) {
	c.turn.Take(now, g, len(g.offers))
	stalled := c.turn.Stalled(now)
	if stalled == 0 || c.couldFit(g) {
		g.hopefulAt = now
	}
	switch {
	case now.Sub(g.hopefulAt) >= lookAgain: // The pool has shrunk, as when a node is cut off, and not just for a moment.
		c.rest(now, g, lookAgain)
	case c.deadlocksQuota(g):
		c.rest(now, g, lookAgain)
	case stalled >= gang.Patience<<g.givenUp:
		c.rest(now, g, gang.Rest)
		c.noteBlockers(g)
		if c.couldFit(g) { // Nothing explains its failure, so the next try may idle as much room in vain.
			g.until = now.Add(vainRest * stalled)
		}
		g.givenUp = min(g.givenUp+1, mostDoublings)
	case stalled >= pressAfter && c.pressing == "":
		c.pressing = g.job.teamName()
		c.setTerms(c.pressing)
	}
}

// deadlocksQuota reports whether the quota has room for a member, which yet waits behind a task that it has no room for.
// The group can gain nothing until that has started, and may be keeping what that lacks.
func (c *Core) deadlocksQuota(g *group) bool {
	var largest *task
	c.eachTaskOf(g.job, func(t *task) {
		if t.phase == ready && (largest == nil || t.shape.Request.Memory > largest.shape.Request.Memory) {
			largest = t
		}
	})
	return largest != nil && c.placer.AwaitsQuota(g.job.team) &&
		c.byName.Terms(g.job.teamName()).Quota.Admits(c.placer.Used(g.job.team).Add(largest.shape.Request))
}

// makeWay is for a task that the pool's total has no room for, and so holds up all behind it. A group of its own team that is
// behind it gives up what it keeps. That of another team goes ahead after pressAfter.
func (c *Core) makeWay(now mono.Time, t *task) {
	g := c.turn.Holder()
	if g != nil && g.job.team == t.job.team && cmp.Or(cmp.Compare(placement.RankOf(t.shape.Priority, t.job.due), g.rank()), cmp.Compare(g.job.ID, t.job.ID)) > 0 {
		c.rest(now, g, lookAgain)
	}
}

func (c *Core) noteBlockers(g *group) {
	g.blockers = map[*task]container.ID{}
	for t := range c.tasks.values() {
		if t.phase == running {
			g.blockers[t] = t.Container
		}
	}
}

// blocked returns what the group's blockers still hold, by node.
func (g *group) blocked() map[string]grant.Resources {
	maps.DeleteFunc(g.blockers, func(t *task, id container.ID) bool { return t.phase != running || t.Container != id })
	held := map[string]grant.Resources{}
	for t := range g.blockers {
		held[t.Node] = held[t.Node].Add(t.shape.Request)
	}
	return held
}

// couldFit reports whether a group might start if the pool were empty but for its blockers. One that can't must keep no room.
func (c *Core) couldFit(g *group) bool {
	return c.fitsQuota(g) && c.fitsTotal(g) && c.lentFor(g) >= g.queued()
}

// requestsOf is for the queued members. They differ once some have been given more memory.
func (c *Core) requestsOf(g *group) (sum, least grant.Resources) {
	least = g.job.load.shape.Request
	c.eachTaskOf(g.job, func(t *task) {
		if t.phase.queued() {
			sum, least = sum.Add(t.shape.Request), least.Min(t.shape.Request)
		}
	})
	return sum, least
}

func (c *Core) fitsQuota(g *group) bool {
	sum, _ := c.requestsOf(g)
	return c.byName.Terms(g.job.teamName()).Quota.Admits(sum)
}

func (c *Core) fitsTotal(g *group) bool {
	sum, _ := c.requestsOf(g)
	beyondRunning := sum.Add(c.picked)
	for _, team := range c.numbers {
		beyondRunning = beyondRunning.Sub(c.placer.Used(team))
	}
	return c.session.Admits(beyondRunning)
}

// lentFor counts the members that the nodes lend enough for. It stops once that is all.
func (c *Core) lentFor(g *group) int {
	sum, least := c.requestsOf(g)
	all, blocked, longest := int64(g.queued()), g.blocked(), c.heeded(g.job, g.job.load.deadline, 0)
	var members int64
	var lent grant.Resources
	for _, n := range c.session.Nodes() {
		if members >= all && sum.Fits(lent) {
			break
		}
		if n.Grant.Labels.Include(g.job.load.selector) && (g.job.refusers == nil || !g.job.refusers.Has(n)) {
			room := n.Grant.Target.Beyond(blocked[n.Grant.Node])
			if w := c.windowAgainst(n, runClass{room, longest}, grant.Resources{}); w != nil {
				room = room.Min(w.Cap.Over(&n.Grant))
			}
			members, lent = members+placement.WholeCopies(room, least), lent.Add(room)
		}
	}
	return int(min(members, placement.WholeCopies(lent.Min(sum).Scale(float64(all)), sum)))
}

// offer reserves room for a member.
func (c *Core) offer(now mono.Time, t *task, node *session.Node) {
	p := pick{t, node.Index, t.shape.Request}
	t.job.group.offers = append(t.job.group.offers, p)
	c.reserve(p)
	c.touchGroup(t.job.group)
	c.Changed(now, node)
}

// takeOffers gives up the reservations that pass a test, one after another, and returns them.
func (c *Core) takeOffers(now mono.Time, g *group, which func(pick) bool) (taken []pick) {
	g.offers = slices.DeleteFunc(g.offers, func(p pick) bool {
		if !which(p) {
			return false
		}
		c.unreserve(p)
		c.Changed(now, c.session.Nodes()[p.node])
		taken = append(taken, p)
		return true
	})
	return taken
}

func (c *Core) dropOffers(now mono.Time, g *group, which func(pick) bool) {
	c.putBackAll(c.takeOffers(now, g, which))
}

// launch sends all the members to their nodes in one step.
func (c *Core) launch(now mono.Time, g *group) {
	if c.paused {
		return
	}
	c.setGroupState(g, started)
	g.blockers, g.lost, g.launchedAt = nil, nil, now
	for _, p := range c.takeOffers(now, g, func(pick) bool { return true }) {
		if p.phase == loading { // Unless an earlier member has failed to start.
			c.ask(now, p.task, c.specToRun(p.task), c.session.Nodes()[p.node])
		}
	}
}

// mend is for a group of which some members have containers.
func (c *Core) mend(now mono.Time, g *group) {
	if g.state < started { // An earlier leader started it.
		c.setGroupState(g, started)
		c.dropOffers(now, g, func(pick) bool { return true })
	}
	switch {
	case g.state == stopping:
	case g.undecided > 0:
		c.stopGroup(g)
	case g.queued() == 0 && g.inPhase[starting] == 0:
		g.until = 0
	case g.queued() == 0:
	case g.until == 0:
		g.until = now.Add(mendWithin)
	case g.until <= now:
		c.stopGroup(g)
	}
}

func (c *Core) stopGroup(g *group) {
	c.setGroupState(g, stopping)
	c.eachTaskOf(g.job, func(t *task) {
		if t.phase == starting || t.phase == running {
			c.stop(t, t.Container)
		}
	})
}

// adoptMember goes on with what an earlier leader had begun, or may have known.
func (c *Core) adoptMember(now mono.Time, t *task, r *container.Record) {
	g := t.job.group
	if t.wasKilled() && c.wall(now).sub(t.Started) < mendWithin {
		g.noteKill(now, t)
	}
	g.unexplained = g.unexplained || r.Stopping && r.StopReason == 0 && !t.cancelling
	switch {
	case g.state == stopping:
		c.stop(t, r.ID)
	case r.Stopping && !t.cancelling:
		c.stopGroup(g)
	}
}

// leaveGroups is for the end of a session, after which nothing is reserved.
func (c *Core) leaveGroups() {
	for _, g := range slices.Concat(c.allGroups, c.dirtyGroups) {
		c.putBackAll(g.offers)
		g.offers = nil
	}
	c.endTurn()
	c.sweptAt = 0
}

// explainGroup says why a member waits for the others.
func (c *Core) explainGroup(now mono.Time, t *task) (pb.WaitReason, string) {
	g := t.job.group
	var reason pb.WaitReason
	var why string
	switch holder := c.turn.Holder(); {
	case g.undecided > 0:
		why = "one has exited with an error, so the others are being stopped; all run again if one of those turns out to have been killed"
	case g.state == stopping:
		why = fmt.Sprintf("one has had no container for %v, or keeps losing it, so the others are being stopped first", mendWithin)
	case g.inPhase[backingOff] > 0:
		why = fmt.Sprintf("%d of them are backing off", g.inPhase[backingOff])
	case !c.fitsQuota(g):
		reason = pb.WaitReason_WAIT_REASON_OVER_QUOTA
		why = fmt.Sprintf("team %s's whole quota is %s", t.job.teamName(), quotaText(c.byName.Terms(t.job.teamName()).Quota))
	case !c.fitsTotal(g):
		reason, why = pb.WaitReason_WAIT_REASON_OVER_QUOTA, "they request more than the total that the pool's policy allows"
	case !c.couldFit(g) && len(g.blockers) > 0:
		why = fmt.Sprintf("they keep no room until more of the %d tasks that outlasted their last wait have ended", len(g.blockers))
	case !c.couldFit(g):
		reason, why = pb.WaitReason_WAIT_REASON_FITS_NO_NODE, fmt.Sprintf("the whole pool lends enough for only %d", c.lentFor(g))
		if len(c.announced) > 0 {
			why += fmt.Sprintf(", within its caps: %v", c.announced[0])
		}
	case holder != nil && holder != g:
		why = "another group is gathering room, so this one starts only if it finds all of its own at once, or in its turn"
	case g.state == resting:
		why = fmt.Sprintf("they try to gather room again in %v", max(0, g.until.Sub(now)).Round(time.Second))
	default:
		why = fmt.Sprintf("room is kept for %d so far; other tasks hold the rest", len(g.offers))
	}
	return cmp.Or(reason, pb.WaitReason_WAIT_REASON_GROUP), fmt.Sprintf("its job's %d tasks start together, and %s", g.queued()+g.withContainer(), why)
}
