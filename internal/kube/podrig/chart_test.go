//go:build linux

package podrig

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/lab/kit/s3test"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

const operate = "kubectl -n sublet exec -i sublet-authority-0 -- sublet "

// TestTheChartOnAClusterThatHasNothingElse types the manual's commands. Every part of Sublet is a pod of the guest.
// TestTheDaemonSetsLife shows that the node is then left clean.
func TestTheChartOnAClusterThatHasNothingElse(t *testing.T) {
	r := startBare(t, Options{})
	r.runSleeper("checkout", "false")
	install := r.installCommand() + ",controlPlane.brokers=1" + r.offerStore()
	service, before := r.Get("pod/checkout", process), r.inventory()

	r.typeIn(install)
	_, status, _ := strings.Cut(kubetest.Example(t, "helm.md", "Install"), "\n")
	t.Log(r.typeIn(status))
	r.proxy("sublet-adapter", "7431")
	r.runSleeper("batch", "true")
	batch := r.Get("pod/batch", process)
	if all := r.typeIn("kubectl -n sublet exec sublet-authority-0 -- sublet containers"); !strings.Contains(all, r.idOf("batch")) {
		t.Errorf("the ledger lacks the pod:\n%s", all)
	}

	t.Log("replacing the adapters")
	r.typeIn(asUpgrade(install) + " --set adapter.runtimeClasses[0]=new")
	if now := r.Get("pod/batch", process); now != batch {
		t.Errorf("an upgrade took the lent pod from %q to %q", batch, now)
	}
	r.runSleeper("later", "true")

	t.Log("reading a killed pod's output without its node")
	id := r.idOf("batch")
	r.typeIn(operate + "drain --within=0s " + Node)
	r.awaitEvent("batch", "Drained", "sublet logs "+id)
	r.Await("the store to have it", func() bool {
		r.Guest("kill -STOP $(pidof sublet-agent)")
		defer r.Guest("kill -CONT $(pidof sublet-agent)")
		return strings.Contains(r.typeIn(operate+"logs "+id+" || true"), "sleeping")
	})

	t.Log("uninstalling")
	r.typeIn(strings.TrimSpace(kubetest.Example(t, "helm.md", "Uninstall")) + " --timeout 15m")
	r.Await("every object of the chart to go", func() bool { return r.inventory() == before })
	if now := r.Get("pod/checkout", process); now != service {
		t.Errorf("the service went from %q to %q", service, now)
	}
}

// TestTheChartServesASecondClusterAndRollsThreeBrokers follows the manual's steps, with a guest for each cluster.
// Three emulated brokers need four cores to themselves, so give it eight idle ones.
func TestTheChartServesASecondClusterAndRollsThreeBrokers(t *testing.T) {
	// This guest lends nothing. With more CPUs than the host has cores, it would spend its time spinning.
	home := startBare(t, Options{CPUs: 4})
	install := home.installCommand() + ",agent.enabled=false,adapter.replicas=0,scheduler.replicas=0" // Three brokers take all of an emulated machine.
	install += " --set 'controlPlane.advertise=$(POD).sublet-broker." + firstCluster + ":7400'"
	home.typeIn(install)
	home.typeIn("echo 'pools: [{name: west, match: {pool: west}}, {name: default}]' | " + operate + "policy set -")

	t.Log("joining the second cluster")
	west, ca := startBare(t, Options{Beside: home}), filepath.Join(t.TempDir(), "ca.crt")
	home.typeIn(`kubectl -n sublet get configmap/sublet-ca -o 'jsonpath={.data.ca\.crt}' >` + ca)
	west.typeIn(strings.Replace(west.installCommand(), " --wait", "", 1) + strings.ReplaceAll(",adapter.replicas=1,pool=west --set-file external.ca="+ca+
		" --set 'external.brokers={sublet-broker-0.sublet-broker.HOME:7400,sublet-broker-1.sublet-broker.HOME:7400}'"+
		" --set external.tokens=sublet-authority.HOME:7403,external.authority=sublet-authority.HOME:7402", ".HOME", "."+firstCluster))
	var token string
	west.Await("its token", func() bool {
		token = west.typeIn("kubectl -n sublet get secret/sublet-authority -o jsonpath={.data.token} | base64 -d")
		return token != ""
	})
	home.typeIn("kubectl -n sublet create secret generic clusters --from-file=west=" + west.KubeconfigFor(token, kubetest.HostFromGuest))
	upgrade := asUpgrade(install) + " --set controlPlane.otherClusters=clusters"
	home.typeIn(upgrade)
	west.typeIn("kubectl -n sublet rollout status deployments,daemonsets --timeout=15m")
	west.proxy("sublet-adapter", "7431")
	west.runSleeper("batch", "true")
	batch := west.Get("pod/batch", process)
	if all := home.typeIn(operate + "containers"); !strings.Contains(all, west.idOf("batch")) || !strings.Contains(all, Node+"_west") {
		t.Errorf("the ledger lacks the second cluster's pod:\n%s", all)
	}

	t.Log("replacing the brokers")
	brokers := func() []string {
		return strings.Fields(home.typeIn("kubectl -n sublet get pods -l app.kubernetes.io/name=sublet-broker -o jsonpath={.items[*].metadata.uid}"))
	}
	old := brokers()
	home.typeIn(upgrade + " --set image.tag=next")
	home.typeIn("kubectl -n sublet rollout status statefulset/sublet-broker --timeout=15m")
	if now := brokers(); len(now) != 3 || slices.ContainsFunc(now, func(uid string) bool { return slices.Contains(old, uid) }) {
		t.Errorf("the brokers' pods went from %v to %v", old, now)
	}
	west.runSleeper("later", "true")
	if now := west.Get("pod/batch", process); now != batch {
		t.Errorf("the upgrade took the lent pod from %q to %q", batch, now)
	}
}

// process is the path of what changes if a pod is restarted or deleted.
const process = ".status.containerStatuses[0].containerID} {.status.containerStatuses[0].state.running} {.metadata.deletionTimestamp"

// startBare returns a cluster that has DNS, volumes and the chart's image.
func startBare(t *testing.T, o Options) *Rig {
	o.Bare = true
	r := Start(t, o)
	r.serveDNS()
	r.offerVolumes(8)
	r.SubletImage()
	t.Cleanup(func() {
		if t.Failed() { // The test's context has ended, so this can't use the rig's kubectl.
			shown, _ := exec.Command("env", "KUBECONFIG="+r.Kubeconfig, "HOME="+r.programs, "sh", "-c", "kubectl get pods,events --all-namespaces; "+
				"kubectl --namespace=sublet logs --selector=app.kubernetes.io/name --all-containers --prefix --ignore-errors").CombinedOutput()
			t.Logf("%s", shown)
		}
	})
	return r
}

func (r *Rig) runSleeper(name, lent string) {
	r.Kubectl("run", name, "--image="+BusyBox, "--labels=sublet.example/lent="+lent, "--", "sh", "-c", "trap exit TERM; echo sleeping; sleep inf & wait")
	r.AwaitValue("pod/"+name, ".status.phase", "Running")
}

// installCommand returns the manual's. More values may follow it, after a comma.
func (r *Rig) installCommand() string {
	install, _, _ := strings.Cut(kubetest.Example(r.t, "helm.md", "Install"), "\n")
	return strings.Replace(install, "registry.example", "images.test", 1) + " --timeout 15m --set scheduler.replicas=1,scheduler.image=" + r.schedulerImage()
}

func asUpgrade(install string) string {
	return strings.Replace(install, "helm install", "helm upgrade", 1)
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

// offerStore serves S3 to the guest, and returns the flags with which helm uses it.
func (r *Rig) offerStore() string {
	server := r.relay(strings.TrimPrefix(s3test.Start(r.t, "pods"), "http://"), new(netfault.Gate))
	r.typeIn("kubectl create namespace sublet; kubectl -n sublet create secret generic keys " +
		"--from-literal=AWS_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID --from-literal=AWS_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY")
	return " --set 'store.secret=keys,store.url=s3://pods?endpoint=http://" + server + "'"
}

// schedulerImage serves kube-scheduler, which needs only a loader.
func (r *Rig) schedulerImage() string {
	program, err := exec.LookPath("kube-scheduler")
	r.must(err)
	return r.AddImage("kube-scheduler", nil, linuxtest.Layer(r.t,
		linuxtest.Entry{Name: "usr/local/bin/kube-scheduler", Content: r.read(program), Mode: 0o755},
		linuxtest.Entry{Name: "lib64/ld-linux-x86-64.so.2", Content: r.read(os.Getenv(rootVariable), "lib/x86_64-linux-gnu/ld-linux-x86-64.so.2"), Mode: 0o755}))
}
