package ledger

import (
	"reflect"
	"slices"
)

// setPolicy is Done again for a change that it has made already, so a proposer may retry.
func (l *Ledger) setPolicy(change *SetPolicy) Verdict {
	h, old, p := &l.head, l.Policy(), change.Policy
	p.CheckPools, p.Migrated = p.CheckPools || old.CheckPools, p.Migrated || old.Migrated
	if slices.ContainsFunc(h.Policies, func(made Policy) bool { return reflect.DeepEqual(made, p) }) {
		return Done
	}
	if p.Version != old.Version+1 {
		return Raced
	}
	if h.Limits.Lease != 0 && p.LongestLease > h.Limits.Lease {
		return Conflict
	}
	closures, changed := withClosures(l.closures, change.Close, change.Lift)
	switch {
	case !changed && len(change.Close)+len(change.Lift) > 0 && p.Source == old.Source:
		return Unchanged
	case countCordons(closures) > MaxCordons:
		return Full
	}
	l.closures = closures
	h.OldLeasesEnd = max(h.OldLeasesEnd, h.Now.At+RenewWindow+old.LongestLease)
	p.Onsets, p.Totals, p.Retired = slices.Clone(p.Onsets), slices.Clone(p.Totals), slices.Clone(p.Retired)
	h.Policies = append(h.Policies, p)
	h.Policies = slices.Delete(h.Policies, 0, max(0, len(h.Policies)-PolicyVersions))
	return Done
}

// Policy returns the policy in force.
func (l *Ledger) Policy() Policy { return l.head.Policies[len(l.head.Policies)-1] }

// Policies returns the versions that can be rolled back to, oldest first. The last is in force.
func (l *Ledger) Policies() []Policy { return slices.Clone(l.head.Policies) }

func (l *Ledger) revoke(r *Revoke) Verdict {
	remove := slices.Sorted(slices.Values(r.Remove))
	serials := slices.DeleteFunc(slices.Concat(l.head.Revoked.Serials, r.Add), func(s string) bool {
		_, found := slices.BinarySearch(remove, s)
		return found
	})
	slices.Sort(serials)
	if serials = slices.Compact(serials); len(serials) > MaxRevoked {
		return Full
	}
	if !slices.Equal(serials, l.head.Revoked.Serials) {
		l.head.Revoked = Revoked{l.head.Revoked.Version + 1, serials}
	}
	return Done
}

// Revoked returns the revoked certificate serials.
func (l *Ledger) Revoked() Revoked { return l.head.Revoked }
