//go:build linux

package kube_test

import (
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/adapter"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/pki"
)

var cut = netfault.Conditions{Deaf: true, Mute: true}

func newPool(t *testing.T) *rig {
	t.Parallel()
	r := newKubernetes(t)
	r.startSublet(benchtest.Options{Nodes: 2})
	return r
}

// runAdapterBehind runs an adapter in this process, since nothing else can come between one and the brokers that it learns of.
func (r *rig) runAdapterBehind(gate *netfault.Gate) {
	logs, err := net.Listen("tcp", "127.0.0.1:0")
	kubetest.Must(r.t, err)
	api, err := kubeapi.New(r.account)
	kubetest.Must(r.t, err)
	r.runBehind(gate, adapter.Options{
		Kubernetes: api, Logs: logs, Advertise: netip.MustParseAddrPort(logs.Addr().String()), LogsTLS: adapter.LogsTLS{ClientCAs: x509.NewCertPool()},
	})
}

func (r *rig) runBehind(gate *netfault.Gate, options adapter.Options) *adapter.Adapter {
	options.Client = client.Options{Pool: "default", Brokers: r.sublet.Brokers, TLS: r.sublet.TLS(pki.Scheduler, "far", "default"), Dial: gate.Dial}
	options.Logger = slog.New(slog.DiscardHandler)
	a, err := adapter.New(options)
	kubetest.Must(r.t, err)
	done := make(chan error, 1)
	go func() { done <- a.Run(r.t.Context()) }()
	r.t.Cleanup(func() {
		gate.Set(netfault.Conditions{})
		kubetest.Must(r.t, <-done)
	})
	return a
}

// accountBehind returns a kubeconfig of the adapter's that leads to the API server through a gate.
func (r *rig) accountBehind(gate *netfault.Gate) string {
	front, err := net.Listen("tcp", "127.0.0.1:0")
	kubetest.Must(r.t, err)
	r.t.Cleanup(func() { gate.Set(netfault.Conditions{}); _ = front.Close() })
	go func() {
		for near, err := front.Accept(); err == nil; near, err = front.Accept() {
			go func() {
				defer near.Close()
				if far, err := gate.Dial(r.t.Context(), "tcp", fmt.Sprint("127.0.0.1:", r.Port)); err == nil {
					go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
					_, _ = io.Copy(near, far)
				}
			}()
		}
	}()
	through := r.In(r.t)
	through.Port = front.Addr().(*net.TCPAddr).Port
	return through.KubeconfigFor(r.Token("sublet-kube"), "127.0.0.1")
}

// awaitFinal returns a pod's phase and reason once it is finished.
func (r *rig) awaitFinal(name string) (shown string) {
	r.t.Helper()
	kubetest.Await(r.t, name+" to finish", func() bool {
		shown = r.Get("pod/"+name, phase+"}{.status.reason")
		return strings.HasPrefix(shown, "Succeeded") || strings.HasPrefix(shown, "Failed")
	})
	return shown
}

func (r *rig) expectRunning(name, uid string) {
	r.t.Helper()
	if starts, end := r.machines.of(uid); starts != 1 || end.Reason != 0 || r.Get("pod/"+name, phase) != "Running" {
		r.t.Errorf("%s started %d times, its end is %v, and it shows as %s", name, starts, end.Reason, r.Get("pod/"+name, phase))
	}
}

func TestFaultAnAdapterWithoutBrokersLeavesItsSuccessorsPodsAlone(t *testing.T) {
	r, gate := newPool(t), new(netfault.Gate)
	r.runAdapterBehind(gate)
	long := r.run("long", time.Hour, "")
	standby := r.startAdapter("--standby")
	gate.Set(cut)
	r.awaitActive(standby)
	r.Apply(pod("later", 5*time.Second, "", ""))
	if shown := r.awaitFinal("later"); shown != "Succeeded" {
		t.Errorf("the successor's pod is %s", shown)
	}
	r.awaitEnd(r.Get("pod/later", ".metadata.uid"), container.Exited)
	r.expectRunning("long", long)
}

func TestFaultAnAdapterWithoutTheAPIServerLeavesThePoolToItsStandby(t *testing.T) {
	r, gate := newPool(t), new(netfault.Gate)
	r.awaitActive(r.startAdapter("--kubeconfig", r.accountBehind(gate)))
	long := r.run("long", time.Hour, "")
	r.startAdapter("--standby")
	gate.Set(cut)
	r.Apply(pod("later", time.Second, "", ""))
	if shown := r.awaitFinal("later"); shown != "Succeeded" {
		t.Errorf("a pod that came after the cut is %s", shown)
	}
	r.expectRunning("long", long)
}

func TestFaultAPodThatWaitedMeetsThePresentSecretsAndPolicies(t *testing.T) {
	r := newPool(t)
	r.awaitActive(r.startAdapter())
	runFor := func(d time.Duration) {
		r.Apply(fmt.Sprintf(`{apiVersion: v1, kind: Secret, metadata: {name: keys}, stringData: {MS: "%d"}}`, d.Milliseconds()))
	}
	runFor(time.Hour)
	r.Kubectl("cordon", "sublet")
	r.Apply(strings.Replace(pod("reader", 0, "", "envFrom: [{secretRef: {name: keys}}],"), "--run-ms=0", "--run-ms=$(MS)", 1))
	r.Apply(pod("confined, labels: {shut: in}", time.Second, "", ""))
	r.AwaitValue("pod/reader", waitingFor, "WaitingForCapacity")
	r.AwaitValue("pod/confined", waitingFor, "WaitingForCapacity")
	runFor(time.Second)
	r.shutIn()
	r.Kubectl("uncordon", "sublet")
	if reader, confined := r.awaitFinal("reader"), r.awaitFinal("confined"); reader != "Succeeded" || confined != "FailedUnsupported" {
		t.Errorf("the pod with the Secret is %s, and the one under the policy %s", reader, confined)
	}
}

func TestFaultDeletingTheNodeDuringATakeoverFailsNoWaitingPod(t *testing.T) {
	r := newPool(t)
	first := r.startAdapter()
	r.Apply(strings.Replace(pod("huge", time.Second, "", ""), "1Gi", "1Ti", 1))
	r.AwaitValue("pod/huge", waitingFor, "WaitingForCapacity")
	first.Kill()
	r.Kubectl("delete", "node", "sublet", "--cascade=foreground") // Which returns once the collector has seen to it.
	r.awaitActive(r.startAdapter())
	r.run("later", time.Hour, "")
	if shown := r.Get("pod/huge", phase+"}{.status.reason"); shown != "Pending" {
		t.Errorf("the pod that waited is %s", shown)
	}
}

func TestFaultNeitherARestartOfTheAPIServerNorATakeoverFailsAWaitingPod(t *testing.T) {
	r := newPool(t)
	first := r.startAdapter()
	r.Apply(pod("early", time.Second, "", ""))
	r.awaitFinal("early")
	r.Kubectl("cordon", "sublet")
	r.Apply(pod("waits", time.Second, "", ""))
	r.AwaitValue("pod/waits", waitingFor, "WaitingForCapacity")
	awaitAdapter := func(witness string) {
		r.Apply(pod(witness, time.Second, "", ""))
		r.AwaitValue("pod/"+witness, waitingFor, "WaitingForCapacity")
	}
	r.KillServer()
	r.StartServer()
	awaitAdapter("restarted")
	r.startAdapter("--standby")
	r.KillServer()
	first.Kill()
	r.StartServer()
	awaitAdapter("taken-over")
	r.Kubectl("uncordon", "sublet")
	for _, name := range []string{"waits", "restarted", "taken-over"} {
		if shown := r.awaitFinal(name); shown != "Succeeded" {
			t.Errorf("%s is %s", name, shown)
		}
	}
}

func TestFaultAPodThatWasMadeAgainGetsNoTokenOfTheOthers(t *testing.T) {
	t.Parallel()
	r := newKubernetes(t)
	create := func() *corev1.Pod {
		r.Apply(pod("again", time.Second, "", ""))
		made, err := r.API.Pods("default").Get(t.Context(), "again", metav1.GetOptions{})
		kubetest.Must(t, err)
		return made
	}
	tokenOf := func(pod *corev1.Pod) (token string) {
		kubetest.Await(t, "a token", func() bool { token, _ = r.API.Token(t.Context(), pod, nil); return token != "" })
		return token
	}
	old := create()
	tokenOf(old)
	r.Kubectl("delete", "pod", "again")
	made := create()
	if who := r.Kubectl("--token", tokenOf(made), "auth", "whoami"); !strings.Contains(who, string(made.UID)) {
		t.Errorf("the new pod's token is of %s", who)
	}
	kubetest.Await(t, "a token for the old pod to be refused", func() bool { _, err := r.API.Token(t.Context(), old, nil); return apierrors.IsConflict(err) })
}

func TestFaultNoPodRunsAgainAfterARestoreOfEtcd(t *testing.T) {
	r := newPool(t)
	const ungate = `[{"op": "remove", "path": "/spec/schedulingGates"}]`
	r.Apply(pod("early", time.Second, "", ""))
	beforeAnyAdapter := r.Snapshot()
	r.awaitActive(r.startAdapter())
	if shown := r.awaitFinal("early"); shown != "Succeeded" {
		t.Errorf("a pod that waited for the first adapter is %s", shown)
	}
	for name, runFor := range map[string]time.Duration{"short": time.Second, "long": time.Hour} {
		r.Apply(pod(name, runFor, "schedulingGates: [{name: example/gate}],", ""))
	}
	unbound := r.Snapshot()
	for name, reaches := range map[string]string{"short": "Succeeded", "long": "Running"} {
		r.Kubectl("patch", "pod", name, "--type=json", "-p", ungate)
		r.AwaitValue("pod/"+name, phase, reaches)
	}
	kubetest.Await(t, "both ends to be confirmed", func() bool {
		overview, err := r.sublet.Ledger.Overview(t.Context())
		return err == nil && overview.Pools[0].Confirmed >= 2
	})

	r.Restore(unbound)
	if shown := r.awaitFinal("short"); shown != "FailedContainerLost" {
		t.Errorf("a pod that has run since the snapshot is %s", shown)
	}
	r.awaitEnd(r.Get("pod/short", ".metadata.uid"), container.Exited)
	r.Kubectl("patch", "pod", "long", "--type=json", "-p", ungate)
	r.AwaitValue("pod/long", phase+"}{.spec.nodeName", "Runningsublet")
	r.expectRunning("long", r.Get("pod/long", ".metadata.uid"))

	r.Restore(beforeAnyAdapter)
	r.awaitFinal("early")
	r.awaitEnd(r.Get("pod/early", ".metadata.uid"), container.Exited)
}
