package scheduler

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"sublet.example/sublet/mono"
)

// idEpoch is where ids count from, in microseconds.
var idEpoch = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

const (
	// clockStep is how far the wall clock must jump forward for ids to follow it.
	clockStep = time.Second
	// A leap passes leastLeap ids, which a lost copy may have given in a row, and up to leapSpread more at random, as that
	// copy may have leapt too. The spread is three days of the clock.
	leastLeap, leapSpread TaskID = 1 << 32, 1 << 38
)

// idClock keeps a term's ids between the time at which it began and the present. So a queue that starts empty, or from a
// backup, goes on above every id that was given before. The ids that a term has not used build up, so only a large
// job in its first second has to wait for them.
//
// A clock that is behind an id which the queue or the ledger knows of was put back, and the folder may have been too.
// The term then leaps, to ids that neither decides.
type idClock struct {
	from TaskID // Zero while the wall clock is not set.
	at   mono.Time
}

func (k *idClock) present(now mono.Time) TaskID { return k.from + TaskID(now.Sub(k.at).Microseconds()) }

// set follows a wall clock that has been put forward.
func (k *idClock) set(now mono.Time, wall time.Time) {
	if since := wall.Sub(idEpoch); since > 0 && (k.from == 0 || TaskID((since-min(since, clockStep)).Microseconds()) > k.present(now)) {
		k.from, k.at = TaskID(since.Microseconds()), now
	}
}

// wait returns how long it is until a Core may give some more ids.
func (k *idClock) wait(now mono.Time, wall time.Time, c *Core, ids int) (time.Duration, error) {
	if k.set(now, wall); k.from == 0 {
		return 0, ErrNoClock
	}
	if c.SkipTo(k.from); c.next > k.present(now) {
		c.SkipTo(c.next + leastLeap + rand.N(leapSpread))
		k.from, k.at = c.next, now
	}
	return time.Duration(max(0, ids-int(k.present(now)-c.next))) * time.Microsecond, nil
}

// pass is for a queue that is behind the ledger's mark. The lost copy gave more ids after that, which only the clock bounds.
func (k *idClock) pass(now mono.Time, c *Core, mark TaskID) {
	if c.SkipTo(mark); k.from != 0 {
		c.SkipTo(k.present(now))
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
