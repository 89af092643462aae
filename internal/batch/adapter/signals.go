package adapter

import (
	"k8s.io/utils/lru"

	"sublet.example/sublet/container"
)

// maxSignalledWorks bounds the works whose deaths by a signal are remembered.
const maxSignalledWorks = 1 << 16

// signals counts, for each work, the pods that died of a signal which Sublet did not send. It is a session's own.
type signals struct{ byWork *lru.Cache }

func newSignals() signals { return signals{lru.New(maxSignalledWorks)} }

// blame returns an end as it counts. A Job ignores disruptions, so a pod that signals itself would be made again for ever.
func (s signals) blame(of work, end container.End) container.End {
	if end.Reason != container.NodeFault || end.Detail != container.Signalled || of == "" {
		return end
	}
	known, _ := s.byWork.Get(of)
	before, _ := known.(int)
	if s.byWork.Add(of, before+1); before+1 >= container.MaxSignalled {
		end.Reason = container.Exited
	}
	return end
}
