//go:build linux

package rig

import (
	"context"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/lab/kit/reserve"
)

// network is a proxy in front of every port. A cut holds bytes and closes alike, without an error, and lets them
// through when it heals, as TCP does.
type network struct {
	// callers returns the id of each process that may connect, by name.
	callers func() map[string]int

	mu      sync.Mutex
	changed *sync.Cond
	cuts    map[string]record.Harm
	paths   map[[2]string]*netfault.Gate
}

func newNetwork(callers func() map[string]int) *network {
	n := &network{callers: callers, cuts: map[string]record.Harm{}, paths: map[[2]string]*netfault.Gate{}}
	n.changed = sync.NewCond(&n.mu)
	return n
}

// cut sets what holds the traffic of a part. The empty harm heals it.
func (n *network) cut(name string, harm record.Harm) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[name] = harm
	n.changed.Broadcast()
}

// path returns what lies between a caller and a server, besides their cuts.
func (n *network) path(caller, server string) *netfault.Gate {
	n.mu.Lock()
	defer n.mu.Unlock()
	key := [2]string{caller, server}
	if n.paths[key] == nil {
		n.paths[key] = new(netfault.Gate)
	}
	return n.paths[key]
}

// await returns when bytes may pass. A part always reaches itself, and a caller with no name reaches everything.
func (n *network) await(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for from != to && from != "" && to != "" &&
		(n.cuts[from] == record.Partition || n.cuts[from] == record.Mute ||
			n.cuts[to] == record.Partition || n.cuts[to] == record.Deafen) {
		n.changed.Wait()
	}
}

// front returns a free address for the named part to listen on, and the address of its proxy.
func (n *network) front(ctx context.Context, name string) (back, front string, err error) {
	if back, err = reserve.Address(); err != nil {
		return "", "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go n.serve(conn, name, back)
		}
	}()
	return back, listener.Addr().String(), nil
}

func (n *network) serve(client net.Conn, server, address string) {
	defer client.Close()
	caller := n.identify(client.RemoteAddr().(*net.TCPAddr).Port, client.LocalAddr().(*net.TCPAddr).Port)
	// A connection needs both ways.
	n.await(caller, server)
	n.await(server, caller)
	upstream, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	upstream = n.path(caller, server).Wrap(upstream)
	var both sync.WaitGroup
	both.Go(func() { n.pipe(client, upstream, caller, server) })
	both.Go(func() { n.pipe(upstream, client, server, caller) })
	both.Wait()
}

func (n *network) pipe(src, dst net.Conn, from, to string) {
	defer dst.Close()
	buffer := make([]byte, 32<<10)
	for {
		size, readErr := src.Read(buffer)
		n.await(from, to)
		if _, err := dst.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

// identify names the caller that holds the connection between two ports. A proxy for each caller would not do,
// because every part dials the one address that a broker advertises.
func (n *network) identify(from, to int) string {
	for name, pid := range n.callers() {
		if holds(pid, from, to) {
			return name
		}
	}
	return ""
}

func holds(pid, from, to int) bool {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return false
	}
	defer unix.Close(process)
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	entries, _ := os.ReadDir(dir) // A process that has gone holds none.
	for _, entry := range entries {
		number, _ := strconv.Atoi(entry.Name())
		if target, _ := os.Readlink(dir + entry.Name()); !strings.HasPrefix(target, "socket:") {
			continue
		}
		socket, err := unix.PidfdGetfd(process, number, 0)
		if err != nil {
			continue
		}
		found := port(unix.Getsockname(socket)) == from && port(unix.Getpeername(socket)) == to
		unix.Close(socket)
		if found {
			return true
		}
	}
	return false
}

func port(address unix.Sockaddr, err error) int {
	if inet, ok := address.(*unix.SockaddrInet4); ok && err == nil {
		return inet.Port
	}
	return 0
}
