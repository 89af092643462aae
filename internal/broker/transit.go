package broker

import (
	"cmp"
	"time"

	"sublet.example/sublet/internal/ledger"
)

const (
	// heldUpBy is how much longer than usual a heartbeat may take. It is over the time between two, which may echo one stamp.
	heldUpBy = 750 * time.Millisecond
	// burstLasts is the time in which the heartbeats that waited behind one lost packet arrive.
	burstLasts = 200 * time.Millisecond
)

// transit tells the heartbeats that the network held up once, which prove nothing about the present, from those of a slow path.
// Its times are on the ledger's clock.
type transit struct {
	usual   time.Duration // The age of the echo in the last heartbeat that counted in full.
	burstAt time.Duration // Zero unless the last heartbeat was held up.
}

// date returns when a heartbeat counts as heard: on arrival, or, if it was held up, when it should have arrived.
// If the delay lasts, the next one counts in full.
func (t *transit) date(echo, arrived time.Duration) time.Duration {
	expected := echo + t.usual
	if arrived-echo > ledger.EchoLife { // No path that slow is of use, so this starts a burst even if the last was held up too.
		t.burstAt = arrived
	}
	if arrived-expected > heldUpBy {
		t.burstAt = cmp.Or(t.burstAt, arrived)
		if (arrived - t.burstAt).Abs() < burstLasts { // A restore of the ledger can put its clock back.
			return expected
		}
	}
	*t = transit{usual: max(0, arrived-echo)}
	return arrived
}
