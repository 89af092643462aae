//go:build linux

// Package network gives each container a network namespace of its own, with a way out.
//
// A veth pair joins that namespace to the node's, which forwards its packets under the node's own address. So a task's TCP runs from end
// to end. One table of nftables for each agent says what its containers may reach, leads ports to them, and keeps the node from forwarding
// anything else. All of that is in the kernel, and outlives the agent. journal/designs/veth-and-nat.md weighs the choices.
package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/kube/clusterdns"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/sandbox"
)

// Private implements exec.Network and exec.Ports. Its zero value is ready for Open. It changes nothing on the node before its first container.
type Private struct {
	Ports NodePorts
	// NoForwarding leaves the node's network as it is, so that a container has only its own loopback.
	NoForwarding bool
	// SparePods, if it is set, says whether containers must be kept from pods on this machine.
	SparePods func() bool
	// ClusterDNS, if it is set, says which nameservers the machine's pods have. A container may ask those, wherever they are.
	ClusterDNS func() clusterdns.Settings

	owner   owner
	confine func(pid int) error // It takes the resolver.
	user    sandbox.User
	log     *slog.Logger

	stop         context.CancelFunc
	background   sync.WaitGroup
	wake         chan struct{}
	closing      chan struct{} // A place for each namespace that is being closed.
	warnUnshaped func(error)

	// trouble is why the node forwards nothing for batch, or is nil.
	trouble atomic.Pointer[error]
	tried   chan struct{} // It is closed after the first trial.
	spares  spares

	changing sync.Mutex // Apart from mu, so that no end waits for the kernel's networks. It is taken first.
	router   router

	mu      sync.Mutex
	guests  map[string]*guest // By path.
	leaving []*guest          // They have ended, and keep their addresses and ports until their flows have been swept.
}

// guest is a container. Private.mu guards its fields.
type guest struct {
	ns        *namespace // Nil before Prepare, and with a report.
	ports     ports
	published bool
	report    report // Set if a gateway serves it.
	calledOut bool   // In vain, since the node forwards nothing.
}

// record is what a later agent needs to know of a container.
type record struct {
	Version int
	link
	Ports []netip.AddrPort `json:",omitempty"`
}

// These make the names of a container's files of its path. The last two are empty.
const (
	recordSuffix  = "-link"
	cutOffSuffix  = "-cut"     // The node's rules were lost while it ran.
	droppedSuffix = "-dropped" // It had bytes under way then.
)

var (
	errNoForwarding = errors.New("the setting forwarding is off")
	errDropped      = errors.New("something removed the node's rules for batch's network before all that it sent had arrived")
)

// Open implements exec.Network.
func (n *Private) Open(group cgroup.Group, user sandbox.User, log *slog.Logger) {
	_ = group.Make() // Now, so that it follows batch's CPUs from the start. An error is met again in confine.
	n.open(ownerOf(group.String()), user, log)
	n.confine = func(pid int) error { return cmp.Or(group.Make(), group.YieldCPU(), group.Add(pid)) }
}

func (n *Private) open(o owner, user sandbox.User, log *slog.Logger) {
	const closingAtOnce = 8
	if n.stop != nil { // A driver that left containers running did not call Close, and its last sweep may be under way.
		n.stop()
		n.background.Wait()
	}
	n.owner, n.user, n.log, n.confine = o, user, log, func(int) error { return nil }
	n.guests, n.wake, n.closing, n.router, n.stop = map[string]*guest{}, make(chan struct{}, 1), make(chan struct{}, closingAtOnce), router{}, func() {}
	n.tried = make(chan struct{})
	var once sync.Once
	n.warnUnshaped = func(err error) {
		once.Do(func() { log.Warn("a container's uploads do not yield to the services", "cause", err) })
	}
	if n.trouble.Store(nil); n.NoForwarding {
		n.trouble.Store(&errNoForwarding)
	}
}

// Adopt implements exec.Network.
func (n *Private) Adopt(path string, waiter *proc.Process) {
	var r record
	g := new(guest)
	if err := rundir.ReadJSON(path+recordSuffix, &r, &r.Version); errors.Is(err, fs.ErrNotExist) {
		g.report = report(path)
	} else {
		if err != nil { // Its link is unknown, so nothing can vouch for what it sends.
			n.log.Warn("the record of a container's network can't be read", "cause", err)
			mark(path, cutOffSuffix, droppedSuffix)
		}
		g.ns, g.published = n.adoptNamespace(r.link, waiter), true
		for _, address := range r.Ports {
			g.ports = append(g.ports, port{address: address})
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.guests[path] = g
}

func (n *Private) adoptNamespace(l link, waiter *proc.Process) *namespace {
	if waiter == nil {
		return &namespace{link: l}
	}
	ns, err := openNamespace(func() error { return waiter.Use(func(pidfd int) error { return unix.Setns(pidfd, unix.CLONE_NEWNET) }) })
	if err != nil { // It has just exited.
		ns.close()
		return &namespace{link: l}
	}
	if ns.link = l; l.Slot != 0 {
		ns.shape(n.warnUnshaped)
	}
	return ns
}

func mark(path string, suffixes ...string) {
	for _, suffix := range suffixes {
		_ = os.WriteFile(path+suffix, nil, 0o600) // Its folder goes only once it has ended.
	}
}

func isMarked(path, suffix string) bool { return unix.Access(path+suffix, unix.F_OK) == nil }

// Resume implements exec.Network.
func (n *Private) Resume(ctx context.Context) {
	ctx, stop := context.WithCancel(ctx)
	n.stop = stop
	n.changing.Lock()
	defer n.changing.Unlock()
	if len(n.linked()) > 0 {
		n.router.wanted = true
		n.complain(n.refresh())
	} else {
		n.complain(n.owner.remove()) // An agent that was killed leaves its rules.
	}
	n.background.Go(func() { n.upkeep(ctx) })
	n.background.Go(func() { n.sweepOften(ctx) })
	n.background.Go(func() { n.tryOften(ctx) })
}

// Close implements exec.Network.
func (n *Private) Close() {
	n.stop()
	n.background.Wait()
	n.changing.Lock()
	defer n.changing.Unlock()
	for _, g := range n.leaving {
		n.dispose(g)
	}
	for _, ns := range n.spares.takeAll(0) {
		n.dispose(&guest{ns: ns})
	}
	if n.leaving = nil; n.router.wanted {
		n.complain(n.owner.remove())
	}
	n.router.close()
	n.background.Wait()
}

// guestAt returns the container at a path, which it notes if it is new. The caller holds mu.
func (n *Private) guestAt(path string) *guest {
	if n.guests[path] == nil {
		n.guests[path] = new(guest)
	}
	return n.guests[path]
}

// look returns a copy of what is known of a container.
func (n *Private) look(path string) guest {
	n.mu.Lock()
	defer n.mu.Unlock()
	return *cmp.Or(n.guests[path], new(guest))
}

func (n *Private) change(path string, f func(*guest)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f(n.guestAt(path))
}

// CheckPorts implements exec.Ports.
func (n *Private) CheckPorts() error {
	if err := n.trouble.Load(); err != nil && !errors.Is(*err, errNoNames) {
		return fmt.Errorf("the node forwards nothing for batch: %w", *err)
	}
	return nil
}

// Reserve implements exec.Ports.
func (n *Private) Reserve(path string, names []string) (map[string]string, error) {
	from, _ := portsFrom(readSysctl)
	opened, err := n.Ports.open(len(names), from)
	n.change(path, func(g *guest) { g.ports = opened })
	return opened.variables(names), err
}

// Prepare implements exec.Network.
func (n *Private) Prepare(path string) (map[string]string, error) {
	n.changing.Lock()
	defer n.changing.Unlock()
	ns, err := n.namespace()
	if err != nil {
		return nil, sandbox.NodeFault(fmt.Errorf("setting up its network: %w", err))
	}
	n.change(path, func(g *guest) { g.ns = ns })
	if ns.Slot == 0 {
		return nameFiles(netip.AddrFrom4([4]byte{127, 0, 1, 1})), nil
	}
	return nameFiles(v4.address(ns.Slot)), nil
}

// Enclose implements exec.Network.
func (n *Private) Enclose(path string, start func() (*proc.Process, error)) (waiter *proc.Process, err error) {
	g := n.look(path)
	if err := rundir.CreateJSON(path+recordSuffix, record{rundir.Version, g.ns.link, g.ports.addresses()}); err != nil {
		return nil, err
	}
	if len(g.ports) > 0 {
		if err := cmp.Or(n.CheckPorts(), n.publish(path)); err != nil {
			return nil, err
		}
	}
	err = g.ns.enter(func() (err error) { waiter, err = start(); return err })
	return waiter, err
}

func (n *Private) publish(path string) error {
	n.changing.Lock()
	defer n.changing.Unlock()
	if n.look(path).ns.Slot == 0 {
		return errors.New("it asks for a port, and has no link to its node")
	}
	n.change(path, func(g *guest) { g.published = true })
	return n.refresh()
}

// AwaitDelivery implements exec.Network.
func (n *Private) AwaitDelivery(ctx context.Context, path string) error {
	g := n.look(path)
	if g.report != "" {
		return g.report.awaitDelivery(ctx)
	} else if g.ns == nil { // It shares the node's network.
		return nil
	}
	if g.ns.self != nil && g.ns.Slot != 0 && n.trouble.Load() == nil && g.ns.calledOut() {
		select { // A firewall that refuses calls can fail a task before that.
		case <-n.tried:
		case <-ctx.Done():
		}
	}
	if g.ns.self != nil && (g.ns.Slot == 0 || n.trouble.Load() != nil) && g.ns.calledOut() {
		n.change(path, func(g *guest) { g.calledOut = true })
	}
	return awaitDelivery(ctx, func() (debt, error) {
		owed, err := g.ns.owed()
		if isMarked(path, droppedSuffix) {
			return owed, errDropped
		}
		return owed, err
	})
}

// Release implements exec.Network.
func (n *Private) Release(path string, killed bool) (cutOff bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	g := n.guestAt(path)
	delete(n.guests, path)
	if g.report != "" {
		return g.report.release(killed)
	}
	// A killed container's processes may still be dying in it.
	reusable := g.ns != nil && g.ns.self != nil && !killed && len(g.ports) == 0 && !g.ns.used("")
	if g.ns == nil {
		g.ports.close()
	} else if !reusable || !n.spares.push(g.ns) {
		n.background.Go(func() { // Not with the sweep, which may rest while a service waits for those sockets' memory.
			n.inTurn(g.ns.abort)
			n.mu.Lock()
			defer n.mu.Unlock()
			n.leave(g)
		})
	}
	return g.calledOut || !reusable && isMarked(path, cutOffSuffix)
}

// leave hands a container to the sweep. The caller holds mu.
func (n *Private) leave(g *guest) {
	n.leaving = append(n.leaving, g)
	select {
	case n.wake <- struct{}{}:
	default:
	}
}

// dispose frees a container's ports, and soon its namespace.
func (n *Private) dispose(g *guest) {
	g.ports.close()
	n.background.Go(func() { n.inTurn(g.ns.close) })
}

// inTurn bounds the threads that wait in the kernel.
func (n *Private) inTurn(f func()) {
	n.closing <- struct{}{}
	defer func() { <-n.closing }()
	f()
}
