package main

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	queuepb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// This follows the changelog's steps. It needs the programs of the last release, in the folder $TEST_RELEASE.
// The simulated nodes run today's agent throughout; package daemon upgrades a real one.
func TestAnUpgradeUnderLoadLosesAndKillsNothing(t *testing.T) {
	release := os.Getenv("TEST_RELEASE")
	if release == "" {
		t.Skip("TEST_RELEASE is not set")
	}
	old := filepath.Join(release, "sublet")
	u := newUpgrade(t)
	for _, m := range u.members {
		u.restart(old, m.Name)
	}
	u.must(old, "ledger", "found")
	u.restart(old, "queue0")
	nodes := u.startNodes()
	u.until("All is well(?s).*20 nodes", "status")
	u.must(old, "cordon", "web-3", "--reason", "before the upgrade")
	const lasting = 100
	u.submit(t.Context(), "lasting", lasting, time.Hour)
	stopLoad := u.keepSubmitting()
	goesOn := func(what string) {
		t.Helper()
		began, before := time.Now(), nodes.exited.Load()
		for nodes.exited.Load() < before+500 {
			if time.Sleep(50 * time.Millisecond); time.Since(began) > time.Minute {
				t.Fatalf("work does not go on after %s", what)
			}
		}
		t.Logf("after %s, 500 more tasks finished in %v", what, time.Since(began).Round(time.Millisecond))
	}
	goesOn("the start")

	u.must("sublet", "ledger", "backup", filepath.Join(t.TempDir(), "ledger.gz"))
	for _, m := range u.members {
		u.must("sublet", "ledger", "ok-to-stop", "--wait", m.Name)
		u.must("sublet", "ledger", "step-down", m.Name)
		u.restart("sublet", m.Name)
		goesOn("upgrading " + m.Name)
	}
	u.awaitNewestFormat()
	goesOn("the ledger's change of format")
	u.restart("sublet", "queue0")
	goesOn("upgrading the scheduler")
	for _, name := range []string{"queue1", "queue2", "queue0"} {
		u.restart("sublet", name, "--replicas", u.replicas)
	}
	goesOn("growing to three schedulers")
	u.until(`(?m)^web-3 .*cordon`, "nodes", "--cordoned")
	u.must("sublet", "uncordon", "web-3")
	u.until("All is well", "status")

	brief := stopLoad()
	remote := queueclient.NewRemote(u.queues, u.ca.Credentials(pki.Viewer, "test").ClientTLSFor(pki.Scheduler))
	want := fmt.Sprint(map[string]int{"running, 0 kills": lasting, "succeeded, 0 kills": brief})
	for began, got := time.Now(), ""; got != want; time.Sleep(200 * time.Millisecond) {
		states := map[string]int{}
		err := remote.List(t.Context(), nil, func(task queue.Task) { states[fmt.Sprintf("%v, %d kills", task.State, task.Kills)]++ })
		if got = fmt.Sprint(states); time.Since(began) > time.Minute {
			t.Fatalf("the tasks are %s, want %s (%v)", got, want, err)
		}
	}
	if started, exited, killed := nodes.started.Load(), nodes.exited.Load(), nodes.killed.Load(); started != int64(lasting+brief) || exited != int64(brief) || killed > 0 {
		t.Errorf("for %d tasks, the nodes saw %d starts, %d exits and %d kills", lasting+brief, started, exited, killed)
	}
	t.Log(want)
}

// upgrade is a cluster whose servers are processes, each of any release.
type upgrade struct {
	operated
	ca              pkitest.CA
	members         []member.Peer
	brokers, queues []string
	replicas        string
	arguments       map[string][]string
	running         map[string]*exec.Cmd
	client          *http.Client
}

func newUpgrade(t *testing.T) *upgrade {
	u := &upgrade{operated: operated{t: t}, ca: pkitest.New(t), arguments: map[string][]string{}, running: map[string]*exec.Cmd{}}
	var members, replicas []string
	for i := range 3 {
		m, queue := member.Peer{Name: fmt.Sprint("member", i), Address: reservedAddress(t)}, fmt.Sprint("queue", i)
		u.members, u.brokers, u.queues = append(u.members, m), append(u.brokers, reservedAddress(t)), append(u.queues, reservedAddress(t))
		members, replicas = append(members, m.Name+"="+m.Address), append(replicas, queue+"="+u.queues[i])
		u.arguments[m.Name] = []string{"broker", "--certs", u.ca.Folder(pki.Broker, m.Name), "--data", t.TempDir(), "--listen", u.brokers[i], "--ledger-listen", m.Address}
		u.arguments[queue] = []string{"scheduler", "--certs", u.ca.Folder(pki.Scheduler, queue, "default"), "--data", t.TempDir(), "--listen", u.queues[i]}
	}
	u.replicas = strings.Join(replicas, ",")
	u.env = []string{"SUBLET_BROKERS=" + strings.Join(u.brokers, ","), "SUBLET_MEMBERS=" + strings.Join(members, ","), "SUBLET_CERTS=" + u.ca.Folder(pki.Operator, "you")}
	u.client = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: u.ca.Credentials(pki.Operator, "you").ClientTLSFor(pki.Scheduler)}}
	t.Cleanup(func() {
		for _, cmd := range u.running {
			_ = cmd.Wait() // The test's context has killed it.
		}
	})
	return u
}

func (u *upgrade) must(program string, args ...string) {
	u.t.Helper()
	if output, err := u.command(program, args...).CombinedOutput(); err != nil {
		u.t.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
}

// restart stops a server as systemd would, if it runs, and starts it from program.
func (u *upgrade) restart(program, name string, flags ...string) {
	u.t.Helper()
	if cmd := u.running[name]; cmd != nil {
		if err := cmp.Or(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()); err != nil {
			u.t.Fatalf("stopping %s: %v", name, err)
		}
	}
	cmd := u.command(program, append(append(u.arguments[name], "--metrics", "127.0.0.1:0", "--log-level", "error"), flags...)...)
	cmd.Stderr = u.t.Output()
	if err := cmd.Start(); err != nil {
		u.t.Fatal(err)
	}
	u.running[name] = cmd
}

func (u *upgrade) awaitNewestFormat() {
	members, err := member.NewClient(member.ClientOptions{Members: u.members, Credentials: u.ca.Credentials(pki.Broker, "test")})
	if err != nil {
		u.t.Fatal(err)
	}
	defer members.Close()
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		overview, err := members.Overview(u.t.Context())
		if err == nil && overview.Format == ledger.Format {
			return
		}
		if time.Since(began) > time.Minute {
			u.t.Fatalf("the ledger keeps its old format: %v", err)
		}
	}
}

// submit repeats one submission, by its keys, until a scheduler has acknowledged it.
func (u *upgrade) submit(ctx context.Context, name string, count int, length time.Duration) {
	request := new(queuepb.SubmitRequest)
	for i := range count {
		request.Tasks = append(request.Tasks, &queuepb.Submission{Key: fmt.Sprint(name, "-", i), Spec: &pb.Spec{
			Command: []string{"task", fmt.Sprint("--run-ms=", length.Milliseconds())}, Request: &pb.Resources{CpuMillis: 250, MemoryBytes: 16 << 20},
		}})
	}
	for try := 0; ctx.Err() == nil; try++ {
		queue := schedulerv1connect.NewQueueServiceClient(u.client, "https://"+u.queues[try%len(u.queues)])
		if _, err := queue.Submit(ctx, request); err == nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// keepSubmitting returns a function that stops it, and says how many tasks were acknowledged.
func (u *upgrade) keepSubmitting() (stop func() int) {
	const batch = 20
	var stopped atomic.Bool
	var user sync.WaitGroup
	count := 0
	user.Go(func() {
		for ; !stopped.Load() && u.t.Context().Err() == nil; count += batch {
			u.submit(u.t.Context(), fmt.Sprint("brief-", count), batch, time.Second)
			time.Sleep(50 * time.Millisecond)
		}
	})
	return func() int {
		stopped.Store(true)
		user.Wait()
		return count
	}
}

// tally counts what the machines themselves saw.
type tally struct {
	fleet.Nowhere
	started, exited, killed atomic.Int64
}

func (c *tally) Node(int) history.NodeSink { return c }

func (c *tally) Event(e *history.Event) {
	switch {
	case e.Kind == history.Started:
		c.started.Add(1)
	case e.Kind == history.Died && e.Reason == container.Exited:
		c.exited.Add(1)
	case e.Kind == history.Died:
		c.killed.Add(1)
	}
}

func (u *upgrade) startNodes() *tally {
	s, err := scenario.Parse("fleet.yaml", []byte(webFleet))
	if err != nil {
		u.t.Fatal(err)
	}
	seen := new(tally)
	options := fleet.Options{Scenario: s, Origin: mono.Now(), Brokers: u.brokers, CA: u.ca.CA, Sink: seen}
	for node := range s.Size() {
		options.Nodes = append(options.Nodes, node)
	}
	nodes, err := fleet.Start(u.t.Context(), options)
	if err != nil {
		u.t.Fatal(err)
	}
	u.t.Cleanup(nodes.Stop)
	return seen
}
