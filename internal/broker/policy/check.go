package policy

import (
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/service"
)

// Bounds on a Document.
const (
	MaxPools   = 64
	MaxWindows = 32 // A pool's calendar entries, and its overrides.

	minHold   = link.LeastHold
	minFade   = time.Second
	maxExpiry = ledger.MaxLease
)

// Check validates the document. Its error is a *FieldError.
func (d *Document) Check() (*Policy, error) {
	var failure *FieldError
	root := field{err: &failure}
	root.key("format").check(d.Format == 0 || d.Format == Format, "this release reads only format %d", Format)
	p := &Policy{pools: d.checkPools(root.key("pools")), nodes: d.checkNodes(root.key("nodes"))}
	p.services = d.checkServices(root.key("services"))
	if failure != nil {
		return nil, failure
	}
	return p, nil
}

func (d *Document) checkPools(f field) []*Pool {
	if !f.check(len(d.Pools) <= MaxPools, "has %d pools; the most is %d", len(d.Pools), MaxPools) {
		return nil
	}
	var pools []*Pool
	rest := checkPool(f, &PoolDoc{Name: DefaultPool}, d.Stop)
	for i := range d.Pools {
		doc, at := &d.Pools[i], f.item(i)
		pool := checkPool(at, doc, d.Stop)
		repeated := slices.ContainsFunc(d.Pools[:i], func(o PoolDoc) bool { return o.Name == doc.Name })
		at.key("name").check(!repeated, "there is already a pool %q", doc.Name)
		if doc.Name == DefaultPool {
			at.key("match").check(len(doc.Match) == 0, "must be left out: this pool takes the nodes that match no other")
			rest = pool
			continue
		}
		at.key("match").check(len(doc.Match) > 0, "is required: the labels of the pool's nodes")
		for _, earlier := range pools {
			at.key("match").check(!earlier.matches(doc.Match), "can match no node, because pool %q takes them first", earlier.Name)
		}
		pools = append(pools, pool)
	}
	return append(pools, rest)
}

// checkSharing overcommits unless the pool says otherwise. No container waits under no_squeeze, so that says so too.
func checkSharing(f field, d *PoolDoc, surge grant.Surge) grant.Sharing {
	overcommit := !d.NoSqueeze
	if d.Overcommit != nil {
		overcommit = *d.Overcommit
	}
	if !overcommit {
		f.key("patience").check(d.Patience == "", "can't go with overcommit: false or no_squeeze")
		return grant.Sharing{Surge: surge}
	}
	f.key("overcommit").check(!d.NoSqueeze, "can't go with no_squeeze, under which no container waits")
	patience := f.key("patience").duration(d.Patience, grant.DefaultPatience, grant.MinPatience, grant.MaxPatience)
	return grant.Sharing{Surge: surge, Patience: patience, Growing: d.Patience == ""}
}

func checkPool(f field, d *PoolDoc, stopAll bool) *Pool {
	surge := checkSurge(f, d.WorstSurge)
	p := &Pool{
		Name:   f.key("name").name(d.Name, poolName, "up to 63 letters, digits, dots, dashes and underscores"),
		match:  maps.Clone(d.Match),
		learns: surge.Kind == service.Learned,
		teams:  checkTeams(f.key("teams"), d.Teams),
		grace:  f.key("grace").duration(d.Grace, time.Minute, 0, 24*time.Hour),
		standing: Rules{
			Lease: checkLease(f.key("lease"), d.Lease), standing: f.limit(noLimit, d.Cap, d.Reserve),
			Total: f.key("total").total(d.Total), NoSqueeze: d.NoSqueeze, Sharing: checkSharing(f, d, surge.Surge), Cordon: d.Cordon, Stop: d.Stop || stopAll,
		},
	}
	if g, f := d.Regrowth, f.key("regrowth"); g != nil {
		p.standing.Regrowth = Regrowth{
			Step:  f.key("step").share(g.Step, 0.1),
			Every: f.key("every").duration(g.Every, 10*time.Second, time.Second, time.Hour),
		}
	}
	if w, f := d.EarlyWarning, f.key("early_warning"); w != nil {
		p.standing.Warning = EarlyWarning{
			Share:  f.key("share").share(w.Share, 0.2),
			Within: f.key("within").duration(w.Within, 10*time.Second, time.Second, 10*time.Minute),
			Halt:   f.key("halt").duration(w.Halt, 30*time.Second, time.Second, time.Hour),
		}
	}
	if f := f.key("calendar"); f.check(len(d.Calendar) <= MaxWindows, "may have %d entries at most", MaxWindows) {
		for i := range d.Calendar {
			p.calendar = append(p.calendar, checkWindow(f.item(i), &d.Calendar[i]))
		}
	}
	if f := f.key("overrides"); f.check(len(d.Overrides) <= MaxWindows, "may have %d entries at most", MaxWindows) {
		for i := range d.Overrides {
			p.overrides = append(p.overrides, checkOverride(f.item(i), &d.Overrides[i], p))
		}
	}
	return p
}

// Shorten returns a lease that expires by the given time.
func Shorten(l grant.Lease, most time.Duration) grant.Lease {
	return grant.Lease{Hold: min(l.Hold, most-minFade), Expiry: min(l.Expiry, most)}
}

func checkLease(f field, d LeaseDoc) grant.Lease {
	l := grant.Lease{Expiry: f.key("expiry").duration(d.Expiry, grant.DefaultLease.Expiry, minHold+minFade, maxExpiry)}
	l.Hold = f.key("hold").duration(d.Hold, defaultHold(l.Expiry), minHold, maxExpiry-minFade)
	f.key("expiry").check(l.Expiry >= l.Hold+minFade, "is %v, and must be at least %v after the hold of %v", l.Expiry, minFade, l.Hold)
	return l
}

// defaultHold is shorter by as much as the expiry is, down to 0.3.0's. So every policy that 0.3.0 stored is still valid.
func defaultHold(expiry time.Duration) time.Duration {
	const least = 15 * time.Second
	return max(least, grant.DefaultLease.Hold-max(0, grant.DefaultLease.Expiry-expiry))
}

const minutesInDay = 24 * 60

var dayNames = []string{"sun", "mon", "tue", "wed", "thu", "fri", "sat"}

func checkWindow(f field, d *WindowDoc) weekly {
	w := weekly{
		from: f.key("from").minute(d.From, minutesInDay-1), until: f.key("until").minute(d.Until, minutesInDay),
		zone: f.key("zone").zone(d.Zone), limit: f.limit(noLimit, d.Cap, d.Reserve), name: shortName(d.Name),
	}
	f.check(d.Cap != AmountDoc{} || d.Reserve != AmountDoc{}, "needs a cap or a reserve")
	if w.until <= w.from {
		w.until += minutesInDay
	}
	days := d.Days
	if len(days) == 0 {
		days = dayNames
	}
	for i, name := range days {
		w.days[f.key("days").item(i).weekday(name)] = true
	}
	return w
}

func checkOverride(f field, d *OverrideDoc, p *Pool) span {
	s := span{until: f.key("until").instant(d.Until), limit: f.limit(p.standing.standing, d.Cap, d.Reserve), name: shortName(d.Name)}
	if d.From != "" {
		s.from = f.key("from").instant(d.From)
	}
	f.key("until").check(s.until.After(s.from), "must be after from")
	for i, o := range p.overrides {
		f.check(!s.from.Before(o.until) || !o.from.Before(s.until), "overlaps overrides[%d]", i)
	}
	return s
}

func (d *Document) checkNodes(f field) map[string]NodeRule {
	rules := make(map[string]NodeRule, len(d.Nodes))
	for i, n := range d.Nodes {
		f, rule := f.item(i), NodeRule{Cordon: true, Reason: n.Reason}
		f.key("name").name(n.Name, nodeName, "the name of a node")
		f.key("name").check(!rules[n.Name].Cordon, "node %.60q is listed twice", n.Name)
		f.key("reason").check(len(n.Reason) <= container.MaxDetail, "may have %d bytes at most", container.MaxDetail)
		if n.DrainBy != "" {
			rule.DrainBy = f.key("drain_by").instant(n.DrainBy)
		}
		rules[n.Name] = rule
	}
	return rules
}
