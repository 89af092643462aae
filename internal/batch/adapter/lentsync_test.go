package adapter

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/lentpod"
)

func TestOnlyItsKubeletsWordEndsAPodThatHasExited(t *testing.T) {
	for name, c := range map[string]struct {
		has      corev1.PodConditionType
		waitsFor string
		inLedger bool
		written  string
		deleted  bool
	}{
		"the kubelet is late":         {inLedger: true, written: string(kubeapi.Exited)},
		"it is later still":           {inLedger: true, has: kubeapi.Exited},
		"another adapter takes over":  {has: kubeapi.Exited},
		"the kubelet knows no result": {inLedger: true, has: kubeapi.NoResult, written: "NodeFault", deleted: true},
		"it tries to start it again":  {has: kubeapi.Exited, waitsFor: "NRI: " + lentpod.NotAdmitted, written: "NodeFault", deleted: true},
		"it tries that at once":       {inLedger: true, waitsFor: "NRI: " + lentpod.KillMarker + "exited", written: "NodeFault", deleted: true},
		"its last word is of a wait":  {has: kubeapi.Exited, waitsFor: "NRI: " + lentpod.KillMarker + "starts wait"},
	} {
		var calls strings.Builder
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			fmt.Fprintf(&calls, "%s %s\n", r.Method, body)
			w.Header().Set("Content-Type", "application/json")
			if r.Method == http.MethodGet {
				_, _ = fmt.Fprint(w, `{"apiVersion": "v1", "kind": "PodList", "items": [{"metadata": {"uid": "a", "name": "a", "namespace": "team"}}]}`)
			} else {
				_, _ = fmt.Fprint(w, `{"apiVersion": "v1", "kind": "Pod", "metadata": {"uid": "a", "name": "a", "namespace": "team"}}`)
			}
		}))
		term := termAt(t, server)
		term.kubeletsWord = 0
		if c.inLedger {
			term.core.ended(1, &container.Record{ID: idPrefix + "a.s.1", State: container.Ended, End: container.End{Reason: container.Exited}})
		}
		term.Changed(&corev1.Pod{
			ObjectMeta: metav1.ObjectMeta{UID: "a", Name: "a", Namespace: "team"}, Spec: corev1.PodSpec{SchedulerName: lentpod.SchedulerName, NodeName: "n"},
			Status: corev1.PodStatus{
				Phase: corev1.PodRunning, Conditions: []corev1.PodCondition{{Type: c.has, Status: corev1.ConditionTrue}},
				ContainerStatuses: []corev1.ContainerStatus{{State: corev1.ContainerState{Waiting: &corev1.ContainerStateWaiting{Message: c.waitsFor}}}},
			},
		})
		term.core.settle(1)
		err := term.sync("a")
		server.Close()
		if got := calls.String(); err != nil || strings.Contains(got, http.MethodDelete) != c.deleted || !strings.Contains(got, c.written) || c.written == "" && got != "" {
			t.Errorf("if %s, the calls are %q (%v)", name, got, err)
		}
		if pinned := term.core.pods["a"].pin != nil; pinned == (c.has == kubeapi.Exited) {
			t.Errorf("if %s, the ledger must keep the end: %t", name, pinned)
		}
	}
}
