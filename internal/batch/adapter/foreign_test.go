package adapter

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

func TestAnotherSchedulersPodOnTheNodeIsRejectedAndCanBeDeleted(t *testing.T) {
	kinds, calls := runtime.NewScheme(), make(chan string, 1)
	kinds.AddKnownTypes(corev1.SchemeGroupVersion, new(corev1.Pod))
	term := termAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var pod corev1.Pod
		body, _ := io.ReadAll(r.Body)
		_, _, _ = serializer.NewCodecFactory(kinds).UniversalDeserializer().Decode(body, nil, &pod) // A deletion has no pod.
		calls <- r.Method + "/" + string(pod.Status.Phase) + "/" + pod.Status.Reason
		new(kubernetes).ServeHTTP(w, r)
	})))
	replica := func(pod *corev1.Pod) {
		pod.Spec.RestartPolicy, pod.OwnerReferences = corev1.RestartPolicyAlways, []metav1.OwnerReference{{Controller: new(true)}}
	}
	for i, c := range []struct {
		change func(*corev1.Pod)
		want   string
	}{
		{func(*corev1.Pod) {}, "PUT/Failed/Unsupported"},
		{replica, "PUT/Pending/Unsupported"},
		{func(pod *corev1.Pod) { replica(pod); pod.DeletionTimestamp = new(metav1.Now()) }, "PUT/Failed/Unsupported"},
		{func(pod *corev1.Pod) { pod.Status.Phase = corev1.PodFailed }, "DELETE//"},
	} {
		pod := pendingPod()
		pod.Namespace, pod.Name = "team", "a"
		c.change(pod)
		if err := term.rejectStray(t.Context(), pod); err != nil || len(calls) == 0 {
			t.Fatalf("case %d made %d calls: %v", i, len(calls), err)
		}
		if got := <-calls; got != c.want {
			t.Errorf("case %d: got %s, want %s", i, got, c.want)
		}
	}
}
