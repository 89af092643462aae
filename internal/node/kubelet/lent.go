//go:build linux

package kubelet

import (
	"context"
	"errors"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
)

// isLent goes by the latch, and not by the label. A labelled pod that the webhook missed has its real requests, and is a service.
func isLent(p *corev1.Pod) bool {
	return slices.ContainsFunc(p.Spec.Containers, func(c corev1.Container) bool {
		return slices.ContainsFunc(c.VolumeMounts, func(m corev1.VolumeMount) bool { return m.MountPath == lentpod.LatchPath })
	})
}

// learnIfLentLocked is for a pod whose cgroup has come before the API server's word. Taken for a service, it would count at the whole node.
func (s *Source) learnIfLentLocked(uid string) {
	if _, known := s.known.Pods[uid]; !known && linux.PodIsAdmitted(s.cfg.RunDir, uid) {
		s.known.Pods[uid], s.dirty = pod{Lent: true, Left: true}, true
	}
}

// PodGroup returns the kubelet's own cgroup for a pod, as of the last Find.
func (s *Source) PodGroup(uid string) (cgroup.Group, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.groups, func(g podGroup) bool { return g.uid == uid })
	if i < 0 {
		return cgroup.Group{}, false
	}
	return s.cfg.Parent.Child(s.groups[i].path), true
}

func (s *Source) noteRestartsLocked(p *corev1.Pod, summary pod) {
	uid := uidOf(p)
	delete(s.once, uid)
	if summary.Lent && !summary.Left && p.Spec.RestartPolicy == corev1.RestartPolicyNever && p.DeletionTimestamp == nil {
		s.once[uid] = nil
		for _, c := range p.Status.Conditions {
			if c.Type == kubeapi.NoResult {
				s.once[uid] = errors.New(c.Message)
			}
		}
	}
}

// RunsOnce reports whether a lent pod is still wanted and restarts nothing. If so, lost names a container that will never have a result.
func (s *Source) RunsOnce(uid string) (once bool, lost error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	lost, once = s.once[uid]
	return once, lost
}

// GiveNotice deletes a lent pod, with the reason, unless its work is done.
func (s *Source) GiveNotice(ctx context.Context, namespace, name, uid string, why container.End) error {
	return s.cfg.API.DisruptUnlessDone(ctx, namespace, name, types.UID(uid), why)
}

// RecordLastOutput puts the end of a killed lent pod's output in an event.
func (s *Source) RecordLastOutput(ctx context.Context, namespace, name, uid, output string) error {
	ctx, cancel := context.WithTimeout(ctx, kubeapi.CallTimeout)
	defer cancel()
	return s.cfg.API.RecordLastOutput(ctx, &metav1.ObjectMeta{Namespace: namespace, Name: name, UID: types.UID(uid)}, output)
}

// UsesSystemd reports whether the machine's kubelet has the systemd cgroup driver, as the names of its cgroups show.
func UsesSystemd(machine cgroup.Group) (bool, error) {
	pods := tree{top: machine, depth: deepestRoot}
	if !pods.locate() {
		return false, errors.New("no kubelet has made its cgroups on this machine yet")
	}
	// A kubelet that has changed its driver leaves the old tree behind, empty.
	inUse := slices.IndexFunc(pods.roots, func(root string) bool { return machine.Child(root).Populated() })
	return strings.HasSuffix(pods.roots[max(0, inUse)], ".slice"), nil
}
