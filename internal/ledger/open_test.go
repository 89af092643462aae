package ledger

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestAForgottenLeaseIsWaitedOutThoughEveryBrokersBoundIsLower(t *testing.T) {
	const forgotten = 5 * time.Minute // It was given after these disks were copied, so they have no trace of it.
	r := nearlyLost()
	r.lead(2, 111, true, 0)
	var broken error
	if waited := r.lostAfter("n", DefaultMaxLease, time.Hour); waited < forgotten {
		broken = fmt.Errorf("the node is lost after %v", waited)
	}
	knownbug.Shows(t, "lowered-max-lease", "^the node is lost after 36s", broken)
}
