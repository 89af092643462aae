package placement

import "time"

const (
	// maxKinds bounds the kinds whose run times are remembered. At the bound, learning starts afresh.
	maxKinds = 1 << 16
	// memory is about how many of a kind's latest runs its estimate rests on.
	memory = 200
)

// runTime is what is known of how long one kind of task runs. Only tasks that finished teach it, so it reads low
// while the long ones are still running, and where they are often killed.
type runTime struct {
	mean time.Duration
	runs int
}

func (r *runTime) learn(ran time.Duration) {
	r.runs = min(r.runs+1, memory)
	r.mean += (ran - r.mean) / time.Duration(r.runs)
}

// expected returns zero until a task of the kind has finished.
func (r *runTime) expected() time.Duration { return r.mean }

type runTimes map[string]*runTime

func (m runTimes) of(kind string) *runTime {
	r := m[kind]
	if r == nil {
		if len(m) == maxKinds {
			clear(m)
		}
		r = new(runTime)
		m[kind] = r
	}
	return r
}
