package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/batch/chunks"
	"sublet.example/sublet/internal/batch/collect"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// saveEvery is how long ends wait to be stored while no caller waits. They are confirmed only afterwards.
	saveEvery = 100 * time.Millisecond
	// ageEvery is how often an idle queue stores its age, and so forgets old tasks.
	ageEvery = 10 * time.Second
	// maxProposals bounds the entries of specs that are on their way at once.
	maxProposals = 64
)

// errDeposed means that this scheduler no longer leads its replicas.
var errDeposed = errors.New("another scheduler leads")

// term is one period as the leader of the queue's replicas. It runs the Core under a session of its own.
type term struct {
	*Scheduler
	client    *client.Client
	number    uint64          // Raft's.
	ctx       context.Context // The term's life.
	end       context.CancelCauseFunc
	urgent    chan struct{} // A caller waits for the next save.
	hungry    chan struct{} // The Core wants specs.
	cramped   chan struct{} // A submission was refused for want of disk.
	revivals  chan struct{} // A job is being retried.
	cancels   chan struct{} // The Core has cancels of final tasks to repeat.
	finalJobs sync.Mutex    // See withFinalJobs.
	wasOlder  bool          // The last leader may have been of 0.4.0.
	marked    chan struct{} // Closed once dismissUnmarked is done.
	estimates estimates
	keys      keys
	unproven  atomic.Bool // The alarm that is yet to be logged is only a doubt.
	collector *collect.Collector
	chunks    *chunks.Keeper

	// Only keepSaving uses these.
	from     queue.Mark // Where the term began.
	sequence uint64     // Of the last change.
	born     mono.Time  // The queue's age is the time since.
	savedAt  mono.Time  // Zero before the term's first change.
	changed  bool       // Tasks, jobs or secrets have, since the last change that was marked as unwitnessed.
	surge    surge
	resume   func() // Nil unless collection is put off.

	// The client's lock guards the rest.
	core     *queue.Core
	ids      idClock
	outside  bool          // It is a lone scheduler, and another has the pool.
	nextSave chan struct{} // Closed once the present state is stored.
	awaited  bool          // Somebody waits for nextSave.
	cleared  chan struct{} // The first save since the session opened.
	waiters  waiters
}

func (s *Scheduler) newTerm(number uint64, core *queue.Core, head *pb.Head) (*term, error) {
	t := &term{
		Scheduler: s, number: number, core: core, outside: s.options.Client.Standby, sequence: head.GetSequence(),
		born:   mono.Now().Add(-time.Duration(head.GetProgress().GetAgeMicros()) * time.Microsecond),
		urgent: make(chan struct{}, 1), hungry: make(chan struct{}, 1), nextSave: make(chan struct{}), waiters: waiters{},
		cramped: make(chan struct{}, 1), revivals: make(chan struct{}, 1), keys: keys{claimed: map[string]chan struct{}{}},
		cancels: make(chan struct{}, 1), marked: make(chan struct{}),
	}
	t.wasOlder = head.GetFormat() <= store.Format2
	t.ctx, t.end = context.WithCancelCause(context.Background())
	t.ids.set(mono.Now(), time.Now(), core.NextID())
	core.SetClock(mono.Now(), time.Now())
	core.Lead(mono.Now(), t.born, head.GetSequence())
	if s.replica.origin.doubts(head.GetSequence()) {
		core.RaiseAlarm(mono.Now())
		s.options.Logger.Error("the queue goes on from a copy of its folder: any task that was submitted since the copy was made is lost", "dir", s.options.Dir)
	}
	if store.KeyOf(head) == "" && core.HasSecrets() {
		s.options.Logger.Warn("the queue's secrets are not encrypted until every scheduler has the same --secrets-key", "dir", s.options.Dir)
	}
	t.from = core.Mark()
	t.collector = collect.New(collect.Options{Queue: t, Brokers: func() *client.Brokers { return s.outputs() }, DiskSpace: t.dataSpace})
	t.chunks = chunks.NewKeeper(s.options.Store, s.options.Client.Pool, t)
	t.chunks.Quota = cmp.Or(s.options.InputQuota, chunks.DefaultQuota)
	options := s.options.Client
	options.Observer, options.Logger = s.options.Observer, s.options.Logger
	var err error
	if t.client, err = client.New(options, handler{core, t}); err == nil {
		t.client.Do(func(_ mono.Time, link *session.Core) { core.Attach(link) })
	}
	return t, err
}

func (t *term) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { t.end(context.Cause(ctx)) })()
	var parts sync.WaitGroup
	parts.Go(func() { t.end(t.client.Run(t.ctx)) })
	parts.Go(func() { t.end(t.keepSaving(ctx)) })
	parts.Go(func() { t.end(t.keepLoading()) })
	parts.Go(func() { t.end(t.keepReviving()) })
	parts.Go(func() { t.end(t.keepRepeatingCancels()) })
	parts.Go(func() { t.end(t.watchLead()) })
	parts.Go(t.followTeams)
	parts.Go(func() { t.collector.Run(t.ctx) })
	parts.Go(t.keepReclaiming)
	parts.Go(func() { t.chunks.KeepSweeping(t.ctx, t.options.Logger) })
	parts.Go(t.keepDeletingCheckpoints)
	parts.Wait()
	return context.Cause(t.ctx)
}

func (t *term) leads() bool { return t.log.Load().Lead() == t.number }

func (t *term) watchLead() error {
	for changed := t.log.Load().Changed(); t.leads(); changed = t.log.Load().Changed() {
		select {
		case <-changed:
		case <-t.log.Load().Done():
		case <-t.ctx.Done():
			return nil
		}
	}
	return errDeposed
}

// handler is the Core, as a term's session sees it.
type handler struct {
	*queue.Core
	term *term
}

// Opened holds placement back until the next save. This session may have come late, after a successor's, and that
// successor may have cancelled tasks. A save that succeeds shows that there is none.
func (h handler) Opened(now mono.Time, opened *api.Opened) grant.Cursor {
	h.term.outside, h.term.cleared = false, h.term.requestSave()
	if h.IsBehind(opened) && !h.term.options.CountFromOne {
		h.term.ids.pass(now, h.Core, queue.TaskID(opened.Mark))
	}
	if h.IsAhead(opened) {
		h.term.options.Logger.Warn("the ledger was restored: tasks whose containers or unread ends it has forgotten run again")
	}
	if !heldSinceBefore(h.term.replica.compared.Load(), opened) && h.IsAhead(opened) && !h.IsBehind(opened) {
		h.term.unproven.Store(true)
		h.RaiseAlarm(now)
	}
	h.term.replica.compared.CompareAndSwap(0, opened.Session.Number)
	return h.Core.Opened(now, opened)
}

func (h handler) Ready(now mono.Time, s *session.Core) {
	select {
	case <-h.term.cleared:
	default:
		return
	}
	h.SetPaused(h.term.paused.Load() || h.term.ctx.Err() != nil)
	h.term.saveForWaiters()
	h.Core.Ready(now, s)
	if h.WantsSpecs() {
		signal(h.term.hungry)
	}
	if h.HasFinalCancels() {
		signal(h.term.cancels)
	}
	if h.HasExits() {
		h.term.collector.Wake()
	}
}

func (h handler) Lost(now mono.Time) {
	h.term.options.Logger.Warn("the pool's session is over, so this scheduler waits until no other has the pool")
	h.term.outside = h.term.options.alone()
	h.Core.Lost(now)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// use runs f under the client's lock, unless this scheduler has no queue to offer.
func (t *term) use(f func(now mono.Time) error) (err error) {
	t.client.Do(func(now mono.Time, _ *session.Core) {
		if err = ErrStandby; !t.outside && t.ctx.Err() == nil {
			err = f(now)
		}
	})
	return err
}

// requestSave needs the client's lock. It returns a channel that is closed once the present state is stored,
// and a quorum has confirmed since the call that this scheduler leads.
func (t *term) requestSave() chan struct{} {
	t.awaited = true
	signal(t.urgent)
	return t.nextSave
}

// durably runs f on the Core, in a change that has room, and returns once all that f did and saw is stored.
func (t *term) durably(ctx context.Context, f func(now mono.Time)) (err error) {
	for ran := false; !ran && err == nil; {
		var saved chan struct{}
		err = t.use(func(now mono.Time) error {
			if ran = !t.core.Full(); ran {
				f(now)
			}
			saved = t.requestSave()
			return nil
		})
		if err == nil {
			err = t.await(ctx, saved)
		}
	}
	return err
}

func (t *term) await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-t.ctx.Done():
		return ErrStandby
	case <-ctx.Done():
		return ctx.Err()
	}
}

// keepSaving is the one writer. Whatever gathers during a commit goes into the next. Only the end of ctx, which is
// the scheduler's, abandons a proposal: one that outlived its term could land among those of the next.
func (t *term) keepSaving(ctx context.Context) error {
	tick := time.NewTicker(saveEvery)
	defer tick.Stop()
	defer t.putOffCollection(false)
	last := queue.Changes{Mark: t.from}
	err := t.commit(ctx, last, false) // The first change has no specs of its own, since it drops those that came ahead of it.
	for ; err == nil; err = t.saveOnce(ctx, &last) {
		select {
		case <-t.ctx.Done():
			return nil
		case <-tick.C:
		case <-t.urgent:
		}
	}
	return fmt.Errorf("%w: %w", errDeposed, err) // If the disk has failed, the log stops the scheduler.
}

func (t *term) saveOnce(ctx context.Context, last *queue.Changes) (err error) {
	var changes queue.Changes
	var saved chan struct{}
	var surging, awaited, inTouch bool
	var limit int64
	t.client.Do(func(now mono.Time, link *session.Core) {
		t.core.SetClock(now, time.Now())
		inTouch = link.InTouch(now)
		if t.core.Advance(now) {
			signal(t.urgent)
		}
		surging, limit = t.surge.under(now, t.core.Counts().Kills), t.core.MemoryLimit()
		changes, saved, awaited = t.core.Unsaved(*last), t.nextSave, t.awaited
		t.nextSave, t.awaited = make(chan struct{}), false
	})
	gctune.Limit(limit)
	t.putOffCollection(surging)
	t.changed = t.changed || len(changes.Tasks)+len(changes.Jobs)+len(changes.Secrets) > 0
	unwitnessed := t.changed && !inTouch // It takes a while to see that no broker answers, so this covers earlier changes too.
	t.changed = t.changed && inTouch
	switch stored, next := t.formats(); {
	case !changes.Empty() || unwitnessed || stored != next || t.keyToTakeUp() != "" || changes.Mark != last.Mark || mono.Now().Sub(t.savedAt) >= ageEvery:
		err = t.commit(ctx, changes, unwitnessed)
	case awaited && !t.options.alone():
		if err = t.log.Load().Barrier(ctx); err == nil && !t.leads() {
			err = raftlog.ErrNotLeader
		}
	}
	if err != nil {
		return err
	}
	if changes.Gap() != last.Gap() { // Only now is it sure that no successor took the ledger further.
		t.gap.Store(true)
		what := "this pool was last run from another queue, or from a newer copy of this one: " +
			"tasks that only that held are lost, and some that it finished may run again"
		if t.unproven.Swap(false) {
			what = "the ledger was restored, and nothing shows whether this queue was too: if so, the tasks since its backup are lost"
		}
		t.options.Logger.Error(what, "dir", t.options.Dir)
	}
	*last = changes
	t.client.Do(func(now mono.Time, _ *session.Core) {
		t.core.Saved(now, changes)
		t.wakeWaiters(&changes)
		close(saved)
	})
	clear(changes.Added) // An idle queue keeps no spec alive.
	if last.Parts, last.Jobs, last.Pieces, last.Outputs = nil, nil, nil, nil; cap(last.Tasks) > largeChange {
		last.Tasks = nil // One surge must not leave a large buffer behind.
	}
	return nil
}

// commit sends the specs and the output ahead, side by side, and then the change that makes their tasks exist.
func (t *term) commit(ctx context.Context, changes queue.Changes, unwitnessed bool) error {
	runs := store.Split(slices.Concat(changes.Added, changes.Parts), queue.Added.Size)
	var last []queue.Added
	if len(runs) == 1 {
		last, runs = runs[0], nil
	}
	var ahead errgroup.Group
	ahead.SetLimit(maxProposals)
	for _, run := range runs {
		ahead.Go(func() error { return t.propose(ctx, run, new(pb.Entry)) })
	}
	for _, run := range store.Split(changes.Pieces, func(p *pb.Piece) grant.Bytes { return grant.Bytes(len(p.GetData())) }) {
		ahead.Go(func() error { return t.propose(ctx, nil, &pb.Entry{Pieces: run}) })
	}
	t.replica.leaveOutDeadlines(changes.Tasks)
	change, err := queue.EncodeChange(changes, mono.Now().Sub(t.born))
	if err := errors.Join(err, ahead.Wait()); err != nil {
		return err
	}
	change.First, change.Unwitnessed = t.savedAt == 0, unwitnessed
	if err := t.sealSecrets(change); err != nil {
		return err
	}
	if err := t.propose(ctx, last, &pb.Entry{Change: change}); err != nil {
		return err
	}
	time.Sleep(t.options.CommitDelay)
	t.sequence, t.savedAt = t.sequence+1, mono.Now()
	return nil
}

func (t *term) propose(ctx context.Context, added []queue.Added, e *pb.Entry) (err error) {
	if e.Added, err = store.EncodeAdditions(added); err != nil {
		return err
	}
	e.Term, e.Sequence = t.number, t.sequence+1
	_, e.Format = t.formats()
	entry, err := store.Pack(e)
	if err != nil {
		return err
	}
	result, err := t.log.Load().Propose(ctx, entry)
	if applied, _ := result.(bool); err == nil && !applied {
		return raftlog.ErrNotLeader
	}
	return err
}

func (t *term) putOffCollection(wait bool) {
	if wait && t.resume == nil {
		t.resume = gctune.PutOff()
	} else if !wait && t.resume != nil {
		t.resume()
		t.resume = nil
	}
}

// keepLoading reads the specs that the Core wants.
func (t *term) keepLoading() error {
	for {
		select {
		case <-t.ctx.Done():
			return nil
		case <-t.hungry:
		}
		var recipes []queue.Recipe
		t.client.Do(func(mono.Time, *session.Core) { recipes = t.core.Wanted() })
		var specs []*container.Spec
		err := t.replica.read(func(s *store.Store) (err error) {
			specs, err = s.Specs(recipes...)
			return err
		})
		t.client.Do(func(mono.Time, *session.Core) {
			for i, spec := range specs {
				if !t.core.Loaded(recipes[i].Task, spec) {
					err = fmt.Errorf("task %d has no spec", recipes[i].Task)
				}
			}
		})
		switch {
		case err == nil:
		case t.leads():
			return t.options.damaged(err)
		default:
			return errDeposed // The store has gone on under another leader.
		}
	}
}

// largeChange is how many rows make a change whose buffer is not worth keeping.
const largeChange = 1 << 16

// heldSinceBefore reports whether a process that first saw its queue in some session has held it since before the ledger was put back.
// A ledger on old disks may give sessions before it finds out.
func heldSinceBefore(first uint64, opened *api.Opened) bool {
	return first != 0 && (opened.DoubtedAbove == 0 || first <= opened.DoubtedAbove)
}
