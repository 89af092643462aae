//go:build linux

package kube_test

import (
	"strings"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/kubetest"
)

// A kubelet sends one status at a time, so a service's would wait behind each call.
func TestLentPodsEndsAreRefusedWithNoCallWhileTheAdapterIsFrozen(t *testing.T) {
	takeTurn(t, 1)
	r := newLentRig(t, lendingFleet(1, 0, 0), 1)
	r.setPolicy("")
	r.awaitActive(r.startAdapter("--webhook-listen=127.0.0.1:0")) // It keeps the leases, however long the freeze.
	called := r.startAdapter("--standby")
	kubetest.Await(t, "the webhook to answer", func() bool {
		_, err := r.Try(lentPod("trial", "10Mi", "", ""), "create", "--dry-run=server", "-f", "-")
		return err == nil
	})

	const succeeded = `"phase": "Succeeded", "observedGeneration": null`
	ends := map[string]struct{ status, reviewed string }{
		"limited": {succeeded, "Succeeded"},
		"warned":  {succeeded, "Failed"},
		"evicted": {succeeded + `, "conditions": [{"type": "DisruptionTarget", "status": "True", "reason": "TerminationByKubelet"}]`, "Failed"},
		"lost":    {`"phase": "Failed", "containerStatuses": [{"name": "main", "state": {"terminated": {"exitCode": 255, "reason": "Unknown"}}}]`, "Running"},
	}
	r.Apply(lentPod("plain", "10Mi", "", ""))
	node := r.awaitRunning("plain")
	for name := range ends {
		if name == "limited" {
			r.applyWithDiskLimit(name, true)
		} else {
			r.Apply(lentPod(name, "10Mi", "finalizers: [test/keep],", ""))
		}
		r.awaitRunning(name)
	}
	r.kubelets.mu.Lock()
	r.kubelets.down = node // The test speaks for it.
	r.kubelets.mu.Unlock()
	kubetest.Must(t, r.API.Disrupt(t.Context(), "default", "warned", r.kubelets.last("warned").UID, container.End{Reason: container.ReclaimedCPU}))
	show := func(name, status string) (string, error) {
		return r.Try("", "patch", "pod/"+name, "--subresource=status", "-p", `{"status": {`+status+`}}`, "-o", "jsonpath={.status.phase}")
	}
	awaitMark := func(name string, want bool) {
		kubetest.Await(t, "the mark of "+name+" to change", func() bool { return kubeapi.Has(r.kubelets.last(name), kubeapi.AdapterSilent) == want })
	}

	called.Signal(syscall.SIGSTOP)
	r.followAsAnAgent(node)
	for name, end := range ends {
		awaitMark(name, true)
		if got, _ := show(name, end.status); !strings.Contains(got, "ValidatingAdmissionPolicy 'sublet-lent-pods'") {
			t.Errorf("the end of %s should be refused with no call, and got %s", name, got)
		}
	}
	awaitMark("plain", true)
	if got, _ := show("plain", succeeded); got != "Succeeded" {
		t.Errorf("a success that needs no review got %s", got)
	}

	called.Signal(syscall.SIGCONT)
	for name, end := range ends {
		var got string
		kubetest.Await(t, "the end of "+name+" to be reviewed", func() bool {
			var err error
			got, err = show(name, end.status)
			return err == nil
		})
		if got != end.reviewed {
			t.Errorf("%s shows %s, want %s", name, got, end.reviewed)
		}
	}
	awaitMark("plain", false)
}
