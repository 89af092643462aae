package broker

import (
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
)

const (
	// maxFlights bounds the batches of commands that await the ledger. Commands gather behind them, so batches grow
	// with the load. With a commit of 60 ms across zones, a command then waits 10 ms at most for its batch.
	maxFlights = 6
	// maxBatch bounds the commands of one batch. A Reconcile also counts for its ends, and for each heldPerCommand containers
	// that it holds, which are only ids to look up.
	maxBatch       = 4096
	heldPerCommand = 4
	// retryAfter is the pause after a failed batch.
	retryAfter = 20 * time.Millisecond
	// abandonAfter is when a batch counts as failed although the driver has said nothing.
	abandonAfter = 5 * time.Second
)

// work is commands in the form in which the broker tracks them. A command whose outcome is unknown goes back into
// the queue, for as long as its link lasts: nobody else can send the start of an intent that did commit.
type work struct {
	changes    []change
	reconciles []*Link
	detaches   []grant.Epoch
	attaches   []*Link
	opens      []*opening
	stops      []*job
	allocates  []*job
}

func (w *work) size() int {
	return len(w.changes) + len(w.reconciles) + len(w.detaches) + len(w.attaches) + len(w.opens) + len(w.stops) +
		len(w.allocates)
}

// flight is a batch that awaits its result.
type flight struct {
	work
	batch ledger.Batch
	sent  mono.Time
}

type proposer struct {
	send    func(*ledger.Batch)
	queue   work
	urgent  bool      // The queue holds something that should not wait for the next tick.
	endsDue mono.Time // When the ends in the queue become urgent, or zero.
	endedAt mono.Time // Of the latest end.
	kills   int       // Since the last batch.
	seq     uint64
	flights []*flight // In order of Seq.
	busy    int       // Flights other than ticks and joins.
	retryAt mono.Time
}

func (c *Core) propose(now mono.Time) {
	p := &c.log
	if now >= c.ticks.nextAt || c.tickMayJoin(now) {
		c.tick(now)
		p.urgent = true
	}
	if p.endsDue != 0 && now >= p.endsDue {
		p.urgent, p.endsDue = true, 0
	}
	for p.urgent && p.busy < maxFlights && now >= p.retryAt && c.id != 0 {
		if f := c.gather(); f != nil {
			p.busy++
			c.launch(now, f)
			if p.queue.size() == 0 {
				p.retryAt = now.Add(c.batchGap())
			}
		}
		p.urgent, p.endsDue, p.kills = p.queue.size() > 0, 0, 0
	}
}

// gather takes the next batch off the queue. New links go first, since all of a node's news waits for its link.
// Then come ends, which give room back; new work goes last.
func (c *Core) gather() *flight {
	q := &c.log.queue
	if q.size() == 0 {
		return nil
	}
	f, room := &flight{}, maxBatch
	b := &f.batch
	f.attaches, b.Attaches = take(&q.attaches, &room, attachCommand)
	f.reconciles, b.Reconciles = take(&q.reconciles, &room, reconcileCommand)
	f.changes, b.Changes = take(&q.changes, &room, changeCommand)
	f.detaches, b.Detaches = take(&q.detaches, &room, func(e grant.Epoch) (grant.Epoch, int) { return e, 1 })
	f.opens, b.Opens = take(&q.opens, &room, openCommand)
	f.stops, b.Stops = take(&q.stops, &room, stopCommand)
	f.allocates, b.Allocates = take(&q.allocates, &room, c.allocateCommand)
	if room == maxBatch {
		return nil
	}
	return f
}

// take moves items off the front of a queue while there is room, and makes their commands.
// It drops an item whose command has no weight.
func take[T, C any](queue *[]T, room *int, command func(T) (C, int)) (items []T, commands []C) {
	most := min(len(*queue), *room)
	if most <= 0 {
		return nil, nil
	}
	items, commands = make([]T, 0, most), make([]C, 0, most)
	n := 0
	for ; n < len(*queue) && *room > 0; n++ {
		if cmd, weight := command((*queue)[n]); weight > 0 {
			items, commands, *room = append(items, (*queue)[n]), append(commands, cmd), *room-weight
		}
	}
	*queue = slices.Delete(*queue, 0, n)
	return items, commands
}

func (c *Core) launch(now mono.Time, f *flight) {
	p := &c.log
	p.seq++
	p.flights = append(p.flights, f)
	f.sent, f.batch.Seq = now, p.seq
	f.batch.Cluster, f.batch.Broker, f.batch.Floor = c.cluster, c.id, p.flights[0].batch.Seq
	c.lineage.testify(now, &f.batch)
	c.counts.Batches++
	p.send(&f.batch)
}

// land takes a batch out of flight. It returns nil for one that the broker has given up on.
func (p *proposer) land(b *ledger.Batch) *flight {
	i := slices.IndexFunc(p.flights, func(f *flight) bool { return &f.batch == b })
	if i < 0 {
		return nil
	}
	f := p.flights[i]
	p.flights = slices.Delete(p.flights, i, i+1)
	if f.size() > 0 {
		p.busy--
	}
	return f
}

// Failed says that a batch got no result. It may have committed, or may yet.
func (c *Core) Failed(now mono.Time, b *ledger.Batch) {
	f := c.log.land(b)
	if f == nil {
		return
	}
	c.counts.FailedBatches++
	c.log.retryAt = now.Add(retryAfter)
	if b.Tick != nil {
		c.tickFailed(now, b.Tick)
	}
	c.requeue(f)
	// The retry's floor must bury this batch, and can't while the broker waits for an older one.
	for p := &c.log; f.size() > 0 && len(p.flights) > 0 && p.flights[0].batch.Seq < b.Seq; {
		c.Failed(now, &p.flights[0].batch)
	}
}

func (c *Core) requeue(f *flight) {
	q := &c.log.queue
	q.changes = append(f.changes, q.changes...)
	q.reconciles = append(f.reconciles, q.reconciles...)
	q.detaches = append(f.detaches, q.detaches...)
	q.attaches = append(f.attaches, q.attaches...)
	q.stops = append(f.stops, q.stops...)
	q.allocates = append(f.allocates, q.allocates...)
	for _, o := range f.opens {
		o.finish(api.Session{}, ErrUnavailable) // A second try could fence a session that the first opened.
	}
	c.log.urgent = true
}

func (c *Core) abandonFlights(now mono.Time) {
	for len(c.log.flights) > 0 && now.Sub(c.log.flights[0].sent) > abandonAfter {
		c.Failed(now, &c.log.flights[0].batch)
	}
}

// Committed gives a batch its result.
func (c *Core) Committed(now mono.Time, b *ledger.Batch, r *ledger.Result) {
	if r.Verdict != ledger.Fenced && !answers(r, b) {
		c.Failed(now, b)
		return
	}
	c.noticePause(now)
	c.lineage.committed(b, r)
	switch f := c.log.land(b); {
	case f == nil:
	case r.Verdict == ledger.Fenced:
		c.requeue(f)
		c.fenced(now)
	case b.Join != nil:
		c.joined(now, r)
	default:
		c.learnPools(r)
		c.resolve(now, f, r)
	}
}

// answers reports whether r has a result for every command of b.
func answers(r *ledger.Result, b *ledger.Batch) bool {
	return r.Verdict == ledger.Done && (r.Tick == nil) == (b.Tick == nil) &&
		len(r.Changes) == len(b.Changes) && len(r.Reconciles) == len(b.Reconciles) && len(r.Attaches) == len(b.Attaches) &&
		len(r.Opens) == len(b.Opens) && len(r.Stops) == len(b.Stops) && len(r.Allocates) == len(b.Allocates)
}

func (c *Core) resolve(now mono.Time, f *flight, r *ledger.Result) {
	for i := range f.changes {
		c.changed(&f.changes[i], r.Changes[i])
	}
	for i, l := range f.reconciles {
		c.reconciled(now, l, &r.Reconciles[i])
	}
	for i, l := range f.attaches {
		c.attached(now, l, r.Attaches[i])
	}
	for i, o := range f.opens {
		c.opened(o, r.Opens[i])
	}
	for i, j := range f.stops {
		c.stopped(j, &r.Stops[i])
	}
	for i, j := range f.allocates {
		c.allocated(now, j, &r.Allocates[i])
	}
	if r.Tick != nil {
		c.ticked(now, f, r)
	}
}
