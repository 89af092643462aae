package server

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/mono"
)

// ErrNoClock refuses a submission. Nothing was changed.
var ErrNoClock = errors.New("the scheduler's clock is not set, so it can't give a task an id that was never used")

// idEpoch is where ids count from, in nanoseconds. Releases up to 0.3.0 counted microseconds, so their ids are lower.
var idEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

const (
	// clockStep is how far the wall clock must jump forward for ids to follow it.
	clockStep = time.Second
	// startSpread is the span of the clock in which a term's first id is drawn. A submission may have to wait that long.
	startSpread = queue.TaskID(500 * time.Millisecond)
	// A leap passes leastLeap ids, which a lost copy may have given in a row, and up to leapSpread more at random, as that
	// copy may have leapt too. The spread is three days of the clock.
	leastLeap, leapSpread queue.TaskID = 1 << 36, 1 << 48
)

// idClock keeps a term's ids between the time at which it began and the present. So a queue that starts empty, or from a
// backup, goes on above every id that was given before. The first is drawn at random, so that a clock which is put back
// to the very start of a lost term does not repeat that term's.
//
// A clock that is behind an id which the queue or the ledger knows of was put back, and the folder may have been too.
// The term then leaps, to ids that neither decides.
type idClock struct {
	base  queue.TaskID // The clock's reading at some time. Zero while the wall clock is not set.
	at    mono.Time
	first queue.TaskID // No id below this is given.
}

func (k *idClock) present(now mono.Time) queue.TaskID { return k.base + queue.TaskID(now.Sub(k.at)) }

// restart draws a first id after a reading of the clock. next is the lowest id that is not known to have been given.
func (k *idClock) restart(now mono.Time, reading, next queue.TaskID) {
	if next > reading {
		reading = next + leastLeap + rand.N(leapSpread)
	}
	*k = idClock{base: reading, at: now, first: reading + rand.N(startSpread)}
}

// set follows a wall clock that has been set, or put forward.
func (k *idClock) set(now mono.Time, wall time.Time, next queue.TaskID) {
	if since := wall.Sub(idEpoch); since > 0 && (k.base == 0 || queue.TaskID(max(0, since-clockStep)) > k.present(now)) {
		k.restart(now, queue.TaskID(since), next)
	}
}

// wait returns how long it is until a Core may give some more ids.
func (k *idClock) wait(now mono.Time, wall time.Time, c *queue.Core, ids int) (time.Duration, error) {
	k.set(now, wall, c.NextID())
	if k.base == 0 {
		return 0, ErrNoClock
	}
	if end := max(c.NextID(), k.first) + queue.TaskID(ids); end > k.present(now) {
		return time.Duration(end - k.present(now)), nil
	}
	c.SkipTo(k.first)
	return 0, nil
}

// pass is for a queue that is behind the ledger's mark. The lost copy gave more ids after that, which only the clock bounds.
func (k *idClock) pass(now mono.Time, c *queue.Core, mark queue.TaskID) {
	c.SkipTo(mark)
	if k.base != 0 {
		k.restart(now, k.present(now), c.NextID())
	}
}

// withIDs is durably for an f that takes some ids. With none to take, it only waits for a save.
func (t *term) withIDs(ctx context.Context, ids int, f func(now mono.Time)) error {
	for {
		var wait time.Duration
		var refusal error
		err := t.durably(ctx, func(now mono.Time) {
			if ids > 0 && !t.options.CountFromOne {
				wait, refusal = t.ids.wait(now, time.Now(), t.core, ids)
			}
			if ids > 0 && wait == 0 && refusal == nil {
				f(now)
			}
		})
		if err != nil || wait == 0 {
			return cmp.Or(err, refusal)
		}
		if mono.Sleep(t.ctx, wait) != nil {
			return ErrStandby
		}
	}
}
