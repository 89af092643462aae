package adapter

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/internal/kube/lentpod"
)

// kubernetes is an API server with a Node and its Lease. It counts writes to the Lease.
type kubernetes struct {
	cordoned                atomic.Bool
	cursor, writes          atomic.Int32
	second                  atomic.Int32 // Of the last renewal.
	otherCluster            atomic.Bool
	tainted, noEgress, down atomic.Bool
}

func (k *kubernetes) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	switch {
	case k.down.Load():
		w.WriteHeader(http.StatusServiceUnavailable)
	case k.noEgress.Load() && strings.HasSuffix(r.URL.Path, "/networkpolicies"):
		_, _ = fmt.Fprint(w, noEgress)
	case strings.Contains(r.URL.Path, "/leases/"):
		if r.Method != http.MethodGet {
			k.writes.Add(1)
		}
		_, _ = fmt.Fprintf(w, `{"apiVersion": "coordination.k8s.io/v1", "kind": "Lease", "spec": {"renewTime": "2020-01-01T00:00:%02d.000000Z"},
			"metadata": {"name": "sublet", "annotations": {%q: "v1 1 %d", %q: %q}}}`,
			k.second.Load(), cursorAnnotation, k.cursor.Load(), sessionAnnotation, map[bool]string{false: "v1 1 5", true: "v1 2 1"}[k.otherCluster.Load()])
	case strings.Contains(r.URL.Path, "/nodes/"):
		_, _ = fmt.Fprintf(w, `{"apiVersion": "v1", "kind": "Node", "metadata": {"name": "sublet", "labels": {"%spool": ""}}, 
			"spec": {"unschedulable": %t, "taints": [{"key": %q, "effect": "NoSchedule"}, {"key": %q, "effect": "NoSchedule"}]}}`,
			Domain, k.cordoned.Load(), lentTaint, map[bool]string{false: corev1.TaintNodeUnreachable, true: "repairs"}[k.tainted.Load()])
	case strings.Contains(r.URL.Path, "/pods/"):
		_, _ = fmt.Fprint(w, `{"apiVersion": "v1", "kind": "Pod"}`)
	case strings.Contains(r.URL.Path, "/services/"), strings.Contains(r.URL.Path, "/secrets/"):
		w.WriteHeader(http.StatusNotFound)
	case strings.HasSuffix(r.URL.Path, "/services"):
		_, _ = fmt.Fprint(w, `{"apiVersion": "v1", "kind": "ServiceList"}`)
	default:
		_, _ = fmt.Fprint(w, `{"apiVersion": "networking.k8s.io/v1", "kind": "NetworkPolicyList"}`)
	}
}

// withAPod returns a term that has renewed the Lease at cursor 7, and has since seen the bound pod "a".
func withAPod(t *testing.T) (*term, *kubernetes) {
	k := new(kubernetes)
	k.cursor.Store(7)
	k.second.Store(30)
	term := termAt(t, httptest.NewServer(k))
	if _, err := term.node.tend(); err != nil {
		t.Fatal(err)
	}
	term.Listed(nil)
	term.core.settle(1)
	pod := new(corev1.Pod)
	if err := yaml.UnmarshalStrict([]byte(`{metadata: {uid: a, name: a, namespace: team}, status: {conditions: [{type: PodScheduled, status: "True"}]},
  spec: {nodeName: sublet, restartPolicy: Never, containers: [{name: main, image: work, imagePullPolicy: IfNotPresent, resources: {requests: {cpu: 1, memory: 1Gi}}}]}}`), pod); err != nil {
		t.Fatal(err)
	}
	term.Changed(pod)
	return term, k
}

func TestACordonHoldsThePodThatComesRightAfterIt(t *testing.T) {
	for _, cordoned := range []bool{false, true} {
		term, k := withAPod(t)
		k.cordoned.Store(cordoned)
		if err := term.sync("a"); err != nil || term.core.pods["a"].stage != queued || term.core.paused != cordoned {
			t.Errorf("with cordoned=%t, paused is %t and the pod's stage %d: %v", cordoned, term.core.paused, term.core.pods["a"].stage, err)
		}
	}
}

func TestATermWhoseLeaseGoesBackStartsNothingAndLeavesTheCursor(t *testing.T) {
	for first, act := range map[string]func(*term) error{
		"a pod":     func(term *term) error { return term.sync("a") },
		"a renewal": func(term *term) error { _, err := term.node.tend(); return err },
	} {
		for what, change := range map[string]func(*kubernetes){
			"an older cursor":                  func(k *kubernetes) { k.cursor.Store(6) },
			"an older renewal":                 func(k *kubernetes) { k.second.Store(28) },
			"the session of a restored ledger": func(k *kubernetes) { k.otherCluster.Store(true) },
		} {
			term, k := withAPod(t)
			change(k)
			if err := act(term); term.ctx.Err() == nil || term.core.pods["a"].stage != unprepared || k.writes.Load() != 1 {
				t.Errorf("after %s and %s (%v), the term's end is %v, the pod's stage %d, and the Lease was written %d times",
					what, first, err, term.ctx.Err(), term.core.pods["a"].stage, k.writes.Load())
			}
		}
	}
}

// A pod that has run since the snapshot is back with its gate, and nothing but the Lease says so.
func TestATermTakesNoListOfPodsFromARestoredEtcd(t *testing.T) {
	for restored, want := range map[bool]int{false: 1, true: 0} {
		var term *term
		k := new(kubernetes)
		k.second.Store(30)
		term = termAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case !strings.HasSuffix(r.URL.Path, "/pods"):
				k.ServeHTTP(w, r)
			case r.URL.Query().Has("watch"):
				term.end()
			default:
				if restored {
					k.second.Store(28)
				}
				w.Header().Set("Content-Type", "application/json")
				_, _ = fmt.Fprintf(w, `{"apiVersion": "v1", "kind": "PodList", "items": [{"metadata": {"uid": "a"}, "spec": {"schedulerName": %q}}]}`, lentpod.SchedulerName)
			}
		})))
		if _, err := term.node.tend(); err != nil {
			t.Fatal(err)
		}
		if term.follow(LentPods, lentPods{term}); len(term.core.pods) != want || (term.resigned != "") != restored {
			t.Errorf("with restored=%t, the term knows %d pods, and its reason to resign is %q", restored, len(term.core.pods), term.resigned)
		}
	}
}

func TestAnOperatorsTaintHoldsThePodsThatDoNotTolerateIt(t *testing.T) {
	for tolerated, want := range map[string]stage{"repairs": queued, "other": unprepared} {
		term, k := withAPod(t)
		k.tainted.Store(true)
		term.objects["a"].Spec.Tolerations = []corev1.Toleration{{Key: tolerated, Operator: corev1.TolerationOpExists}}
		if err := term.sync("a"); term.core.pods["a"].stage != want {
			t.Errorf("a pod that tolerates %s has the stage %d: %v", tolerated, term.core.pods["a"].stage, err)
		}
	}
}
