//go:build linux

// Package podrig runs lent pods end to end, with nothing stood in for. The brokers, the adapter and Kubernetes' control plane run in the
// test's own network namespace. The kubelet, containerd, systemd and the node's side of Sublet run in an emulated Debian guest, the
// Node "guest". A kubelet takes over its machine's cgroups, so it never runs anywhere else.
//
// .ci/pods installs what it needs, and runs its tests. `.ci/pods up` only brings a rig up, and says how to get a shell beside it.
package podrig

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/netfault"
)

// Node is the guest's name, in Kubernetes and in Sublet.
const Node = "guest"

// Patience bounds a wait for the guest, which is some twenty times as slow as a real machine.
const Patience = 8 * time.Minute

// Options is the rig to start. The zero value is a usual one.
type Options struct {
	Driver string      // The kubelet's cgroup driver: systemd, or cgroupfs, with which the node takes no lent pods.
	Memory grant.Bytes // The guest's. Zero means 4 GiB.
	// CPUs is the guest's. Zero means 12. The kubelet and containerd get four, so the node has some to lend even on a busy host.
	CPUs int
	// Packaged runs the agent, the keeper and the plugin from the package's systemd units, and not from the chart's DaemonSet.
	Packaged bool
	// Bare leaves Sublet out, for a test that installs all of it with the chart.
	Bare bool
	// Beside, with Bare, makes a second cluster. Its pods and those of that rig reach each other.
	Beside *Rig
}

// Rig is a cluster of one node that lends to pods. All of it ends with the test.
type Rig struct {
	*kubetest.Cluster
	Options
	Sublet  *benchtest.Cluster
	Lending *kubetest.Lending
	Adapter *kubetest.Process
	// These cut the guest off from the API server, and from the brokers.
	ToAPIServer, ToBrokers *netfault.Gate
	Base                   []byte // The one layer of BusyBox, for other images to build on.

	t        *testing.T
	source   string // The root of the repository.
	programs string // The folder of Sublet's.
	root     string // The files of the guest's disk, until it boots.
	operator string // The folder of an operator's certificate.
	net      network
	qemu     *kubetest.Process
	images   *sync.Map // The address of each one's server, by its name.
}

// Start returns once the node lends. The namespace default is lent.
func Start(t *testing.T, o Options) *Rig {
	t.Helper()
	if os.Getenv(rootVariable) == "" {
		t.Skip("this test needs a guest with a kubelet; .ci/pods makes one, and runs it")
	}
	o.Driver, o.Memory, o.CPUs = cmp.Or(o.Driver, "systemd"), cmp.Or(o.Memory, 4*grant.GiB), cmp.Or(o.CPUs, 12)
	r := &Rig{Options: o, t: t, ToAPIServer: new(netfault.Gate), ToBrokers: new(netfault.Gate), images: new(sync.Map), programs: t.TempDir()}
	if r.Beside == nil {
		r.net = nthNetwork(0)
		r.takeNamespace()
	} else {
		r.net = nthNetwork(1)
	}
	r.joinGuest()
	r.source = r.host("go", "list", "-m", "-f", "{{.Dir}}")
	r.host("env", "CGO_ENABLED=0", "go", "build", "-C", r.source, "-ldflags=-s", "-o", r.programs+"/", "./cmd/...", "./internal/lab/audit")
	r.Cluster = kubetest.New(t)
	r.relay(fmt.Sprint("127.0.0.1:", r.Port), r.ToAPIServer)
	r.relayFrom(r.forGuest(), apiService+":443", fmt.Sprint("127.0.0.1:", r.Port), r.ToAPIServer)
	r.StartControllers()
	kubetest.Start(t, "kube-scheduler", "--kubeconfig", r.Kubeconfig, "--leader-elect=false", "--secure-port=0")
	r.serveImages()
	r.layOutGuest()
	if !r.Bare {
		r.installSublet()
	}
	r.boot()
	r.AwaitValue("node/"+Node, `.status.conditions[?(@.type=="Ready")].status`, "True")
	if !r.Bare {
		r.awaitLink()
	}
	return r
}

func (r *Rig) awaitLink() {
	r.t.Helper()
	r.Await("the node to lend", func() bool {
		status, _ := r.TryGuest("sublet agent status") // It fails until there is an agent.
		return strings.Contains(status, "It is linked")
	})
}

// In returns the rig as a subtest sees it.
func (r *Rig) In(t *testing.T) *Rig {
	sub := *r
	sub.t, sub.Cluster = t, r.Cluster.In(t)
	return &sub
}

// Operate runs the sublet command as an operator, and returns what it printed.
func (r *Rig) Operate(args ...string) string {
	r.t.Helper()
	return r.host("env", append(append(r.Environment(), filepath.Join(r.programs, "sublet")), args...)...)
}

// Environment has the variables with which kubectl and sublet reach the rig.
func (r *Rig) Environment() []string {
	return []string{
		"KUBECONFIG=" + r.Kubeconfig, "SUBLET_CERTS=" + r.operator, "SUBLET_BROKERS=" + strings.Join(r.Sublet.Brokers, ","),
		"PATH=" + r.programs + ":" + os.Getenv("PATH"),
	}
}

// Await polls until done is true, with the guest's Patience.
func (r *Rig) Await(what string, done func() bool) {
	r.t.Helper()
	kubetest.AwaitWithin(r.t, Patience, what, func() bool {
		if done() {
			return true
		}
		time.Sleep(time.Second / 2) // Each look takes CPU from the guest.
		return false
	})
}

// AwaitValue is that of the Cluster, with the guest's Patience.
func (r *Rig) AwaitValue(object, jsonPath, want string) {
	r.t.Helper()
	r.Await(fmt.Sprintf("%s of %s to be %q", jsonPath, object, want), func() bool { return r.Get(object, jsonPath) == want })
}

// host runs a command outside the guest, and returns what it printed.
func (r *Rig) host(program string, args ...string) string {
	r.t.Helper()
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		r.t.Fatalf("%s %s: %v\n%s", program, strings.Join(args, " "), err, out)
	}
	return strings.TrimSpace(string(out))
}

func (r *Rig) must(err error) {
	r.t.Helper()
	kubetest.Must(r.t, err)
}
