package adapter

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/podspec"
	"sublet.example/sublet/mono"
)

// A lent pod is run by the kubelet of a real Node. It passes through the same stages as any other, under the same rules:
//
//	queued    behind its scheduling gate, which costs Kubernetes nothing
//	offered   room is kept for it, its gate is lifted, and kube-scheduler applies Kubernetes' own filters (offers.go)
//	starting  the scheduler has asked for the binding, and the node is asked to admit it
//	running   the node has admitted it, and only now is it bound
//	ended     if it was killed, it is marked and deleted
//
// A binding can't be undone, and may land late. So an admitted pod never gets a second admission, even if it was not bound.

// lentFacts is what Kubernetes says of a lent pod.
type lentFacts struct {
	*podspec.Lent // Nil if the pod can't be honoured.
	namespace     string
	name          string
	controller    controller
	boundTo       string
	gated         bool // By Sublet's gate.
	held          bool // By another's, such as Kueue's.
	unschedulable bool // No node passed Kubernetes' own filters.
	exited        bool // See [kubeapi.Exited].
	showsOutput   bool // See [lentpod.LastOutputAnnotation].
	wishes        wishes
}

// lentPod is the part of a pod that only a lent one has.
type lentPod struct {
	lentFacts
	class *class // Nil unless it has been in line, and is not admitted yet.
	group *group // Optional.
	// parked is for a pod that let an offer lapse. It stays out of line until the scheduler asks about it.
	parked bool
	// missed is for a pod whose room had gone by the time that the scheduler came to it. See lending.ahead.
	missed bool
	// answer, which must not block, ends the scheduler's call for the binding.
	answer   func(error)
	calledAt mono.Time // When the newest such call came. Zero if none has.

	inAnnotation bool      // See storedpeers.go.
	keptAt       mono.Time // When that was first stored.

	askJob   bool      // See core.askJobs.
	lingered bool      // See lentKind.mustStop.
	unasked  bool      // See undone.go.
	told     bool      // Its kill was given to core.tell.
	reported bool      // Kubernetes shows its end.
	finalAt  mono.Time // When its end was first to be shown.
}

// lending is the part of a core that only lent pods use.
type lending struct {
	machines map[string]*machine
	classes  map[string]*class
	ties     ties
	teams    teams
	groups   groups
	offers   map[uid]*pod
	awaited  int    // The offers that the scheduler has yet to look at.
	binding  []*pod // The offers that it has asked to bind.
	undone   undone
	tendAt   mono.Time
	// ahead has, for a node, the offer of a pod that has missed one before. The scheduler pauses for seconds before it tries such a
	// pod again, and newer ones, whose start can close a small node's grant, would pass it for ever.
	ahead map[*session.Node]*pod
	// tell, which must not block, takes each kill, even of a pod that is gone, and each hint.
	tell func(notice)
}

func newLending() lending {
	return lending{
		machines: map[string]*machine{}, classes: map[string]*class{}, teams: newTeams(), groups: newGroups(), offers: map[uid]*pod{},
		ahead: map[*session.Node]*pod{}, ties: newTies(), tell: func(notice) {},
	}
}

var errNotWaiting = errors.New("the pod is no longer waiting for a node")

// seenLent is seen for a lent pod.
func (c *core) seenLent(now mono.Time, id uid, f facts, news lentFacts) {
	p := c.pod(id)
	if p.lent == nil {
		p.lent = &lentPod{lentFacts: news}
		p.team = c.teamOf(news.namespace, news.Lent)
		if !f.deleting {
			c.groups.join(now, p)
		}
	}
	l := p.lent
	was := l.lentFacts
	l.lentFacts = news
	l.Lent = was.Lent // Its group and priority are fixed at the first sight.
	switch {
	case p.stage == queued && news.wishes.key != was.wishes.key:
		c.unqueue(now, p)
	case p.stage == offered && !p.turn.chosen && news.unschedulable && !was.unschedulable:
		c.unqueue(now, p)
		l.parked = true
	case news.exited && !p.stage.live():
		if !p.stage.final() {
			c.finish(now, p, fate{stage: ended, node: news.boundTo, end: container.End{Reason: container.Exited}})
		}
		p.release()
	case news.boundTo != "":
		l.reply(nil)
	}
	f.bound, f.running = news.boundTo != "", news.boundTo != "" // A bound pod with no admission may have run.
	c.seen(now, id, f)
	c.enqueue(p)
}

func (l *lentPod) reply(err error) {
	if l.answer != nil {
		l.answer(err)
		l.answer = nil
	}
}

// eligible reports whether nothing outside Sublet keeps a pod from starting.
func (p *pod) eligible() bool {
	return p.wanted && !p.bound && !p.stage.final() && p.lent.Lent != nil && !p.lent.held && !p.lent.parked
}

// enqueue puts a lent pod in line, if it is due there.
func (c *core) enqueue(p *pod) {
	if !c.settled || p.lent == nil || p.stage != unprepared || !p.eligible() {
		return
	}
	if g := p.lent.group; g != nil && g.state == resting {
		c.groups.touch(g)
		return
	}
	c.prepareLent(p)
	c.lines.add(p)
}

func (c *core) prepareLent(p *pod) {
	c.classify(p)
	p.stage, p.spec = queued, &p.lent.Spec
}

// unqueue takes back a waiting pod's place in line, or its offer.
func (c *core) unqueue(now mono.Time, p *pod) {
	if p.stage == queued || p.stage == offered {
		c.lines.remove(p)
		c.withdraw(now, p)
		p.stage, p.aside = unprepared, false
		c.account(p)
	}
}

// lentKind is the [kind] of lent pods.
type lentKind struct{ *core }

func (c lentKind) takeRoom(now mono.Time, _ ledger, p *pod, node *session.Node) {
	c.offer(now, p, node)
}

func (c lentKind) chargeOf(p *pod) charge {
	switch {
	case p.stage.live():
		return charge{team: p.team, room: p.spec.Request, machine: c.machine(p.realNode())}
	case c.offers[p.uid] == p:
		return charge{team: p.team, room: p.spec.Request, machine: c.machine(realName(p.turn.node)), awaited: !p.turn.chosen && !p.turn.held}
	}
	return charge{}
}

func (c lentKind) mustStop(now mono.Time, p *pod) bool {
	switch l := p.lent; {
	case l.boundTo == "":
		return p.abandoned() || l.unasked
	case p.wanted: // If it is being deleted, its kubelet gives it its grace.
		return l.boundTo != p.realNode()
	case !l.lingered: // Its node is about to say that it has exited, which the ledger should show in place of a stop.
		c.remind(now, p)
		return false
	}
	return true
}

// mayShowRunning is false, since a lent pod is bound only once its admission is certain.
func (lentKind) mayShowRunning(*pod) bool { return false }

func (c lentKind) retry(now mono.Time, p *pod, why container.Refusal) {
	switch {
	case p.bound || !p.wanted:
	case why == container.NotAllowed && c.rejectIfHopeless(now, p):
	case retriedInPlace(why) && p.lent.calling(now):
		c.offer(now, p, c.lines.nodes[p.nodeIndex])
		c.awaitAdmission(p)
	default:
		c.requeue(now, p, fmt.Errorf("its node refused it as %v, so it waits for another", why))
	}
}

func (c lentKind) reminded(now mono.Time, p *pod) {
	if p.stage.live() && !p.wanted {
		p.lent.lingered = true
		c.stopIfDue(now, p)
	}
}

func (c lentKind) reviewed(p *pod) {
	l := p.lent
	if p.stage == ended && p.end.Reason.Kill() && !l.told {
		l.told = true
		c.tell(notice{namespace: l.namespace, name: l.name, uid: p.uid, fate: p.fate, deleted: p.abandoned(), showsOutput: l.showsOutput})
	}
	if p.stage >= running || !p.wanted && !p.stage.live() {
		c.declassify(p)
	}
	if p.stage.final() || !p.wanted {
		l.reply(errNotWaiting)
	}
	if p.stage.final() || p.abandoned() {
		c.groups.leave(p)
	}
}

// plan is what is to be written to a lent pod.
type plan struct {
	fate
	ungate    bool
	nominee   string // The node that the scheduler should try first, if any.
	nominate  bool   // Without it, the pod's nominee is left as it is.
	bind      bool
	readJob   bool
	inherited bool          // Its admission is an earlier session's, and may still be refused.
	finalFor  time.Duration // How long its end has been known.
}

// planOf returns false if nothing is to be written now.
func (c *core) planOf(now mono.Time, id uid) (plan, bool) {
	f, known := c.fateOf(id)
	if !known || c.pods[id].lent.reported {
		return plan{}, false
	}
	p := c.pods[id]
	next, l := plan{fate: f}, p.lent
	next.readJob, l.askJob = l.askJob, false
	switch {
	case f.stage.final():
		if l.finalAt == 0 {
			l.finalAt = now
		}
		next.finalFor = now.Sub(l.finalAt)
	case f.stage == running: // It still has its gate only after a restore of etcd.
		next.ungate, next.bind, next.inherited = true, p.clearToBind(now), p.inherited()
	case f.stage == offered && !p.turn.held && !p.followsPeer(now):
		next.ungate, next.nominate = true, !p.turn.chosen
		if !p.turn.open {
			next.nominee = realName(p.turn.node)
		}
	case f.stage != starting: // The scheduler keeps a slot for each nominee. It is also what shows why a pod can't be honoured.
		next.ungate, next.nominate = l.Lent == nil, true
	}
	return next, true
}

// reported takes the news that a lent pod shows its end. It may stay for long, as on a node that is down.
func (c *core) reported(id uid) {
	if p := c.pods[id]; p != nil {
		p.lent.reported = true
		p.release()
	}
}

// tendLent ends what has lapsed, once a second.
func (c *core) tendLent(now mono.Time) {
	if now < c.tendAt {
		return
	}
	c.tendAt = now.Add(time.Second)
	for _, id := range slices.Sorted(maps.Keys(c.offers)) {
		if p := c.offers[id]; !p.turn.held && p.turn.until <= now {
			c.lapse(now, p)
		}
	}
	c.tendUndone(now)
	c.tendClasses(now)
	c.groups.touchAll()
}

// retriedInPlace reports whether a refusal soon passes, so that the scheduler need not hear of it.
func retriedInPlace(why container.Refusal) bool {
	return why == container.StaleVersion || why == container.Overloaded
}
