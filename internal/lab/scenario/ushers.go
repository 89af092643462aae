package scenario

import "cmp"

// Ushering says whose threads a node's ushers move.
type Ushering string

// The settings. The zero value is UshersOff.
const (
	UshersAll   Ushering = "all"
	UshersBatch Ushering = "batch"
	UshersOff   Ushering = "off"
)

// Usherings lists every setting.
var Usherings = []Ushering{UshersAll, UshersBatch, UshersOff}

// SetUshers gives every node that setting. If it is empty, the groups that state none get UshersAll, as a real node does where that
// has been shown safe.
func (s *Scenario) SetUshers(u Ushering) {
	for i := range s.Fleet {
		s.Fleet[i].Ushers = cmp.Or(u, s.Fleet[i].Ushers, UshersAll)
	}
}
