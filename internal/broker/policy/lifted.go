package policy

// Lifted lists the stops, cordons and drains of d that next would lift or put off. They live in the same document as
// the caps, so an edit of an old copy, or a rollback, would otherwise undo them unseen.
func (d *Document) Lifted(next *Document) (lifted []string) {
	if d.Stop && !next.Stop {
		lifted = append(lifted, "the fleet's stop switch")
	}
	pools := map[string]PoolDoc{}
	for _, p := range next.Pools {
		pools[p.Name] = p
	}
	for _, p := range d.Pools {
		if p.Stop && !pools[p.Name].Stop {
			lifted = append(lifted, "the stop switch of pool "+p.Name)
		}
		if p.Cordon && !pools[p.Name].Cordon {
			lifted = append(lifted, "the cordon of pool "+p.Name)
		}
	}
	drains := map[string]string{}
	for _, n := range next.Nodes {
		drains[n.Name] = n.DrainBy
	}
	for _, n := range d.Nodes {
		switch by, kept := drains[n.Name]; {
		case n.DrainBy != "" && by != n.DrainBy:
			lifted = append(lifted, "the drain of "+n.Name)
		case !kept:
			lifted = append(lifted, "the cordon of "+n.Name)
		}
	}
	return lifted
}
