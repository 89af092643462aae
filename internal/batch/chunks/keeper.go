// Package chunks keeps the pieces of large inputs in the cluster's store, for as long as a task may need them.
//
// The queue counts no references. A sweep reads the specs that it has stored, and deletes the chunks that none names and
// that nobody has asked about for [Grace]. It retires a chunk before it decides. So a submission that found the chunk came
// earlier: to this leader, which has noted it, or to a later one, in which case this one no longer leads.
package chunks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/mono"
)

const (
	// Grace is how long an unused chunk stays. It bounds the time from a job's first upload to its submission.
	Grace      = 6 * time.Hour
	sweepEvery = time.Hour
	// firstSweep is early in a term, since that may be short, but after the work of a takeover.
	firstSweep = 5 * time.Minute
	// callsAtOnce bounds the calls to the store of one check or sweep.
	callsAtOnce = 32
)

// The errors of a Keeper, besides those of the store.
var (
	ErrNoStore = errors.New("the scheduler has no --store, which inputs of over 1 MiB need")
	ErrMissing = errors.New("the team has not put that chunk in the store, or did so too long ago")
)

// Opener opens the store. It is called at the first need, and after each failure: the setting may be shared by machines that
// lack the mount, and a scheduler must run without it.
type Opener func() (*store.Store, error)

// Queue is what a sweep asks of the scheduler.
type Queue interface {
	// NamedChunks returns those of every spec that may yet run.
	NamedChunks() (map[container.Chunk]bool, error)
	// ConfirmLead fails unless this scheduler has led at some moment since the call.
	ConfirmLead(ctx context.Context) error
}

// Keeper serves one term of a pool's leading scheduler. It is safe for concurrent use.
type Keeper struct {
	Quota grant.Bytes // Of each team. It may be set before the first call.

	open   Opener
	opened atomic.Pointer[store.Store]
	pool   string
	queue  Queue

	mu      sync.Mutex
	uses    map[store.ChunkPlace]use
	refused map[teamsUpload]time.Time // When each lost its chunks.
	storeID string
	accounts
}

type use struct {
	at     time.Time // When a caller last asked for the chunk, or a sweep found it named, or first saw it.
	stored bool      // It had a copy that was not retired, which stays for as long as this is set.
	calls  int       // To the store, that are under way.
	upload Upload    // Set while the one that added the chunk is all that has asked for it.
}

// NewKeeper takes a nil Opener if there is no store.
func NewKeeper(open Opener, pool string, queue Queue) *Keeper {
	return &Keeper{
		Quota: DefaultQuota, open: open, pool: pool, queue: queue, uses: map[store.ChunkPlace]use{}, refused: map[teamsUpload]time.Time{},
		accounts: accounts{charges: map[store.ChunkPlace]charge{}, byTeam: map[string]grant.Bytes{}},
	}
}

// Expect takes the store's id from a broker. An empty one, as from a broker that has just started, replaces no other.
func (k *Keeper) Expect(storeID string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.storeID = cmp.Or(storeID, k.storeID)
}

func (k *Keeper) expected() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.storeID
}

func (k *Keeper) store() (*store.Store, error) {
	if k.open == nil {
		return nil, ErrNoStore
	}
	if k.opened.Load() == nil {
		s, err := k.open()
		if err != nil {
			return nil, err
		}
		k.opened.CompareAndSwap(nil, s)
	}
	return k.opened.Load(), nil
}

// renew starts a chunk's grace anew, if it is known to be stored.
func (k *Keeper) renew(at store.ChunkPlace) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if last := k.uses[at]; last.stored {
		k.uses[at] = use{at: time.Now(), stored: true, calls: last.calls}
	}
	return k.uses[at].stored
}

// hold comes before a call to the store, so that a sweep which retires the chunk meanwhile deletes nothing. A chunk that is not there leaves no trace.
func (k *Keeper) hold(at store.ChunkPlace, adder Upload) (release func(stored bool)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	last, known := k.uses[at]
	if known {
		adder = 0
	}
	k.uses[at] = use{time.Now(), last.stored, last.calls + 1, adder}
	return func(stored bool) {
		k.mu.Lock()
		defer k.mu.Unlock()
		last := k.uses[at]
		if now := (use{time.Now(), stored || last.stored, last.calls - 1, last.upload}); now.stored || now.calls > 0 {
			k.uses[at] = now
		} else {
			delete(k.uses, at)
		}
	}
}

// Has asks the store itself, so that a chunk which was lost there is uploaded again.
func (k *Keeper) Has(ctx context.Context, team string, chunk container.Chunk) (bool, error) {
	s, err := k.store()
	if err != nil {
		return false, err
	}
	at := store.PlaceOf(k.pool, team, chunk)
	release := k.hold(at, 0)
	has, err := s.HasChunk(ctx, k.expected(), at)
	release(has)
	return has, err
}

// Put stores content whose digest the caller has checked, if it fits the team's quota. If not, the upload loses all that it has added.
func (k *Keeper) Put(ctx context.Context, team string, upload Upload, chunk container.Chunk, content []byte) error {
	at := store.PlaceOf(k.pool, team, chunk)
	of := teamsUpload{at.Team(), upload}
	if k.wasRefused(of) {
		return k.errOverQuota()
	}
	if has, err := k.Has(ctx, team, chunk); has || err != nil {
		return err
	}
	release := k.hold(at, upload)
	err := k.admit(ctx, at, len(content))
	if err == nil {
		err = k.write(ctx, of, at, content)
	}
	release(err == nil)
	if upload != 0 && errors.Is(err, ErrOverQuota) || k.wasRefused(of) { // Another of its chunks may have been refused meanwhile.
		k.undo(ctx, of)
		return k.errOverQuota()
	}
	return err
}

// Require fails unless a team has all of some chunks. They then stay until a submission has had time to be stored.
func (k *Keeper) Require(ctx context.Context, team string, chunks []container.Chunk) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(callsAtOnce)
	for _, chunk := range chunks {
		checks.Go(func() error {
			if ctx.Err() != nil || k.renew(store.PlaceOf(k.pool, team, chunk)) {
				return ctx.Err()
			}
			has, err := k.Has(ctx, team, chunk)
			if err == nil && !has {
				return fmt.Errorf("%s: %w", chunk, ErrMissing)
			}
			return err
		})
	}
	return checks.Wait()
}

// KeepSweeping deletes unused chunks until ctx ends.
func (k *Keeper) KeepSweeping(ctx context.Context, log *slog.Logger) {
	for pause := firstSweep; k.open != nil && mono.Sleep(ctx, pause) == nil; pause = sweepEvery {
		if err := k.sweep(ctx); err != nil && ctx.Err() == nil {
			log.Warn("the inputs of finished tasks can't be deleted from the store yet", "cause", err)
		}
	}
}

func (k *Keeper) sweep(ctx context.Context) error {
	cutoff := time.Now().Add(-Grace)
	s, err := k.store()
	if err != nil {
		return err
	}
	places, err := s.ListChunks(ctx, k.expected(), k.pool)
	if err != nil {
		return err
	}
	k.refundMissing(places)
	var named map[container.Chunk]bool
	if len(places) > 0 {
		named, err = k.queue.NamedChunks()
		if err != nil {
			return err
		}
	}
	unmarked := k.inherit(ctx, s, places, named)
	return cmp.Or(k.deleteAll(ctx, s, k.unused(places, named, cutoff)), unmarked)
}

// deleteAll takes chunks that no spec names, and whose uses have been forgotten.
func (k *Keeper) deleteAll(ctx context.Context, s *store.Store, places []store.ChunkPlace) error {
	var deleting errgroup.Group
	deleting.SetLimit(callsAtOnce)
	for _, at := range places {
		deleting.Go(func() error { return k.delete(ctx, s, at) })
	}
	return deleting.Wait()
}

// inherit takes from the store the last use of each chunk that is new to this term, and that no spec names.
func (k *Keeper) inherit(ctx context.Context, s *store.Store, places []store.ChunkPlace, named map[container.Chunk]bool) error {
	marking, ctx := errgroup.WithContext(ctx)
	marking.SetLimit(callsAtOnce)
	for _, at := range places {
		if named[at.Chunk()] || k.knows(at) {
			continue
		}
		marking.Go(func() error {
			since, err := s.MarkIdle(ctx, k.expected(), at)
			k.mu.Lock()
			defer k.mu.Unlock()
			if _, usedMeanwhile := k.uses[at]; err == nil && !usedMeanwhile {
				k.uses[at] = use{at: since}
			}
			return err
		})
	}
	return marking.Wait()
}

func (k *Keeper) knows(at store.ChunkPlace) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	_, known := k.uses[at]
	return known
}

// unused forgets the chunks whose last use was before cutoff, and returns those of them that are in the store.
func (k *Keeper) unused(places []store.ChunkPlace, named map[container.Chunk]bool, cutoff time.Time) (old []store.ChunkPlace) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, at := range places {
		if last, seen := k.uses[at]; !seen || named[at.Chunk()] {
			k.uses[at] = use{at: time.Now(), stored: last.stored, calls: last.calls}
		} else if last.at.Before(cutoff) {
			old = append(old, at)
		}
	}
	maps.DeleteFunc(k.uses, func(_ store.ChunkPlace, last use) bool { return last.at.Before(cutoff) })
	maps.DeleteFunc(k.refused, func(_ teamsUpload, at time.Time) bool { return at.Before(cutoff) })
	return old
}

func (k *Keeper) delete(ctx context.Context, s *store.Store, at store.ChunkPlace) error {
	remove, err := s.RetireChunk(ctx, k.expected(), at)
	if err != nil {
		return err
	}
	if err := k.queue.ConfirmLead(ctx); err != nil {
		return err
	}
	if k.knows(at) { // It has been used again.
		return nil
	}
	if err := remove(); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.refundLocked(at)
	return nil
}
