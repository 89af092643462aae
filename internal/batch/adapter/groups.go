package adapter

import (
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/utils/lru"

	"sublet.example/sublet/internal/batch/gang"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/mono"
)

// groupState only moves forward, until no member has room any more or, once it has started, none is admitted.
type groupState uint8

const (
	resting   groupState = iota // Its members are out of line.
	gathering                   // They are in line, and those with an offer keep their gates.
	released                    // Enough have had an offer, so their gates are lifted. None is bound yet.
	started                     // Enough were admitted. From here on each member is like any pod.
)

// group is pods that start together. Nothing keeps it whole afterwards, since a service may want any node back.
type group struct {
	key      string
	number   int // Rises with each new group.
	size     int
	priority int32
	members  []*pod // Those that are neither finished nor being deleted, oldest first.
	state    groupState
	since    mono.Time // When it last advanced.
	wholeAt  mono.Time // Since when enough members have been admitted. Zero if too few are.
	fittedAt mono.Time // When it was last seen to fit an empty pool.
	dirty    bool
	hint     hint
	until    mono.Time // The end of a rest.

	grewAt, askJobsAt mono.Time // See peers.go.
}

type groups struct {
	byKey    map[string]*group
	dirty    []*group
	made     int
	finished *lru.Cache           // The *peers of each origin.
	toStore  map[origin]mono.Time // When each last had a pod. See storedpeers.go.
	turn     gang.Turn[group]
}

func newGroups() groups {
	return groups{byKey: map[string]*group{}, finished: lru.New(maxOrigins), toStore: map[origin]mono.Time{}}
}

func groupKey(namespace, name string) string { return namespace + "/" + name }

func (s *groups) join(now mono.Time, p *pod) {
	l := p.lent
	if l.Lent == nil || l.GroupSize < 2 {
		return
	}
	key := groupKey(l.namespace, l.Group)
	if s.byKey[key] == nil {
		s.made++
		s.byKey[key] = &group{key: key, number: s.made, priority: l.Spec.Priority}
	}
	l.group = s.byKey[key]
	s.dropPredecessors(p)
	l.group.size, l.group.members = max(l.group.size, l.GroupSize), append(l.group.members, p)
	l.group.grewAt = now
	s.touch(l.group)
}

// dropPredecessors takes out the members whose Job was deleted, as a new pod's Job has its name. Their own deletion comes later.
func (s *groups) dropPredecessors(p *pod) {
	own := p.lent.controller
	if own.job == "" || p.lent.boundTo != "" {
		return
	}
	for _, m := range slices.Clone(p.lent.group.members) {
		if other := m.lent.controller; m.bound && other.job == own.job && other.uid != own.uid {
			s.leave(m)
		}
	}
}

// sayIfAwaitingPeers is for a pod whose node is about to be asked.
func (p *pod) sayIfAwaitingPeers() {
	spec := p.lent.Spec // An earlier request may still hold the old one.
	if g := p.lent.group; g != nil && g.state != started {
		spec.Labels = labels.Merge(spec.Labels, labels.Set{lentpod.AwaitsPeersLabel: "true"})
	}
	p.spec = &spec
}

func (s *groups) leave(p *pod) {
	if g := p.lent.group; g != nil {
		g.members, p.lent.group = slices.DeleteFunc(g.members, func(m *pod) bool { return m == p }), nil
		s.touch(g)
	}
}

func (s *groups) touch(g *group) {
	if !g.dirty {
		g.dirty, s.dirty = true, append(s.dirty, g)
	}
}

func (s *groups) touchThatOf(p *pod) {
	if p.lent != nil && p.lent.group != nil {
		s.touch(p.lent.group)
	}
}

func (s *groups) touchAll() {
	for _, g := range s.byKey {
		if g.state < released {
			s.touch(g)
		}
	}
}

// tendGroups comes after placement, which has given each gathering group what there is.
func (c *core) tendGroups(now mono.Time) {
	dirty := c.groups.dirty
	c.groups.dirty = nil
	slices.SortFunc(dirty, func(a, b *group) int { return a.number - b.number })
	for _, g := range dirty {
		g.dirty = false
		c.tendGroup(now, g)
		c.wakeFollowers(g)
		if g.state != gathering {
			c.groups.turn.Release(g)
		}
		if len(g.members) == 0 {
			delete(c.groups.byKey, g.key)
		}
	}
}

// census counts a group's members.
type census struct{ eligible, placed, admitted, bound int }

func (g *group) census() (n census) {
	add := func(count *int, holds bool) {
		if holds {
			*count++
		}
	}
	for _, p := range g.members {
		add(&n.eligible, p.eligible())
		add(&n.placed, p.stage == offered || p.stage.live())
		add(&n.admitted, p.stage == running)
		add(&n.bound, p.bound)
	}
	return n
}

func (c *core) tendGroup(now mono.Time, g *group) {
	for _, p := range g.members {
		if p.stage == offered && p.turn.held && !c.lines.canKeep(p.turn.node) {
			c.requeue(now, p, errOfferEnded)
		}
	}
	n, quorum := g.census(), c.groups.quorum(now, g)
	c.askJobs(now, g)
	c.hintGroup(now, g, n.eligible, quorum)
	if n.admitted < quorum {
		g.wholeAt = 0
	} else if g.wholeAt == 0 {
		g.wholeAt = now
	}
	switch {
	case n.bound > 0 || n.admitted >= quorum && g.filtered() >= quorum:
		c.advance(now, g, started)
	case g.state == started && n.admitted == 0:
		c.rest(now, g, 0)
	case n.placed >= quorum:
		c.advance(now, g, released)
	case g.state >= released && n.placed > 0:
	case g.state >= released, g.state == gathering && n.eligible < quorum:
		c.rest(now, g, 0)
	case g.state == resting && n.eligible >= quorum && g.until <= now:
		if g.until = now.Add(remarkAfter); c.couldFit(g, quorum) {
			g.fittedAt = now
			c.advance(now, g, gathering)
		}
	case g.state == gathering && n.placed > 0:
		c.hoard(now, g, n.placed, quorum)
	}
}

// filtered counts the admitted members whose nodes still suited them when the group became whole.
func (g *group) filtered() (count int) {
	for _, p := range g.members {
		if p.stage == running && p.lent.filteredFor(g.wholeAt) {
			count++
		}
	}
	return count
}

func (c *core) advance(now mono.Time, g *group, to groupState) {
	if g.state >= to {
		return
	}
	g.state, g.since = to, now
	for _, p := range g.members {
		if p.stage == offered && p.turn.held && to >= released {
			p.turn.held, p.turn.until = false, now.Add(offerLife)
			c.account(p)
		}
		c.enqueue(p)
		c.touch(p.uid)
	}
}

func (c *core) rest(now mono.Time, g *group, pause time.Duration) {
	g.state, g.until = resting, now.Add(pause)
	for _, p := range g.members {
		c.unqueue(now, p)
	}
}

// hoard decides whether a group that has a part of its room may keep that.
func (c *core) hoard(now mono.Time, g *group, placed, quorum int) {
	const dip = 30 * time.Second // A pool that is too small for longer has shrunk.
	turn := &c.groups.turn
	if other := turn.Holder(); other != nil && other.priority < g.priority {
		turn.Release(other)
		if other.state == gathering {
			c.rest(now, other, remarkAfter)
		}
	}
	switch {
	case !turn.Take(now, g, placed):
		c.rest(now, g, remarkAfter)
	case turn.Stalled(now) >= gang.Patience:
		c.rest(now, g, gang.Rest)
	case now.Sub(g.fittedAt) < remarkAfter:
	case c.couldFit(g, quorum):
		g.fittedAt = now
	case now.Sub(g.fittedAt) >= dip:
		c.rest(now, g, remarkAfter)
	}
}

// couldFit reports whether a group might start if the pool were empty, going by its smallest member. One that can't must keep no room.
func (c *core) couldFit(g *group, quorum int) bool {
	first := g.members[0].lent
	least := first.Spec.Request
	for _, p := range g.members {
		least = least.Min(p.lent.Spec.Request)
	}
	if !c.teams.roster.Terms(first.Spec.Team).Quota.Admits(least.Scale(float64(quorum))) {
		return false
	}
	copies := 0
	for _, n := range c.lines.nodes {
		if n != nil && n.Grant.TakesPods {
			copies += min(int(n.Grant.Target.CPU/least.CPU), int(n.Grant.Target.Memory/least.Memory))
		}
	}
	return copies >= quorum
}
