//go:build linux

// Package network gives each container a network namespace of its own, with a way out.
//
// A gateway process ends each of a container's TCP and UDP flows, and makes the same one from the node if [reach.route] allows it. So nothing
// on the node is changed: no link, firewall rule, route or sysctl. TCP goes by a veth pair to a [hub], where the gateway splices one kernel
// socket to the other. All else goes by a tun device to gVisor's network stack, as TCP does where there is no hub. journal/designs/batch-network.md
// and journal/designs/kernel-network-path.md weigh this against NAT.
//
// Each agent starts one gateway, which outlives it for as long as it has containers. A later agent takes over only those
// whose gateway has died. What any agent needs to know of a container's traffic is in its [report].
package network

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/kube/clusterdns"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/mono"
)

const (
	// mendEvery is how often containers whose gateway may have died are looked at.
	mendEvery = 500 * time.Millisecond
	// gatewayMemory caps the gateway's cgroup. On v1 its sockets get half as much again, about what v2 leaves them beside its heap.
	gatewayMemory = 512 * grant.MiB
)

// Private implements exec.Network and exec.Ports. Its zero value is ready for Open.
type Private struct {
	Ports NodePorts
	// NoVeth sends TCP by the tun device too, as on a kernel that can't make a hub.
	NoVeth bool
	// SparePods, if it is set, says at each start whether the container must be kept from pods on this machine.
	SparePods func() bool
	// ClusterDNS, if it is set, says at each start which nameservers the machine's pods have. A container may ask those, wherever they are.
	ClusterDNS func() clusterdns.Settings

	group cgroup.Group
	user  sandbox.User
	log   *slog.Logger
	stop  context.CancelFunc

	starting sync.Mutex      // Apart from mu, so that no end waits for a gateway to start.
	gateway  *gatewayProcess // Nil until there is a container.
	hub      *hub            // Set before the first gateway starts, and not again until Close.
	hubTried bool
	slow     sync.Once // The warning that a container has no veth pair.

	checked  sync.Once  // Whether containers have a way out.
	entering sync.Mutex // Mending takes one thread, however many containers need it.

	spares spares

	mu       sync.Mutex
	guests   map[string]*guest // By the path of its report.
	reserved map[string]ports  // Likewise, until the container has exited. So no port is free between two gateways.
}

// guest is a container.
type guest struct {
	waiter  *proc.Process   // Its first process. Nil while it starts, and once that has exited.
	gateway *gatewayProcess // Nil if it has none of this agent's.
	mending bool
}

type gatewayProcess struct {
	conn      *net.UnixConn
	exited    chan struct{}
	dismissed atomic.Bool
}

func (g *gatewayProcess) alive() bool {
	if g == nil || g.dismissed.Load() {
		return false
	}
	select {
	case <-g.exited:
		return false
	default:
		return true
	}
}

// Open implements exec.Network.
func (n *Private) Open(group cgroup.Group, user sandbox.User, log *slog.Logger) {
	ctx, stop := context.WithCancel(context.Background())
	n.group, n.user, n.log, n.stop, n.guests = group, user, log, stop, map[string]*guest{}
	n.reserved, n.spares.attach = map[string]ports{}, n.attach
	go tick.Every(ctx, mendEvery, n.mend)
	go tick.Every(ctx, spareFor, func() { n.spares.dropIfIdle(false) })
}

// Close implements exec.Network.
func (n *Private) Close() {
	n.stop()
	n.spares.dropIfIdle(true)
	n.starting.Lock()
	defer n.starting.Unlock()
	if n.gateway != nil {
		_ = n.gateway.conn.Close()
		select { // It may be passing on the last that a container sent.
		case <-n.gateway.exited:
		case <-time.After(2 * lastPackets):
		}
	}
	if n.hub != nil {
		n.hub.close()
	}
	n.gateway, n.hub, n.hubTried = nil, nil, false // It may be opened again.
}

// attach joins the calling thread's namespace to the hub, and returns the index of the hub's end, or else noLink. It follows liveGateway.
func (n *Private) attach() int {
	if n.hub == nil {
		return noLink
	}
	index, err := n.hub.attach()
	n.warnIfSlow(err)
	return index
}

func (n *Private) warnIfSlow(err error) {
	if err != nil {
		n.slow.Do(func() {
			n.log.Warn("a container can't have a veth pair, so its TCP takes the slower tun device", "cause", err)
		})
	}
}

// Reserve implements exec.Ports.
func (n *Private) Reserve(path string, names []string) (map[string]string, error) {
	opened, err := n.Ports.open(len(names), limits().ports)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reserved[path] = opened
	return opened.variables(names), err
}

// takeReserved leaves the caller to close them.
func (n *Private) takeReserved(path string) ports {
	n.mu.Lock()
	defer n.mu.Unlock()
	defer delete(n.reserved, path)
	return n.reserved[path]
}

func (n *Private) reservedFor(path string) ports {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.reserved[path]
}

// Enclose implements exec.Network.
func (n *Private) Enclose(path string, start func() (*proc.Process, error)) (waiter *proc.Process, err error) {
	n.Adopt(path, nil) // First, so that its gateway is not dismissed.
	gateway, err := n.liveGateway()
	if err != nil {
		return nil, err
	}
	to, err := claimReport(path)
	if err != nil {
		return nil, err
	}
	defer to.Close()
	to.set(stateAt, byte(quiet))
	published := n.reservedFor(path)
	if err := published.record(path); err != nil {
		return nil, err
	}
	ns, err := n.spares.enter(func() (err error) { waiter, err = start(); return err })
	if err != nil {
		return nil, err
	}
	if n.hand(gateway, devices{tun: ns.tun, veth: ns.veth, ports: published}, waiter, to, func() { n.spares.giveBack(ns, waiter) }) != nil {
		gateway = nil // So mend tries again.
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.guests[path] = &guest{waiter: waiter, gateway: gateway}
	return waiter, nil
}

// Adopt implements exec.Network.
func (n *Private) Adopt(path string, waiter *proc.Process) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.guests[path] = &guest{waiter: waiter}
}

// AwaitDelivery implements exec.Network.
func (n *Private) AwaitDelivery(ctx context.Context, path string) error {
	n.Adopt(path, nil) // It can no longer be mended, but its gateway must not be dismissed.
	n.takeReserved(path).close()
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) { // It shares the node's network.
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	var last reading
	for pause, changedAt := firstLook, time.Now(); ; pause = min(2*pause, lastLook) {
		now, err := report{f}.read()
		if err != nil {
			return err
		}
		if known, err := now.outcome(); known {
			return err
		}
		if now != last {
			last, changedAt = now, time.Now()
		} else if time.Since(changedAt) >= hungAfter {
			return errGatewayHung
		}
		if err := mono.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// Release implements exec.Network.
func (n *Private) Release(path string, killed bool) (cutOff bool) {
	n.takeReserved(path).close()
	if f, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		defer f.Close()
		now, err := report{f}.read()
		if now.bytes[droppedAt] == droppedForRoom {
			n.log.Warn("a container held too much of the gateway", "report", path, "cause", errShed)
		}
		if cutOff = err != nil || now.cutOff(); killed {
			report{f}.set(abandonedAt, 1)
		}
	}
	n.mu.Lock()
	delete(n.guests, path)
	n.mu.Unlock()
	if killed && n.empty() { // Asked before the lock too, so that no end waits for a gateway to start.
		n.dismiss()
	}
	return cutOff
}

func (n *Private) empty() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.guests) == 0
}

// dismiss takes back the memory of gateways that have nobody to serve. The services may need it at once, and would starve
// a gateway that tried to free it.
func (n *Private) dismiss() {
	n.starting.Lock()
	defer n.starting.Unlock()
	if n.empty() {
		if n.gateway != nil {
			n.gateway.dismissed.Store(true)
		}
		proc.KillAndFree(n.group)
	}
}

// mend connects the containers that no gateway serves.
func (n *Private) mend() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for path, g := range n.guests {
		if g.waiter == nil || g.mending || g.gateway.alive() {
			continue
		}
		g.mending = true
		go func() {
			gateway := n.reconnect(path, g.waiter)
			n.mu.Lock()
			defer n.mu.Unlock()
			g.gateway, g.mending = gateway, false
		}()
	}
}

// reconnect returns nil if it should be tried again. The kernel lets only one process at a time have a tun device.
func (n *Private) reconnect(path string, waiter *proc.Process) *gatewayProcess {
	inside := func(f func() error) error {
		n.entering.Lock()
		defer n.entering.Unlock()
		return inNamespace(func() error { return waiter.Use(func(pidfd int) error { return unix.Setns(pidfd, unix.CLONE_NEWNET) }) }, f)
	}
	tun := -1
	if inside(func() (err error) { tun, err = openTun(); return err }) != nil {
		return nil // An earlier agent's gateway has it, or it has ended.
	}
	held := n.reservedFor(path)
	held.shut()
	closeTun := func() { _ = unix.Close(tun) }
	defer func() { closeTun() }()
	to, err := claimReport(path)
	if err != nil {
		return nil
	}
	defer to.Close()
	to.set(cutOffAt, 1)
	drop := func() { to.set(droppedAt, droppedInDeath) }
	if inside(detach) != nil { // From here on, all goes by the tun device.
		return nil
	}
	if inside(to.checkDelivered) != nil {
		drop()
	}
	list := func() (sockets []socket, err error) {
		err = inside(func() (err error) { sockets, err = ownSockets(); return err })
		return sockets, err
	}
	if resetAll(tun, list, drop) != nil {
		return nil // Its state stands, so what may be lost still counts.
	}
	to.set(stateAt, byte(quiet))
	gateway, err := n.liveGateway()
	if err != nil {
		return nil
	}
	again := devices{tun: tun, ports: held}
	if held == nil { // An earlier agent opened them, if it has any.
		again.ports, err = reopenPorts(path)
		defer again.ports.close()
	}
	if err != nil || to.Truncate(reportSize) != nil || inside(func() error { again.veth = n.attach(); return nil }) != nil {
		return nil
	}
	if again.veth != noLink {
		dropUnread(tun) // The stack would answer a SYN there, and the rest of its connection would go to the hub.
	}
	released := closeTun
	closeTun = func() {}
	if n.hand(gateway, again, waiter, to, released) != nil {
		return nil
	}
	return gateway
}

// devices are a container's ways in and out.
type devices struct {
	tun, veth int // A file, and the index of a link in the hub.
	ports     ports
}

// hand gives the gateway a container. It never waits long for one that is starved.
//
// The tun device must stay open until released is called, which it also is after an error. The last to close it takes the kernel's
// lock on all networks. If that were the gateway, it could starve there, and no namespace could be made on the machine meanwhile.
func (n *Private) hand(g *gatewayProcess, own devices, waiter *proc.Process, to report, released func()) error {
	done, err := whenClosed(released)
	if err != nil {
		return err
	}
	defer done.Close()
	may := reach{SparePods: n.SparePods != nil && n.SparePods()}
	if may.SparePods {
		n.checked.Do(func() {
			if err := CheckWayOut(); err != nil {
				n.log.Warn("containers have no way out; --local-pods gives them one, and lets them reach this machine's pods", "cause", err)
			}
		})
	}
	if n.ClusterDNS != nil {
		may.ClusterDNS = n.ClusterDNS().Servers()
	}
	message, err := json.Marshal(handover{may, own.veth, own.ports.addresses()})
	if err != nil {
		return err
	}
	return waiter.Use(func(pidfd int) error {
		_ = g.conn.SetWriteDeadline(time.Now().Add(mendEvery))
		return own.ports.useFDs([]int{own.tun, pidfd, int(done.Fd()), int(to.Fd())}, func(files []int) error {
			_, _, err := g.conn.WriteMsgUnix(message, unix.UnixRights(files...), nil)
			return err
		})
	})
}

// whenClosed calls f once every copy of the returned file is closed, or at once after an error.
func whenClosed(f func()) (*os.File, error) {
	ended, done, err := os.Pipe()
	if err != nil {
		f()
		return nil, err
	}
	go func() {
		_, _ = ended.Read(make([]byte, 1))
		_ = ended.Close()
		f()
	}()
	return done, nil
}

func (n *Private) liveGateway() (_ *gatewayProcess, err error) {
	n.starting.Lock()
	defer n.starting.Unlock()
	if !n.NoVeth && !n.hubTried {
		n.hub, err = newHub()
		n.hubTried = true
		n.warnIfSlow(err)
	}
	if !n.gateway.alive() {
		if n.gateway, err = n.startGateway(); err != nil {
			return nil, fmt.Errorf("starting the network gateway: %w", err)
		}
	}
	return n.gateway, nil
}

// startGateway runs this same program again. The gateway is beside batch and not in it, since batch's memory cap leaves
// room only for the containers. What it holds comes off what they may, and goes with the last of them: see dismiss.
func (n *Private) startGateway() (*gatewayProcess, error) {
	if err := cmp.Or(n.group.Make(), n.group.YieldCPU(), n.group.SetMemory(gatewayMemory), n.group.LimitSockets(2*gatewayMemory)); err != nil {
		return nil, err
	}
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "gateway"), os.NewFile(uintptr(pair[1]), "agent")
	defer ours.Close()
	defer theirs.Close()
	conn, err := net.FileConn(ours)
	if err != nil {
		return nil, err
	}
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{GatewayName, strconv.Itoa(n.user.UID), strconv.Itoa(n.user.GID)},
		Dir: "/", Env: []string{"GOMAXPROCS=2"}, Stdin: theirs, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if n.hub != nil {
		cmd.Args, cmd.ExtraFiles = append(cmd.Args, withHub), []*os.File{n.hub.namespace, n.hub.syns}
	}
	if err := cmd.Start(); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	_ = theirs.Close() // So the read below ends if the gateway does.
	g := &gatewayProcess{conn: conn.(*net.UnixConn), exited: make(chan struct{})}
	// It says when it is ready, so that its start does not run at idle priority.
	_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	if _, err = conn.Read(make([]byte, 1)); err == nil {
		err = n.group.Add(cmd.Process.Pid)
	}
	if err != nil {
		_ = cmd.Process.Kill()
		return nil, errors.Join(err, cmd.Wait(), conn.Close())
	}
	go func() {
		err := cmd.Wait()
		close(g.exited)
		if _ = conn.Close(); err != nil && !g.dismissed.Load() {
			n.log.Warn("the network gateway died, and its containers' connections with it", "cause", err)
		}
	}()
	return g, nil
}
