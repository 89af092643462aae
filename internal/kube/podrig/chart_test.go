//go:build linux

package podrig

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// TestTheChartOnAClusterThatHasNothingElse types the manual's commands. Every part of Sublet is a pod of the guest.
// TestTheDaemonSetsLife shows that the node is then left clean.
func TestTheChartOnAClusterThatHasNothingElse(t *testing.T) {
	r := Start(t, Options{Bare: true})
	r.serveDNS()
	r.offerVolumes(4)
	r.SubletImage()
	t.Cleanup(func() {
		if t.Failed() {
			pods, _ := r.Try("", "get", "pods,events", "--all-namespaces")
			logs, _ := r.Try("", "--namespace=sublet", "logs", "--selector=app.kubernetes.io/name", "--all-containers", "--prefix", "--ignore-errors")
			t.Log(pods, "\n", logs)
		}
	})
	sleeper := func(name, lent string) {
		r.Kubectl("run", name, "--image="+BusyBox, "--labels=sublet.example/lent="+lent, "--", "sh", "-c", "trap exit TERM; sleep inf & wait")
		r.AwaitValue("pod/"+name, ".status.phase", "Running")
	}
	const process = ".status.containerStatuses[0].containerID} {.status.containerStatuses[0].state.running} {.metadata.deletionTimestamp"
	sleeper("checkout", "false")
	service, before := r.Get("pod/checkout", process), r.inventory()

	install, status, _ := strings.Cut(kubetest.Example(t, "helm.md", "Install"), "\n")
	install = strings.Replace(install, "registry.example", "images.test", 1) + " --timeout 15m --set scheduler.image=" + r.schedulerImage()
	install += ",scheduler.replicas=1,controlPlane.brokers=1" // Three brokers take all of an emulated machine.
	r.typeIn(install)
	t.Log(r.typeIn(status))
	r.proxy("sublet-adapter", "7431")
	sleeper("batch", "true")
	batch := r.Get("pod/batch", process)
	if all := r.typeIn("kubectl -n sublet exec sublet-authority-0 -- sublet containers"); !strings.Contains(all, r.idOf("batch")) {
		t.Errorf("the ledger lacks the pod:\n%s", all)
	}

	t.Log("replacing the adapters")
	r.typeIn(strings.Replace(install, "helm install", "helm upgrade", 1) + " --set adapter.runtimeClasses[0]=new")
	if now := r.Get("pod/batch", process); now != batch {
		t.Errorf("an upgrade took the lent pod from %q to %q", batch, now)
	}
	sleeper("later", "true")

	t.Log("uninstalling")
	r.typeIn(strings.TrimSpace(kubetest.Example(t, "helm.md", "Uninstall")) + " --timeout 15m")
	r.Await("every object of the chart to go", func() bool { return r.inventory() == before })
	if now := r.Get("pod/checkout", process); now != service {
		t.Errorf("the service went from %q to %q", service, now)
	}
}

// typeIn runs a command of the manual, at the root of the repository.
func (r *Rig) typeIn(command string) string {
	r.t.Helper()
	return r.host("env", "-C", r.source, "KUBECONFIG="+r.Kubeconfig, "HOME="+r.t.TempDir(), "bash", "-ec", command)
}

// inventory names every object of the kinds that the chart makes, or has made.
func (r *Rig) inventory() string {
	all := r.Kubectl("get", "--all-namespaces", "-o", "name", kubetest.ChartKinds)
	return strings.NewReplacer("configmap/kube-root-ca.crt\n", "", "serviceaccount/default\n", "").Replace(all) // Each namespace has these.
}

func (r *Rig) offerVolumes(count int) {
	r.Apply(`{apiVersion: storage.k8s.io/v1, kind: StorageClass, provisioner: kubernetes.io/no-provisioner,
  metadata: {name: local, annotations: {storageclass.kubernetes.io/is-default-class: "true"}}}`)
	r.Guest(fmt.Sprintf("mkdir -p /srv/{1..%d}", count))
	for i := range count {
		r.Apply(fmt.Sprintf(`{apiVersion: v1, kind: PersistentVolume, metadata: {name: local-%d}, spec: {local: {path: /srv/%[1]d},
  capacity: {storage: 10Gi}, accessModes: [ReadWriteOnce], storageClassName: local,
  nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: kubernetes.io/hostname, operator: Exists}]}]}}}}`, i+1))
	}
}

// schedulerImage serves kube-scheduler, which needs only a loader.
func (r *Rig) schedulerImage() string {
	program, err := exec.LookPath("kube-scheduler")
	r.must(err)
	return r.AddImage("kube-scheduler", nil, linuxtest.Layer(r.t,
		linuxtest.Entry{Name: "usr/local/bin/kube-scheduler", Content: r.read(program), Mode: 0o755},
		linuxtest.Entry{Name: "lib64/ld-linux-x86-64.so.2", Content: r.read(os.Getenv(rootVariable), "lib/x86_64-linux-gnu/ld-linux-x86-64.so.2"), Mode: 0o755}))
}
