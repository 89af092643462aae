//go:build linux

package network

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"

	"github.com/google/nftables"
	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/shaper"
)

const (
	ownNamespace  = "/proc/thread-self/ns/net"
	loopbackIndex = 1
)

// inNamespace calls f on a thread that enter has moved to another network namespace. The thread is moved back and
// kept, since the agent may not be able to make another.
func inNamespace(enter, f func() error) error {
	runtime.LockOSThread()
	home, err := os.Open(ownNamespace)
	if err != nil {
		runtime.UnlockOSThread()
		return err
	}
	defer home.Close()
	if err = enter(); err == nil {
		err = f()
		if lost := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); lost != nil {
			return cmp.Or(err, os.NewSyscallError("setns", lost)) // The thread stays locked, and ends with its goroutine.
		}
	}
	runtime.UnlockOSThread()
	return err
}

func unshareNetwork() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNET)) }

// namespace is a container's network.
type namespace struct {
	link
	// Its files in /proc. They are nil if its container had exited when this agent began, and then it lasts only as long as its sockets.
	self, devices, sockets *os.File

	ownSockets int // The agent's.
	inner      *nftables.Conn
	stopShaper func()
}

// openNamespace opens the one that enter moves a thread to. Call close also after an error.
func openNamespace(enter func() error) (*namespace, error) {
	ns := new(namespace)
	return ns, inNamespace(enter, func() (err error) {
		for name, file := range map[string]**os.File{"ns/net": &ns.self, "net/dev": &ns.devices, "net/sockstat": &ns.sockets} {
			if *file, err = os.Open("/proc/thread-self/" + name); err != nil {
				return err
			}
		}
		return nil
	})
}

func (ns *namespace) enter(f func() error) error {
	return inNamespace(func() error { return os.NewSyscallError("setns", unix.Setns(int(ns.self.Fd()), unix.CLONE_NEWNET)) }, f)
}

// furnish sets up a new namespace, and its end of any link.
func (ns *namespace) furnish() error {
	return ns.enter(func() (err error) {
		_ = writeSysctl("net/ipv4/ip_unprivileged_port_start", "0") // No container has a capability. Where /proc/sys is read-only, low ports are refused.
		h, err := netlink.NewHandle(unix.NETLINK_ROUTE)
		if err != nil {
			return err
		}
		defer h.Close()
		if err := h.LinkSetUp(linkAt(loopbackIndex)); err != nil || ns.Slot == 0 {
			return err
		}
		if ns.inner, err = nftables.New(nftables.AsLasting()); err != nil { // Its close can wait for every CPU, so it is kept.
			return err
		}
		ns.ownSockets++
		return cmp.Or(setInnerRules(ns.inner),
			// With more retries than tcp_retries2, a socket that is closed waits for as long as its destination answers.
			writeSysctl("net/ipv4/tcp_orphan_retries", "16"),
			// All containers' timestamps then follow one clock, so a server takes a new call from a port that it has in TIME_WAIT (RFC 6191).
			writeSysctl("net/ipv4/tcp_timestamps", "2"),
			ns.raiseInside(h))
	})
}

// shape makes its uploads yield, until it is closed.
func (ns *namespace) shape(complain func(error)) {
	s, err := shaper.Open(ns.self)
	if err != nil {
		complain(err)
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	ns.ownSockets, ns.stopShaper = ns.ownSockets+shaper.Sockets, func() { stop(); <-stopped }
	go func() {
		defer close(stopped)
		if err := s.Run(ctx); err != nil {
			complain(err)
		}
	}()
}

// close takes tens of milliseconds, in which it uses no CPU.
func (ns *namespace) close() {
	if ns.stopShaper != nil {
		ns.stopShaper()
	}
	if ns.inner != nil {
		_ = ns.inner.CloseLasting()
	}
	_, _, _ = ns.self.Close(), ns.devices.Close(), ns.sockets.Close() // Any may never have been opened.
}

func readAgain(f *os.File) (string, error) {
	text, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<16))
	return string(text), err
}

// used reports whether a packet has passed any of its links whose name begins so.
func (ns *namespace) used(prefix string) bool {
	const received, sent = 0, 8
	devices, err := readAgain(ns.devices)
	for line := range strings.Lines(devices) {
		name, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		if counts := strings.Fields(rest); len(counts) > sent && strings.HasPrefix(name, prefix) && (counts[received] != "0" || counts[sent] != "0") {
			return true
		}
	}
	return err != nil
}

// untouched reports whether no container has left a socket in it, or passed a packet.
func (ns *namespace) untouched() bool {
	sockets, err := readAgain(ns.sockets)
	return err == nil && strings.HasPrefix(sockets, fmt.Sprintf("sockets: used %d\n", ns.ownSockets)) && !ns.used("")
}

// calledOut reports whether its container tried to reach anything beyond it.
func (ns *namespace) calledOut() (called bool) {
	if ns.Slot != 0 {
		return ns.used(device)
	}
	return ns.enter(func() error {
		counts, err := unroutedPackets()
		called = counts > 0
		return err
	}) != nil || called
}

// unroutedPackets counts those for which the calling thread's namespace had no route.
func unroutedPackets() (float64, error) {
	self, err := procfs.NewProc(unix.Gettid())
	if err != nil {
		return 0, err
	}
	four, err := self.Snmp()
	six, _ := self.Snmp6() // The kernel may have no IPv6.
	var total float64
	for _, count := range []*float64{four.OutNoRoutes, six.OutNoRoutes} {
		if count != nil {
			total += *count
		}
	}
	return total, err
}
