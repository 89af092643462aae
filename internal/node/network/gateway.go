//go:build linux

package network

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/proc"
)

// GatewayName is the name under which an agent runs its own program as the gateway.
const GatewayName = "sublet-gateway"

const (
	// lastPackets is how long the datagrams of a container that has exited are still passed on.
	lastPackets = time.Second
	// lastPatience is how long its destinations may acknowledge nothing before the rest of what it sent is given up. Linux
	// gives up sooner on a socket that is closed, so nothing is dropped here that would have arrived without a gateway.
	lastPatience = 6 * time.Minute
	// hungAfter is how long a gateway may then show no sign of life.
	hungAfter = time.Minute
	// handedFiles are a container's tun device, its first process, the file of whenClosed, and its report. Those of its ports follow.
	handedFiles = 4
	// A gateway whose last argument is withHub inherits the hub's namespace and its packet socket.
	withHub, hubFD, synsFD = "veth", 3, 4
)

// handover is what an agent says of a container, beside its files.
type handover struct {
	reach
	Veth  int // The index of the hub's end of its pair, or noLink.
	Ports []netip.AddrPort
}

// longestHandover is more bytes than one takes as JSON.
const longestHandover = 1024

// This is in init so that every program that can be an agent, a test included, can be its gateway.
func init() {
	if len(os.Args) >= 3 && os.Args[0] == GatewayName {
		if runGateway(os.Args[1], os.Args[2], os.Args[len(os.Args)-1] == withHub) != nil {
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// runGateway serves the containers that its agent sends on standard input, until the agent and they are all gone.
// It parses their packets, so it has no more rights than they do.
func runGateway(user, group string, hasHub bool) error {
	uid, badUser := strconv.Atoi(user)
	gid, badGroup := strconv.Atoi(group)
	conn, err := net.FileConn(os.Stdin)
	if err := cmp.Or(badUser, badGroup, err); err != nil {
		return err
	}
	_ = os.WriteFile("/proc/self/comm", []byte(GatewayName), 0)
	debug.SetMemoryLimit(int64(gatewayMemory) / 2)
	var hub *hubSide
	if hasHub {
		hub, err = enterHub(hubFD, synsFD)
		if err := errors.Join(err, makePipes()); err != nil {
			return err
		}
	}
	// Its memory is batch's. At any lower score, the kernel would prefer a service that fills the node.
	if err := errors.Join(os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0),
		syscall.Setgroups(nil), syscall.Setgid(gid), syscall.Setuid(uid)); err != nil {
		return err
	}
	if _, err := conn.Write([]byte{0}); err != nil {
		return err
	}
	var containers sync.WaitGroup
	defer containers.Wait()
	memory := newGauge()
	go memory.run(context.Background())
	for shared := newBudget(); ; {
		files, said, err := receive(conn.(*net.UnixConn))
		if err != nil {
			return nil // The agent has gone.
		}
		if len(files) >= handedFiles {
			containers.Go(func() {
				r := &relay{tun: files[0], hub: hub, veth: said.Veth, dialer: newDialer(said.reach, shared)}
				r.flows.report, r.flows.tallies = report{files[3]}, said.Veth != noLink
				defer memory.watch(r)()
				if r.serve(proc.FromPidfd(files[1]), portsOf(files[handedFiles:], said.Ports)) {
					freeMemorySoon()
				}
				_, _ = files[2].Close(), files[3].Close()
			})
			continue
		}
		for _, f := range files {
			_ = f.Close()
		}
	}
}

// receive returns the files of one message. They are fewer than were sent if this process has too many open.
func receive(conn *net.UnixConn) (files []*os.File, said handover, err error) {
	message, control := make([]byte, longestHandover), make([]byte, unix.CmsgSpace((handedFiles+filesOfPort*container.MaxPorts)*4))
	n, used, _, _, err := conn.ReadMsgUnix(message, control)
	if n == 0 || err != nil {
		return nil, said, cmp.Or(err, io.EOF)
	}
	messages, _ := unix.ParseSocketControlMessage(control[:used])
	for _, m := range messages {
		fds, _ := unix.ParseUnixRights(&m)
		for _, fd := range fds {
			files = append(files, os.NewFile(uintptr(fd), "received"))
		}
	}
	err = json.Unmarshal(message[:n], &said)
	return files, said, err
}

// serve passes on one container's traffic until it has ended. Most never send any, and then cost only two goroutines.
func (r *relay) serve(waiter *proc.Process, published ports) (sentAny bool) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	alive, exited := context.WithCancel(ctx)
	r.ctx, r.alive = ctx, alive
	r.addEntrances(published)
	if r.veth != noLink {
		r.hub.relays.Store(r.veth, r)
		defer r.hub.relays.CompareAndDelete(r.veth, r)
	}
	var reading sync.WaitGroup
	reading.Go(r.run)
	for _, e := range r.entrances {
		go r.attend(e)
	}
	waiter.Wait()
	waiter.Close()
	exited()
	r.flows.await(lastPatience)
	cancel()
	_ = r.tun.Close()
	reading.Wait()
	return r.stack != nil || r.flows.everOpened()
}

var freeing atomic.Bool

// freeMemorySoon gives back what the connections of ended containers held, which Go would keep for minutes.
func freeMemorySoon() {
	if freeing.CompareAndSwap(false, true) {
		time.AfterFunc(lastPackets/2, func() {
			freeing.Store(false)
			runtime.GC() // A pool keeps its buffers through one collection.
			debug.FreeOSMemory()
		})
	}
}
