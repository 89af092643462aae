package adapter

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/kube/podspec"
)

const noEgress = `{"apiVersion": "networking.k8s.io/v1", "kind": "NetworkPolicyList",
	"items": [{"metadata": {"name": "no-egress"}, "spec": {"podSelector": {}, "policyTypes": ["Egress"]}}]}`

func TestAPolicyThatTheServersCacheLacksStillHoldsAPodBack(t *testing.T) {
	current, rest := withAPod(t)
	lagging := termAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/networkpolicies") || r.URL.Query().Get("resourceVersion") != "" {
			rest.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = fmt.Fprint(w, noEgress)
	})))
	_, err := lagging.build(t.Context(), current.objects["a"].Pod)
	if !errors.As(err, new(*podspec.UnsupportedError)) || !strings.Contains(err.Error(), "no-egress") {
		t.Error(err)
	}
}

func TestAPolicyThatComesAfterAPodsStartStopsIt(t *testing.T) {
	term, k := withAPod(t)
	c, w := term.core, newWorld(t, 0)
	c.prepared(w.now, "a", testSpec, 0)
	c.changed(w.now, &w.node)
	c.ready(w.now, w)
	id := w.unsent[0]
	for _, limited := range []bool{false, true} {
		k.noEgress.Store(limited)
		term.checkEgress()
		c.ready(w.now, w)
		if stopped := w.records[id] != nil && w.records[id].Stopping; stopped != limited {
			t.Fatalf("with limited=%t, stopped is %t", limited, stopped)
		}
	}
	c.ended(w.now, &container.Record{ID: id, State: container.Ended, End: container.End{Reason: container.Stopped}})
	f, _ := c.fateOf("a")
	if s, _ := statusOf(pendingPod(), f, "default", metav1.Now()); s.Reason != unsupportedReason || !strings.Contains(s.Message, "no-egress") {
		t.Errorf("it shows as %s: %s", s.Reason, s.Message)
	}
}

func TestAPodThatAnEarlierTermStoppedNamesThePolicy(t *testing.T) {
	for _, limited := range []bool{false, true} {
		earlier, k := withAPod(t)
		k.noEgress.Store(limited)
		var written atomic.Value
		term := termAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/pods/a/status") {
				body, _ := io.ReadAll(r.Body)
				written.Store(string(body))
			}
			k.ServeHTTP(w, r)
		})))
		term.logs = new(logServer)
		term.core.settle(1)
		term.Changed(earlier.objects["a"].Pod)
		term.core.ended(1, &container.Record{ID: idPrefix + "a.earlier.1", State: container.Ended, End: container.End{Reason: container.Stopped}})
		err := term.sync("a")
		status, ok := written.Load().(string)
		if !ok || strings.Contains(status, "no-egress") != limited || strings.Contains(status, string(Rejected)) != limited {
			t.Errorf("with limited=%t, it wrote %q: %v", limited, status, err)
		}
	}
}

func TestAPolicyHoldsForARunningPodWhileNoAdapterReachesTheServer(t *testing.T) {
	term, k := withAPod(t)
	c, w := term.core, newWorld(t, 0)
	c.prepared(w.now, "a", testSpec, 0)
	c.changed(w.now, &w.node)
	c.ready(w.now, w)
	stopped := func() bool {
		term.checkEgress()
		w.now = w.now.Add(time.Hour)
		c.ready(w.now, w)
		r := w.records[w.unsent[0]]
		return r != nil && r.Stopping
	}
	k.noEgress.Store(true)
	k.down.Store(true)
	var broken error
	if !stopped() {
		broken = errors.New("it runs on with its network")
	}
	if k.down.Store(false); !stopped() {
		t.Error("it is not stopped even once the server is back")
	}
	knownbug.Shows(t, "new-egress-policy-holds-late", "runs on", broken)
}
