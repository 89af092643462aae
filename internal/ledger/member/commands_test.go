package member

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/ledger"
)

func TestAChangeFromBeforeTheCommandsThatAreRememberedIsPlannedAgain(t *testing.T) {
	var c commands
	key, now := ledger.ClosureKey{Kind: ledger.FleetStop}, api.Stamp{At: 1}
	stop := &ledger.SetPolicy{Close: []ledger.Closure{{ClosureKey: key}}}
	c.note(&ledger.SetPolicy{Lift: []ledger.ClosureKey{key}}, now)
	for i := range maxCommanded + 1 {
		now.At += time.Millisecond
		c.note(&ledger.SetPolicy{Lift: []ledger.ClosureKey{{Kind: ledger.NodeCordon, Name: fmt.Sprint(i)}}}, now)
	}
	if late, fresh := c.undoneBy(stop, api.Stamp{}), c.undoneBy(stop, now); !late || fresh || len(c.last) > maxCommanded {
		t.Errorf("refused: an old stop %v, a new one %v; %d closures are remembered", late, fresh, len(c.last))
	}
}
