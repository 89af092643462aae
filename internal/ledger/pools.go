package ledger

import (
	"errors"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// trimPerEntry keeps one entry short when a long backlog of ends is confirmed at once.
const trimPerEntry = 4096

// ErrExpired says that a cursor is older than the history, or from another cluster.
var ErrExpired = errors.New("the cursor is older than the ledger's history")

// Pool is a pool's session and the bounds of its stream of ends.
type Pool struct {
	Name     string
	Session  uint64
	OpenedAt time.Duration
	LastBeat api.Stamp // When the newest counted heartbeat was heard.
	// Invariant: Forgotten <= Confirmed <= Head. The ends above Forgotten have records.
	Forgotten, Confirmed, Head uint64
	Ended                      container.Tally // For people. No rule reads it.
	KilledCPUMillis            uint64          // Likewise: the CPU time of the containers that were killed, since Format4.
	DeliveredCPUMillis         uint64          // That of the others, since Format5.
	Mark                       uint64          // Format 2. The highest of its heartbeats'. No rule may read it, as a snapshot of 0.2.0 lacks it.
}

type stream struct {
	ends      []slot // ends[i] is end number Forgotten+1+i.
	live      int
	requested grant.Resources // By the live ones.
}

func (h *Head) findPool(name string) int32 {
	return int32(slices.IndexFunc(h.Pools, func(p Pool) bool { return p.Name == name }))
}

// pool finds or makes a pool. Brokers pass on only the names that a policy has had, which bounds them.
func (l *Ledger) pool(name string) int32 {
	if i := l.head.findPool(name); i >= 0 {
		return i
	}
	l.head.Pools = append(l.head.Pools, Pool{Name: name})
	l.streams = append(l.streams, stream{})
	return int32(len(l.streams) - 1)
}

func (l *Ledger) current(pool int32, s api.Session) bool {
	return s.Cluster == l.head.Cluster && s.Number != 0 && s.Number == l.head.Pools[pool].Session
}

// open does not count as a heartbeat: a deaf scheduler can send it too.
func (l *Ledger) open(o *Open) Opened {
	p, now := &l.head.Pools[l.pool(o.Pool)], l.head.Now.At
	// An election silences every scheduler, so a standby counts from the start of the era at the earliest.
	silence := now - max(p.LastBeat.At, p.OpenedAt, l.head.EraStart)
	switch {
	case o.Standby && p.Session != 0 && silence <= SessionLife:
		return Opened{SchedulerLives, p.Session}
	case o.Replaces != p.Session:
		return Opened{Raced, p.Session}
	}
	p.Session = max(p.Session, l.head.SessionFloor) + 1
	p.OpenedAt = now
	return Opened{Done, p.Session}
}

func (l *Ledger) heartbeat(h *Heartbeat) {
	i := l.head.findPool(h.Session.Pool)
	if i < 0 || !l.current(i, h.Session) {
		return
	}
	p, now := &l.head.Pools[i], l.head.Now
	p.Mark = max(p.Mark, h.Mark)
	if h.Confirm.Cluster == l.head.Cluster && h.Confirm.Seq <= p.Head {
		p.Confirmed = max(p.Confirmed, h.Confirm.Seq)
	}
	hears := h.Echo.Era == now.Era && h.Echo.At <= now.At && now.At-h.Echo.At <= EchoLife
	if !hears {
		return
	}
	heard := h.Echo.At // It can't have been sent before what it echoes.
	if h.Heard.Era == now.Era {
		heard = max(heard, min(h.Heard.At, now.At))
	}
	p.LastBeat = api.Stamp{Era: now.Era, At: max(p.LastBeat.At, heard)}
}

// Pools returns the state of every pool that has had a session or a record.
func (l *Ledger) Pools() []PoolStatus {
	out, now := make([]PoolStatus, len(l.head.Pools)), l.head.Now
	for i, p := range l.head.Pools {
		out[i] = PoolStatus{
			Name: p.Name, Session: p.Session, LastBeat: p.LastBeat.At,
			Alive: p.LastBeat.Era == now.Era && now.At-p.LastBeat.At <= SessionLife,
			Head:  p.Head, Confirmed: p.Confirmed, Live: l.streams[i].live, Ended: p.Ended, Backlogged: l.backlogged(&p),
			KilledCPUMillis: p.KilledCPUMillis, DeliveredCPUMillis: p.DeliveredCPUMillis,
		}
	}
	return out
}

func (l *Ledger) backlogged(p *Pool) bool { return p.Head-p.Confirmed >= uint64(l.head.Limits.Unread) }

// admits reports whether a pool's total leaves room for one more request.
func (l *Ledger) admits(pool int32, request grant.Resources) bool {
	for _, t := range l.head.Policies[len(l.head.Policies)-1].Totals {
		if t.Pool == l.head.Pools[pool].Name {
			return t.Admits(l.streams[pool].requested.Add(request))
		}
	}
	return true
}

func (l *Ledger) appendEnd(s slot) {
	r := l.records.edit(s)
	p := &l.head.Pools[r.pool]
	p.Head++
	r.place, r.endedAt = p.Head, uint32(l.head.Wall)
	l.streams[r.pool].ends = append(l.streams[r.pool].ends, s)
}

func (l *Ledger) trimHistory() {
	for i := range l.head.Pools {
		p, st := &l.head.Pools[i], &l.streams[i]
		excess := int(p.Confirmed-p.Forgotten) - l.head.Limits.History/len(l.head.Pools)
		n := max(0, min(excess, trimPerEntry))
		for group := range slices.Chunk(st.ends[:n], groupLen) {
			l.prefetchRemovals(group)
			for _, s := range group {
				l.byID.remove(s)
				l.records.remove(s)
			}
		}
		st.ends = st.ends[n:]
		p.Forgotten += uint64(n)
	}
}

// reaches reports whether every end after c still has its record. The zero cursor is the start of all history,
// which a restored cluster does not have.
func (l *Ledger) reaches(p *Pool, c grant.Cursor) bool {
	ours := c.Cluster == l.head.Cluster || c == grant.Cursor{} && !l.head.Restored
	return ours && c.Seq >= p.Forgotten
}

// ReadEnds returns up to limit of a pool's final records that come after a cursor. A member that has not applied
// that far yet returns none, and the same place.
func (l *Ledger) ReadEnds(pool string, after grant.Cursor, limit int) (api.Ends, error) {
	p, ends := &Pool{}, []slot(nil)
	if i := l.head.findPool(pool); i >= 0 {
		p, ends = &l.head.Pools[i], l.streams[i].ends
	}
	if !l.reaches(p, after) {
		return api.Ends{}, ErrExpired
	}
	ends = ends[min(after.Seq, p.Head)-p.Forgotten:]
	ends = ends[:max(0, min(len(ends), limit))]
	prefetchText(len(ends), func(i int) *record { return l.records.at(ends[i]) })
	return api.Ends{
		Records: each(ends, func(s *slot) container.Record { return l.records.at(*s).public(l.head.Pools) }),
		Cursor:  grant.Cursor{Cluster: l.head.Cluster, Seq: after.Seq + uint64(len(ends))},
	}, nil
}

// EndsHead returns the place of a pool's newest end.
func (l *Ledger) EndsHead(pool string) grant.Cursor {
	c := grant.Cursor{Cluster: l.head.Cluster}
	if i := l.head.findPool(pool); i >= 0 {
		c.Seq = l.head.Pools[i].Head
	}
	return c
}
