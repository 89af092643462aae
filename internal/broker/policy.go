package broker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
)

// NextPolicy checks a policy's source, and makes it into the version that follows the one in force.
func NextPolicy(inForce ledger.Policy, source string, at time.Time) (ledger.Policy, error) {
	doc, err := policy.Decode(source)
	if err != nil {
		return ledger.Policy{}, err
	}
	checked, err := doc.Check()
	if err != nil {
		return ledger.Policy{}, err
	}
	next := ledger.Policy{Version: inForce.Version + 1, Source: source, LongestLease: checked.LongestLease(), UnixTime: at.Unix()}
	next.CheckPools, next.Migrated = inForce.CheckPools, inForce.Migrated
	old, _ := policy.Decode(inForce.Source) // One that can't be read must still be replaceable. It continues nothing.
	old = cmp.Or(old, &policy.Document{})
	for _, p := range checked.Pools() {
		was, now := onset(&inForce, p.Name), onset(&next, p.Name)
		sameCap, sameStop := old.Continues(doc, p.Name)
		if sameCap {
			now.Cap = was.Cap
		}
		if sameStop {
			now.Stop = was.Stop
		}
		next.Onsets = append(next.Onsets, now)
		if total := p.Total(); total != (grant.Total{}) {
			next.Totals = append(next.Totals, ledger.PoolTotal{Pool: p.Name, Total: total})
		}
	}
	next.Retired = retired(&inForce, checked)
	return next, nil
}

// retired returns the pools that have left by the next version, with no longer a lease than the ledger will wait out.
func retired(inForce *ledger.Policy, next *policy.Policy) (left []ledger.RetiredPool) {
	keep := func(pool string, lease grant.Lease) {
		if next.Pool(pool) == nil && len(left) < policy.MaxPools {
			left = append(left, ledger.RetiredPool{Pool: pool, Lease: policy.Shorten(lease, next.LongestLease())})
		}
	}
	if old, err := policy.Parse(inForce.Source); err == nil {
		for _, p := range old.Pools() {
			keep(p.Name, p.Lease())
		}
	}
	for _, r := range inForce.Retired {
		keep(r.Pool, r.Lease)
	}
	return left
}

// Rewrite returns the version after inForce, with other closures in its source. That is the very same if the edit changes none.
func Rewrite(inForce ledger.Policy, now time.Time, edit func(*policy.Document)) (ledger.Policy, error) {
	source := inForce.Source
	d, err := policy.Decode(source)
	if err != nil {
		return ledger.Policy{}, fmt.Errorf("this version can't read the policy in force: %w", err)
	}
	before := d.Closures()
	if edit(d); !slices.Equal(d.Closures(), before) {
		source = d.Over(source)
	}
	return NextPolicy(inForce, source, now)
}

func onset(p *ledger.Policy, pool string) ledger.Onset {
	for _, o := range p.Onsets {
		if o.Pool == pool {
			return o
		}
	}
	return ledger.Onset{Pool: pool, Cap: p.UnixTime, Stop: p.UnixTime}
}

// HasPool reports whether a stored policy has a pool, without reading its source.
func HasPool(p ledger.Policy, pool string) bool {
	return pool == policy.DefaultPool || slices.ContainsFunc(p.Onsets, func(o ledger.Onset) bool { return o.Pool == pool })
}

// setAt returns the Unix time from which a closure in p's source counts. Only a stop switch keeps its own.
func setAt(p ledger.Policy, k ledger.ClosureKey) int64 {
	if k.Kind == ledger.FleetStop || k.Kind == ledger.PoolStop {
		return onset(&p, cmp.Or(k.Name, policy.DefaultPool)).Stop
	}
	return p.UnixTime
}
