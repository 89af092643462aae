package scheduler

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/mono"
)

// saveEvery is how long ends wait to be stored while no caller waits. They are confirmed only afterwards.
const saveEvery = 100 * time.Millisecond

// term is one spell as a standby or as the pool's scheduler. It ends when the pool or the queue is lost, and the next
// term starts from the disk, because a successor may have changed it.
type term struct {
	options *Options
	paused  *atomic.Bool
	client  *client.Client
	ctx     context.Context // The term's life.
	end     context.CancelCauseFunc
	urgent  chan struct{} // A caller waits for the next save.

	// Only keepSaving uses these.
	surge  surge
	resume func() // Nil unless chores are put off.

	// The client's lock guards the rest.
	*Core                  // Nil while a standby waits for its turn.
	store    *store        // Set with Core. After that only saveOnce uses its file.
	nextSave chan struct{} // Closed once the present state is stored.
	waiters  map[TaskID]*waiters
}

// waiters are the calls that wait for one task to be final.
type waiters struct {
	count int
	done  chan struct{}
	task  Task // Set before done is closed.
}

func newTerm(o *Options, paused *atomic.Bool, standby bool) (*term, error) {
	t := &term{
		options: o, paused: paused,
		urgent: make(chan struct{}, 1), nextSave: make(chan struct{}), waiters: map[TaskID]*waiters{},
	}
	t.ctx, t.end = context.WithCancelCause(context.Background())
	options := o.Client
	options.Standby, options.Observer, options.Logger = standby, o.Observer, o.Logger
	var err error
	if t.client, err = client.New(options, t); err != nil || standby {
		return t, err
	}
	return t, t.takeQueue() // At once, so that tasks can be submitted while the brokers are away.
}

func (t *term) takeQueue() error {
	store, snapshot, err := takeStore(t.options.Dir)
	if err != nil {
		return err
	}
	t.store, t.Core = store, NewCore(snapshot, t.options.Observer)
	t.options.Logger.Info("queue taken", "queue", snapshot.Queue, "unfinished", len(t.tasks))
	return nil
}

func (t *term) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { t.end(context.Cause(ctx)) })()
	var parts sync.WaitGroup
	parts.Go(func() { t.end(t.client.Run(t.ctx)) })
	parts.Go(func() { t.end(t.keepSaving()) })
	parts.Wait()
	if t.store != nil {
		t.store.close()
	}
	return context.Cause(t.ctx)
}

// Opened makes sure that the queue is this term's before any work is placed from it.
func (t *term) Opened(now mono.Time, opened *api.Opened) grant.Cursor {
	var err error
	if t.Core == nil {
		err = t.takeQueue()
	} else {
		err = t.store.check()
	}
	if err != nil {
		t.end(err)
		t.Core = NewCore(Snapshot{}, nil) // It takes the last few events, and is never saved.
		return grant.Cursor{}
	}
	return t.Core.Opened(now, opened)
}

func (t *term) Ready(now mono.Time, s *session.Core) {
	if t.ctx.Err() == nil {
		t.SetPaused(t.paused.Load())
		t.Core.Ready(now, s)
	}
}

func (t *term) Lost(now mono.Time) {
	t.end(errDeposed)
	t.Core.Lost(now)
}

// use runs f on the Core, unless this scheduler has none to offer.
func (t *term) use(f func(now mono.Time) error) (err error) {
	t.client.Do(func(now mono.Time, _ *session.Core) {
		if err = ErrStandby; t.Core != nil && t.ctx.Err() == nil {
			err = f(now)
		}
	})
	return err
}

// durably runs f on the Core, and returns once all that f did and saw is stored.
func (t *term) durably(ctx context.Context, f func() error) error {
	var saved chan struct{}
	if err := t.use(func(mono.Time) error { saved = t.nextSave; return f() }); err != nil {
		return err
	}
	select {
	case t.urgent <- struct{}{}:
	default:
	}
	return t.await(ctx, saved)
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

// keepSaving is the one writer. Whatever gathers during a sync goes into the next.
func (t *term) keepSaving() error {
	tick := time.NewTicker(saveEvery)
	defer tick.Stop()
	defer t.putOffChores(false)
	var last Changes
	for {
		select {
		case <-t.ctx.Done():
			return nil
		case <-tick.C:
		case <-t.urgent:
		}
		if err := t.saveOnce(&last); err != nil {
			return err
		}
	}
}

func (t *term) saveOnce(last *Changes) error {
	var changes Changes
	var core *Core // The one whose snapshot has begun, if any.
	var saved chan struct{}
	var surging bool
	room := t.roomForSnapshot()
	_ = t.use(func(now mono.Time) error {
		surging = t.surge.under(now, t.counts.Kills)
		changes, saved, t.nextSave = t.Unsaved(last.Tasks), t.nextSave, make(chan struct{})
		if room != nil {
			core = t.Core
			core.beginSnapshot(room)
		}
		return nil
	})
	if t.putOffChores(surging); saved == nil {
		return nil // A standby.
	}
	var err error
	if len(changes.Tasks) > 0 || changes.Mark != last.Mark || t.store.rewriting != nil {
		err = t.store.save(changes)
	} else {
		err = t.store.check()
	}
	if err != nil {
		return err
	}
	if *last = changes; core != nil {
		t.store.startRewrite(len(room), func() Snapshot { return core.finishSnapshot(t.locked) })
	}
	_ = t.use(func(now mono.Time) error {
		t.Saved(now, changes.Mark)
		t.wakeWaiters(changes.Tasks)
		return nil
	})
	close(saved)
	return nil
}

func (t *term) putOffChores(wait bool) {
	if wait && t.resume == nil {
		t.resume = gctune.PutOff()
	} else if !wait && t.resume != nil {
		t.resume()
		t.resume = nil
	}
}

// locked runs f under the client's lock, even once the term has ended.
func (t *term) locked(f func()) { t.client.Do(func(mono.Time, *session.Core) { f() }) }

// roomForSnapshot returns nil unless a rewrite is due. Getting the memory takes longer than filling it, so it is
// not done under the lock, where every answer and end would wait for it.
func (t *term) roomForSnapshot() []Task {
	size := -1
	_ = t.use(func(mono.Time) error {
		if t.store.wantsRewrite() && t.resume == nil {
			size = t.size()
		}
		return nil
	})
	if size < 0 {
		return nil
	}
	room := make([]Task, size+size/16)
	clear(room) // Now, so that the kernel maps its pages.
	return room
}

func (t *term) wakeWaiters(saved []Task) {
	for i := 0; i < len(saved) && len(t.waiters) > 0; i++ {
		if w := t.waiters[saved[i].ID]; w != nil && saved[i].State.Final() {
			w.task = saved[i]
			close(w.done)
			delete(t.waiters, w.task.ID)
		}
	}
}

// wait returns a task once it is final. It is told, and doesn't poll, because a busy queue soon forgets final tasks.
func (t *term) wait(ctx context.Context, id TaskID) (task Task, err error) {
	var w *waiters
	err = t.durably(ctx, func() (err error) {
		if task, err = t.Get(id); err == nil && !task.State.Final() {
			if t.waiters[id] == nil {
				t.waiters[id] = &waiters{done: make(chan struct{})}
			}
			w = t.waiters[id]
			w.count++
		}
		return err
	})
	if w == nil {
		return task, err
	}
	defer t.client.Do(func(mono.Time, *session.Core) {
		if w.count--; w.count == 0 && t.waiters[id] == w {
			delete(t.waiters, id)
		}
	})
	if err := t.await(ctx, w.done); err != nil {
		return Task{}, err
	}
	return w.task, nil
}
