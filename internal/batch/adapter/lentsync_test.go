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
		killed   bool
		done     bool // All but its sidecars have succeeded.
		running  bool // So its status says of its work.
		role     lentpod.Role
		ended    string // The run that its node has vouched for.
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
		"a sidecar was killed":        {done: true, inLedger: true, killed: true, written: string(kubeapi.Exited)},
		"that one's hook sleeps on":   {done: true, inLedger: true, killed: true, has: kubeapi.Exited},
		"the ledger was restored":     {done: true, written: string(kubeapi.Exited)},
		"a sidecar is kept out":       {done: true, has: kubeapi.Exited, waitsFor: "NRI: " + lentpod.NotAdmitted},
		"it disowns the success":      {done: true, inLedger: true, has: kubeapi.NoResult, written: "NodeFault", deleted: true},
		"its kubelet is behind":       {running: true, has: kubeapi.Exited, waitsFor: "NRI: " + lentpod.NotAdmitted},
		"it ended, and was lost":      {running: true, role: lentpod.Once, ended: "run", written: string(kubeapi.Exited)},
		"it may have restarted":       {running: true, role: lentpod.Retried, ended: "run", inLedger: true, killed: true, written: "Drained", deleted: true},
		"another run has ended":       {running: true, role: lentpod.Once, ended: "other", inLedger: true, killed: true, written: "Drained", deleted: true},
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
		end, main := container.End{Reason: container.Exited}, corev1.ContainerStatus{Name: "main", ContainerID: "containerd://run"}
		if c.running {
			main.State.Running = new(corev1.ContainerStateRunning)
		}
		if c.killed {
			end.Reason = container.Drained
		}
		if c.done {
			main.State.Terminated = new(corev1.ContainerStateTerminated)
		}
		if c.inLedger {
			term.core.ended(1, &container.Record{ID: idPrefix + "a.s.1", State: container.Ended, End: end})
		}
		term.Changed(&corev1.Pod{
			ObjectMeta: metav1.ObjectMeta{UID: "a", Name: "a", Namespace: "team", Annotations: map[string]string{lentpod.WorkAnnotation: "main=" + string(c.role)}},
			Spec:       corev1.PodSpec{SchedulerName: lentpod.SchedulerName, NodeName: "n"},
			Status: corev1.PodStatus{
				Phase: corev1.PodRunning, Conditions: []corev1.PodCondition{{Type: c.has, Status: corev1.ConditionTrue}, {Type: kubeapi.RunsEnded, Message: c.ended}},
				ContainerStatuses:     []corev1.ContainerStatus{main},
				InitContainerStatuses: []corev1.ContainerStatus{{State: corev1.ContainerState{Waiting: &corev1.ContainerStateWaiting{Message: c.waitsFor}}}},
			},
		})
		term.core.settle(1)
		err := term.sync("a")
		server.Close()
		if got := calls.String(); err != nil || strings.Contains(got, http.MethodDelete) != c.deleted || !strings.Contains(got, c.written) || c.written == "" && got != "" {
			t.Errorf("if %s, the calls are %q (%v)", name, got, err)
		}
		if pinned := term.core.pods["a"].pin != nil; pinned != (c.inLedger && c.has != kubeapi.Exited) {
			t.Errorf("if %s, the ledger must keep the end: %t", name, pinned)
		}
	}
}
