//go:build linux

package kube_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/lab/kit/reserve"
)

func TestKueueQueuesJobsOfLentPodsAsTheManualSays(t *testing.T) {
	kubetest.Need(t, "kueue")
	r, _ := newLentPool(t, 3)
	r.startKueue()
	job := kubetest.Example(t, "kueue.md", "A Job")
	running := func(job string) (pods []string) {
		kubetest.Await(t, "both pods of "+job+" to run", func() bool {
			pods = strings.Fields(r.Kubectl("get", "pods", "--selector=job-name="+job, "--field-selector=status.phase=Running", "-o", "jsonpath={.items[*].metadata.name}"))
			return len(pods) == 2
		})
		return pods
	}
	r.Apply(kubetest.Example(t, "kueue.md", "A queue for lent capacity") + "---\n" + job)
	victim := running("train")[0]
	r.Apply(strings.ReplaceAll(job, "train", "next"))
	r.operate("", "drain", r.awaitRunning(victim), "--within=0s")
	r.AwaitValue("pod/"+victim, phase, "")
	for _, name := range []string{"train", "next"} {
		pods := running(name)
		if name == "train" && r.Get("job/next", ".spec.suspend") != "true" {
			t.Error("Kueue admitted the second Job beyond its quota")
		}
		for _, pod := range pods {
			r.awaitRunning(pod)
			r.kubelets.show(r.kubelets.last(pod), corev1.PodSucceeded)
		}
		r.AwaitValue("job/"+name, `.status.conditions[?(@.type=="Complete")].status`, "True")
	}
}

// startKueue runs Kueue's controller on loopback, without its webhooks, which only set defaults that the manual's Job has.
// Its CRDs are beside the folder of its program.
func (r *lentRig) startKueue() {
	program, err := exec.LookPath("kueue")
	kubetest.Must(r.t, err)
	r.Kubectl("apply", "--server-side", "-f", filepath.Join(program, "../../crds"))
	r.Kubectl("wait", "crds", "--all", "--for=condition=Established")
	port, err := reserve.Ports(1)
	kubetest.Must(r.t, err)
	// Kueue does not start until it has put its CA into each of these.
	client := fmt.Sprintf(`"clientConfig": {"url": "https://127.0.0.1:%d"}`, port)
	convert := func(how string) {
		for crd := range strings.FieldsSeq(r.Kubectl("get", "crds", "-o", "name")) {
			r.Kubectl("patch", crd, "-p", `{"spec": {"conversion": `+how+`}}`)
		}
	}
	convert(`{"strategy": "Webhook", "webhook": {"conversionReviewVersions": ["v1"], ` + client + `}}`)
	for _, kind := range []string{"Mutating", "Validating"} {
		r.Apply(fmt.Sprintf(`{apiVersion: admissionregistration.k8s.io/v1, kind: %sWebhookConfiguration, metadata: {name: kueue-%s-webhook-configuration},
  webhooks: [{name: none.kueue.test, sideEffects: None, admissionReviewVersions: [v1], %s}]}`, kind, strings.ToLower(kind), client))
	}
	r.Kubectl("--namespace=sublet", "create", "secret", "generic", "kueue-webhook-server-cert")
	config := filepath.Join(r.t.TempDir(), "config.yaml")
	kubetest.Must(r.t, os.WriteFile(config, fmt.Appendf(nil, `apiVersion: config.kueue.x-k8s.io/v1beta2
kind: Configuration
namespace: sublet
health: {healthProbeBindAddress: "0"}
metrics: {bindAddress: "0"}
webhook: {host: 127.0.0.1, port: %d, certDir: %q}
leaderElection: {leaderElect: false}
integrations: {frameworks: [batch/job]}
`, port, r.Certs), 0o600))
	kueue := kubetest.Start(r.t, program, "--config", config, "--kubeconfig", r.Kubeconfig, "--feature-gates=VisibilityOnDemand=false")
	kueue.Await("Kueue to start", func() bool { return strings.Contains(kueue.Output(), "Starting manager") })
	convert("null")
}
