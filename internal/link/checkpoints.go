package link

import "slices"

// DeleteCheckpoints has an agent of [sublet.example/sublet/grant.Level040] delete the checkpoints of some keys, since brokers may
// only read the store. It has no answer: the broker sees the result in the store. It passes between the shells; no core sees it.
type DeleteCheckpoints struct {
	Pool string // Empty from a broker of 0.4.0.
	Keys []string
	// SharedKeys are used by another pool too. An agent of 0.4.0, which would delete that one's checkpoint as well, does not see them.
	SharedKeys []string
}

// AllKeys returns those of both kinds.
func (d *DeleteCheckpoints) AllKeys() []string { return slices.Concat(d.Keys, d.SharedKeys) }
