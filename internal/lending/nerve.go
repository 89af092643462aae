package lending

const (
	// A trial is passed if the probes stay under calmStrain of their targets for trialFor seconds. It earns nerveStep.
	calmStrain, trialFor, nerveStep = 0.5, 1.2, 0.3
	mostNerve                       = 0.6
	// A probe over tenseStrain that batch may have caused halves the nerve, which then takes forgetFor seconds to return.
	tenseStrain, forgetFor = 0.8, 600
)

// nerve is the share of batch's CPU margin that a node has found it can do without. The margin is sized for a kernel
// on which batch yields little under a firm hold. Most yield more. Chance tests that: in busy steps the services
// take some of batch's cores, and a latency probe shows whether that hurt.
type nerve struct {
	share   float64
	barred  float64 // The part of mostNerve that has done harm.
	trial   float64 // The seconds left of one.
	counted float64 // The seconds for which a probe will still show the strain that was last counted.
	batch   float64 // Its cores over the last second or so.
	give    give
}

// learn takes a reading, and the cores that batch had a firm hold on during it. Strain that follows an upset costs no nerve.
func (n *nerve) learn(r *reading, firm float64, upset bool) {
	usual := n.batch
	kept := min(firm, usual) * (1 - crowd{capacity: r.capacity, firm: true}.yielded(r.capacity-usual))
	ease(&n.batch, r.batch, r.span, 1)
	n.give.add(r, firm > 0 && !upset)
	n.barred, n.counted = max(0, n.barred-mostNerve*r.span/forgetFor), max(0, n.counted-r.span)
	switch {
	case r.slowest == 0:
		*n = nerve{}
	case r.strain > tenseStrain && n.share > 0 && n.counted == 0 && !upset && usual > r.capacity/200:
		n.share /= 2
		n.barred, n.trial, n.counted = mostNerve-n.share, 0, trialFor
	case r.strain > calmStrain:
		n.trial = 0
	case n.trial > r.span:
		n.trial -= r.span
	case n.trial > 0:
		n.share, n.trial = min(mostNerve-n.barred, n.share+nerveStep), 0
	case firm > 0 && (r.used > 1.005*r.capacity-kept || n.give.shown()):
		n.trial = trialFor
	}
}

// give measures whether batch, under a firm hold, loses cores in the very steps in which the services use more.
type give struct {
	used, batch float64 // In the last step.
	steps       float64 // That count, of late.
	// The mean products of one step's changes.
	usedUsed, usedBatch, batchBatch float64
	unbroken                        bool
}

func (g *give) add(r *reading, counts bool) {
	const memory = 30 // In steps.
	if used, batch := r.used-g.used, r.batch-g.batch; counts && g.unbroken {
		g.steps = min(g.steps+1, memory)
		g.usedUsed += (used*used - g.usedUsed) / g.steps
		g.usedBatch += (used*batch - g.usedBatch) / g.steps
		g.batchBatch += (batch*batch - g.batchBatch) / g.steps
	}
	g.used, g.batch, g.unbroken = r.used, r.batch, counts
}

// shown reports whether batch gives up a fair part of each core that the services take, beyond chance.
func (g *give) shown() bool {
	const leastPart, leastCorrelation, leastSteps = 0.15, 0.55, 20
	const leastMove = 0.3 // In cores. Smaller ones say nothing of a margin.
	return g.steps >= leastSteps && g.usedUsed > leastMove*leastMove &&
		-g.usedBatch > leastPart*g.usedUsed && g.usedBatch*g.usedBatch > leastCorrelation*leastCorrelation*g.usedUsed*g.batchBatch
}
