package adapter

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/retry"
	"sublet.example/sublet/mono"
)

// remarkAfter is how long a pod waits before its status says so. It is also how long an intent of an earlier
// session has to be refused, before it is taken to be running: nothing reports that it is.
const remarkAfter = 3 * time.Second

type reminder struct {
	pod *pod
	at  mono.Time
}

// ledger is the part of a [session.Core] that a core uses.
type ledger interface {
	Read() grant.Cursor
	Window() int
	Admits(request grant.Resources) bool
	Nodes() []*session.Node
	Allocate(now mono.Time, id container.ID, node *session.Node, spec *container.Spec) error
	Stop(id container.ID) bool
}

// core decides for one session. It has no clock, I/O or disk: each session learns all from the pods and the ledger.
//
// A pod starts at most once, by these rules.
//  1. A container's id holds its pod's UID, and a pod gets another only after a refusal.
//  2. An end is confirmed only once its pod is finished or gone, and the pods are listed after the session opens. So
//     whatever an earlier session started is either unfinished, among the unread ends, or finished in the list.
//  3. If somebody else has confirmed ends, or the ledger is another one, rule 2 says nothing. Then no pod that is
//     there already is started, not even an unbound one: a restore of etcd undoes bindings too. Only the pool's
//     first adapter spares those. After a restore of the ledger alone, so does any for lent pods that still have their gates.
//  4. A restore of etcd brings finished pods back. It takes the stored cursor back too, and then the session is ended
//     for rule 3 to apply. Until a cursor past its end is stored, a pod is remembered instead.
type core struct {
	session    string    // Its word, for ids.
	touch      func(uid) // Says that a pod's fate has changed. It must not block.
	lines      *lines
	pods       map[uid]*pod
	spent      map[uid]uint64 // See rule 4: pods that were forgotten, and how far the ends had been read then.
	paused     bool
	precedence precedence
	needs      needs
	signals    signals
	finder     session.Finder
	lending

	listed, settled  bool         // The pods are all known; and so are the ends, and each pod was looked at since.
	gap, first       bool         // See rule 3.
	inRestoredLedger map[uid]bool // Nil unless the ledger alone was restored. Then it has the pods of which that has a record.
	unseenUntil      mono.Time    // Until then, nodes that an earlier session knew may be away.
	confirmed, read  grant.Cursor
	pins             []*pin // In order.
	reminders        []reminder
	stops            []container.ID
	counts           counts
}

// counts are of one session.
type counts struct{ started, refused, disrupted, ended uint64 }

func newCore(now mono.Time, opened *api.Opened, touch func(uid)) *core {
	from := grant.Cursor{Cluster: opened.Session.Cluster, Seq: opened.Confirmed.Seq}
	c := &core{
		session: opened.Session.Word(), touch: touch, lines: newLines(), pods: map[uid]*pod{}, spent: map[uid]uint64{}, needs: needs{}, signals: newSignals(),
		confirmed: from, read: from, lending: newLending(), precedence: precedence{},
	}
	if opened.Head.Seq > 0 || len(opened.Unfinished) > 0 {
		c.unseenUntil = now.Add(retry.OtherNodesPatience)
	}
	for i := range opened.Unfinished {
		r := &opened.Unfinished[i]
		if id, ok := podOf(r.ID); ok { // Any other keeps its room, and is left to finish.
			p := c.pod(id)
			p.fate, p.stopping = fate{stage: running, container: r.ID, node: r.Node}, r.Stopping
			p.spec = &container.Spec{Request: r.Request}
			if r.State == container.Intent {
				p.stage = starting
				c.remind(now, p)
			}
		}
	}
	return c
}

func (c *core) pod(id uid) *pod {
	p := c.pods[id]
	if p == nil {
		p = &pod{uid: id}
		c.pods[id] = p
	}
	return p
}

// seen takes the newest facts of a pod that is not finished.
func (c *core) seen(now mono.Time, id uid, f facts) {
	p := c.pod(id)
	p.facts, p.wanted = f, true
	if _, back := c.spent[id]; back && p.stage == unprepared {
		c.finish(now, p, fate{stage: lost})
	}
	if f.running && p.stage.live() {
		p.release() // It was in doubt, and now no session would start it.
	}
	c.review(now, p)
}

// gone takes the news that a pod is finished or deleted.
func (c *core) gone(now mono.Time, id uid) {
	if p := c.pods[id]; p != nil {
		p.wanted = false
		c.review(now, p)
	}
}

// allSeen takes the news that every pod was seen, and the last cursor that an earlier session stored.
func (c *core) allSeen(stored grant.Cursor) {
	if !c.listed {
		c.listed, c.gap = true, stored.Cluster != c.confirmed.Cluster || stored.Seq < c.confirmed.Seq
		if stored.Seq < c.confirmed.Seq { // etcd is older than the ledger.
			c.inRestoredLedger = nil
		}
	}
}

// fateOf returns false until it is safe to act on a pod.
func (c *core) fateOf(id uid) (fate, bool) {
	if p := c.pods[id]; p != nil && p.wanted && c.settled {
		f := p.fate
		if f.overdue {
			f.barred = p.refusers.what
		}
		return f, true
	}
	return fate{}, false
}

// review reconciles a pod with what Kubernetes says of it.
func (c *core) review(now mono.Time, p *pod) {
	switch {
	case !c.settled:
		return
	case p.stage.live():
		c.stopIfDue(now, p)
	case !p.wanted:
		c.lines.remove(p)
		c.precedence.remove(p)
		c.withdraw(now, p)
		p.release()
		if delete(c.pods, p.uid); p.stage == ended {
			c.spent[p.uid] = c.read.Seq
		}
	case p.stage.final():
	case p.running:
		c.finish(now, p, fate{stage: lost})
	case p.deleting:
		c.finish(now, p, fate{stage: deleted})
	}
	c.account(p)
	c.kindOf(p).reviewed(p)
}

// stopIfDue has a live container stopped if its pod does not want it.
func (c *core) stopIfDue(now mono.Time, p *pod) {
	if c.kindOf(p).mustStop(now, p) && !p.stopping {
		p.stopping, c.stops = true, append(c.stops, p.container)
	}
}

func (c *core) finish(now mono.Time, p *pod, f fate) {
	c.lines.remove(p)
	c.precedence.remove(p)
	c.withdraw(now, p)
	p.fate, p.spec = f, nil
	c.account(p)
	c.touch(p.uid)
}

func (c *core) remind(now mono.Time, p *pod) {
	c.reminders = append(c.reminders, reminder{p, now.Add(remarkAfter)})
}

func (c *core) changed(now mono.Time, n *session.Node) {
	c.lines.setNode(now, n)
	if n.Grant.TakesPods {
		c.seenLender(n)
	}
}

// settle looks at each pod for the first time.
func (c *core) settle(now mono.Time) {
	c.settled = true
	doubt := &pin{} // A cursor that was stored before these pods were finished would hide the gap from the next session.
	c.pins = slices.Insert(c.pins, 0, doubt)
	for _, id := range slices.Sorted(maps.Keys(c.pods)) {
		p := c.pods[id]
		if c.gap && p.wanted && !p.running && !c.neverAskedFor(p) {
			if p.take(doubt); p.stage == unprepared {
				c.finish(now, p, fate{stage: lost})
			}
		}
		c.precedence.add(p)
		c.review(now, p)
	}
}

// neverAskedFor reports whether rule 3 spares a pod.
func (c *core) neverAskedFor(p *pod) bool {
	gated := p.lent != nil && p.lent.gated
	return !p.bound && (c.first || gated && c.inRestoredLedger != nil && !c.inRestoredLedger[p.uid])
}

// ready places as many pods as fit. It reports whether the core has just settled.
func (c *core) ready(now mono.Time, l ledger) (settled bool) {
	c.read = l.Read()
	if settled = c.listed && !c.settled; settled {
		c.settle(now)
	}
	for _, id := range c.stops {
		l.Stop(id)
	}
	c.stops = c.stops[:0]
	for len(c.reminders) > 0 && c.reminders[0].at <= now {
		p := c.reminders[0].pod
		c.reminders = c.reminders[1:]
		c.kindOf(p).reminded(now, p)
		c.rejoin(p)
		c.overdue(p)
	}
	if c.settled {
		c.tendLent(now)
		c.admit(now, l)
		c.place(now, l, func() bool { return c.awaited < maxAwaited })
		c.tendGroups(now)
	}
	return settled
}

// place gives room to the pods in line, for as long as more is true.
func (c *core) place(now mono.Time, l ledger, more func() bool) {
	for !c.paused && l.Window() > 0 && more() {
		p, index, ok := c.lines.next(now)
		if !ok {
			break
		}
		if c.precedence.holdsBack(p) || !l.Admits(p.spec.Request.Add(c.lines.allKept)) { // Room that is kept counts toward the pool's total too.
			c.changed(now, l.Nodes()[index])
			c.lines.putBack(p)
			break
		}
		if node := c.nodeFor(now, l, p, l.Nodes()[index]); node != nil {
			c.kindOf(p).takeRoom(now, l, p, node)
		}
	}
}

func (c *core) letGo(now mono.Time, t *turn) {
	c.lines.letGo(now, t.node, t.room)
	t.room = grant.Resources{}
}

func (c *core) overdue(p *pod) {
	switch {
	case p.stage == starting && p.inherited():
		p.stage = running
		c.account(p)
	case p.stage == starting || p.stage == queued:
		p.overdue = true
	default:
		return
	}
	c.touch(p.uid)
}

func (c *core) start(now mono.Time, l ledger, p *pod, node *session.Node) {
	p.attempts, p.signalled = p.attempts+1, c.signals.before(p.work)
	p.stage, p.node, p.nodeIndex, p.epoch, p.smallRoom = starting, node.Grant.Node, node.Index, node.Grant.Version.Epoch, node.SmallPages()
	p.container = container.ID(fmt.Sprintf("%s%s.%s.%d", idPrefix, p.uid, c.session, p.attempts))
	if err := l.Allocate(now, p.container, node, p.spec); err != nil {
		c.changed(now, node)
		c.finish(now, p, fate{stage: rejected, end: container.End{Detail: err.Error()}})
	}
	c.account(p)
}

// owner returns the pod whose live container an id is, or nil.
func (c *core) owner(id container.ID) *pod {
	name, _ := podOf(id)
	if p := c.pods[name]; p != nil && p.stage.live() && p.container == id {
		return p
	}
	return nil
}

func (c *core) answered(now mono.Time, answer *api.Answer) {
	switch p := c.owner(answer.ID); {
	case p == nil:
	case answer.Outcome == api.Acknowledged:
		p.stage, p.node, p.startedAt = running, answer.Node, now
		c.counts.started++
		c.account(p)
		c.touch(p.uid)
	case answer.Outcome == api.Conflict: // Something else has started a container under this pod's id. See rule 1.
		c.finish(now, p, fate{stage: lost})
		c.review(now, p)
	default:
		c.refused(now, p, answer.Refusal)
	}
}

func (c *core) refused(now mono.Time, p *pod, why container.Refusal) {
	c.counts.refused++
	if why == container.NotAllowed && !p.inherited() {
		c.disallow(now, p)
	}
	shown := c.kindOf(p).mayShowRunning(p)
	p.fate, p.stopping = fate{overdue: p.overdue}, false
	switch {
	case shown || p.inherited() && c.gap:
		c.finish(now, p, fate{stage: lost})
	case p.inherited():
		p.spec = nil
		c.precedence.add(p)
		c.enqueue(p)
		c.touch(p.uid)
	default:
		c.kindOf(p).retry(now, p, why)
	}
	c.review(now, p)
}

func (c *core) ended(now mono.Time, r *container.Record) {
	id, ours := podOf(r.ID)
	if r.State == container.Refused || !ours {
		if p := c.owner(r.ID); p != nil {
			c.refused(now, p, r.Refusal)
		}
		return
	}
	p := c.pod(id)
	if p.stage.final() || p.stage.live() && p.container != r.ID {
		return
	}
	if p.startedAt != 0 {
		c.lines.ended(now, p, now.Sub(p.startedAt), r.End.Reason)
	}
	c.needs.learn(now, p, &r.End)
	c.lines.programs.learn(now, p, r, c.lines.nodeOf(p))
	if c.counts.ended++; r.End.Reason.Disrupted() {
		c.counts.disrupted++
	}
	if last := len(c.pins) - 1; p.pin == nil {
		if last < 0 || c.pins[last].at != c.read {
			c.pins = append(c.pins, &pin{at: c.read})
		}
		p.take(c.pins[len(c.pins)-1])
	}
	c.finish(now, p, fate{stage: ended, container: r.ID, node: r.Node, end: c.signals.blame(p, r.End), forbidden: p.forbidden})
	c.review(now, p)
}
