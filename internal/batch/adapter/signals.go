package adapter

import (
	"k8s.io/utils/lru"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/retry"
)

// maxSignalledWorks bounds the works whose deaths by a signal are remembered.
const maxSignalledWorks = 1 << 16

// signals counts, for each work, the pods that died one after another of a signal which Sublet did not send. It is a session's own.
type signals struct{ byWork *lru.Cache }

func newSignals() signals { return signals{lru.New(maxSignalledWorks)} }

// row is the deaths of one work's pods since its last exit.
type row struct{ deaths int }

// before is what a pod's work had behind it at the pod's start.
type before struct {
	row    *row
	deaths int
}

func (s signals) rowOf(of work) *row {
	known, _ := s.byWork.Get(of)
	r, _ := known.(*row)
	return r
}

func (s signals) before(of work) before {
	if r := s.rowOf(of); r != nil {
		return before{r, r.deaths}
	}
	return before{}
}

// blame returns an end as it counts. A Job ignores disruptions, so a pod that signals itself would be made again for ever.
// Only deaths from before a pod's start count against it, since one fault may end many pods, and none does after an exit.
func (s signals) blame(p *pod, end container.End) container.End {
	if end.Reason == container.Exited {
		s.byWork.Remove(p.work)
	}
	if end.Cause != container.CauseSignal || p.work == "" {
		return end
	}
	r, deaths := s.rowOf(p.work), 1
	switch r {
	case nil:
		r = new(row)
		s.byWork.Add(p.work, r)
	case p.signalled.row:
		deaths += p.signalled.deaths
	}
	r.deaths = max(r.deaths, deaths)
	return retry.AfterSignals(end, deaths)
}
