//go:build linux

package kubelet

import (
	"context"
	"maps"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/node/linux"
)

// A kubelet can't finish a lent pod that exits with 0 after a preemption unless an adapter answers, and the service that preempted
// the pod waits for that. So the agent finishes it.

// kubeletsTurn is how long the kubelet has first. It tries a status again every 10 s.
const kubeletsTurn = 15 * time.Second

// resultsTurn is that for a pod that may have a true success to show. It outlasts a kubelet's return to the API server.
const resultsTurn = 2 * time.Minute

// stoppedPod is a lent pod that was told to stop, and shows no end yet.
type stoppedPod struct {
	namespace, name string
	turn            time.Duration
	overSince       time.Time // Zero while it may run. Only finishStopped touches it.
}

func (s *Source) noteStoppedLocked(p *corev1.Pod, summary pod) {
	if uid := uidOf(p); !summary.Lent || summary.Left || !kubeapi.ToldToStop(p) {
		delete(s.stopped, uid)
	} else if s.stopped[uid] == nil {
		s.stopped[uid] = &stoppedPod{namespace: p.Namespace, name: p.Name, turn: kubeletsTurn}
		if kubeapi.DoneFirst(p) {
			s.stopped[uid].turn = resultsTurn
		}
	}
}

func (s *Source) finishStopped(ctx context.Context, now time.Time) {
	s.mu.Lock()
	stopped := maps.Clone(s.stopped)
	s.mu.Unlock()
	for uid, p := range stopped {
		switch {
		case !s.isOver(uid):
			p.overSince = time.Time{}
		case p.overSince.IsZero():
			p.overSince = now
		case now.Sub(p.overSince) >= p.turn:
			p.overSince = now
			call, cancel := context.WithTimeout(ctx, kubeapi.CallTimeout)
			if err := s.cfg.API.FinishStopped(call, p.namespace, p.name, types.UID(uid)); err != nil {
				s.cfg.Log.Warn("could not finish a lent pod that has stopped", "pod", p.namespace+"/"+p.name, "cause", err)
			}
			cancel()
		}
	}
}

// isOver reports whether the kubelet has let go of a lent pod, and the gate would start no container of it.
func (s *Source) isOver(uid string) bool {
	if _, held := s.PodGroup(uid); held {
		return false
	}
	gate, err := linux.PodGate(s.cfg.RunDir, uid)
	return !linux.PodIsAdmitted(s.cfg.RunDir, uid) || err == nil && gate.Ended() != nil
}
