//go:build linux

package podrig

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// TestArgo runs the manual's page. Its first step is made to hold memory, so that a surge has some to take.
func TestArgo(t *testing.T) {
	argo := os.Getenv("SUBLET_TEST_ARGO")
	if argo == "" {
		t.Skip("this test needs Argo Workflows; .ci/pods builds it, and runs the test")
	}
	r := Start(t, Options{})
	checkout := startService(r, "checkout", 500, 2600)
	executor := r.AddImage("argoexec", []string{"argoexec"}, r.Base,
		linuxtest.Layer(t, linuxtest.Entry{Name: "bin/argoexec", Content: r.read(argo, "bin/argoexec"), Mode: 0o755}))
	r.Kubectl("label", "namespace", "default", lentpod.Label+"-")
	r.Kubectl("apply", "--server-side", "-k", filepath.Join(argo, "crds"))
	r.Kubectl("create", "configmap", "workflow-controller-configmap", "--from-literal=metricsConfig=enabled: false\n")
	r.Kubectl("create", "rolebinding", "steps", "--clusterrole=cluster-admin", "--serviceaccount=default:default")
	// With the finalizer, Argo always sees a killed pod's last status. Without it, that is chance.
	controller := kubetest.Start(t, "env", "LEADER_ELECTION_DISABLE=true", "ARGO_POD_STATUS_CAPTURE_FINALIZER=true",
		filepath.Join(argo, "bin/workflow-controller"), "--kubeconfig", r.Kubeconfig, "--executor-image", executor)
	r.Apply(strings.NewReplacer("docker.io/library/busybox:1.36", BusyBox, "memory: 128Mi", "memory: 1Gi",
		"sleep 60;", "dd if=/dev/zero bs=900M count=1 iflag=fullblock | (head -c1; sleep 60; true);").Replace(kubetest.Example(t, "argo.md", "A workflow")))

	controller.Await("the workflow to begin", func() bool { return r.Get("workflow/double", phase) != "" })
	r.Guest("until pgrep -fx 'sleep 60'; do sleep 1; done")
	first := r.Kubectl("get", "pods", "-o", "jsonpath={.items[0].metadata.name}")
	checkout.surge()
	r.awaitEvent(first, "ReclaimedMemory", "")
	checkout.calm()
	r.Await("the workflow to end", func() bool { return r.Get("workflow/double", phase) != "Running" })
	result := r.Get("workflow/double", `.status.nodes.*.outputs.parameters[0].value`)
	if r.Get("workflow/double", phase) != "Succeeded" || !strings.Contains(result, "42") {
		t.Errorf("the steps gave %q:\n%s", result, r.Get("workflow/double", ".status"))
	}
}
