package planner

const (
	// A trial is passed once batch has used triedShare of a limit that binds it for trialFor seconds, with the probes under
	// calmStrain of their targets. It earns nerveStep.
	triedShare, trialFor, calmStrain, nerveStep = 0.75, 1.2, 0.5, 0.2
	mostNerve                                   = 0.6
	// A probe over tenseStrain that batch may have caused halves the nerve, which then takes forgetFor seconds to return.
	tenseStrain, forgetFor = 0.8, 600
)

// nerve is the share of batch's CPU margin that a node has found it can do without. The margin is sized as if each step
// that is too full missed its target. Where the services preempt batch, such a step only adds a few milliseconds of queue.
type nerve struct {
	share   float64
	barred  float64 // The part of mostNerve that has done harm.
	trial   float64 // The seconds of it that have passed.
	counted float64 // The seconds for which a probe will still show the strain that was last counted.
	batch   float64 // Its cores over the last second or so.
}

// learn takes a reading, and whether batch ran up to the margin during it. Strain that follows an upset costs no nerve.
func (n *nerve) learn(r *reading, tried, upset bool) {
	usual := n.batch
	ease(&n.batch, r.batch, r.span, 1)
	n.barred, n.counted = max(0, n.barred-mostNerve*r.span/forgetFor), max(0, n.counted-r.span)
	switch {
	case r.slowest == 0 || !r.preempts:
		*n = nerve{}
	case r.strain > tenseStrain && n.share > 0 && n.counted == 0 && !upset && usual > r.capacity/200:
		n.share /= 2
		n.barred, n.trial, n.counted = mostNerve-n.share, 0, trialFor
	case r.strain > calmStrain:
		n.trial = 0
	case n.trial >= trialFor:
		n.share, n.trial = min(mostNerve-n.barred, n.share+nerveStep), 0
	case tried:
		n.trial += r.span
	}
}
