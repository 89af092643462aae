package reclaim

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// rise times the services' memory over at least a step. Between two readings that are closer, one allocation can pass for any pace.
type rise struct {
	pace         float64 // In bytes a second.
	newer, older mark    // A step apart.
}

// mark is what the services held at some time.
type mark struct {
	at   mono.Time
	held grant.Bytes
}

func (r *rise) read(now mono.Time, held grant.Bytes) {
	since := func(m mark) float64 {
		if m.at == 0 {
			return 0
		}
		return float64(max(0, held-m.held)) / max(now.Sub(m.at), host.Step).Seconds()
	}
	r.pace = max(since(r.newer), since(r.older))
	if now.Sub(r.newer.at) >= host.Step || held < r.newer.held { // A fall must not hide the rise after it.
		r.newer, r.older = mark{now, held}, r.newer
	}
}
