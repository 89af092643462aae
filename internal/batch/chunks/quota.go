package chunks

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
)

const (
	// DefaultQuota is how much one team may have in the store: eight inputs of the largest size.
	DefaultQuota = 512 * grant.GiB
	// leastCharge bounds how many chunks fit a quota.
	leastCharge = 256 * grant.KiB
)

// ErrOverQuota means that nothing was stored.
var ErrOverQuota = errors.New("the team's inputs in the store have reached the scheduler's --input-quota")

// charge is what a chunk counts for.
type charge struct {
	bytes   grant.Bytes
	guessed bool // It is from an earlier term, and counts as the largest until that matters.
}

func chargeFor(size int) charge { return charge{bytes: max(grant.Bytes(size), leastCharge)} }

// accounts are what each team has in the store, or may have: a write that failed can still arrive. [Keeper.mu] guards the maps.
type accounts struct {
	charges map[store.ChunkPlace]charge
	byTeam  map[string]grant.Bytes // Invariant: the sums of charges, by [store.ChunkPlace.Team].

	reading sync.Mutex // One caller at a time asks the store, for all.
	listed  bool       // Guarded by reading.
}

func (a *accounts) setLocked(at store.ChunkPlace, to charge) {
	a.byTeam[at.Team()] += to.bytes - a.charges[at].bytes
	if a.charges[at] = to; to.bytes == 0 {
		delete(a.charges, at)
	}
}

// admit charges a team for a chunk that it is about to store.
func (k *Keeper) admit(ctx context.Context, at store.ChunkPlace, size int) error {
	if err := k.opened.Load().CheckMounted(ctx, k.expected()); err != nil { // A write that is refused at once must cost nothing.
		return err
	}
	if err := k.listOnce(ctx); err != nil || k.tryCharge(at, chargeFor(size)) {
		return err
	}
	if err := k.measure(ctx, at.Team()); err != nil || k.tryCharge(at, chargeFor(size)) {
		return err
	}
	return k.errOverQuota()
}

func (k *Keeper) errOverQuota() error {
	return fmt.Errorf("%w, %v. An input counts until about %.0f hours after the last task that could use it", ErrOverQuota, k.Quota, (Grace + sweepEvery).Hours())
}

func (k *Keeper) tryCharge(at store.ChunkPlace, c charge) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	fits := k.byTeam[at.Team()]-k.charges[at].bytes+c.bytes <= k.Quota
	if fits {
		k.setLocked(at, c)
	}
	return fits
}

// listOnce takes in the chunks of earlier terms.
func (k *Keeper) listOnce(ctx context.Context) error {
	k.reading.Lock()
	defer k.reading.Unlock()
	if k.listed {
		return nil
	}
	places, err := k.opened.Load().ListChunks(ctx, k.expected(), k.pool)
	if err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, at := range places {
		k.setLocked(at, charge{container.MaxChunk, true})
	}
	k.listed = true
	return nil
}

// measure replaces a team's guesses.
func (k *Keeper) measure(ctx context.Context, team string) error {
	k.reading.Lock()
	defer k.reading.Unlock()
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(callsAtOnce)
	for _, at := range k.guesses(team) {
		asking.Go(func() error {
			size, err := k.opened.Load().ChunkSize(ctx, k.expected(), at)
			k.mu.Lock()
			defer k.mu.Unlock()
			if err == nil && k.charges[at].guessed {
				k.setLocked(at, chargeFor(size))
			}
			return err
		})
	}
	return asking.Wait()
}

func (k *Keeper) guesses(team string) (places []store.ChunkPlace) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for at, c := range k.charges {
		if c.guessed && at.Team() == team {
			places = append(places, at)
		}
	}
	return places
}

// refundLocked is for a chunk that was not in the store a moment ago. One that is in use may be there by now.
func (k *Keeper) refundLocked(at store.ChunkPlace) {
	if _, inUse := k.uses[at]; !inUse {
		k.setLocked(at, charge{})
	}
}

// refundMissing takes all the places that are in the store.
func (k *Keeper) refundMissing(places []store.ChunkPlace) {
	listed := make(map[store.ChunkPlace]bool, len(places))
	for _, at := range places {
		listed[at] = true
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for at := range k.charges {
		if !listed[at] {
			k.refundLocked(at)
		}
	}
}
