package ledger

import (
	"slices"
	"unique"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// record is a container.Record in 112 bytes. Its id is the only heap object that most records own.
type record struct {
	id      container.ID
	node    unique.Handle[string]
	remarks *remarks
	memory  grant.Bytes
	usage   packedUsage
	digest  Digest // Zero if a stop used the id up.
	place   uint64 // The intent's epoch while unfinished; once final, its number in the pool's stream.
	cpu     int32  // The API admits 4,096 cores at most.
	endedAt uint32 // Unix seconds.
	exit    int32
	hash    uint32 // The index's, of id.
	pool    int32  // Index in Head.Pools.

	state   container.State // Zero in a free slot.
	reason  container.Reason
	refusal container.Refusal
	flag    bool // Stopping while unfinished; once final, its End's OutputOnNode.
}

// remarks are the parts of a record that a plain exit lacks. A snapshot may share them, so they are never changed in place.
type remarks struct {
	detail          detail
	usage           *container.Usage // Set if the record's can't hold it.
	smallPages      grant.Bytes
	cause           container.Cause
	leftMessage     bool
	savesCheckpoint bool
	stopReason      container.StopReason
	disallowed      container.Disallowed
}

func (r *record) remarked() remarks {
	if r.remarks == nil {
		return remarks{}
	}
	return *r.remarks
}

func (r *record) setRemarks(more remarks) {
	if more != r.remarked() {
		r.remarks = new(more)
	}
}

func (r *record) raiseStopReason(why container.StopReason) {
	more := r.remarked()
	more.stopReason = max(more.stopReason, why)
	r.setRemarks(more)
}

func (r *record) setRefusal(why container.Refusal, part container.Disallowed) {
	more := r.remarked()
	r.refusal, more.disallowed = why, part
	r.setRemarks(more)
}

func (r *record) stopping() bool { return r.flag && !r.state.Final() }

func (r *record) request() grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(r.cpu), Memory: r.memory}
}

func (r *record) epoch() grant.Epoch {
	if r.state.Final() {
		return 0
	}
	return grant.Epoch(r.place)
}

func (r *record) setEnd(e container.End) {
	r.reason, r.exit, r.usage, r.flag = e.Reason, e.ExitCode, packUsage(e.Usage), r.flag || e.OutputOnNode
	var unpacked *container.Usage
	if r.usage.unpack() != e.Usage {
		unpacked = new(e.Usage)
	}
	was := r.remarked()
	r.setRemarks(remarks{packDetail(e.Detail), unpacked, e.SmallPages, e.Cause, e.LeftMessage, e.SavesCheckpoint, was.stopReason, was.disallowed})
}

func (r *record) public(pools []Pool) container.Record {
	out := container.Record{
		ID: r.id, Pool: pools[r.pool].Name, Node: r.node.Value(), Request: r.request(),
		State: r.state, Stopping: r.stopping(), Refusal: r.refusal, EndedAt: int64(r.endedAt),
		End: container.End{Reason: r.reason, ExitCode: r.exit, Usage: r.usage.unpack(), OutputOnNode: r.flag && r.state.Final()},
	}
	if more := r.remarks; more != nil {
		out.End.Detail, out.End.SmallPages, out.End.Cause = more.detail.String(), more.smallPages, more.cause
		out.End.LeftMessage, out.End.SavesCheckpoint = more.leftMessage, more.savesCheckpoint
		out.StopReason, out.Disallowed = more.stopReason, more.disallowed
		if more.usage != nil {
			out.End.Usage = *more.usage
		}
	}
	return out
}

func (l *Ledger) found(s slot) Found {
	r := l.records.at(s)
	return Found{Done, r.state, r.stopping(), r.refusal, r.node.Value(), r.epoch()}
}

// allocate gives an id its one meaning: the first record wins, whatever a later request says.
func (l *Ledger) allocate(a *Allocate) Found {
	pool := l.pool(a.Session.Pool)
	if s, ok := l.byID.find(a.ID); ok {
		if r := l.records.at(s); r.pool != pool || r.digest != a.Digest && r.digest != 0 {
			return Found{Verdict: Conflict}
		}
		return l.found(s)
	}
	if v := l.mayCreate(pool, a.Cursor); v != Done {
		return Found{Verdict: v}
	}
	r := record{id: a.ID, cpu: int32(a.Request.CPU), memory: a.Request.Memory, digest: a.Digest, pool: pool}
	n, open := l.byEpoch[a.Epoch]
	switch {
	case a.Refusal == 0 && a.Epoch == 0:
		return Found{Verdict: Absent}
	case !l.current(pool, a.Session):
		return l.addRefused(r, a.Node, container.StaleSession)
	case a.Refusal != 0:
		return l.addRefused(r, a.Node, a.Refusal)
	case !open:
		return l.addRefused(r, a.Node, container.NoLink)
	case l.isClosed(a.Session.Pool, a.Node):
		return l.addRefused(r, a.Node, container.GrantClosed)
	case !l.admits(pool, a.Request):
		return l.addRefused(r, a.Node, container.PoolFull)
	}
	r.state, r.node, r.place = container.Intent, l.nodes.at(n).name, uint64(a.Epoch)
	s := l.addRecord(r)
	l.indexLive(n, s)
	return l.found(s)
}

// mayCreate says whether an id that has no record may get one. It may not if it could have had one that is forgotten.
func (l *Ledger) mayCreate(pool int32, since grant.Cursor) Verdict {
	p := &l.head.Pools[pool]
	switch {
	case !l.reaches(p, since):
		return Expired
	case l.backlogged(p):
		return Full
	}
	return Done
}

func (l *Ledger) addRecord(r record) slot {
	s := l.records.add(r)
	l.byID.add(s)
	return s
}

func (l *Ledger) indexLive(node, s slot) {
	l.live[node] = append(l.live[node], s)
	r := l.records.at(s)
	st := &l.streams[r.pool]
	st.live, st.requested = st.live+1, st.requested.Add(r.request())
}

func (l *Ledger) addRefused(r record, node string, why container.Refusal) Found {
	r.state, r.refusal, r.node = container.Refused, why, unique.Make(node)
	s := l.addRecord(r)
	l.appendEnd(s)
	return l.found(s)
}

func (l *Ledger) stop(c *Stop) Found {
	pool := l.pool(c.Session.Pool)
	if !l.current(pool, c.Session) {
		return Found{Verdict: Fenced}
	}
	s, ok := l.byID.find(c.ID)
	if !ok {
		if v := l.mayCreate(pool, c.Cursor); v != Done {
			return Found{Verdict: v}
		}
		return l.addRefused(record{id: c.ID, pool: pool}, "", container.Withdrawn)
	}
	r := l.records.edit(s)
	if r.pool != pool {
		return Found{Verdict: Conflict}
	}
	if r.state.Final() {
		return l.found(s)
	}
	if r.raiseStopReason(c.Reason); !r.flag {
		r.flag = true
		// A node without a link hears of it when its next link is reconciled.
		if n := l.nodes.at(l.byName[r.node.Value()]); n.Broker != 0 {
			l.broker(n.Broker).post(n.Epoch, c.ID)
		}
	}
	return l.found(s)
}

// unfinished finds the record of id if it is on n and not final. A node speaks only for its own containers.
func (l *Ledger) unfinished(n *node, id container.ID) (slot, bool) {
	s, ok := l.byID.find(id)
	return s, ok && l.records.at(s).node == n.name && !l.records.at(s).state.Final()
}

// change is Done whenever the link is open: word of a container that is final or unknown needs no keeping.
func (l *Ledger) change(c *Change) Verdict {
	n, open := l.byEpoch[c.Epoch]
	if !open {
		return Fenced
	}
	l.mayRenew(n)
	s, ok := l.unfinished(l.nodes.at(n), c.ID)
	switch {
	case !ok:
	case c.State == container.Running:
		l.records.edit(s).state = container.Running
	case c.State == container.Ended:
		l.end(n, s, c.End)
	case c.State == container.Refused && l.records.at(s).state == container.Intent:
		l.finish(n, s, container.Refused).setRefusal(c.Refusal, c.Disallowed)
	default:
		return Conflict
	}
	return Done
}

func (l *Ledger) end(node, s slot, e container.End) {
	r := l.finish(node, s, container.Ended)
	r.setEnd(e)
	pool, used := &l.head.Pools[r.pool], uint64(max(0, e.Usage.CPU.Milliseconds()))
	pool.Ended.Count(e.Reason)
	switch killed := e.Reason.Kill(); {
	case killed && l.Format() >= Format4:
		pool.KilledCPUMillis += used
	case !killed && l.Format() >= Format5:
		pool.DeliveredCPUMillis += used
	}
}

func (l *Ledger) refuse(node, s slot, why container.Refusal) {
	l.finish(node, s, container.Refused).refusal = why
}

func (l *Ledger) finish(node, s slot, final container.State) *record {
	r := l.records.edit(s)
	r.state, r.flag = final, false
	live := &l.live[node]
	at, last := slices.Index(*live, s), len(*live)-1
	(*live)[at] = (*live)[last]
	*live = (*live)[:last]
	st := &l.streams[r.pool]
	st.live, st.requested = st.live-1, st.requested.Sub(r.request())
	l.appendEnd(s)
	return r
}

// Get returns the record of id, unless it has none or the history has let it go.
func (l *Ledger) Get(id container.ID) (container.Record, bool) {
	s, ok := l.byID.find(id)
	if !ok {
		return container.Record{}, false
	}
	return l.records.at(s).public(l.head.Pools), true
}
