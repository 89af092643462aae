//go:build linux

package network

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/netip"
	"os"
	"strconv"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/sandbox"
)

// NodePorts chooses the ports on the node at which containers are reached.
type NodePorts struct {
	// Brokers are HOST:PORT. Other nodes reach this one at the address from which it reaches those.
	Brokers []string
}

// port is one on the node that leads to a container's of the same number.
type port struct {
	address          netip.AddrPort
	listener, marker *os.File // See [isPublished].
}

// filesOfPort is how many a port has.
const filesOfPort = 2

type ports []port

func (ps ports) close() {
	for _, p := range ps {
		_, _ = p.marker.Close(), p.listener.Close() // Either may be nil.
	}
}

// useFDs calls use with some descriptors and then the ports', which stay open meanwhile.
func (ps ports) useFDs(fds []int, use func([]int) error) error {
	if len(ps) == 0 {
		return use(fds)
	}
	listener, _ := ps[0].listener.SyscallConn() // Only a nil file fails.
	marker, _ := ps[0].marker.SyscallConn()
	return control(listener, func(first int) error {
		return control(marker, func(second int) error { return ps[1:].useFDs(append(fds, first, second), use) })
	})
}

// portsOf is the gateway's side of [ports.useFDs].
func portsOf(files []*os.File, addresses []netip.AddrPort) (ps ports) {
	for ; len(files) >= filesOfPort; files = files[filesOfPort:] {
		ps = append(ps, port{addresses[len(ps)], files[0], files[1]})
	}
	return ps
}

func (ps ports) addresses() (addresses []netip.AddrPort) {
	for _, p := range ps {
		addresses = append(addresses, p.address)
	}
	return addresses
}

func (ps ports) variables(names []string) map[string]string {
	env := map[string]string{}
	for i, p := range ps {
		env[container.HostVar] = p.address.Addr().String()
		env[container.PortVar(names[i])] = strconv.Itoa(int(p.address.Port()))
		env[container.AddressVar(names[i])] = p.address.String()
	}
	return env
}

// open returns none after an error.
func (n NodePorts) open(count int, from []uint16) (opened ports, _ error) {
	host, err := n.host()
	if err != nil {
		return nil, err
	}
	for tries := 0; len(opened) < count; tries++ {
		p, err := openPort(netip.AddrPortFrom(host, uint16(nextOf(from))))
		if err == nil {
			opened = append(opened, p)
		} else if !errors.Is(err, unix.EADDRINUSE) || tries >= len(from) {
			opened.close()
			return nil, sandbox.NodeFault(fmt.Errorf("opening a port: %w", err))
		}
	}
	return opened, nil
}

// host falls back on the address of the default route, since a broker may be on the node's own loopback.
func (n NodePorts) host() (netip.Addr, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for _, broker := range n.Brokers {
		name, _, _ := net.SplitHostPort(broker)
		found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", name) // The next will do.
		if own, ok := sourceFor(found); ok {
			return own, nil
		}
	}
	if own, ok := sourceFor(faraway); ok {
		return own, nil
	}
	return netip.Addr{}, errors.New("it asks for a port, and its node has no address that another machine could reach")
}

// sourceFor returns the address from which the node would reach the first of some others that is not on its loopback.
func sourceFor(others []netip.Addr) (netip.Addr, bool) {
	for _, to := range others {
		routes, _ := netlink.RouteGet(to.Unmap().AsSlice()) // It may have none.
		for _, route := range routes {
			if own, _ := netip.AddrFromSlice(route.Src); own.IsGlobalUnicast() {
				return own.Unmap(), true
			}
		}
	}
	return netip.Addr{}, false
}

// openPort returns one that answers nobody yet.
func openPort(address netip.AddrPort) (port, error) {
	p, err := newPort(address)
	if err != nil {
		return port{}, err
	}
	if err := p.bind(); err != nil {
		ports{p}.close()
		return port{}, err
	}
	return p, nil
}

// newPort returns one that is not bound yet. Its filter needs root.
func newPort(address netip.AddrPort) (port, error) {
	const flags = unix.SOCK_NONBLOCK | unix.SOCK_CLOEXEC
	listener, unlistened := unix.Socket(familyOf(address.Addr()).number, unix.SOCK_STREAM|flags, 0)
	marker, unmarked := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|flags, 0)
	p := port{address, os.NewFile(uintptr(listener), "port"), os.NewFile(uintptr(marker), "marker")}
	err := errors.Join(unlistened, unmarked)
	if err == nil {
		raw, _ := p.listener.SyscallConn() // Only a nil file fails.
		err = errors.Join(holdCallers(raw), setOption(p.listener, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	}
	if err != nil {
		ports{p}.close()
		return port{}, err
	}
	return p, nil
}

// bind takes the port, and then marks it. It may be called again, whatever came of it.
func (p *port) bind() error {
	once := func(fd int, at unix.Sockaddr) error {
		if err := unix.Bind(fd, at); !errors.Is(err, unix.EINVAL) {
			return os.NewSyscallError("bind", err)
		}
		return nil
	}
	host, number := p.address.Addr(), int(p.address.Port())
	var at unix.Sockaddr = &unix.SockaddrInet6{Addr: host.As16(), Port: number}
	if host.Is4() {
		at = &unix.SockaddrInet4{Addr: host.As4(), Port: number}
	}
	return ports{*p}.useFDs(nil, func(fds []int) error {
		if err := once(fds[0], at); err != nil {
			return err
		}
		if err := unix.Listen(fds[0], math.MaxInt32); err != nil { // The kernel cuts that down to somaxconn.
			return os.NewSyscallError("listen", err)
		}
		switch bound, err := unix.Getsockname(fds[0]); bound := bound.(type) { // The choice may have been the kernel's.
		case *unix.SockaddrInet4:
			p.address = netip.AddrPortFrom(host, uint16(bound.Port))
		case *unix.SockaddrInet6:
			p.address = netip.AddrPortFrom(host, uint16(bound.Port))
		default:
			return os.NewSyscallError("getsockname", err)
		}
		return once(fds[1], &unix.SockaddrUnix{Name: markerOf(p.address).Name})
	})
}

func addressOf(tcp net.Addr) netip.AddrPort {
	a := tcp.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(a.Addr().Unmap(), a.Port())
}

// isPublished reports whether an address of the node's is a container's port, and so open to other containers. An abstract socket says
// so, which every gateway on the machine can see, no container can make, and which goes with the port.
func isPublished(address netip.AddrPort) bool {
	conn, err := net.DialUnix("unixgram", nil, markerOf(address))
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

func markerOf(address netip.AddrPort) *net.UnixAddr {
	return &net.UnixAddr{Net: "unixgram", Name: "@sublet/port/" + address.String()}
}

// portsSuffix makes, of the path of a container's report, that of the list of its ports.
const portsSuffix = "-ports"

// record lets any agent open the same ports again, if their gateway dies.
func (ps ports) record(reportPath string) error {
	if len(ps) == 0 {
		return nil
	}
	text, err := json.Marshal(ps.addresses())
	if err != nil {
		return err
	}
	return os.WriteFile(reportPath+portsSuffix, text, 0o600)
}

// reopenPorts returns none after an error. Their gateway binds them, since something else may have one for now.
func reopenPorts(reportPath string) (opened ports, _ error) {
	text, err := os.ReadFile(reportPath + portsSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var addresses []netip.AddrPort
	if err := errors.Join(err, json.Unmarshal(text, &addresses)); err != nil {
		return nil, err
	}
	for _, address := range addresses {
		p, err := newPort(address)
		if err != nil {
			opened.close()
			return nil, err
		}
		opened = append(opened, p)
	}
	return opened, nil
}

// shut has callers wait, as they do before a container listens.
func (ps ports) shut() {
	for _, p := range ps {
		if raw, err := p.listener.SyscallConn(); err == nil {
			_ = holdCallers(raw) // It fails only once it is closed.
		}
	}
}
