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
	sameNodes := slices.EqualFunc(d.matches(), next.matches(), maps.Equal)
	sameCap = sameNodes && a.Cap == b.Cap && reflect.DeepEqual(a.Calendar, b.Calendar) && slices.Equal(a.Overrides, b.Overrides)
	return sameCap, (d.Stop || a.Stop) && (next.Stop || b.Stop)
}

func (d *Document) matches() (all []map[string]string) {
	for _, p := range d.Pools {
		if p.Name != DefaultPool {
			all = append(all, p.Match)
		}
	}
	return all
}
