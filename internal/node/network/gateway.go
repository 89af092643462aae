//go:build linux

package network

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"runtime/debug"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/runner"
)

// GatewayName is the name under which an agent runs its own program as the gateway.
const GatewayName = "sublet-gateway"

// A container's kernel goes on sending what it wrote before it exited.
const (
	lastPackets     = time.Second
	lastConnections = time.Minute
)

// This is in init so that every program that can be an agent, a test included, can be its gateway.
func init() {
	if len(os.Args) == 3 && os.Args[0] == GatewayName {
		if runGateway(os.Args[1], os.Args[2]) != nil {
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// runGateway serves the containers that its agent sends on standard input, until the agent and they are all gone.
// It parses their packets, so it has no more rights than they do.
func runGateway(user, group string) error {
	uid, badUser := strconv.Atoi(user)
	gid, badGroup := strconv.Atoi(group)
	conn, err := net.FileConn(os.Stdin)
	if err := cmp.Or(badUser, badGroup, err); err != nil {
		return err
	}
	_ = os.WriteFile("/proc/self/comm", []byte(GatewayName), 0)
	debug.SetMemoryLimit(int64(gatewayMemory) / 2)
	// The kernel kills batch first, then this, then the services.
	if err := errors.Join(os.WriteFile("/proc/self/oom_score_adj", []byte("900"), 0),
		syscall.Setgroups(nil), syscall.Setgid(gid), syscall.Setuid(uid)); err != nil {
		return err
	}
	if _, err := conn.Write([]byte{0}); err != nil {
		return err
	}
	var containers sync.WaitGroup
	defer containers.Wait()
	for {
		files, err := receive(conn.(*net.UnixConn))
		if err != nil {
			return nil // The agent has gone.
		}
		if len(files) == 3 {
			containers.Go(func() {
				serve(files[0], runner.ProcessFrom(files[1]))
				_ = files[2].Close() // See closeLast.
			})
			continue
		}
		for _, f := range files {
			_ = f.Close()
		}
	}
}

// receive returns the files of one message. They are fewer than were sent if this process has too many open.
func receive(conn *net.UnixConn) (files []*os.File, err error) {
	control := make([]byte, unix.CmsgSpace(3*4))
	n, used, _, _, err := conn.ReadMsgUnix(make([]byte, 1), control)
	if n == 0 || err != nil {
		return nil, cmp.Or(err, io.EOF)
	}
	messages, _ := unix.ParseSocketControlMessage(control[:used])
	for _, m := range messages {
		fds, _ := unix.ParseUnixRights(&m)
		for _, fd := range fds {
			files = append(files, os.NewFile(uintptr(fd), "received"))
		}
	}
	return files, nil
}

// serve passes on one container's traffic until it has ended. Most never send any, and then cost only two goroutines.
func serve(tun *os.File, waiter *runner.Process) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	relay, read := &relay{ctx: ctx, tun: tun}, make(chan struct{})
	go func() {
		defer close(read)
		relay.run()
	}()
	waiter.Wait()
	waiter.Close()
	time.Sleep(lastPackets)
	for began := time.Now(); relay.connections.Load() > 0 && time.Since(began) < lastConnections; {
		time.Sleep(lastPackets / 10)
	}
	cancel()
	_ = tun.Close()
	<-read
}
