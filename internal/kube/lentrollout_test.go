//go:build linux

package kube_test

import (
	"fmt"
	"strings"
	"testing"

	"sublet.example/sublet/internal/kube/kubetest"
)

// The StatefulSet's controller is real, and the test speaks for the kubelets.
func TestLentPodsKeepTheirBrokersThroughAnUpgradeWhileOneIsDown(t *testing.T) {
	kubetest.Need(t, "helm")
	takeTurn(t, 1)
	c := kubetest.New(t)
	c.StartControllers("--use-service-account-credentials", "--controllers=statefulset-controller,serviceaccount-controller")
	c.Helm("install", "sublet", c.Chart(), "--create-namespace", "--set", "image.repository=sublet.invalid/sublet,controlPlane.storage.ephemeral=true")
	imageOf := func(broker int) string {
		out, _ := c.Try("", "-n", "sublet", "get", fmt.Sprint("pod/sublet-broker-", broker), "-o", "jsonpath={.spec.containers[0].image}") // It may be missing.
		return out
	}
	show := func(broker int, ready bool, state string) {
		kubetest.Await(t, "a broker's pod", func() bool { return strings.HasPrefix(imageOf(broker), "sublet.invalid") })
		c.Kubectl("-n", "sublet", "patch", fmt.Sprint("pod/sublet-broker-", broker), "--subresource=status", "-p",
			fmt.Sprintf(`{"status": {"phase": "Running", "containerStatuses": [{"name": "broker", "ready": %t, "state": {%q: {}}}]}}`, ready, state))
	}
	for broker, state := range []string{"waiting", "running", "running"} {
		show(broker, false, state)
	}
	mayGo := func(pod string) bool {
		_, err := c.Try("", "-n", "sublet", "delete", pod, "--dry-run=server", "--as=system:serviceaccount:kube-system:statefulset-controller")
		return err == nil
	}
	kubetest.Await(t, "only the broker that is down to be replaceable", func() bool { return !mayGo("pod/sublet-broker-2") && mayGo("pod/sublet-broker-0") })

	c.Helm("upgrade", "sublet", c.Chart(), "--reuse-values", "--set", "image.tag=next")
	kubetest.Await(t, "the rollout to be refused", func() bool {
		return strings.Contains(c.Kubectl("-n", "sublet", "get", "events", "--field-selector=reason=FailedDelete"), "needed for a majority")
	})
	if strings.HasSuffix(imageOf(2), ":next") {
		t.Fatal("a second broker was taken down")
	}
	for broker := range 3 {
		show(broker, true, "running")
	}
	kubetest.Await(t, "the rollout to go on", func() bool { return strings.HasSuffix(imageOf(2), ":next") })
}
