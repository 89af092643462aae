//go:build linux

package kube_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/kube/kubetest"
)

// rollout is a cluster with the chart. The StatefulSet's controller is real, and the test speaks for the kubelets.
type rollout struct {
	*kubetest.Cluster
	t *testing.T
}

// withABrokerDown returns once broker 0 is down, and the others show as not ready for that.
func withABrokerDown(t *testing.T) rollout {
	kubetest.Need(t, "helm")
	takeTurn(t, 1)
	r := rollout{kubetest.New(t), t}
	r.StartControllers("--use-service-account-credentials", "--controllers=statefulset-controller,serviceaccount-controller")
	r.Helm("install", "sublet", r.Chart(), "--create-namespace", "--set", "image.repository=sublet.invalid/sublet,controlPlane.storage.ephemeral=true")
	for broker, state := range []string{"waiting", "running", "running"} {
		r.show(broker, false, state)
	}
	mayGo := func(pod string) bool {
		_, err := r.Try("", "-n", "sublet", "delete", pod, "--dry-run=server", "--as=system:serviceaccount:kube-system:statefulset-controller")
		return err == nil
	}
	kubetest.Await(t, "only the broker that is down to be replaceable", func() bool { return !mayGo("pod/sublet-broker-2") && mayGo("pod/sublet-broker-0") })
	return r
}

func (r rollout) imageOf(broker int) string {
	out, _ := r.Try("", "-n", "sublet", "get", fmt.Sprint("pod/sublet-broker-", broker), "-o", "jsonpath={.spec.containers[0].image}") // It may be missing.
	return out
}

func (r rollout) show(broker int, ready bool, state string) {
	kubetest.Await(r.t, "a broker's pod", func() bool { return strings.HasPrefix(r.imageOf(broker), "sublet.invalid") })
	r.Kubectl("-n", "sublet", "patch", fmt.Sprint("pod/sublet-broker-", broker), "--subresource=status", "-p",
		fmt.Sprintf(`{"status": {"phase": "Running", "containerStatuses": [{"name": "broker", "ready": %t, "state": {%q: {}}}]}}`, ready, state))
}

func (r rollout) upgrade() {
	r.Helm("upgrade", "sublet", r.Chart(), "--reuse-values", "--set", "image.tag=next")
}

func (r rollout) refused() bool {
	return strings.Contains(r.Kubectl("-n", "sublet", "get", "events", "--field-selector=reason=FailedDelete"), "needed for a majority")
}

func (r rollout) tookTheLast() bool { return strings.HasSuffix(r.imageOf(2), ":next") }

func TestLentPodsKeepTheirBrokersThroughAnUpgradeWhileOneIsDown(t *testing.T) {
	r := withABrokerDown(t)
	r.upgrade()
	kubetest.Await(t, "the rollout to be refused", r.refused)
	if r.tookTheLast() {
		t.Fatal("a second broker was taken down")
	}
	for broker := range 3 {
		r.show(broker, true, "running")
	}
	kubetest.Await(t, "the rollout to go on", r.tookTheLast)
}

func TestLentPodsKeepTheirBrokersThroughAnUpgradeJustAfterOneHasFailed(t *testing.T) {
	r := withABrokerDown(t)
	r.show(1, true, "running") // As they show until their next probes have failed.
	r.show(2, true, "running")
	r.upgrade()
	var broken error
	kubetest.Await(t, "the rollout to begin or be refused", func() bool {
		if r.tookTheLast() {
			broken = errors.New("a second broker was taken down")
		}
		return broken != nil || r.refused()
	})
	knownbug.Shows(t, "upgrade-takes-a-second-broker", "second broker", broken)
}
