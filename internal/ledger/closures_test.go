package ledger

import (
	"fmt"
	"testing"
)

func (r *rig) closing(set []Closure, lift ...ClosureKey) Verdict {
	return r.apply(0, Batch{SetPolicy: &SetPolicy{Policy: Policy{Version: r.Policy().Version + 1}, Close: set, Lift: lift}}).SetPolicy
}

func cordon(node string, drainBy int64) Closure {
	return Closure{ClosureKey: ClosureKey{NodeCordon, node}, DrainBy: drainBy}
}

func TestAClosureStandsUntilADrainReplacesItOrItIsLifted(t *testing.T) {
	r := newRig(DefaultLimits)
	equal(t, "two cordons and a drain", r.closing([]Closure{cordon("c", 0), cordon("a", 0), cordon("b", 5), cordon("b", 0)}), Done)
	equal(t, "the same again", r.closing([]Closure{cordon("a", 0), cordon("b", 0)}, cordon("z", 0).ClosureKey), Unchanged)
	equal(t, "a drain and a lift", r.closing([]Closure{cordon("c", 9)}, cordon("a", 0).ClosureKey), Done)
	all, _ := r.Closures(ClosureKey{}, 9)
	equal(t, "what is left", fmt.Sprint(all), fmt.Sprint([]Closure{cordon("b", 5), cordon("c", 9)}))
	equal(t, "versions", r.Policy().Version, 2)
}

func TestTheBoundOnCordonsHoldsUpNoSwitch(t *testing.T) {
	r, most := newRig(DefaultLimits), make([]Closure, MaxCordons)
	for i := range most {
		most[i] = cordon(fmt.Sprint(i), 0)
	}
	equal(t, "up to the bound", r.closing(most), Done)
	equal(t, "one more", r.closing([]Closure{cordon("more", 0)}), Full)
	equal(t, "the stop switch", r.closing([]Closure{{ClosureKey: ClosureKey{Kind: FleetStop}}}), Done)
}
