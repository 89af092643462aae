package headroom

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestRealTimeServicesAloneDoNotWidenTheOffer(t *testing.T) {
	for _, moves := range []host.Ushering{host.MovesNothing, host.MovesBatch, host.MovesAll} {
		var m Meter
		var l Load
		s := host.Sample{Capacity: grant.Resources{CPU: 8 * grant.Core}, Services: []host.Service{{RealTime: true}}, Ushers: host.Ushers{Moves: moves}}
		for range 3 {
			s.At = s.At.Add(host.Step)
			m.Read(&s, &l)
		}
		if !l.Shielded || l.Deep != (moves == host.MovesAll) {
			t.Errorf("with ushers of level %d, shielded is %t and deep is %t", moves, l.Shielded, l.Deep)
		}
	}
}
