package broker

import (
	"errors"
	"testing"

	"sublet.example/sublet/internal/ledger"
)

func TestAPoolWhoseEndsAreUnconfirmedGivesThatReason(t *testing.T) {
	w := (&world{t: t, now: storyStart, term: 1, ledger: ledger.New(7, ledger.Limits{History: 10, Unread: 1})}).start(1)
	h := w.hosts[0]
	equal(t, "at first", h.Status(w.now).Pools[0].Backlogged, false)
	equal(t, "a stop that makes the last end", w.stop(h, "a").Err, nil)
	equal(t, "the next", errors.Is(w.stop(h, "b").Err, ErrBacklogged), true)
	equal(t, "the status", h.Status(w.now).Pools[0].Backlogged, true)
}
