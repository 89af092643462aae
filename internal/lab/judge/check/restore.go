package check

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	// RestoreWithin is the longest that a service may go without what it requested.
	RestoreWithin = 2 * time.Second
	// cleanFor is how long a replica must go unhurt for its spell to be over.
	cleanFor = time.Second
)

// Resource is what a replica went without.
type Resource uint8

// The resources.
const (
	CPU Resource = iota
	Memory
)

// spell is a time in which one replica was hurt by batch, with no clean second in it.
type spell struct {
	resource    Resource
	replica     int32
	first, last time.Duration // The ends of its first and its last bad step.
}

func (n *Node) checkRestore(s *history.Step) {
	for _, replica := range s.HurtCPU {
		n.hurt(CPU, replica, s.At)
	}
	for _, replica := range s.HurtMemory {
		n.hurt(Memory, replica, s.At)
	}
	if len(n.spells) > 0 {
		n.endSpells(s.At - cleanFor)
	}
}

func (n *Node) hurt(r Resource, replica int32, at time.Duration) {
	for i := range n.spells {
		if s := &n.spells[i]; s.resource == r && s.replica == replica {
			s.last = at
			return
		}
	}
	n.spells = append(n.spells, spell{r, replica, at, at})
}

// endSpells closes the spells whose last bad step ended by the given time, and fires restore for the long ones.
func (n *Node) endSpells(by time.Duration) {
	n.spells = slices.DeleteFunc(n.spells, func(s spell) bool {
		if s.last > by {
			return false
		}
		length := s.last - s.first + history.StepLength
		if length > RestoreWithin {
			n.violate(Restore, s.last-length, "replica %d %s because of batch for %v",
				s.replica, [...]string{"missed its target", "lacked memory"}[s.resource], ms(length))
		}
		if n.OnSpell != nil {
			n.OnSpell(s.resource, s.last, length)
		}
		return true
	})
}
