//go:build linux

package kube_test

import (
	"fmt"
	"testing"
)

func TestLentPodsOfAGroupStartThoughOneMustRunBesideAnother(t *testing.T) {
	r, _ := newLentPool(t, 2)
	member := func(name, beside string) string {
		if beside != "" {
			beside = `affinity: {podAffinity: {requiredDuringSchedulingIgnoredDuringExecution:
  [{topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {role: ` + beside + `}}}]}},`
		}
		return lentPod(name, "10Mi", fmt.Sprintf(`labels: {role: %s, sublet.example/group: g, sublet.example/group-size: "3"},`, name), beside)
	}
	r.Apply(member("helper", "worker") + member("worker", "leader") + member("leader", ""))
	if a, b, c := r.awaitRunning("leader"), r.awaitRunning("worker"), r.awaitRunning("helper"); a != b || b != c {
		t.Errorf("they run on %s, %s and %s", a, b, c)
	}
}
