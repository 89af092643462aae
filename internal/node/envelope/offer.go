package envelope

import (
	"math"

	"sublet.example/sublet/internal/node/headroom"
)

// allowance is how far, as a share of the machine, a minute's offers may average above the idle CPU as measured.
const allowance = 0.0425

// offerWindow bounds the offer of a pool that does not overcommit, so that no minute's mean passes what was idle by a twentieth of the machine.
type offerWindow struct {
	offered float64 // Since the last step.
	most    float64

	span, idle, excess float64     // Of the present second: seconds, and core-seconds.
	excesses           [60]float32 // Of each earlier one, newest first: what was offered, less idle and the allowance.
}

func (w *offerWindow) step(l *headroom.Load) {
	idle, allowed := l.Capacity-l.Used, allowance*l.Capacity-l.Noise/5
	if l.Usual < l.Noise {
		allowed -= l.Noise / 5
	}
	w.span, w.idle, w.excess = w.span+l.Span, w.idle+idle*l.Span, w.excess+(w.offered-idle-allowed)*l.Span
	if w.excess > l.Capacity/8+l.Noise {
		w.most = min(w.most, idle)
	}
	if w.span < 0.95 {
		return
	}
	copy(w.excesses[1:], w.excesses[:])
	w.excesses[0], idle = float32(w.excess), w.idle/w.span
	w.span, w.idle, w.excess = 0, 0, 0
	// A debt can be repaid by offering nothing. Count on only a part of what that would earn each second.
	repay := allowance * l.Capacity / 2
	debt, spare := 0.0, math.Inf(1)
	for past, excess := range w.excesses {
		left := float64(len(w.excesses) - past)
		spare = min(spare, (repay*(left-1)-debt)/min(left, 5))
		debt += float64(excess)
	}
	w.most = min(idle+allowed+spare, 3*(idle-0.8*l.Noise))
}
