//go:build linux

package network

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync/atomic"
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
	address netip.AddrPort
	// Nothing reaches this socket. It only keeps the port from other programs, and is nil while one of them has it.
	claim *os.File
	// By this abstract socket, the gateways of 0.5.0 that still run know that their containers may call the port.
	marker *net.UnixConn
}

type ports []port

func (p *port) take() (err error) {
	if p.claim != nil {
		return nil
	}
	if p.claim, err = bound(unix.SOCK_STREAM, p.address, false); err == nil {
		p.marker, _ = net.ListenUnixgram("unixgram", &net.UnixAddr{Net: "unixgram", Name: "@sublet/port/" + p.address.String()})
	}
	return err
}

func (ps ports) close() {
	for _, p := range ps {
		if _ = p.claim.Close(); p.marker != nil {
			_ = p.marker.Close()
		}
	}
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

var (
	portsTried atomic.Uint64
	firstPort  = uint64(rand.Uint32()) // Agents that share a node start apart.
)

// open goes around some ports, so that each rests for as long as it can. It returns none after an error.
func (n NodePorts) open(count int, from []uint16) (opened ports, _ error) {
	host, err := n.host()
	if err != nil {
		return nil, err
	}
	err = errors.New("all of batch's are reserved")
	for tries := 0; len(opened) < count && tries < len(from); tries++ {
		p := port{address: netip.AddrPortFrom(host, from[(firstPort+portsTried.Add(1))%uint64(len(from))])}
		if err = p.take(); err == nil {
			opened = append(opened, p)
		} else if !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	if len(opened) < count {
		opened.close()
		return nil, sandbox.NodeFault(errors.Join(fmt.Errorf("it found only %d of %d ports", len(opened), count), err))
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

// bound returns a socket that has an address. With again, connections that linger there are no obstacle.
func bound(kind int, address netip.AddrPort, again bool) (*os.File, error) {
	fd, err := unix.Socket(int(familyOf(address.Addr()).number), kind|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	var at unix.Sockaddr = &unix.SockaddrInet6{Addr: address.Addr().As16(), Port: int(address.Port())}
	if address.Addr().Is4() {
		at = &unix.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}
	}
	if again {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) // Every socket has the option.
	}
	if err := unix.Bind(fd, at); err != nil {
		_ = unix.Close(fd)
		return nil, os.NewSyscallError("bind", err)
	}
	return os.NewFile(uintptr(fd), address.String()), nil
}
