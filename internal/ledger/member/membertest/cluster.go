// Package membertest runs a real ledger inside a test: members with TLS, sockets and disks, and the faults of each.
package membertest

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/internal/raftlog"
)

// Patience is how long a test waits for what must happen. It is far above what anything needs.
const Patience = 30 * time.Second

// Cluster is a set of members, named by the test. Their addresses are made up, so a restart needs no fixed port.
type Cluster struct {
	// Reads has the format that a member claims to read from its next start, if that is not the newest.
	Reads map[string]uint32

	// Zones has the zone that a member is told of at its next start.
	Zones map[string]string

	CA pkitest.CA
	// Names is what the next member to start finds in its settings.
	Names []string
	// Moved has the address of each member that is not at its usual one. Change it only while that member is stopped.
	Moved map[string]string
	// AsLocalhost has the members that start know themselves by an address which leads every caller to itself.
	AsLocalhost bool
	// Rate, if set, is how many bytes a second each connection sends.
	Rate atomic.Int64

	tb   testing.TB
	root string

	mu      sync.Mutex
	running map[string]*member.Member
	ports   map[string]string            // From a made-up address to the real one, while the member runs.
	paths   map[[2]string]*netfault.Gate // By who dials and who is dialled.
	onSync  map[string]func()
}

// New returns a cluster of which nothing is founded or running.
func New(tb testing.TB, names ...string) *Cluster {
	c := &Cluster{
		CA: pkitest.New(tb), Names: names, tb: tb, root: tb.TempDir(), running: map[string]*member.Member{},
		ports: map[string]string{}, paths: map[[2]string]*netfault.Gate{}, onSync: map[string]func(){},
	}
	tb.Cleanup(func() {
		for name := range c.running {
			c.Kill(name)
		}
	})
	return c
}

// Run returns a cluster that is founded and running.
func Run(tb testing.TB, names ...string) *Cluster {
	c := New(tb, names...)
	c.Found()
	return c
}

// Found founds a new cluster, starts its members, and waits until all are up to date.
func (c *Cluster) Found() {
	_, err := member.Found(c.Dir(c.Names[0]), c.Names[0], c.Peers(), 0)
	c.must(err)
	c.Start(c.Names...)
	c.Settle()
}

func (c *Cluster) must(err error) {
	c.tb.Helper()
	if err != nil {
		c.tb.Fatal(err)
	}
}

const localhost = "localhost:7401"

// Peer returns the named member with its address.
func Peer(name string) member.Peer { return member.Peer{Name: name, Address: name + ".test:7401"} }

func (c *Cluster) peer(name string) member.Peer {
	return member.Peer{Name: name, Address: cmp.Or(c.Moved[name], Peer(name).Address)}
}

// Peers returns Names with their addresses.
func (c *Cluster) Peers() (peers []member.Peer) {
	for _, name := range c.Names {
		peers = append(peers, c.peer(name))
	}
	return peers
}

// Dir returns a member's data folder.
func (c *Cluster) Dir(name string) string { return filepath.Join(c.root, name) }

// Member returns a running member, or nil.
func (c *Cluster) Member(name string) *member.Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.running[name]
}

// Start starts members on whatever is in their folders.
func (c *Cluster) Start(names ...string) {
	c.tb.Helper()
	for _, name := range names {
		c.must(c.TryStart(name))
	}
}

// TryStart is Start for a member that may refuse to.
func (c *Cluster) TryStart(name string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	members := c.Peers()
	if c.AsLocalhost {
		members[slices.Index(c.Names, name)].Address = localhost
	}
	m, err := member.Start(listener, member.Options{
		Name: name, Zone: c.Zones[name], Dir: c.Dir(name), Members: members, Credentials: c.CA.Credentials(pki.Broker, name), Dial: c.Dialer(name), Reads: c.Reads[name],
		BeforeSync: func() { c.syncHook(name)() }, Logger: slog.New(slog.NewTextHandler(c.tb.Output(), nil)),
	})
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running[name], c.ports[c.peer(name).Address] = m, listener.Addr().String()
	return nil
}

// Kill stops members with no goodbye.
func (c *Cluster) Kill(names ...string) {
	c.tb.Helper()
	var dying []*member.Member
	c.mu.Lock()
	for _, name := range names {
		dying = append(dying, c.running[name])
		c.running[name].Log().Stop(raftlog.ErrClosed)
		delete(c.running, name)
		delete(c.ports, c.peer(name).Address)
	}
	c.mu.Unlock()
	for _, m := range dying {
		c.must(m.Close())
	}
}

// Wipe empties a stopped member's folder.
func (c *Cluster) Wipe(name string) { c.must(os.RemoveAll(c.Dir(name))) }

// Copy saves a stopped member's folder, and returns a function that puts the copy back.
func (c *Cluster) Copy(name string) (rollBack func()) {
	saved := filepath.Join(c.tb.TempDir(), name)
	c.must(os.CopyFS(saved, os.DirFS(c.Dir(name))))
	return func() {
		c.Wipe(name)
		c.must(os.CopyFS(c.Dir(name), os.DirFS(saved)))
	}
}

// OnSync runs hook before each of a member's disk syncs. Nil removes it.
func (c *Cluster) OnSync(name string, hook func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.onSync[name] = hook
}

func (c *Cluster) syncHook(name string) func() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if hook := c.onSync[name]; hook != nil {
		return hook
	}
	return func() {}
}

func (c *Cluster) path(from, address string) *netfault.Gate {
	key := [2]string{from, address}
	if c.paths[key] == nil {
		c.paths[key] = &netfault.Gate{}
	}
	return c.paths[key]
}

// Dialer returns the network as the named member or client sees it.
func (c *Cluster) Dialer(from string) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		c.mu.Lock()
		gate, port := c.path(from, address), c.ports[address]
		if address == localhost {
			port = c.ports[Peer(from).Address]
		}
		c.mu.Unlock()
		if port == "" {
			return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
		}
		conn, err := gate.Dial(ctx, network, port)
		if err != nil {
			return nil, err
		}
		return paced{conn, &c.Rate}, nil
	}
}

type paced struct {
	net.Conn
	rate *atomic.Int64
}

func (p paced) Write(b []byte) (int, error) {
	if rate := p.rate.Load(); rate > 0 {
		time.Sleep(time.Duration(len(b)) * time.Second / time.Duration(rate))
	}
	return p.Conn.Write(b)
}

// Cut silently stalls all traffic between one party and some others, until Heal.
func (c *Cluster) Cut(name string, from ...string) {
	c.Spoil(netfault.Conditions{Deaf: true, Mute: true}, name, from...)
}

// Spoil sets the conditions between one party and some others, until Heal.
func (c *Cluster) Spoil(conditions netfault.Conditions, name string, others ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, other := range others {
		c.path(name, Peer(other).Address).Set(conditions)
		c.path(other, Peer(name).Address).Set(conditions)
	}
}

// Heal ends every cut.
func (c *Cluster) Heal() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, gate := range c.paths {
		gate.Set(netfault.Conditions{})
	}
}

// Client returns a client outside every member. Cut knows it by the name of its role.
func (c *Cluster) Client(role pki.Role) *member.Client {
	client, err := member.NewClient(member.ClientOptions{
		Members: c.Peers(), Credentials: c.CA.Credentials(role, "client"), Dial: c.Dialer(string(role)),
	})
	c.must(err)
	c.tb.Cleanup(client.Close)
	return client
}

// Status returns the standings of the running members, without using the network.
func (c *Cluster) Status() (status member.Status) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, m := range c.running {
		status = append(status, member.Report{Peer: Peer(name), Standing: m.Standing()})
	}
	return status
}

// Await waits until a condition holds.
func (c *Cluster) Await(what string, holds func() bool) {
	c.tb.Helper()
	for deadline := time.Now().Add(Patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.tb.Fatalf("gave up waiting for %s: %+v", what, c.Status())
		}
	}
}

// Settle waits until one of Names leads and the rest that run keep up with it. It returns the leader and the others.
func (c *Cluster) Settle() (leader string, others []string) {
	c.tb.Helper()
	c.Await("a leader whom all follow", func() bool {
		lead, settled := c.Status().Leader()
		leader, others = lead.Name, nil
		for _, r := range c.Status() {
			settled = settled && !slices.ContainsFunc(c.Names, func(name string) bool { return c.Member(name) != nil && r.Standing.Shuns(name) })
		}
		for _, name := range c.Names {
			if m := c.Member(name); name != leader {
				others = append(others, name)
				settled = settled && (m == nil || m.Standing().Current(lead) && m.Standing().Last.Index >= lead.Last.Index)
			}
		}
		return settled
	})
	return leader, others
}

// Context returns a context that ends after [Patience].
func (c *Cluster) Context() context.Context {
	ctx, cancel := context.WithTimeout(c.tb.Context(), Patience)
	c.tb.Cleanup(cancel)
	return ctx
}
