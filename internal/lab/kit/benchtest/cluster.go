// Package benchtest starts a whole cluster inside a test's own process: brokers that are also the ledger's members,
// with real sockets, TLS and disks, and simulated nodes that run the real agent. All of it ends with the test.
package benchtest

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/internal/broker/server"
	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
)

// patience bounds each wait. It is long so that a busy machine fails no test.
const patience = time.Minute

// steady is the default fleet. Its nodes are "node-0" and so on, and each has about 22 cores and 96 GiB idle.
const steady = `
name: steady
duration: 1h
fleet:
  - {name: node, nodes: %d, cpu: 32, memory: 128Gi, services: [{name: search, replicas: 2, cpu_request: 10,
     memory_request: 32Gi, p99_target: 40ms, cpu: {points: [[0s, 0.5]]}, memory: {points: [[0s, 0.5]]}}]}
batch: {threads_per_core: 0, sweep_cost: 0.6, per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 2Gi, median: 1s, sigma: 0, max: 1s}]}
`

// Options is the cluster to start. The zero value is one broker and no node.
type Options struct {
	Brokers int // With three or more, the first three are members. Otherwise the first is.
	// Nodes is a number of steady nodes. A task on one lasts for as long as its argument --run-ms=N says.
	Nodes int
	// Scenario is the text of a scenario whose fleet to run in place of those. Its batch and faults are left out.
	Scenario string
	// TakesPods is as in [fleet.Options].
	TakesPods bool
	// Broker, if set, may change each broker's options before it starts.
	Broker func(*server.Options)
	// History, if set, takes the nodes' own records.
	History  history.Sink
	MaxLease time.Duration // Of the ledger, which waits that long after a restore. Zero means 30 s.
}

// Cluster is a running cluster. It has no scheduler.
type Cluster struct {
	CA      pkitest.CA // Issues the test's own certificates.
	Brokers []string   // Their addresses.
	Members []member.Peer
	Fleet   *fleet.Fleet // Nil without nodes.
	Origin  time.Time    // Of the fleet's scenario.
	// Ledger reads and writes the ledger as a broker would.
	Ledger *member.Client

	tb      testing.TB
	options Options
	servers []*process
}

// process is one broker, through its restarts.
type process struct {
	name, dir string
	gate      netfault.Gate
	stop      func() // Nil while it is down.
}

// Start returns once every broker has joined the ledger and every node has a link.
func Start(tb testing.TB, options Options) *Cluster {
	tb.Helper()
	c := &Cluster{CA: pkitest.New(tb), tb: tb, options: options}
	n := cmp.Or(options.Brokers, 1)
	port, err := reserve.Ports(2 * n)
	c.must(err)
	address := func(offset int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port+offset)) }
	for i := range n {
		p := &process{name: fmt.Sprint("broker-", i), dir: tb.TempDir()}
		c.servers, c.Brokers = append(c.servers, p), append(c.Brokers, address(2*i))
		if i == 0 || n >= 3 && i < 3 {
			c.Members = append(c.Members, member.Peer{Name: p.name, Address: address(2*i + 1)})
		}
	}
	_, err = member.Found(c.servers[0].dir, c.servers[0].name, c.Members, c.options.MaxLease)
	c.must(err)
	for i := range n {
		c.Restart(i)
		tb.Cleanup(func() { c.Stop(i) })
	}
	c.Ledger, err = member.NewClient(member.ClientOptions{Members: c.Members, Credentials: c.CA.Credentials(pki.Broker, "test")})
	c.must(err)
	tb.Cleanup(c.Ledger.Close)
	c.Await("the brokers to join", func() bool {
		overview, err := c.Ledger.Overview(tb.Context())
		return err == nil && len(overview.Peers) == n && len(c.Ledger.Status(tb.Context()).Problems()) == 0
	})
	if options.Nodes > 0 || options.Scenario != "" {
		c.startFleet(cmp.Or(options.Scenario, fmt.Sprintf(steady, options.Nodes)))
	}
	return c
}

func (c *Cluster) startFleet(text string) {
	c.tb.Helper()
	s, err := scenario.Parse("fleet.yaml", []byte(text))
	c.must(err)
	c.Origin = time.Now()
	options := fleet.Options{Scenario: s, Origin: mono.Now(), Brokers: c.Brokers, CA: c.CA.CA, Sink: c.options.History, TakesPods: c.options.TakesPods}
	for node := range s.Size() {
		options.Nodes = append(options.Nodes, node)
	}
	c.Fleet, err = fleet.Start(c.tb.Context(), options)
	c.must(err)
	c.tb.Cleanup(c.Fleet.Stop)
	c.Await("the nodes to link", func() bool { return c.Fleet.Census().Linked == s.Size() })
}

// Restart starts a broker on its own disk, after stopping it if it runs.
func (c *Cluster) Restart(broker int) {
	c.tb.Helper()
	c.Stop(broker)
	p := c.servers[broker]
	options := server.Options{
		Name: p.name, Listener: c.listen(p, c.Brokers[broker]), Credentials: c.CA.Credentials(pki.Broker, p.name),
		Members: c.Members, Dial: p.gate.Dial, Logger: slog.New(slog.DiscardHandler),
	}
	if c.options.Broker != nil {
		c.options.Broker(&options)
	}
	if broker < len(c.Members) {
		var err error
		options.Local, err = member.Start(c.listen(p, c.Members[broker].Address), member.Options{
			Name: p.name, Dir: p.dir, Members: c.Members, Credentials: options.Credentials, Dial: p.gate.Dial, Logger: options.Logger,
		})
		c.must(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- server.Run(ctx, options) }()
	p.stop = func() {
		cancel()
		err := <-done
		if options.Local != nil {
			err = errors.Join(err, options.Local.Close())
		}
		if err != nil {
			c.tb.Errorf("%s: %v", p.name, err)
		}
	}
}

// AwaitOKToStop waits until the ledger can do without a member. One that has just started needs both others before it counts.
func (c *Cluster) AwaitOKToStop(broker int) {
	c.tb.Helper()
	operator := c.operator()
	defer operator.Close()
	c.Await("the ledger to have a member to spare", func() bool { return operator.Status(c.tb.Context()).OKToStop(c.Members[broker].Name) == nil })
}

func (c *Cluster) operator() *member.Client {
	operator, err := member.NewClient(member.ClientOptions{Members: c.Members, Credentials: c.CA.Credentials(pki.Operator, "test")})
	c.must(err)
	return operator
}

// Backup returns a backup of the ledger.
func (c *Cluster) Backup() io.Reader {
	c.tb.Helper()
	operator := c.operator()
	defer operator.Close()
	var backup bytes.Buffer
	c.must(operator.Backup(c.tb.Context(), &backup))
	return &backup
}

// Restore stops every broker, and starts them again as a new cluster made from a backup.
func (c *Cluster) Restore(backup io.Reader) {
	c.tb.Helper()
	for i, p := range c.servers {
		c.Stop(i)
		c.must(os.RemoveAll(p.dir))
	}
	saved, err := member.ReadBackup(backup)
	c.must(err)
	_, err = member.Restore(c.servers[0].dir, c.servers[0].name, c.Members, saved)
	c.must(err)
	for i := range c.servers {
		c.Restart(i)
	}
}

func (c *Cluster) listen(p *process, address string) net.Listener {
	c.tb.Helper()
	var listener net.Listener
	// A child that the test forks keeps a copy of the last listener until its exec.
	c.Await(address+" to be free", func() bool {
		var err error
		if listener, err = net.Listen("tcp", address); !errors.Is(err, syscall.EADDRINUSE) {
			c.must(err)
		}
		return err == nil
	})
	return p.gate.Listener(listener)
}

// Stop ends a broker as a crash would.
func (c *Cluster) Stop(broker int) {
	if p := c.servers[broker]; p.stop != nil {
		p.stop()
		p.stop = nil
		p.gate.Set(netfault.Conditions{})
	}
}

// SetNetwork cuts a broker off, delays what it hears, or heals it.
func (c *Cluster) SetNetwork(broker int, conditions netfault.Conditions) {
	c.servers[broker].gate.Set(conditions)
}

// TLS returns a client's config for a new identity.
func (c *Cluster) TLS(role pki.Role, name string, pools ...string) *tls.Config {
	c.tb.Helper()
	return c.CA.Credentials(role, name, pools...).ClientTLS()
}

// HTTPClient returns a client for the API, under a new identity.
func (c *Cluster) HTTPClient(role pki.Role, name string, pools ...string) *http.Client {
	c.tb.Helper()
	transport := &http.Transport{TLSClientConfig: c.TLS(role, name, pools...), ForceAttemptHTTP2: true}
	c.tb.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// Await polls until done is true, and fails the test if that takes too long.
func (c *Cluster) Await(what string, done func() bool) {
	c.tb.Helper()
	for began := time.Now(); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > patience {
			c.tb.Fatalf("waited %v for %s", patience, what)
		}
	}
}

func (c *Cluster) must(err error) {
	c.tb.Helper()
	if err != nil {
		c.tb.Fatal(err)
	}
}
