//go:build linux

// Package realcluster starts a small cluster for tests of what a user types: real agents on this machine's kernel, each beside a
// service that can surge, a broker, and three schedulers. The test's package must use [linuxtest.Main].
package realcluster

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/broker/server"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/child"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/pki"
)

// Team is the name of the submitter that scripts run as, and so of its team.
const Team = "example"

// Options is the cluster to start.
type Options struct {
	Nodes      int         // Zero means two.
	CPUs       int         // The most that each has. Zero means two.
	Memory     grant.Bytes // Of each. Zero means 2 GiB.
	AgentFlags []string    // Such as --visible=DIR or --containerd=SOCKET.
	Store      string      // A folder or an S3 address. Empty means none.
}

// Cluster is a running cluster, which ends with its test.
type Cluster struct {
	*benchtest.Cluster
	// Dir is the working folder of scripts.
	Dir string
	// Env is their environment, to which a test may add. It has Sublet on the PATH, its Python package on the PYTHONPATH, the
	// schedulers' addresses, a submitter's certificate, an operator's in OPERATOR_CERTS, and the folder examples in EXAMPLES.
	Env   []string
	Nodes map[string]*linuxtest.Node // They are "node1" and so on.

	t          *testing.T
	agents     map[string]agent
	schedulers map[string]*child.Process // By name.
}

// Start returns once the schedulers have a leader and the agents have joined. It skips the test if the machine can't run an agent.
func Start(t *testing.T, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, Dir: t.TempDir(), Nodes: map[string]*linuxtest.Node{}, schedulers: map[string]*child.Process{}}
	for i := range cmp.Or(options.Nodes, 2) {
		c.Nodes[fmt.Sprint("node", i+1)] = linuxtest.NewNodeOf(t, cmp.Or(options.CPUs, 2), cmp.Or(options.Memory, 2*grant.GiB))
	}
	store, err := bucket.Flags{Store: options.Store}.Open()
	must(t, err)
	c.Cluster = benchtest.Start(t, benchtest.Options{Broker: func(o *server.Options) { o.Store = store }})
	for name, node := range c.Nodes {
		node.Service(serviceName)
		flags := []string{"--store", options.Store, "--services", "cgroup=" + serviceName + "* cpu=0.1 memory=64Mi"}
		c.startAgent(name, append(flags, options.AgentFlags...))
	}
	root, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}").Output()
	must(t, err)
	checkout := strings.TrimSpace(string(root))
	c.Env = append(cleanEnv(), "PATH="+Programs(t)+":"+os.Getenv("PATH"), "EXAMPLES="+checkout+"/examples",
		"PYTHONPATH="+checkout+"/python/src", "PYTHONDONTWRITEBYTECODE=1", "SUBLET_SCHEDULER="+c.startSchedulers(options.Store),
		"SUBLET_CERTS="+c.CA.Folder(pki.Submitter, Team), "OPERATOR_CERTS="+c.CA.Folder(pki.Operator, "admin"))
	c.leader()
	linuxtest.Patiently(t, "every agent has joined", func() bool {
		table := c.Sh(`sublet nodes --certs "$OPERATOR_CERTS" --brokers ` + c.Brokers[0])
		return strings.Count(table, "\nnode") == len(c.Nodes)
	})
	return c
}

func (c *Cluster) startSchedulers(store string) (addresses string) {
	port, err := reserve.Ports(3)
	must(c.t, err)
	var listen, replicas []string
	for i := range 3 {
		listen = append(listen, fmt.Sprint("127.0.0.1:", port+i))
		replicas = append(replicas, fmt.Sprint("queue", i, "=", listen[i]))
	}
	key := filepath.Join(c.t.TempDir(), "secrets.key")
	must(c.t, os.WriteFile(key, []byte(strings.Repeat("5e", 32)), 0o600))
	for i, address := range listen {
		name := fmt.Sprint("queue", i)
		c.schedulers[name] = serve(c.t, name, []string{"SUBLET_STORE=" + store, "SUBLET_SECRETS_KEY=" + key}, "scheduler", "--certs", c.CA.Folder(pki.Scheduler, name, "default"),
			"--brokers", c.Brokers[0], "--data", c.t.TempDir(), "--listen", address, "--replicas", strings.Join(replicas, ","), "--metrics=127.0.0.1:0")
	}
	return strings.Join(listen, ",")
}

// StartAgent runs a node's agent until the test ends.
func StartAgent(t *testing.T, c *benchtest.Cluster, name string, node *linuxtest.Node, flags ...string) *child.Process {
	t.Helper()
	return serve(t, name, nil, append([]string{
		"agent", "run", "--certs", c.CA.Folder(pki.Node, name), "--brokers", c.Brokers[0], "--metrics=", "--disk-reserve=0",
		"--cgroup-parent", node.Path, "--cgroup-name", node.Scope.Name, "--cpus", node.Scope.CPUs, "--memory", fmt.Sprint(int64(node.Scope.Memory)),
		"--state-dir", node.StateDir, "--run-dir", node.RunDir, "--scratch-disk", fmt.Sprint(int64(node.Containers.Volume.Exactly)),
	}, flags...)...)
}

// serve runs sublet until the test ends, and shows the end of its log if that has failed.
func serve(t *testing.T, name string, env []string, args ...string) *child.Process {
	t.Helper()
	log := filepath.Join(t.TempDir(), "log")
	process, err := child.Start(child.Spec{Program: filepath.Join(Programs(t), "sublet"), Args: args, Env: append(cleanEnv(), env...), Log: log})
	must(t, err)
	t.Cleanup(func() {
		process.Kill()
		if said, _ := os.ReadFile(log); t.Failed() {
			t.Logf("%s said:\n%s", name, said[max(0, len(said)-4000):])
		}
	})
	return process
}

var build = sync.OnceValues(func() ([]byte, error) {
	const cmd = "sublet.example/sublet/cmd/sublet"
	return exec.Command("go", "build", "-o", linuxtest.Program("bin")+"/", cmd, cmd+"-server", cmd+"-agent", cmd+"-keeper").CombinedOutput()
})

// Programs returns a folder with Sublet's programs, which are built once for all tests.
func Programs(t *testing.T) string {
	t.Helper()
	if out, err := build(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return linuxtest.Program("bin")
}

func cleanEnv() []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "SUBLET_") })
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
