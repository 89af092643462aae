package policy

import (
	"maps"
	"reflect"
	"slices"
	"time"
)

// Onset is when a pool's cap, and its stop switch, were set. Their deadlines count from then.
type Onset struct {
	Cap, Stop time.Time
}

// Continues reports whether a pool's cap, and its stop switch, are the same in next as in d. Their deadlines must
// then stand, or a script that cordons one node after another would put them off for as long as it runs.
func (d *Document) Continues(next *Document, pool string) (sameCap, sameStop bool) {
	a, b := d.Pool(pool), next.Pool(pool)
	if a == nil || b == nil {
		return false, d.Stop && next.Stop
	}
	sameCap = !d.MovesNodes(next) && a.Cap == b.Cap && reflect.DeepEqual(a.Calendar, b.Calendar) && slices.Equal(a.Overrides, b.Overrides)
	return sameCap, (d.Stop || a.Stop) && (next.Stop || b.Stop)
}

// MovesNodes reports whether next may put some node in another pool than d does.
func (d *Document) MovesNodes(next *Document) bool {
	matching := func(d *Document) []PoolDoc {
		return slices.DeleteFunc(slices.Clone(d.Pools), func(p PoolDoc) bool { return p.Name == DefaultPool })
	}
	return !slices.EqualFunc(matching(d), matching(next), func(a, b PoolDoc) bool { return a.Name == b.Name && maps.Equal(a.Match, b.Match) })
}
