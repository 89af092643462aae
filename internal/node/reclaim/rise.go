package reclaim

import (
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// LastingSteps is for how many steps a pace must be kept up, to be more than one jump. That may fall into two.
const LastingSteps = 3

// rise measures the growth of the services' memory over at least a step. Between two readings that are closer, one allocation can pass for any pace.
type rise struct {
	pace         float64     // The services took so many bytes a second.
	steps        [12]float64 // So many in each of the last steps, newest first.
	newer, older mark        // These are a step apart.
}

// mark is what the services held at some time.
type mark struct {
	at   mono.Time
	held grant.Bytes
}

// read takes what they hold. During a stall, hidden is the pace that they had before it.
func (r *rise) read(now mono.Time, held grant.Bytes, hidden float64) {
	since := func(m mark) float64 {
		if m.at == 0 {
			return 0
		}
		return float64(max(0, held-m.held)) / max(now.Sub(m.at), host.Step).Seconds()
	}
	r.pace = max(since(r.newer), since(r.older), hidden)
	if now.Sub(r.newer.at) >= host.Step*9/10 || held < r.newer.held { // A fall must not hide the rise after it.
		copy(r.steps[1:], r.steps[:])
		r.steps[0] = max(since(r.newer), hidden)
		r.newer, r.older = mark{now, held}, r.newer
	}
}

// keptFor returns the pace of the slowest of the last steps, or the mean of the second before the last two if that is more.
func (r *rise) keptFor(count int) float64 {
	var mean float64
	earlier := r.steps[2:]
	for _, pace := range earlier {
		mean += pace / float64(len(earlier))
	}
	return max(slices.Min(r.steps[:count]), mean)
}
