package container

import (
	"strings"

	"sublet.example/sublet/grant"
)

// TooSlowToFree begins the detail of a container that was killed as ReclaimedMemory for its own sake. No service wanted its
// memory, but one might have, sooner than the kernel could have freed it.
const TooSlowToFree = "it wanted more memory than the node could free in time"

// NeedsSmallPages follows TooSlowToFree if the node could not have held the container even alone. An amount and a colon come next.
const NeedsSmallPages = ", and needs a node with room in small pages for "

// Such a detail may go on with one of these.
const (
	// SmallOnAnyNode says that one kill is proof: the container had all that the node holds, and its program keeps its pages small.
	SmallOnAnyNode = "; its program keeps the rest small on any node"
	// MightFitAlone says that no number of such kills is: others held some of the room, and the container may use less than it requests.
	MightFitAlone = "; it might fit this node alone"
)

// SmallPagesTrustedAfter is the kills after which a scheduler goes by what nodes said that work needs. One node may only have been short of huge pages.
const SmallPagesTrustedAfter = 2

// SmallPagesNeeded returns the least [grant.Outlook.SmallPages] of a node on which the container is worth starting again, or zero
// if its end does not say.
func (e *End) SmallPagesNeeded() grant.Bytes {
	rest, said := strings.CutPrefix(e.Detail, TooSlowToFree+NeedsSmallPages)
	if !said || e.Reason != ReclaimedMemory {
		return 0
	}
	amount, _, _ := strings.Cut(rest, ":")
	need, _ := grant.ParseBytes(amount) // Zero says nothing.
	return need
}

// SmallPagesRemark returns [SmallOnAnyNode] or [MightFitAlone], if the end names a need of small pages and says either.
func (e *End) SmallPagesRemark() string {
	for _, remark := range [...]string{SmallOnAnyNode, MightFitAlone} {
		if strings.Contains(e.Detail, remark) && e.SmallPagesNeeded() > 0 {
			return remark
		}
	}
	return ""
}
