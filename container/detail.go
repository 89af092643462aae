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
