package headroom

// Harm is how sure it is that batch left the services too few spare cores in a step.
type Harm uint8

// These are the findings, from the mildest.
const (
	NoHarm Harm = iota
	PossibleHarm
	CertainHarm
)

// BatchRan reports whether batch used enough in the last step to be blamed for anything. A kernel lets it have a little under
// any limit, and that must not keep it stopped.
func (l *Load) BatchRan() bool {
	switch {
	case l.Needs.RealTime:
		return false
	case l.Limit == 0:
		return l.Batch >= max(quotaLeak, l.Capacity/1000)
	}
	return l.Batch > min(l.Limit/2, l.Capacity/1000)
}

// Harm judges the last step.
func (l *Load) Harm() Harm {
	needs := &l.Needs
	jumped := l.Steady == 1 || l.jammed && !l.Shielded // The counters may then hide demand that found no core.
	switch {
	case l.spareNow+3*l.luck < needs.Spare, jumped && l.spareNow < needs.Spare+2*l.Noise:
		return CertainHarm
	case l.spareNow+2*l.luck < needs.MostSpare:
		return PossibleHarm
	case needs.Probed: // The probes will show any harm that the counters leave in doubt.
		return NoHarm
	case min(l.spare, l.spareLately+needs.Spare/2) < needs.MostSpare+DoubtMargin*l.Noise:
		return PossibleHarm
	case l.Tight() && !l.Shielded: // A short spike hardly moves a mean.
		return PossibleHarm
	}
	return NoHarm
}

// Tight reports whether the last step seemed to have too few spare cores. That may be luck.
func (l *Load) Tight() bool { return l.spareNow < l.Needs.Spare }

// NearlyTight reports whether noise could have hidden a tight step in the last second.
func (l *Load) NearlyTight() bool { return l.spareLeast < l.Needs.Spare+2*l.Noise }

// Crowded reports whether the last half second had too few spare cores.
func (l *Load) Crowded() bool { return l.spareLately < l.Needs.Spare }

// Saturated reports whether the services are using all that they can get.
func (l *Load) Saturated() bool { return min(l.spareNow, l.Idle) < l.Needs.Spare/2 }

// Overloaded reports whether the last second as a whole was bad, by the counters or by a probe on a busy machine.
func (l *Load) Overloaded() bool {
	busy := l.spareLately < max(2, l.Capacity/8)
	if l.Shielded { // A slow probe is then batch's doing only if next to nothing is spare.
		busy = l.spareLately < 2*l.Needs.Spare
	}
	return l.spare < l.Needs.Spare/2 || l.Needs.Strain > slowStrain && busy
}

// ProbeSpiked reports whether a probe is as slow as one tight step in the last second would make it.
func (l *Load) ProbeSpiked() bool { return l.Needs.Strain > spikeStrain }
