//go:build linux

package kubelet

import (
	"context"
	"errors"
	"maps"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/kube/kubeapi"
)

// The API server asks an adapter about some ends of lent pods. A kubelet sends one status at a time, and repeats each that fails, so
// services' statuses would wait behind every call to an adapter that is frozen or cut off. So once an end is late, the agent has the API
// server try an adapter. While that times out, it keeps a mark on all of the node's lent pods, whose ends are then refused with no call.

// probeEvery is the least pause between two probes. A whole fleet may make them.
const probeEvery = 4 * time.Second

// reviewedPod is a lent pod whose kubelet may yet send a status that an adapter must review, or that is marked.
type reviewedPod struct {
	namespace, name string
	marked          bool // See [kubeapi.AdapterSilent].
}

func (s *Source) noteReviewedLocked(p *corev1.Pod, summary pod) {
	marked := kubeapi.Has(p, kubeapi.AdapterSilent)
	repeatsSuccess := p.Status.Phase == corev1.PodFailed && kubeapi.ToldToStop(p)
	if summary.Lent && (!kubeapi.Finished(p) || repeatsSuccess || marked) {
		s.reviewed[uidOf(p)] = reviewedPod{p.Namespace, p.Name, marked}
	} else {
		delete(s.reviewed, uidOf(p))
	}
}

func (s *Source) reviewedPods() map[string]reviewedPod {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.reviewed)
}

// followSilence makes no call while each pod's end shows within a second.
func (s *Source) followSilence(ctx context.Context) {
	var wasOver map[string]bool
	var probedAt time.Time
	tick.Every(ctx, time.Second, func() {
		over := map[string]bool{}
		for uid, p := range s.reviewedPods() {
			over[uid] = s.isOver(uid)
			if (p.marked || over[uid] && wasOver[uid]) && time.Since(probedAt) >= probeEvery {
				s.probe(ctx, p)
				probedAt = time.Now()
			}
		}
		wasOver = over
	})
}

// probe brings every pod's mark into line with what it finds. What fails is left to the next probe.
func (s *Source) probe(ctx context.Context, through reviewedPod) {
	ctx, cancel := context.WithTimeout(ctx, kubeapi.CallTimeout)
	defer cancel()
	err := s.cfg.API.ProbeAdapter(ctx, through.namespace, through.name)
	silent := errors.Is(err, kubeapi.ErrSilent)
	if err != nil && !silent {
		return
	}
	for uid, p := range s.reviewedPods() {
		if p.marked == silent {
			continue
		}
		if err := s.cfg.API.MarkSilence(ctx, p.namespace, p.name, types.UID(uid), silent); err != nil {
			s.cfg.Log.Warn("could not show on a lent pod whether an adapter answers", "pod", p.namespace+"/"+p.name, "cause", err)
		}
	}
}
