package ledger

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
	"unique"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
)

const (
	// lostPerEntry keeps one entry short when thousands of nodes are lost together. The rest wait for the next entries.
	lostPerEntry = 256
	// KeepLost is how long a lost node is remembered, so that an operator can ask which are missing.
	KeepLost = 24 * time.Hour
	// forgetEvery is how often the nodes that are past KeepLost are looked for.
	forgetEvery = 10 * time.Minute
	// reconciledWithin is how long a new link may take to be reconciled before its node counts as missing.
	reconciledWithin = time.Second
)

// Node is a node's newest link.
type Node struct {
	Name, Machine string
	Incarnation   link.Incarnation
	Attempt       uint64
	Epoch         grant.Epoch
	Since         grant.Epoch   // Every link from this one on was to the same agent incarnation.
	Broker        BrokerID      // Zero once the link is fenced.
	LostAt        time.Duration // While no link may renew its lease: when no container can be left on the node. Zero after that.
	FencedAt      time.Duration // Since when it has had no link in use: one was fenced, or one that may be held back was attached.
	Boot, Part    string        // As in [link.Hello].
	Reconciled    grant.Epoch   // Format 2. The newest that its agent is known to have had, since any restore.
	Pool          string        // As in [Attach]. Empty if it last attached in format 1.
}

// wasIn reports whether a node that is remembered may count as one of a pool's. After an upgrade, its first word is taken.
func (l *Ledger) wasIn(name, pool string) bool {
	s, known := l.byName[name]
	if !known {
		s, known = l.lost[name]
	}
	return known && (l.nodes.at(s).Pool == pool || l.nodes.at(s).Pool == "")
}

// isTwin reports whether a is from another machine, on which the node's containers can't be while they may run on this one.
// A clone has the same Machine and another Boot or Part. A reboot has another Boot too, and therefore waits until the node is lost.
// Any two that look alike, as after a copy of a machine's memory, differ once one of them has had a link without the other.
func (l *Ledger) isTwin(s slot, a *Attach) bool {
	n := l.nodes.at(s)
	differ := func(was, is string) bool { return was != "" && is != "" && was != is }
	otherBoot := differ(n.Boot, a.Boot) && (n.Broker != 0 || a.EarlierBoot != n.Boot)
	leftBehind := a.LastEpoch != 0 && a.LastEpoch < n.Reconciled && (l.head.Format >= Format4 || n.Incarnation == a.Incarnation)
	otherPart := differ(n.Part, a.Part) && (n.Broker != 0 || len(l.live[s]) > 0) // An idle node that is set up afresh need not wait.
	return n.Machine != a.Machine || otherBoot || otherPart || leftBehind
}

// Lost reports whether the node's containers have been reported lost. No rule reads such a node.
func (n Node) Lost() bool { return n.Broker == 0 && n.LostAt == 0 }

// heldBack reports whether a node has a link that its broker does not list, as it may be a copy: see [Attached].
func (n Node) heldBack(now time.Duration) bool {
	return n.Broker != 0 && n.Reconciled != n.Epoch && n.FencedAt != 0 && now-n.FencedAt > reconciledWithin
}

type node struct {
	Node
	name unique.Handle[string] // What its records hold in place of the name.
}

func (l *Ledger) addNode(n Node) slot {
	s := l.nodes.add(node{n, unique.Make(n.Name)})
	l.byName[n.Name] = s
	if int(s) == len(l.live) {
		l.live = append(l.live, nil)
	}
	return s
}

func (l *Ledger) attach(broker BrokerID, a *Attach) Attached {
	if a.Unproven && !l.wasIn(a.Node, a.Pool) {
		return Attached{Verdict: Stranger}
	}
	s, known := l.byName[a.Node]
	if !known {
		fresh := Node{Name: a.Node, Machine: a.Machine}
		if lost, ok := l.lost[a.Node]; ok {
			fresh.FencedAt = l.nodes.at(lost).FencedAt
		}
		l.forgetLost(a.Node)
		s = l.addNode(fresh)
	}
	n := l.nodes.edit(s)
	sameAgent := known && n.Incarnation == a.Incarnation
	sameMemory := sameAgent || a.Boot != "" && a.Boot == n.Boot
	switch {
	case l.isTwin(s, a):
		if n.Broker != 0 && l.head.Format >= Format4 {
			l.broker(n.Broker).tellOfTwin(n.Epoch)
		}
		return Attached{Verdict: Twin}
	case sameAgent && a.Attempt == n.Attempt && n.Broker == broker:
		return l.attached(s, a, sameMemory)
	case sameAgent && a.Attempt <= n.Attempt:
		return Attached{Verdict: Fenced}
	}
	if n.Broker != 0 {
		l.broker(n.Broker).post(n.Epoch, "")
		l.unindexLink(s)
		n.LostAt = cmp.Or(n.LostAt, l.leasesEnd())
	}
	l.dropWaitIfOlder(n)
	n.Incarnation, n.Attempt, n.Epoch = a.Incarnation, a.Attempt, grant.Epoch(l.next())
	n.Broker, n.Boot, n.Part = broker, a.Boot, a.Part
	l.awaitLoss(s)
	if n.Pool = a.Pool; !sameAgent {
		n.Since = n.Epoch
	}
	l.indexLink(s)
	out := l.attached(s, a, sameMemory)
	if len(out.Running) > 0 && l.head.Format >= Format2 {
		n.FencedAt = l.head.Now.At
	}
	return out
}

func (l *Ledger) attached(s slot, a *Attach, sameMemory bool) Attached {
	out := Attached{Verdict: Done, Epoch: l.nodes.at(s).Epoch}
	if l.head.Restored && l.nodes.at(s).Reconciled == 0 { // What the backup has running may have ended since.
		return out
	}
	for _, r := range l.live[s] {
		// With an EarlierBoot the name was vacant, so its holder has been back since, and may run any of them.
		if r := l.records.at(r); sameMemory && r.state == container.Running || a.EarlierBoot != "" {
			out.Running = append(out.Running, r.id)
		}
	}
	if slices.Sort(out.Running); len(out.Running) > 0 {
		gone := cmp.Or(l.nodes.at(s).LostAt, l.leasesEnd()) // While that wait runs, no lease has been renewed.
		out.GoneWithin = max(gone, l.head.coldLeasesGone(), l.head.Now.At) - l.head.Now.At
	}
	return out
}

func (l *Ledger) indexLink(s slot) {
	n := l.nodes.at(s)
	l.byEpoch[n.Epoch] = s
	l.links[n.Broker][s] = struct{}{}
}

func (l *Ledger) unindexLink(s slot) {
	n := l.nodes.at(s)
	delete(l.byEpoch, n.Epoch)
	delete(l.links[n.Broker], s)
}

func (l *Ledger) detach(epoch grant.Epoch) {
	if s, open := l.byEpoch[epoch]; open {
		l.fence(s)
	}
}

// fence ends a node's link, and starts the wait after which nothing can be running there, unless that has begun.
func (l *Ledger) fence(s slot) {
	l.unindexLink(s)
	n := l.nodes.edit(s)
	l.dropWaitIfOlder(n)
	n.Broker, n.LostAt, n.FencedAt = 0, cmp.Or(n.LostAt, l.leasesEnd()), cmp.Or(n.FencedAt, l.head.Now.At)
	l.awaitLoss(s)
}

func (l *Ledger) awaitLoss(s slot) {
	if n := l.nodes.at(s); n.LostAt != 0 {
		heap.Push(&l.losing, deadline{n.LostAt, n.Epoch, s})
	}
}

// mayRenew ends the wait for a node's loss. A broker renews no lease over a link until the ledger has taken a [Reconcile] or
// a [Change] of it. So a node that says hello again and again, and gets no further, is lost on time.
func (l *Ledger) mayRenew(s slot) {
	if l.nodes.at(s).LostAt != 0 {
		l.nodes.edit(s).LostAt = 0
	}
}

// dropWaitIfOlder is the rule before [Format5], by which each attach ends the wait.
func (l *Ledger) dropWaitIfOlder(n *node) {
	if l.head.Format < Format5 {
		n.LostAt, n.FencedAt = 0, 0
	}
}

// leasesEnd returns when a node that loses its link now is surely empty: the link's broker may renew for RenewWindow
// more, and that lease must expire.
func (l *Ledger) leasesEnd() time.Duration {
	return l.goneAfter(max(RenewWindow+l.Policy().LongestLease, l.head.OldLeasesEnd-l.head.Now.At))
}

// goneAfter returns when the processes under a lease with so much left are dead.
func (l *Ledger) goneAfter(lease time.Duration) time.Duration { return l.head.Now.At + withKill(lease) }

// withKill adds a fiftieth too, for clock drift.
func withKill(lease time.Duration) time.Duration {
	wait := lease + KillTime
	return wait + wait/50
}

func (l *Ledger) reportLostNodes() {
	if len(l.losing) == 0 || l.head.Now.At < l.head.coldLeasesGone() {
		return
	}
	for lost := 0; lost < lostPerEntry && len(l.losing) > 0 && l.losing[0].at <= l.head.Now.At; {
		d := l.losing[0]
		heap.Pop(&l.losing)
		n := l.nodes.at(d.node)
		if n.Epoch != d.epoch || n.LostAt != d.at {
			continue // A new link has ended the wait, or taken it over.
		}
		for _, r := range l.liveOn(d.node) {
			l.end(d.node, r, container.End{Reason: container.NodeLost, Detail: "the node stayed silent until its lease had expired"})
		}
		if l.nodes.edit(d.node).LostAt = 0; n.Broker == 0 {
			l.markLost(d.node)
		}
		lost++
	}
}

func (l *Ledger) markLost(s slot) {
	n := l.nodes.edit(s)
	n.LostAt = 0
	delete(l.byName, n.Name)
	l.lost[n.Name] = s
}

func (l *Ledger) forgetLost(name string) {
	if s, ok := l.lost[name]; ok {
		delete(l.lost, name)
		l.nodes.remove(s)
	}
}

func (l *Ledger) forgetLongLost() {
	for name, s := range l.lost {
		if l.head.Now.At-l.nodes.at(s).FencedAt >= KeepLost {
			l.forgetLost(name)
		}
	}
}

// liveOn returns a node's unfinished records, in the order of their ids.
func (l *Ledger) liveOn(s slot) []slot {
	return slices.SortedFunc(slices.Values(l.live[s]), func(a, b slot) int {
		return cmp.Compare(l.records.at(a).id, l.records.at(b).id)
	})
}

func (l *Ledger) reconcile(q *Reconcile) Reconciled {
	s, open := l.byEpoch[q.Epoch]
	if !open {
		return Reconciled{Verdict: Fenced}
	}
	l.mayRenew(s)
	for _, e := range q.Ends {
		l.change(&Change{Epoch: q.Epoch, ID: e.ID, State: container.Ended, End: e.End})
	}
	if l.head.Format >= Format2 {
		n := l.nodes.edit(s)
		n.Reconciled, n.FencedAt = q.Epoch, 0
	}
	n, out := l.nodes.at(s), Reconciled{Verdict: Done}
	held := make([]slot, 0, len(q.Held))
	for _, id := range q.Held {
		r, ok := l.unfinished(n, id)
		if ok {
			held = append(held, r)
			l.records.edit(r).state = container.Running
		}
		if !ok || l.records.at(r).stopping() {
			out.Stop = append(out.Stop, id)
		}
		guest := Guest{ID: id}
		if ok {
			guest.Pool = l.head.Pools[l.records.at(r).pool].Name
		}
		if q.Pool != "" && guest.Pool != q.Pool {
			out.Guests = append(out.Guests, guest)
		}
	}
	slices.Sort(held)
	if held = slices.Compact(held); len(held) == len(l.live[s]) {
		return out
	}
	for _, r := range l.liveOn(s) {
		if _, there := slices.BinarySearch(held, r); !there {
			l.missing(s, r)
		}
	}
	return out
}

// missing settles a record that the node's whole state leaves out.
func (l *Ledger) missing(node, s slot) {
	switch n, r := l.nodes.at(node), l.records.at(s); {
	case r.epoch() == n.Epoch:
		// It was made after the state was sent.
	case r.state == container.Intent && r.epoch() >= n.Since:
		l.refuse(node, s, container.NoLink) // The agent that it was meant for never admitted it, and now never will.
	default:
		l.end(node, s, container.End{Reason: container.NodeLost, Detail: "the node came back without it"})
	}
}

// deadline is the wait for a node's loss. It is void once the node has another epoch.
type deadline struct {
	at    time.Duration
	epoch grant.Epoch
	node  slot
}

// deadlines is a heap. Epochs break ties, so the order does not depend on how it was filled.
type deadlines []deadline

func (d deadlines) Len() int      { return len(d) }
func (d deadlines) Swap(i, j int) { d[i], d[j] = d[j], d[i] }
func (d deadlines) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(d[i].at, d[j].at), cmp.Compare(d[i].epoch, d[j].epoch)) < 0
}
func (d *deadlines) Push(x any) { *d = append(*d, x.(deadline)) }
func (d *deadlines) Pop() any {
	*d = (*d)[:len(*d)-1]
	return nil // Callers read the top before they pop it.
}
