//go:build linux

package network

import (
	"fmt"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestManyContainersThatEachStallAFewConnectionsLeaveRoomInTheirGateway(t *testing.T) {
	g := newGauge()
	var all []*gauged
	for range 48 {
		c := connectMany(t, g, fewStalled)
		c.stalled.Store(true)
		all = append(all, c)
	}
	g.look()
	held := 0
	for _, c := range all {
		h := hoard{open: c.allowance.connections()}
		h.measure()
		held += h.bytes
	}
	var broken error
	if held > int(gatewayMemory) {
		broken = fmt.Errorf("they keep %d MiB, which is more than the gateway has", held>>20)
	}
	knownbug.Shows(t, "many-stallers-fill-a-gateway", "more than the gateway has", broken)
}
