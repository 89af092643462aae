//go:build linux

package kubetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/internal/lab/kit/reserve"
)

// Lending is the chart, installed for an adapter and a scheduler that run as the test's own processes.
type Lending struct {
	// Flags are those of `sublet kube`, but for --certs and --brokers. A second adapter needs a --webhook-listen of its own.
	Flags []string
	// Certs and Address are those with which the API server and the scheduler reach the adapter.
	Certs, Address string
	Account        string // The adapter's kubeconfig.
	Scheduler      *Process
}

// ChartKinds is, for kubectl, the kinds of object that the chart makes or has made.
const ChartKinds = "all,secrets,configmaps,serviceaccounts,pvc,pdb,leases,roles,rolebindings,clusterroles,clusterrolebindings," +
	"priorityclasses,mutatingwebhookconfigurations,validatingadmissionpolicies,validatingadmissionpolicybindings"

// Chart returns the folder of the Helm chart.
func (c *Cluster) Chart() string { return Source(c.tb, "deploy/helm/sublet") }

// Helm runs helm on the namespace sublet, and returns all that it printed.
func (c *Cluster) Helm(args ...string) string {
	c.tb.Helper()
	Need(c.tb, "helm")
	cmd := exec.CommandContext(c.tb.Context(), "helm", append(args, "--kubeconfig", c.Kubeconfig, "--namespace=sublet")...)
	cmd.Env = append(os.Environ(), "HOME="+c.dir)
	out, err := cmd.CombinedOutput()
	if err != nil {
		c.tb.Fatalf("helm %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return string(out)
}

// InstallLending installs the chart without its pods, and starts its scheduler. values are as for helm's --set.
// It returns once the API server calls the webhook.
func (c *Cluster) InstallLending(values ...string) *Lending {
	c.tb.Helper()
	Need(c.tb, "kube-scheduler")
	port, err := reserve.Ports(1)
	Must(c.tb, err)
	l := &Lending{Certs: c.tb.TempDir(), Address: fmt.Sprint("127.0.0.1:", port)}
	c.Helm("install", "sublet", c.Chart(), "--create-namespace", "--set", strings.Join(append([]string{
		"image.repository=sublet.invalid/sublet", "adapterAddress=" + l.Address, "adapter.replicas=0", "scheduler.replicas=0", "agent.enabled=false",
		"external.brokers={unused.invalid:1}", "external.tokens=unused.invalid:1", "external.authority=unused.invalid:1", "external.ca=unused",
	}, values...), ","))
	secret, err := c.API.Secrets("sublet").Get(c.tb.Context(), "sublet-serving", metav1.GetOptions{})
	Must(c.tb, err)
	for name, content := range secret.Data {
		Must(c.tb, os.WriteFile(filepath.Join(l.Certs, name), content, 0o600))
	}
	l.Account = c.KubeconfigFor(c.Token("sublet-adapter"), "127.0.0.1")
	l.Flags = []string{
		"--kubeconfig", l.Account, "--no-virtual-node",
		"--webhook-certs", l.Certs, "--webhook-listen", l.Address, "--metrics=127.0.0.1:0",
	}
	c.StartLendingScheduler(l)
	Await(c.tb, "the API server to call the webhook", func() bool {
		out, _ := c.Try("", "run", "probe", "--image=none", "--labels=sublet.example/lent=true", "--dry-run=server", "--namespace=sublet",
			`--overrides={"spec": {"serviceAccountName": "sublet-adapter"}}`)
		return strings.Contains(out, "pod.sublet.example")
	})
	return l
}

// StartLendingScheduler starts kube-scheduler with the chart's configuration and rights. It holds no election, since it would exit on losing one.
func (c *Cluster) StartLendingScheduler(l *Lending) {
	c.tb.Helper()
	text := strings.NewReplacer("/etc/sublet/serving", l.Certs,
		"clientConnection: {", "clientConnection: {kubeconfig: "+c.KubeconfigFor(c.Token("sublet-scheduler"), "127.0.0.1")+", ",
	).Replace(c.Kubectl("--namespace=sublet", "get", "configmap/sublet-scheduler", "-o", `jsonpath={.data.config\.yaml}`))
	config := filepath.Join(c.tb.TempDir(), "config.yaml")
	Must(c.tb, os.WriteFile(config, []byte(text), 0o600))
	l.Scheduler = Start(c.tb, "kube-scheduler", "--config", config, "--secure-port=0", "--leader-elect=false")
}
