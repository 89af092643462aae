package webhook

import (
	"errors"
	"net/http"
	"sync"

	admissionv1 "k8s.io/api/admission/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"sublet.example/sublet/internal/kube/kubeapi"
)

var errEvictionsUnknown = errors.New("the adapter has yet to list the cluster's events, which say whether the pod was evicted")

// Evictions answers the API server's reviews of the success of a pod whose spec still has a limit on its disk, since an adapter of
// 0.5.0 admitted it. A kubelet that evicts a pod for such a limit says so only in an event, if the pod then exits with 0. It is a
// [kubeapi.Sink] of those events.
type Evictions struct {
	mu    sync.Mutex
	byPod map[evictedPod]*corev1.Event // Nil until the first list.
}

// evictedPod has the event's own namespace, so that nobody can fail a pod of another.
type evictedPod struct {
	namespace string
	uid       types.UID
}

func podOf(event *corev1.Event) evictedPod {
	return evictedPod{event.Namespace, event.InvolvedObject.UID}
}

// Listed implements [kubeapi.Sink].
func (e *Evictions) Listed(all []*corev1.Event) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.byPod = make(map[evictedPod]*corev1.Event, len(all))
	for _, event := range all {
		e.byPod[podOf(event)] = event
	}
}

// Changed implements [kubeapi.Sink].
func (e *Evictions) Changed(event *corev1.Event) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.byPod[podOf(event)] = event
}

// Deleted implements [kubeapi.Sink].
func (e *Evictions) Deleted(event *corev1.Event) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.byPod, podOf(event))
}

func (e *Evictions) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	mutation(e.review).ServeHTTP(w, r)
}

func (e *Evictions) review(_ *admissionv1.AdmissionRequest, pod *corev1.Pod) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.byPod == nil {
		return errEvictionsUnknown
	}
	if event := e.byPod[evictedPod{pod.Namespace, pod.UID}]; event != nil {
		kubeapi.CutShort(&pod.Status, event.Message)
		pod.Status.Reason = kubeapi.Evicted
		// With this, [Ends] fails the success again when the kubelet repeats it at the pod's deletion.
		pod.Status.Conditions = append(pod.Status.Conditions, corev1.PodCondition{
			Type: kubeapi.Killed, Status: corev1.ConditionTrue, Reason: kubeapi.Evicted, Message: event.Message, LastTransitionTime: metav1.Now(),
		})
	}
	return nil
}
