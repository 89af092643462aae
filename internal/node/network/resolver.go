//go:build linux

package network

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The resolver passes look-ups on to a nameserver that NAT can't lead to. systemd-resolved, for one, answers only what comes by the loopback.
// It is a process of its own, so that it outlives its agent for as long as that has containers.

// ResolverName is the name under which an agent runs its own program as the resolver.
const ResolverName = "sublet-resolver"

const (
	// resolverPort is one that only root can take.
	resolverPort = 653
	// lookUpWithin is how long a nameserver may take to answer.
	lookUpWithin = 30 * time.Second
	// mostLookUps is how many may be under way. Each container has a part.
	mostLookUps, mostLookUpsEach = 2048, 128
)

// resolver returns where the resolver listens for one [standIn].
func (o owner) resolver(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(o>>16) | 1<<7, byte(o >> 8), byte(o)<<2 | byte(i)}), resolverPort)
}

// startResolver does nothing if an earlier one has its ports. The caller holds changing.
func (n *Private) startResolver() error {
	o, user := n.owner, n.user
	var sockets []*os.File
	defer func() {
		for _, f := range sockets {
			_ = f.Close()
		}
	}()
	for i := range maxNameservers {
		for _, kind := range []int{unix.SOCK_DGRAM, unix.SOCK_STREAM} {
			socket, err := bound(kind, o.resolver(i), kind == unix.SOCK_STREAM)
			if errors.Is(err, unix.EADDRINUSE) {
				return nil
			} else if err != nil {
				return err
			}
			if sockets = append(sockets, socket); kind == unix.SOCK_STREAM {
				if err := unix.Listen(int(socket.Fd()), mostLookUps); err != nil {
					return os.NewSyscallError("listen", err)
				}
			}
		}
	}
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{ResolverName, fmt.Sprint(uint32(o)), strconv.Itoa(user.UID), strconv.Itoa(user.GID)},
		Dir: "/", Env: []string{"GOMAXPROCS=1"}, ExtraFiles: sockets, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	needed, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	n.router.resolver = needed
	ready, err := cmd.StdoutPipe()
	if err := cmp.Or(err, cmd.Start()); err != nil {
		return err
	}
	go func() {
		_, _ = ready.Read(make([]byte, 1)) // So its start does not run at idle priority.
		if err := n.confine(cmd.Process.Pid); err != nil {
			n.log.Warn("the resolver can't have its cgroup, so look-ups fail", "cause", err)
			_ = cmd.Process.Kill()
		}
		_ = cmd.Wait() // The agent starts another.
	}()
	return nil
}

// This is in init so that every program that can be an agent, a test included, can be its resolver.
func init() {
	if len(os.Args) == 4 && os.Args[0] == ResolverName {
		if runResolver(owner(numberOr(os.Args[1], 0)), numberOr(os.Args[2], 0), numberOr(os.Args[3], 0)) != nil {
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// runResolver serves until its agent and that one's containers are all gone. It has no more rights than they do.
func runResolver(o owner, uid, gid int) error {
	_ = os.WriteFile("/proc/self/comm", []byte(ResolverName), 0)
	// Its memory is batch's. At any lower score, the kernel would prefer a service that fills the node.
	if err := errors.Join(os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0), syscall.Setgroups(nil), syscall.Setgid(gid), syscall.Setuid(uid)); err != nil {
		return err
	}
	const firstSocket = 3
	r := &resolver{asking: map[netip.Addr]int{}}
	for i := range maxNameservers {
		fd := firstSocket + 2*i
		datagrams, noUDP := net.FilePacketConn(os.NewFile(uintptr(fd), "udp"))
		listener, noTCP := net.FileListener(os.NewFile(uintptr(fd+1), "tcp"))
		if err := errors.Join(noUDP, noTCP); err != nil {
			return err
		}
		go r.serveDatagrams(datagrams.(*net.UDPConn), i)
		go r.serveStreams(listener, i)
	}
	_ = os.Stdout.Close()
	_, _ = io.Copy(io.Discard, os.Stdin)
	for o.hasLinks() {
		time.Sleep(upkeepEvery)
	}
	return nil
}

type resolver struct {
	mu     sync.Mutex
	asking map[netip.Addr]int
	total  int
}

// pass calls talk with a connection to a nameserver, and then done, unless the caller has too many under way.
func (r *resolver) pass(caller netip.Addr, protocol string, i int, talk func(server net.Conn), done func()) {
	if !r.count(caller, 1) {
		done()
		return
	}
	go func() {
		defer done()
		defer r.count(caller, -1)
		servers, _ := readResolvConf()
		if server, err := net.DialTimeout(protocol, nameserver(servers, i).String(), lookUpWithin); err == nil {
			defer server.Close()
			_ = server.SetDeadline(time.Now().Add(lookUpWithin))
			talk(server)
		}
	}()
}

func (r *resolver) count(caller netip.Addr, more int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.total+more > mostLookUps || r.asking[caller]+more > mostLookUpsEach {
		return false
	}
	r.total += more
	if r.asking[caller] += more; r.asking[caller] == 0 {
		delete(r.asking, caller)
	}
	return true
}

// serveDatagrams drops what fails, and the caller asks again.
func (r *resolver) serveDatagrams(callers *net.UDPConn, i int) {
	const longest = 4096 // By RFC 6891.
	for {
		message := make([]byte, longest)
		n, caller, err := callers.ReadFromUDPAddrPort(message)
		if err != nil {
			continue
		}
		r.pass(caller.Addr(), "udp", i, func(server net.Conn) {
			_, _ = server.Write(message[:n])
			if n, err := server.Read(message); err == nil {
				_, _ = callers.WriteToUDPAddrPort(message[:n], caller)
			}
		}, func() {})
	}
}

func (r *resolver) serveStreams(callers net.Listener, i int) {
	for {
		caller, err := callers.Accept()
		if err != nil {
			time.Sleep(upkeepEvery) // It is out of files.
			continue
		}
		r.pass(caller.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), "tcp", i, func(server net.Conn) {
			_ = caller.SetDeadline(time.Now().Add(lookUpWithin))
			go func() {
				_, _ = io.Copy(server, caller)
				_ = server.(*net.TCPConn).CloseWrite()
			}()
			_, _ = io.Copy(caller, server)
		}, func() { _ = caller.Close() })
	}
}
