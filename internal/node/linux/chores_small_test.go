//go:build linux

package linux

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/mono"
)

func TestASmallBusyNodeCopiesOutputWithAQuarterOfItsIdleCPU(t *testing.T) {
	c := crowding{capacity: 2, rest: 1.44}
	var broken error
	if got, idle := c.forChores(mono.Time(0).Add(time.Hour)).Cores(), c.capacity-c.rest; got < idle/4 {
		broken = fmt.Errorf("it gets %.3f of %.2f idle cores", got, idle)
	}
	knownbug.Shows(t, "output-crawls-on-a-busy-node", `0\.03\d of 0\.56`, broken)
}
