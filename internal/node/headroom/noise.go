package headroom

import (
	"math"
	"slices"

	"sublet.example/sublet/internal/node/unit"
)

// noise is what a Meter has learned of how much its readings scatter. The scatter grows with the root of the cores in use.
type noise struct {
	ofOneCore unit.Cores // This is the [Load.Noise] of one core of requests.
	shown     unit.Cores // This is the same, with the steps of a full machine counted too.
	awake     unit.Cores // The services used this in the steps that ofOneCore is from, up to one core.
	// reversals is the share of changes that reverse the one before: two thirds for luck alone, and a half for drift.
	reversals float64
	counted   float64 // reversals is from so many steps.
}

// learnNoise learns only from steps that show the noise. A full machine hides it just when it matters, and neither a jump in
// the load nor a change in batch is noise.
func (m *Meter) learnNoise(l *Load) {
	n := &m.noise
	scale := unit.Cores(math.Sqrt(float64(max(l.Used, 1))))
	most := 3*n.ofOneCore*scale + l.Capacity/500
	change := func(i int) unit.Cores { return min(max(m.spare[i]-m.spare[i+1], -most), most) }
	batchMoved := abs(m.ran[0]-m.ran[1]) + abs(m.ran[1]-m.ran[2])
	n.wake(min(1, l.Serving))
	switch size := 0.9 * abs(change(0)) / scale; { // The mean change between two normal readings is their deviation over 0.9.
	case m.readings <= 2:
		n.ofOneCore, n.shown, n.reversals, n.counted = UsualNoise, 0, 2.0/3, noiseSteps/2
	case batchMoved > most/3:
	case m.wasFull(l):
		n.shown += (size - n.shown) / noiseSteps
		n.ofOneCore = max(n.ofOneCore, n.shown)
	default:
		n.shown += (size - n.shown) / noiseSteps
		n.ofOneCore += (size - n.ofOneCore) / noiseSteps
		if batchMoved < most/30 { // A quota that follows the load reverses its changes too.
			n.countReversal(change(0)*change(1) < 0)
		}
	}
	l.Noise = n.ofOneCore * scale
	l.luck = l.Noise.Times(math.Sqrt(n.luckyShare()))
}

// wasFull reports whether the machine has lately had next to no spare cores.
func (m *Meter) wasFull(l *Load) bool {
	return slices.Min(m.spare[2:min(m.readings, stepsInASecond)]) < l.Noise/10 || l.spareUsually < l.Noise/2
}

// wake goes back to the usual noise when services wake up or arrive. Until then they have shown little of their own.
func (n *noise) wake(serving unit.Cores) {
	const stirring = 1.0 / 16
	if serving > 4*n.awake+stirring {
		n.ofOneCore, n.awake = max(n.ofOneCore, UsualNoise), serving
	} else {
		n.awake += (serving - n.awake) / noiseSteps
	}
}

func (n *noise) countReversal(reversed bool) {
	n.counted = min(n.counted+1, 4*noiseSteps)
	n.reversals -= n.reversals / n.counted
	if reversed {
		n.reversals += 1 / n.counted
	}
}

// luckyShare returns the part of the variance that is luck, and not drift. It goes from none to all a little inside the two extremes of reversals.
func (n *noise) luckyShare() float64 { return min(1, max(0, (n.reversals-0.54)/0.1)) }

func abs(c unit.Cores) unit.Cores { return max(c, -c) }
