//go:build linux

// Package network gives each container a network namespace of its own, with a way out.
//
// The namespace holds a loopback and a tun device. A gateway process reads the tun devices, ends each TCP or UDP flow in
// gVisor's network stack, and makes the same connection from the node if [dial] allows it. So nothing on the node is
// changed: no firewall rule, route, sysctl or connection tracking. journal/batch-network.md weighs this against NAT.
//
// Each agent starts one gateway, which outlives it for as long as it has containers. A later agent takes over only those
// whose gateway has died.
package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/runner"
)

const (
	// mendEvery is how often containers whose gateway may have died are looked at.
	mendEvery = 500 * time.Millisecond
	// gatewayMemory caps the gateway's cgroup.
	gatewayMemory = 512 * grant.MiB
)

// Private implements [runner.Network]. Its zero value is ready for Open.
type Private struct {
	group cgroup.Group
	user  runner.User
	log   *slog.Logger
	stop  context.CancelFunc

	starting sync.Mutex      // Apart from mu, so that no end waits for a gateway to start.
	gateway  *gatewayProcess // Nil until there is a container.

	mu     sync.Mutex
	guests map[*runner.Process]*guest
}

// guest is a container, which is known by its first process.
type guest struct {
	gateway *gatewayProcess // Nil if it has none of this agent's.
	cutOff  bool            // A gateway has died under it.
}

type gatewayProcess struct {
	conn   *net.UnixConn
	exited chan struct{}
}

func (g *gatewayProcess) alive() bool {
	if g == nil {
		return false
	}
	select {
	case <-g.exited:
		return false
	default:
		return true
	}
}

// Open implements [runner.Network].
func (n *Private) Open(group cgroup.Group, user runner.User, log *slog.Logger) {
	ctx, stop := context.WithCancel(context.Background())
	n.group, n.user, n.log, n.stop, n.guests = group, user, log, stop, map[*runner.Process]*guest{}
	go tick.Every(ctx, mendEvery, n.mend)
}

// Close implements [runner.Network].
func (n *Private) Close() {
	n.stop()
	n.starting.Lock()
	defer n.starting.Unlock()
	if n.gateway != nil {
		_ = n.gateway.conn.Close()
		select { // It may be passing on the last that a container sent.
		case <-n.gateway.exited:
		case <-time.After(2 * lastPackets):
		}
	}
}

// Enclose implements [runner.Network].
func (n *Private) Enclose(start func() (*runner.Process, error)) (waiter *runner.Process, err error) {
	gateway, err := n.liveGateway()
	if err != nil {
		return nil, err
	}
	tun := -1
	err = inNamespace(func() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)) }, func() (err error) {
		if tun, err = openTun(); err != nil {
			return err
		}
		if err := furnish(tun); err != nil {
			return fmt.Errorf("setting up its network: %w", err)
		}
		waiter, err = start()
		return err
	})
	defer unix.Close(tun)
	if err != nil {
		return nil, err
	}
	g := &guest{}
	if gateway.hand(tun, waiter) == nil { // Or else mend tries again.
		g.gateway = gateway
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.guests[waiter] = g
	return waiter, nil
}

// Adopt implements [runner.Network].
func (n *Private) Adopt(waiter *runner.Process) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.guests[waiter] = &guest{}
}

// Release implements [runner.Network].
func (n *Private) Release(waiter *runner.Process) (cutOff bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	g := n.guests[waiter]
	delete(n.guests, waiter)
	return g != nil && (g.cutOff || g.gateway != nil && !g.gateway.alive())
}

// mend connects the containers that no gateway serves. The kernel lets only one process at a time have a tun device.
func (n *Private) mend() {
	n.mu.Lock()
	guests := maps.Clone(n.guests)
	maps.DeleteFunc(guests, func(_ *runner.Process, g *guest) bool { return g.gateway.alive() })
	n.mu.Unlock()
	for waiter, g := range guests {
		tun := -1
		enter := func() error { return waiter.Use(func(pidfd int) error { return unix.Setns(pidfd, unix.CLONE_NEWNET) }) }
		if inNamespace(enter, func() (err error) { tun, err = openTun(); return err }) != nil {
			continue // An earlier agent's gateway has it, or it has ended.
		}
		n.mu.Lock()
		g.cutOff = true
		n.mu.Unlock()
		gateway, err := n.liveGateway()
		if err == nil && gateway.hand(tun, waiter) == nil {
			n.mu.Lock()
			g.gateway = gateway
			n.mu.Unlock()
		}
		_ = unix.Close(tun)
	}
}

// hand gives the gateway a container. It never waits long for one that is starved.
func (g *gatewayProcess) hand(tun int, waiter *runner.Process) error {
	done, err := closeLast(tun)
	if err != nil {
		return err
	}
	defer done.Close()
	return waiter.Use(func(pidfd int) error {
		_ = g.conn.SetWriteDeadline(time.Now().Add(mendEvery))
		_, _, err := g.conn.WriteMsgUnix([]byte{0}, unix.UnixRights(tun, pidfd, int(done.Fd())), nil)
		return err
	})
}

// closeLast keeps a tun device open until every copy of the returned file is closed. The last to close it takes the kernel's
// lock on all networks. If that were the gateway, it could starve there, and no namespace could be made on the machine meanwhile.
func closeLast(tun int) (done *os.File, _ error) {
	kept, err := unix.FcntlInt(uintptr(tun), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	ended, done, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, unix.Close(kept))
	}
	go func() {
		_, _ = ended.Read(make([]byte, 1))
		_, _ = ended.Close(), unix.Close(kept)
	}()
	return done, nil
}

func (n *Private) liveGateway() (_ *gatewayProcess, err error) {
	n.starting.Lock()
	defer n.starting.Unlock()
	if !n.gateway.alive() {
		if n.gateway, err = n.startGateway(); err != nil {
			return nil, fmt.Errorf("starting the network gateway: %w", err)
		}
	}
	return n.gateway, nil
}

// startGateway runs this same program again. The gateway is beside batch and not in it, since batch's memory cap leaves
// room only for the containers.
func (n *Private) startGateway() (*gatewayProcess, error) {
	if err := cmp.Or(n.group.Make(), n.group.YieldCPU(), n.group.SetMemory(gatewayMemory)); err != nil {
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
	if err := cmd.Start(); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	g := &gatewayProcess{conn.(*net.UnixConn), make(chan struct{})}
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
		if _ = conn.Close(); err != nil {
			n.log.Warn("the network gateway died, and its containers' connections with it", "cause", err)
		}
	}()
	return g, nil
}
