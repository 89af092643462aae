package adapter

import (
	"k8s.io/utils/lru"

	"sublet.example/sublet/container"
)

// maxSignalledWorks bounds the works whose deaths by a signal are remembered.
const maxSignalledWorks = 1 << 16

// signals counts, for each work, the pods that died one after another of a signal which Sublet did not send. It is a session's own.
type signals struct{ byWork *lru.Cache }

func newSignals() signals { return signals{lru.New(maxSignalledWorks)} }

func (s signals) count(of work) int {
	known, _ := s.byWork.Get(of)
	n, _ := known.(int)
	return n
}

// blame returns an end as it counts. A Job ignores disruptions, so a pod that signals itself would be made again for ever.
// Only deaths from before a pod's start count against it, since one fault may end many pods.
func (s signals) blame(p *pod, end container.End) container.End {
	if end.Reason == container.Exited {
		s.byWork.Remove(p.work)
	}
	if end.Reason != container.NodeFault || end.Detail != container.Signalled || p.work == "" {
		return end
	}
	if s.byWork.Add(p.work, max(s.count(p.work), p.signalled+1)); p.signalled+1 >= container.MaxSignalled {
		end.Reason = container.Exited
	}
	return end
}
