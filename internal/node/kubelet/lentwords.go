//go:build linux

package kubelet

import (
	"context"
	"errors"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	resourcehelper "k8s.io/component-helpers/resource"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/lentpod"
	poddriver "sublet.example/sublet/internal/node/driver/kubelet"
)

// lentWord is what the API server last said of a lent pod, for its driver.
type lentWord struct {
	waits []poddriver.Wait
	disk  poddriver.DiskLimits

	version metav1.ObjectMeta // Only what names it.
	settled bool              // It is being deleted, or shows its work as done.
}

func (s *Source) noteWordLocked(p *corev1.Pod, summary pod) {
	if summary.Lent && !summary.Left {
		s.words[uidOf(p)] = lentWord{
			waits: waitsOf(p), disk: diskLimitsOf(p), settled: p.DeletionTimestamp != nil || kubeapi.WorkDone(p),
			version: metav1.ObjectMeta{Namespace: p.Namespace, Name: p.Name, UID: p.UID, ResourceVersion: p.ResourceVersion},
		}
	} else {
		delete(s.words, uidOf(p))
	}
}

func (s *Source) word(uid string) lentWord {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.words[uid]
}

// Waits implements [poddriver.Kubernetes].
func (s *Source) Waits(uid string) []poddriver.Wait { return s.word(uid).waits }

// DiskLimits implements [poddriver.Kubernetes].
func (s *Source) DiskLimits(uid string) poddriver.DiskLimits { return s.word(uid).disk }

// VouchForRuns implements [poddriver.Kubernetes]. It writes over the version that the watch last gave, which saves a read for each pod.
func (s *Source) VouchForRuns(ctx context.Context, uid string, ids []string) error {
	word := s.word(uid)
	if word.settled {
		return nil
	} else if word.version.ResourceVersion == "" {
		return errors.New("the API server has not shown the pod as running here")
	}
	ctx, cancel := context.WithTimeout(ctx, kubeapi.CallTimeout)
	defer cancel()
	return s.cfg.API.VouchForRuns(ctx, &word.version, ids)
}

func waitsOf(p *corev1.Pod) (all []poddriver.Wait) {
	for _, c := range p.Status.ContainerStatuses {
		if why, last := c.State.Waiting, c.LastTerminationState.Terminated; why != nil {
			wait := poddriver.Wait{Container: c.Name, Why: why.Message}
			if last != nil && last.ContainerID == c.ContainerID && last.ExitCode != 0 && !strings.HasSuffix(last.Reason, "Unknown") {
				_, wait.FailedID, _ = strings.Cut(c.ContainerID, "://")
			}
			all = append(all, wait)
		}
	}
	return all
}

// diskLimitsOf counts as a kubelet does, for which an init container's limit bears only on the pod's.
func diskLimitsOf(p *corev1.Pod) poddriver.DiskLimits {
	noted := func(key string) resource.Quantity {
		limit, _ := resource.ParseQuantity(p.Annotations[key]) // Zero, if there is none.
		return limit
	}
	limits := poddriver.DiskLimits{Containers: map[string]grant.Bytes{}, Volumes: map[string]grant.Bytes{}}
	restore := func(all []corev1.Container) []corev1.Container {
		all = slices.Clone(all)
		for i, c := range all {
			all[i].Resources.Limits, limits.Containers[c.Name] = corev1.ResourceList{corev1.ResourceEphemeralStorage: noted(lentpod.DiskLimitPrefix + c.Name)}, 0
		}
		return all
	}
	asked := corev1.Pod{Spec: corev1.PodSpec{InitContainers: restore(p.Spec.InitContainers), Containers: restore(p.Spec.Containers)}}
	sum := resourcehelper.PodLimits(&asked, resourcehelper.PodResourcesOptions{})
	limits.Pod = grant.Bytes(sum.StorageEphemeral().Value())
	for _, c := range asked.Spec.Containers {
		limits.Containers[c.Name] = grant.Bytes(c.Resources.Limits.StorageEphemeral().Value())
	}
	for _, v := range p.Spec.Volumes {
		if v.EmptyDir != nil && v.EmptyDir.Medium == corev1.StorageMediumDefault {
			limits.Volumes[v.Name] = grant.Bytes(new(noted(lentpod.SizeLimitPrefix + v.Name)).Value())
		}
	}
	return limits
}
