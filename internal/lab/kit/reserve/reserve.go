// Package reserve keeps TCP ports for servers that start later, or that stop and start again.
//
// Finding a free port by listening on it and letting go is a race. The kernel may give the port to an outgoing
// connection, another search may find it too, and a child forked at that moment keeps the listener until its exec.
// So a reservation is a socket that stays bound and never listens. The kernel then gives the port to nobody who asks
// for any port, connections to it are refused, and a server that sets SO_REUSEADDR, as all of Go's do, can listen there.
package reserve

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// Ports reserves n ports in a row on every IPv4 address until this process ends, and returns the first.
func Ports(n int) (first int, err error) {
	// Below the usual ephemeral range, where a fleet's connections leave few gaps.
	const lowest, highest, tries = 10000, 32000, 100
	for range tries {
		first = lowest + rand.IntN(highest-lowest-n)
		if err = holdAll(first, n); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	if err != nil {
		return 0, fmt.Errorf("reserving %d ports: %w", n, err)
	}
	return first, nil
}

// Address reserves one port, and returns its address on loopback.
func Address() (string, error) {
	port, err := Ports(1)
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)), err
}

// holdAll keeps all of the ports, or none.
func holdAll(first, n int) error {
	var held []int
	for port := first; port < first+n; port++ {
		fd, err := socket()
		if err == nil {
			held = append(held, fd)
			err = hold(fd, port)
		}
		if err != nil {
			for _, fd := range held {
				_ = syscall.Close(fd)
			}
			return err
		}
	}
	return nil
}

// hold binds before it allows sharing, so that it fails on any other reservation.
func hold(fd, port int) error {
	if err := syscall.Bind(fd, &syscall.SockaddrInet4{Port: port}); err != nil {
		return err
	}
	return syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
}

// socket returns a socket that no child inherits.
func socket() (int, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fd)
	}
	return fd, err
}
