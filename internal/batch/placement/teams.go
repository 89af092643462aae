package placement

import (
	"cmp"
	"math"
	"slices"

	"sublet.example/sublet/grant"
)

// fairMargin is how near two teams' levels may be for neither to claim nodes from the other. Levels cross at nearly
// every start and end, and a claim leaves room idle.
const fairMargin = 0.98

// settleSteps is over how many seconds a team's lead on the others builds up.
const settleSteps = 10

// Team numbers a team, densely from zero. Each has a line of its own, and room goes to the team at the lowest level
// that can use it. This is weighted dominant resource fairness. Nothing that runs is stopped for it.
type Team int32

// Terms is what a team is entitled to.
type Terms struct {
	Weight float64 // Above zero.
	Quota  grant.Total
	First  bool // It goes ahead of every other team, whatever its share.
}

type team struct {
	Terms
	line
	used        grant.Resources // See [Placer.Use].
	claimed     grant.Resources // The requests that nodes are kept for.
	claimedUpTo Rank            // The highest of those.
	level       float64         // Of used and claimed, with lead.
	// lead is by how many tasks it has lately been above the others, up to one either way. In a small pool no whole numbers
	// of tasks match the weights, and this makes the teams take turns with the odd one.
	lead   float64
	newest grant.Resources // The task that it started last.
	inTurn bool            // It is in Placer.turns.
	recent float64         // See [Placer.RecentUse].
	favour float64         // It scales the weight. See setFavours.
	// placeable says of the requests at the front of its line whether a node lends that much. It is asked again each second.
	placeable map[want]bool
}

// want is what a lane asks of a node.
type want struct {
	request grant.Resources
	Constraint
}

func (p *Placer[T]) team(id Team) *team {
	for len(p.teams) <= int(id) {
		p.teams = append(p.teams, &team{Terms: Terms{Weight: 1}, favour: 1, line: line{lanes: map[laneKey]*lane{}}, placeable: map[want]bool{}})
	}
	return p.teams[id]
}

// SetTerms changes a team's terms. At first it has a weight of 1, and no quota.
func (p *Placer[T]) SetTerms(id Team, terms Terms) {
	t := p.team(id)
	if t.Terms == terms {
		return
	}
	t.Terms = terms
	p.rank(t)
	for _, n := range p.nodes {
		p.offer(n)
	}
}

// Use changes what a team's tasks hold. A caller with teams adds each request that [Placer.Next] gives it, and takes
// it off when that room is given up.
func (p *Placer[T]) Use(id Team, change grant.Resources) {
	t := p.team(id)
	if t.used = t.used.Add(change); change.CPU > 0 || change.Memory > 0 {
		t.newest = change
	}
	p.rank(t)
	if t.Quota != (grant.Total{}) && change.CPU <= 0 {
		p.freshenAll(t)
	}
}

// freshenAll is for a team that may start more. The nodes that have room won't grow again, so its lanes must look for them.
func (p *Placer[T]) freshenAll(t *team) {
	for i := range t.order {
		p.freshen(t.order[i].lane)
	}
	if l := t.behind.firstIn(p.allowance(t), nil); l != nil {
		p.freshen(l)
	}
}

// Used returns the sum of the changes that a team was given.
func (p *Placer[T]) Used(id Team) grant.Resources { return p.team(id).used }

// InLine returns how many of a team's tasks are in line.
func (p *Placer[T]) InLine(id Team) int { return p.team(id).tasks }

// Allows reports whether its team's quota lets a task start now.
func (p *Placer[T]) Allows(task T, shape Shape) bool { return p.allows(p.keyOf(task, shape)) }

// KeptForMore reports whether a node is kept for another request of a task's team, which the task can't pass, and which needs more than some room.
func (p *Placer[T]) KeptForMore(node int, shape Shape, rank Rank, room grant.Resources) bool {
	l := p.nodes[node].claim
	return l != nil && l.Team == shape.Team && l.rank >= rank && l.Request != shape.Request && !l.Request.Fits(room)
}

// AwaitsQuota reports whether its quota lets a team start nothing now.
func (p *Placer[T]) AwaitsQuota(id Team) bool { return p.allowance(p.team(id)).IsZero() }

func (p *Placer[T]) allows(key laneKey) bool {
	t := p.team(key.Team)
	allowed := p.allowance(t)
	return key.Request.Fits(t.unclaimed(allowed)) || key.Request.Fits(allowed) && t.overrides(t.lanes[key])
}

// unclaimed returns the part of an allowance that is not kept, as their nodes are, for the tasks that have claims.
func (t *team) unclaimed(allowed grant.Resources) grant.Resources { return allowed.Beyond(t.claimed) }

// overrides reports whether a lane, which may be nil, may use that part too.
func (t *team) overrides(l *lane) bool {
	return l != nil && (l.claims > 0 || l.rank > t.claimedUpTo)
}

// allowance returns how much a team may start now. While the first task in its line that could ever start waits for the
// quota, that is nothing, or small tasks would keep the quota full for ever.
func (p *Placer[T]) allowance(t *team) grant.Resources {
	all := grant.Resources{CPU: math.MaxInt64, Memory: math.MaxInt64}
	if t.Quota == (grant.Total{}) {
		return all
	}
	quota := t.Quota.Limit(all)
	left := quota.Beyond(t.used)
	for i := range t.order {
		if request := t.order[i].request; request.Fits(quota) && p.isPlaceable(t, &t.order[i]) {
			if request.Fits(left) {
				break
			}
			return grant.Resources{}
		}
	}
	return left
}

func (p *Placer[T]) isPlaceable(t *team, at *place) bool {
	key := want{at.request, at.lane.Constraint}
	placeable, known := t.placeable[key]
	if !known {
		placeable = slices.ContainsFunc(p.nodes, func(n *node) bool { return at.fits(n.Target, n) })
		t.placeable[key] = placeable
	}
	return placeable
}

// shareOf returns the larger of the shares of the pool's CPU and memory that some use is.
func (p *Placer[T]) shareOf(use grant.Resources) float64 {
	return max(float64(use.CPU)/float64(max(1, p.pool.CPU)), float64(use.Memory)/float64(max(1, p.pool.Memory)))
}

// levelAt returns the share that some use is, over the team's weight.
func (p *Placer[T]) levelAt(t *team, use grant.Resources) float64 {
	return p.shareOf(use) / (t.Weight * t.favour)
}

// measurePool sets what shares are parts of, and puts every level on that one scale. A node that is overcommitted lends
// nothing more while its tasks run on, so the pool is never less than what those hold.
func (p *Placer[T]) measurePool() {
	var used grant.Resources
	for _, t := range p.teams {
		used = used.Add(t.used)
	}
	p.pool = p.lent.Max(used)
	p.outgrown = p.pool.Scale(1 / fairMargin)
	p.relevelAll()
}

func (p *Placer[T]) relevelAll() {
	for _, t := range p.turns {
		p.relevel(t)
	}
	slices.SortStableFunc(p.turns, func(a, b *team) int { return cmp.Compare(a.level, b.level) })
}

// rank moves a team to its place in the turns. It goes behind its equals, so that they alternate.
func (p *Placer[T]) rank(t *team) {
	if !t.inTurn {
		return
	}
	p.turns = slices.DeleteFunc(p.turns, func(o *team) bool { return o == t })
	if t.inTurn = t.tasks > 0; !t.inTurn {
		t.lead = 0
		return
	}
	p.relevel(t)
	at := len(p.turns)
	for at > 0 && p.turns[at-1].level > t.level {
		at--
	}
	p.turns = slices.Insert(p.turns, at, t)
}

// relevel leaves a team that holds nothing ahead of every one that does.
func (p *Placer[T]) relevel(t *team) {
	switch {
	case t.First:
		t.level = math.Inf(-1)
	case t.used.IsZero():
		t.level = -math.MaxFloat64
	default:
		t.level = p.levelAt(t, t.used.Add(t.claimed)) + t.lead*p.levelAt(t, t.newest.Min(t.used))
	}
}

// tendTurns is for once a second.
func (p *Placer[T]) tendTurns() {
	p.setFavours()
	var mean float64
	for _, t := range p.turns {
		mean += p.levelAt(t, t.used) / float64(len(p.turns))
		before := p.allowance(t)
		if clear(t.placeable); p.allowance(t) != before {
			p.freshenAll(t)
		}
	}
	for _, t := range p.turns {
		if task := p.levelAt(t, t.newest); task > 0 {
			t.lead = min(max(t.lead+(p.levelAt(t, t.used)-mean)/task/settleSteps, -1), 1)
		}
	}
	p.relevelAll()
}

// shortfall returns how many more of a request a team could have and still be well below another team.
func (p *Placer[T]) shortfall(t *team, request grant.Resources, other *team) float64 {
	switch {
	case other.First:
		return 0
	case t.First:
		return float64(t.tasks)
	case t.used.IsZero() && t.claimed.IsZero() && !other.used.IsZero():
		return 1 // Its first task.
	}
	gap := fairMargin*p.levelAt(other, other.used) - p.levelAt(t, t.used.Add(t.claimed))
	return math.Round(gap / p.levelAt(t, request))
}

// owedByTeam returns a lane that should claim a node because its team is well below that of the lane next, or nil.
// Without it, small tasks would take each hole before it is large enough for another team's.
func (p *Placer[T]) owedByTeam(n *node, next *lane) *lane {
	for _, t := range p.turns {
		if t == next.team {
			break
		}
		l := t.firstIn(n.Target.Min(t.unclaimed(p.allowance(t))), n)
		if l == nil || l.claims == l.tasks {
			continue
		}
		short, near := p.shortfall(t, l.Request, next.team), min(1, copies(n.Free, l.Request))
		if short < 1 {
			continue
		}
		// The further behind a team is, the less it waits for nodes that are near to having room.
		choosy := choosiness * p.levelAt(t, t.used) / p.levelAt(next.team, next.team.used) / 2
		if float64(l.claims) < math.Pow(near, choosy)*(short+float64(l.claims)) {
			return l
		}
	}
	return nil
}

// firstIn returns the first lane in line that fits some room, on a node if that is not nil, or nil.
func (q *line) firstIn(room grant.Resources, on *node) *lane {
	for i := range q.order {
		if q.order[i].fits(room, on) {
			return q.order[i].lane
		}
	}
	return q.behind.firstIn(room, on)
}
