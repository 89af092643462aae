package session

import (
	"cmp"
	"math"
	"time"

	"sublet.example/sublet/mono"
)

// roundEvery is the pause after a Step that sent a few requests. A large pool frees room somewhere every millisecond, and
// filling each gap by itself would cost the ledger a sync for every container or two.
const roundEvery = 20 * time.Millisecond

type rounds struct {
	nextRound mono.Time
	unsent    int  // Requests that wait for the next Step.
	starved   bool // The last Step left little of the window. A scheduler may keep some for work that is not ready.
}

// NextRound returns the time until which a driver should put off the next Step, unless the Core is Pressed.
// One that does not is correct, and costs the cluster more.
func (c *Core) NextRound() mono.Time { return c.nextRound }

// Pressed reports whether a Step should not wait for NextRound: requests were made outside one, or the window
// held the scheduler back and has opened enough to be worth a round.
func (c *Core) Pressed() bool { return c.unsent > 0 || c.starved && c.openWindow() >= c.fullRound() }

// fullRound is how many requests are worth a round with no pause.
func (c *Core) fullRound() int {
	return min(c.wholeWindow(), cmp.Or(c.config.MaxRound, math.MaxInt)) / 4
}

func (c *Core) endRound(now mono.Time) {
	if 0 < c.unsent && c.unsent < c.fullRound() {
		c.nextRound = now.Add(roundEvery)
	}
	c.unsent, c.starved = 0, c.Window() < c.fullRound()
	c.limiting = c.limiting || c.openWindow() < c.fullRound()
}
