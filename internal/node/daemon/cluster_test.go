//go:build linux

package daemon

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

func TestMain(m *testing.M) {
	linuxtest.Main(m, map[string]func([]string) int{"agent": agentMain, "visitor": visitorMain, "sentry": sentryMain})
}

type program struct {
	config.Global
	Settings
}

func parse(args ...string) (*Settings, *kong.Context, error) {
	var p program
	call, err := kong.Must(&p, config.Options()).Parse(args)
	return &p.Settings, call, err
}

func agentMain(args []string) int {
	StaySmall()
	s, _, err := parse(args...)
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		defer stop()
		log := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
		err = Run(ctx, s, Options{Log: log, Policy: func([]byte) planner.Policy { return plainPolicy{} }})
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

// plainPolicy lends all the CPU and the idle memory. The default policy would lend nothing of a node this small, and
// these tests are not about it.
type plainPolicy struct{}

func (plainPolicy) History() []byte { return nil }

func (plainPolicy) Decide(in *planner.Inputs, d *planner.Decision) {
	s, containers := in.Sample, in.Containers
	const reserve, step = 128 * grant.MiB, 64 * grant.MiB
	idle := s.Capacity.Memory - s.MemoryFloor - s.OtherMemory
	for _, v := range s.Services {
		idle -= v.Memory
	}
	room := max(0, idle-reserve)
	live := func(k *host.Container) grant.Resources {
		if d.Evicting(k) {
			return grant.Resources{}
		}
		return k.Request
	}
	for _, i := range reclaim.Victims(containers, grant.Resources{Memory: reclaim.Total(containers, live).Memory - room}, live) {
		d.Add(&containers[i], container.ReclaimedMemory, "the services left "+room.String(), 0)
	}
	d.Offer = grant.Resources{CPU: s.Capacity.CPU, Memory: room / step * step}
	d.Limits = host.Limits{Resources: grant.Resources{CPU: s.Capacity.CPU, Memory: max(0, idle-reserve/2)}, Hurry: true}
	for i := range containers {
		d.Limits.Containers = append(d.Limits.Containers, host.ContainerLimits{ID: containers[i].ID, Collapse: true})
	}
	d.Advice.ClearTime = reclaim.Restore / 4
}

// cluster is one real agent process, and just enough of a broker to drive it.
type cluster struct {
	*linuxtest.Node
	t       testing.TB
	command []string
	agent   *exec.Cmd

	mu      sync.Mutex
	conn    *wire.Conn
	hello   *link.Hello
	terms   link.Terms
	epoch   grant.Epoch
	lease   grant.Lease
	deaf    bool // Settle no end.
	held    []link.Held
	answers map[container.ID]link.Answer
	ends    map[container.ID][]container.End // Each time it was reported.
	chunks  chan *link.LogChunk
	logTag  uint64 // Of the queries whose answers are awaited.
}

func newCluster(t testing.TB, cpus int, flags ...string) *cluster {
	return newClusterOn(t, linuxtest.NewNode(t, cpus), flags...)
}

func newClusterOn(t testing.TB, node *linuxtest.Node, flags ...string) *cluster {
	c := &cluster{
		Node: node, t: t, lease: grant.Lease{Hold: time.Hour, Expiry: 2 * time.Hour},
		answers: map[container.ID]link.Answer{}, ends: map[container.ID][]container.End{}, chunks: make(chan *link.LogChunk, 1),
	}
	ca := pkitest.New(t)
	config := ca.Credentials(pki.Broker, "broker").ServerTLS(pki.Node)
	config.NextProtos = []string{wire.ALPN}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", config)
	if err != nil {
		t.Fatal(err)
	}
	go c.accept(listener)
	c.command = append([]string{
		// These are first, so that a shipped agent, or another release's, goes without. Nodes here share cores, which ushers don't expect.
		linuxtest.Program("agent"), fmt.Sprint("--scratch-disk=", int64(c.Containers.Volume.Exactly)), "--ushers=off",
		"--certs", ca.Folder(pki.Node, "node"), "--brokers", listener.Addr().String(), "--metrics=",
		"--cgroup-parent", c.Path, "--cgroup-name", c.Scope.Name, "--cpus", c.Scope.CPUs, "--memory", strconv.Itoa(int(c.Scope.Memory)),
		"--state-dir", c.StateDir, "--run-dir", c.RunDir, "--shared", linuxtest.Program(""), "--disk-reserve=0",
	}, flags...)
	t.Cleanup(func() {
		_ = listener.Close()
		if t.Failed() && c.agent != nil { // It shows its goroutines.
			_ = c.agent.Process.Signal(syscall.SIGCONT)
			c.stop(syscall.SIGQUIT)
		}
		c.stop(syscall.SIGKILL)
	})
	return c
}

// launch starts an agent, and waits until it has a grant.
func (c *cluster) launch() {
	c.t.Helper()
	c.with(func() { c.terms = link.Terms{} })
	c.agent = exec.Command(c.command[0], c.command[1:]...)
	c.agent.Stderr = os.Stderr
	if err := c.agent.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.until("the agent has a grant", func() bool { return c.terms.Target.CPU > 0 })
}

func (c *cluster) stop(sig syscall.Signal) {
	if c.agent != nil && c.agent.ProcessState == nil {
		_ = c.agent.Process.Signal(sig)
		_ = c.agent.Wait()
	}
}

func (c *cluster) accept(listener net.Listener) {
	for {
		raw, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			conn := wire.NewConn(raw)
			defer conn.Close()
			for m, err := conn.Receive(); err == nil; m, err = conn.Receive() {
				c.with(func() { c.receive(conn, m) })
			}
		}()
	}
}

func (c *cluster) receive(conn *wire.Conn, m wire.Message) {
	switch {
	case m.Hello != nil:
		c.conn, c.hello, c.epoch, c.terms = conn, m.Hello, c.epoch+1, link.Terms{}
		conn.Send(wire.Message{Welcome: &link.Welcome{Cluster: 1, Epoch: c.epoch, Pool: "test"}})
	case m.LogChunk != nil:
		if m.LogChunk.Tag == c.logTag && len(c.chunks) == 0 { // Any other is late, and would hold the lock for ever.
			c.chunks <- m.LogChunk
		}
	case m.Report != nil && conn == c.conn:
		r, order := m.Report, &link.Order{}
		if r.Whole {
			c.held = r.Held
		}
		for _, a := range r.Answers {
			c.answers[a.ID] = a
		}
		for _, e := range r.Ends {
			if c.ends[e.ID] = append(c.ends[e.ID], e.End); !c.deaf {
				order.Settled = append(order.Settled, e.ID)
			}
		}
		version := grant.Version{Cluster: 1, Epoch: c.epoch, Counter: c.terms.Version.Counter}
		if r.Offer != c.terms.Target || r.Falls != c.terms.Falls || version.Counter == 0 {
			version.Counter++
		}
		c.terms = link.Terms{Version: version, Falls: r.Falls, Target: r.Offer, Renews: r.Sent, Lease: c.lease}
		c.send(order)
	}
}

func (c *cluster) send(o *link.Order) {
	o.Terms = c.terms
	c.conn.Send(wire.Message{Order: o})
}

func (c *cluster) with(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *cluster) until(what string, ok func() bool) {
	c.t.Helper()
	linuxtest.Eventually(c.t, what, func() (done bool) {
		c.with(func() { done = ok() })
		return done
	})
}

// offer sends a start, and returns the node's answer.
func (c *cluster) offer(id container.ID, spec *container.Spec) container.Refusal {
	c.t.Helper()
	return c.answerTo(id, spec).Refusal
}

func (c *cluster) answerTo(id container.ID, spec *container.Spec) (answer link.Answer) {
	c.t.Helper()
	c.with(func() {
		delete(c.answers, id)
		c.send(&link.Order{Starts: []link.Start{{ID: id, Version: c.terms.Version, Spec: spec}}})
	})
	c.until("the start is answered", func() (ok bool) {
		answer, ok = c.answers[id]
		return ok
	})
	return answer
}

// start retries refusals that a moving offer can cause.
func (c *cluster) start(id container.ID, spec *container.Spec) {
	c.t.Helper()
	linuxtest.Eventually(c.t, string(id)+" is admitted", func() bool { return c.offer(id, spec) == 0 })
}

// load starts a container, and waits until it says that it is ready.
func (c *cluster) load(id container.ID, memory grant.Bytes, steps ...string) {
	c.t.Helper()
	c.start(id, &container.Spec{Command: linuxtest.Load(steps...), Request: grant.Resources{CPU: 100, Memory: memory}})
	c.hear(id, "ready")
}

// awaitChunks drops the answers to queries with any other tag.
func (c *cluster) awaitChunks(tag uint64) {
	c.with(func() {
		if c.logTag = tag; len(c.chunks) > 0 {
			<-c.chunks
		}
	})
}

func (c *cluster) hear(id container.ID, text string) (said string) {
	c.t.Helper()
	c.awaitChunks(rand.Uint64() | 1)
	defer c.awaitChunks(0)
	linuxtest.Patiently(c.t, string(id)+" says "+text, func() bool {
		c.with(func() { c.conn.Send(wire.Message{LogQuery: &link.LogQuery{Tag: c.logTag, ID: id}}) })
		select {
		case chunk := <-c.chunks:
			said = string(chunk.Data)
			heard := strings.Contains(said, text)
			if chunk.Done && !heard {
				c.t.Fatalf("%s ended as %+v, having said %q", id, c.end(id), chunk.Data)
			}
			return heard
		case <-time.After(5 * time.Second):
			return false
		}
	})
	return said
}

// end waits for a container's end, which must be the same each time that it was reported.
func (c *cluster) end(id container.ID) (end container.End) {
	c.t.Helper()
	c.until(string(id)+" has ended", func() bool { return len(c.ends[id]) > 0 })
	c.with(func() {
		if end = c.ends[id][0]; len(slices.Compact(slices.Clone(c.ends[id]))) > 1 {
			c.t.Errorf("%s has several ends: %+v", id, c.ends[id])
		}
	})
	return end
}

func (c *cluster) expectEnd(id container.ID, reason container.Reason, code int32) {
	c.t.Helper()
	if end := c.end(id); end.Reason != reason || end.ExitCode != code {
		c.t.Errorf("%s ended as %v with code %d (%s); want %v with %d", id, end.Reason, end.ExitCode, end.Detail, reason, code)
	}
}

func (c *cluster) ended() (ids []container.ID) {
	c.with(func() { ids = slices.Sorted(maps.Keys(c.ends)) })
	return ids
}

// running asks the kernel, not the agent.
func (c *cluster) running(id container.ID) bool {
	const waiter = 1 // A victim's processes leave the group before they die.
	pids, _ := c.Batch().Leaf("c-" + string(id)).Processes()
	return len(pids) > waiter
}

// awaitHuge waits until most of each container's memory is in huge pages.
func (c *cluster) awaitHuge(ids ...container.ID) {
	c.t.Helper()
	if !collapse.Supported() {
		c.t.Skip(collapse.Unsupported)
	}
	for _, id := range ids {
		meter, err := c.Batch().Leaf("c-" + string(id)).Meter()
		if err != nil || !c.running(id) {
			c.t.Fatalf("%s does not run: %v; it ended as %+v", id, err, c.end(id))
		}
		linuxtest.Patiently(c.t, string(id)+" is mostly huge", func() bool {
			usage, _ := meter.Memory()
			return usage.Huge > usage.Used*3/4
		})
		meter.Close()
	}
}

// keeper waits for a keeper of this node other than the given one, and returns its PID.
func (c *cluster) keeper(not int) (pid int) {
	c.t.Helper()
	linuxtest.Patiently(c.t, "a keeper runs", func() bool {
		entries, _ := os.ReadDir("/proc")
		for _, e := range entries {
			args, _ := os.ReadFile("/proc/" + e.Name() + "/cmdline")
			if pid, _ = strconv.Atoi(e.Name()); pid != not && strings.Contains(string(args), "sublet-keeper\x00--run-dir\x00"+c.RunDir+"\x00") {
				return true
			}
		}
		return false
	})
	return pid
}

func (c *cluster) signal(pid int, sig syscall.Signal) {
	if err := syscall.Kill(pid, sig); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) quotaIs(what string, ok func(grant.MilliCPU) bool) {
	c.t.Helper()
	linuxtest.Eventually(c.t, "batch's quota is "+what, func() bool {
		limits, err := c.Batch().Limits()
		return err == nil && ok(limits.CPU)
	})
}
