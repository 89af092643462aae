package adapter

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"sublet.example/sublet/internal/kube/podspec"
)

func TestAPolicyThatTheServersCacheLacksStillHoldsAPodBack(t *testing.T) {
	current, rest := withAPod(t)
	lagging := termAt(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/networkpolicies") || r.URL.Query().Get("resourceVersion") != "" {
			rest.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = fmt.Fprint(w, `{"apiVersion": "networking.k8s.io/v1", "kind": "NetworkPolicyList",
			"items": [{"metadata": {"name": "no-egress"}, "spec": {"podSelector": {}, "policyTypes": ["Egress"]}}]}`)
	})))
	_, err := lagging.build(t.Context(), current.objects["a"].Pod)
	if !errors.As(err, new(*podspec.UnsupportedError)) || !strings.Contains(err.Error(), "no-egress") {
		t.Error(err)
	}
}
