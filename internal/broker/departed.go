package broker

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"sublet.example/sublet/container"
)

// departed has the hashes of a link's last tenants. A request with such an id is most likely a repeat, so no room is set aside for it.
// If the ledger has no record after all, its answer is unknown, and the next try is an ordinary one.
type departed []uint32

func hashOf(id container.ID) uint32 { return uint32(xxhash.Sum64String(string(id))) } //nolint:gosec // Any bits will do.

// add keeps at least the last so many.
func (d *departed) add(id container.ID, keep int) {
	if len(*d) >= 2*keep {
		*d = slices.Delete(*d, 0, len(*d)-keep)
	}
	*d = append(*d, hashOf(id))
}

func (d *departed) has(id container.ID) bool { return slices.Contains(*d, hashOf(id)) }

func (d *departed) forget(id container.ID) {
	hash := hashOf(id)
	*d = slices.DeleteFunc(*d, func(other uint32) bool { return other == hash })
}
