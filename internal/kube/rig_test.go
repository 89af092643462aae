//go:build linux

package kube_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/pki"
)

const (
	manifests    = "../../deploy/kubernetes/"
	exampleImage = "docker.io/library/busybox:1.36"
)

// programs is the folder of the real programs.
func programs() string { return linuxtest.Program("built") }

var build = sync.OnceValue(func() error {
	cmd := exec.Command("go", "build", "-o", programs()+"/", "../../cmd/sublet", "../../cmd/sublet-agent", "../../cmd/sublet-kube", "../../cmd/sublet-keeper", "../../cmd/sublet-nri")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0") // A guest has no C library of its own.
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
})

func TestMain(m *testing.M) { linuxtest.Main(m, nil) }

// rig is Kubernetes with the shipped manifests, beside a Sublet cluster.
type rig struct {
	*kubetest.Cluster
	t        *testing.T
	sublet   *benchtest.Cluster
	machines *machines
	account  string // The adapter's kubeconfig.
}

func newKubernetes(t *testing.T) *rig {
	r := &rig{Cluster: kubetest.New(t), t: t, machines: newMachines()}
	kubetest.Must(t, build())
	r.Kubectl("apply", "-f", manifests+"adapter-roles.yaml", "-f", manifests+"allow-namespace.yaml")
	r.account = r.KubeconfigFor(r.Token("sublet-kube"), "127.0.0.1")
	r.StartControllers()
	return r
}

func (r *rig) startSublet(options benchtest.Options) {
	options.History = r.machines
	r.sublet = benchtest.Start(r.t, options)
}

// startAdapter runs the real program, with no more rights than the manifests give.
func (r *rig) startAdapter(more ...string) *kubetest.Process {
	return kubetest.Start(r.t, filepath.Join(programs(), "sublet"), append([]string{
		"kube", "--kubeconfig", r.account, "--certs", r.sublet.CA.Folder(pki.Scheduler, "kube", "default"),
		"--brokers", strings.Join(r.sublet.Brokers, ","), "--listen=127.0.0.1:0", "--metrics=127.0.0.1:0",
	}, more...)...)
}

func (r *rig) awaitActive(adapter *kubetest.Process) {
	r.t.Helper()
	adapter.Await("the adapter to hold the pool", func() bool { return strings.Contains(adapter.Output(), "scheduling pods") })
}

// exampleJob returns the shipped example, with some of its text replaced.
func exampleJob(t *testing.T, oldAndNew ...string) string {
	text, err := os.ReadFile(manifests + "example-job.yaml")
	kubetest.Must(t, err)
	for i := 0; i < len(oldAndNew); i += 2 {
		if !strings.Contains(string(text), oldAndNew[i]) {
			t.Fatalf("the example has no %q", oldAndNew[i])
		}
	}
	return strings.NewReplacer(oldAndNew...).Replace(string(text))
}

// machines is the simulated machines' own record of what they ran. It owes nothing to the ledger or the adapter.
type machines struct {
	fleet.Nowhere
	mu     sync.Mutex
	starts map[string][]container.ID // By the pod's UID.
	ends   map[container.ID]container.End
}

func newMachines() *machines {
	return &machines{starts: map[string][]container.ID{}, ends: map[container.ID]container.End{}}
}

func (m *machines) Node(int) history.NodeSink { return m }

func (m *machines) Event(e *history.Event) {
	if e.Kind != history.Started && e.Kind != history.Died {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if e.Kind == history.Died {
		m.ends[e.ID] = container.End{Reason: e.Reason, ExitCode: e.ExitCode}
		return
	}
	uid := strings.Split(string(e.ID), ".")[1]
	m.starts[uid] = append(m.starts[uid], e.ID)
}

// of returns a pod's starts, and the end of the first, which is zero if it has none.
func (m *machines) of(uid string) (starts int, end container.End) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if ids := m.starts[uid]; len(ids) > 0 {
		return len(ids), m.ends[ids[0]]
	}
	return 0, end
}
