package adapter

import (
	"context"
	"maps"
	"slices"
	"sync"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/podspec"
	"sublet.example/sublet/mono"
)

var errNodeName = &podspec.UnsupportedError{Fields: []string{"spec.nodeName (set only schedulerName)"}}

// rejectStrayPods answers for other schedulers' pods that name the virtual Node, since no kubelet would.
func (t *term) rejectStrayPods() {
	t.answerFor(kubeapi.Selector{Fields: "spec.nodeName=" + t.name + ",spec.schedulerName!=" + t.name},
		func(pod *corev1.Pod) bool { return !kubeapi.Finished(pod) || lingers(pod) }, t.rejectStray)
}

func (t *term) rejectStray(ctx context.Context, pod *corev1.Pod) error {
	if kubeapi.Finished(pod) {
		return t.confirmDeletion(ctx, pod)
	}
	next := pod.DeepCopy()
	s := draft{PodStatus: &next.Status, now: metav1.Now()}
	if s.Reason, s.Message = unsupportedReason, errNodeName.Error(); pod.DeletionTimestamp != nil || !replacedWithoutEnd(pod) {
		s.Phase = corev1.PodFailed
		s.condition(Rejected, true, s.Reason, s.Message)
	}
	if equality.Semantic.DeepEqual(&next.Status, &pod.Status) {
		return nil
	}
	_, err := t.api.Pods(pod.Namespace).UpdateStatus(ctx, next, metav1.UpdateOptions{})
	return err
}

// answerFor calls answer every tendEvery for each selected pod that waits, until the term ends.
func (t *term) answerFor(which kubeapi.Selector, waits func(*corev1.Pod) bool, answer func(context.Context, *corev1.Pod) error) {
	pods := &foreignPods{waits: waits, waiting: map[types.UID]*corev1.Pod{}}
	var watch sync.WaitGroup
	defer watch.Wait()
	watch.Go(func() { t.api.FollowPods(t.ctx, which, kubeapi.Cached, watchPatience, pods) })
	for mono.Sleep(t.ctx, tendEvery) == nil {
		for _, pod := range pods.all() {
			ctx, cancel := context.WithTimeout(t.ctx, kubeapi.CallTimeout)
			if err := answer(ctx, pod); err != nil && !apierrors.IsConflict(err) && !apierrors.IsNotFound(err) {
				t.complain("answer for another scheduler's pod", err, "pod", pod.Namespace+"/"+pod.Name)
			}
			cancel()
		}
	}
}

// foreignPods holds pods of other schedulers that wait for the virtual Node's word.
type foreignPods struct {
	waits   func(*corev1.Pod) bool
	mu      sync.Mutex
	waiting map[types.UID]*corev1.Pod
}

func (f *foreignPods) all() []*corev1.Pod {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Values(f.waiting))
}

// Listed implements [kubeapi.PodSink].
func (f *foreignPods) Listed(pods []*corev1.Pod) {
	f.mu.Lock()
	clear(f.waiting)
	f.mu.Unlock()
	for _, pod := range pods {
		f.Changed(pod)
	}
}

// Changed implements [kubeapi.PodSink].
func (f *foreignPods) Changed(pod *corev1.Pod) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if delete(f.waiting, pod.UID); f.waits(pod) {
		f.waiting[pod.UID] = pod
	}
}

// Deleted implements [kubeapi.PodSink].
func (f *foreignPods) Deleted(pod *corev1.Pod) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.waiting, pod.UID)
}
