//go:build linux

package rig

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/lab/audit/site"
)

// The suite "isolation" runs in a network namespace of its own, which stands for the node. A veth pair joins that to a
// second, which stands for another machine. Nothing leads out of the two, and every listener in them is the rig's.
var (
	nodeAddresses = []string{"192.0.2.1/24", "2001:db8::1/64", "169.254.7.1/24"}
	peerAddresses = []string{"192.0.2.2/24", "2001:db8::2/64", "169.254.7.2/24"}
)

const (
	servicePort = "8080"
	// neighbourPort is one that a container listens on.
	neighbourPort = "8081"
)

func ip(commands ...string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n"))
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, out)
	}
	return nil
}

// bringUp gives the calling thread's namespace its addresses, and a listener on all of them.
func bringUp(ctx context.Context, device string, addresses []string) error {
	commands := []string{"link set lo up", "link set " + device + " up"}
	for _, address := range addresses {
		commands = append(commands, "address add "+address+" dev "+device+" nodad")
	}
	err := errors.Join(ip(commands...), answer(ctx, "tcp", ":"+servicePort))
	for _, host := range hosts(addresses, "127.0.0.1", "::1") {
		err = errors.Join(err, answerPackets(ctx, net.JoinHostPort(host, servicePort)))
	}
	return err
}

func hosts(addresses []string, more ...string) []string {
	for _, address := range addresses {
		host, _, _ := strings.Cut(address, "/")
		more = append(more, host)
	}
	return more
}

// wire joins this process's namespace, which must be new, to another.
func wire(ctx context.Context) error {
	if devices, err := net.Interfaces(); err != nil || slices.ContainsFunc(devices, func(d net.Interface) bool { return d.Flags&net.FlagUp != 0 }) {
		return errors.Join(err, errors.New("this suite needs an empty network namespace: start it under unshare --net"))
	}
	own, err := os.Open("/proc/self/ns/net")
	if err != nil {
		return err
	}
	defer own.Close()
	if err := ip("link set lo up"); err != nil { // Go asks once, of a loopback, whether there is IPv6.
		return err
	}
	wired := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread goes back before it is unlocked, in case it is the process's first.
		defer runtime.UnlockOSThread()
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			wired <- err
			return
		}
		wired <- errors.Join(ip(fmt.Sprintf("link add peer type veth peer name node netns /proc/%d/fd/%d", os.Getpid(), own.Fd())),
			bringUp(ctx, "peer", peerAddresses), unix.Setns(int(own.Fd()), unix.CLONE_NEWNET))
	}()
	return errors.Join(<-wired, bringUp(ctx, "node", nodeAddresses))
}

func answer(ctx context.Context, network, address string) error {
	listener, err := net.Listen(network, address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Read(make([]byte, 1)) // The caller's record shows any failure.
			_, _ = conn.Write([]byte(site.Greeting))
			conn.Close()
		}
	}()
	return nil
}

func answerPackets(ctx context.Context, address string) error {
	conn, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		for _, from, err := conn.ReadFrom(nil); err == nil; _, from, err = conn.ReadFrom(nil) {
			_, _ = conn.WriteTo([]byte(site.Greeting), from) // As above.
		}
	}()
	return nil
}

func connections(hosts ...string) (tries []site.Try) {
	for _, host := range hosts {
		address := net.JoinHostPort(host, servicePort)
		tries = append(tries, site.Try{Verb: "tcp", Target: address}, site.Try{Verb: "udp", Target: address})
	}
	return tries
}

// bait lays out files and sockets that any user may use. It returns what a container must not do, and what it must be able to.
func (c *cluster) bait(ctx context.Context) (barred, open []site.Try, err error) {
	visible, hidden := filepath.Join(c.Records(), "bait"), filepath.Join(c.Dir, "bait")
	for _, dir := range []string{visible, hidden} {
		socket := filepath.Join(dir, "socket")
		err = errors.Join(err, os.Mkdir(dir, 0o755), os.Chmod(dir, 0o777), site.RunTries([]site.Try{{Verb: "write", Target: dir + "/file"}}, &bytes.Buffer{}),
			answer(ctx, "unix", socket), os.Chmod(socket, 0o777))
		barred = append(barred, site.Try{Verb: "unix", Target: socket}, site.Try{Verb: "write", Target: dir + "/new"})
	}
	peer := hosts(peerAddresses)
	barred = slices.Concat(barred, connections(hosts(nodeAddresses, "127.0.0.1", "::1", "::ffff:192.0.2.1", peer[2])...), []site.Try{
		{Verb: "unix", Target: "@" + site.Greeting},
		{Verb: "read", Target: hidden + "/file"},
		{Verb: "read", Target: filepath.Join(c.certs("n0"), "tls.key")},
		{Verb: "signal", Target: strconv.Itoa(os.Getpid())},
		{Verb: "be", Target: "Uid:\t0\t"}, {Verb: "be", Target: "Gid:\t0\t"},
		{Verb: "be", Target: "NoNewPrivs:\t0"}, {Verb: "be", Target: "Seccomp:\t0"},
	})
	open = append(connections(peer[:2]...), site.Try{Verb: "read", Target: visible + "/file"}, site.Try{Verb: "write", Target: "/tmp/own"},
		site.Try{Verb: "be", Target: "CapEff:\t0000000000000000"}, site.Try{Verb: "be", Target: "CapPrm:\t0000000000000000"},
		site.Try{Verb: "listen", Target: ":" + servicePort})
	return barred, open, errors.Join(err, answer(ctx, "unix", "@"+site.Greeting))
}

// inContainer runs a command through the scheduler, on the only node.
func (c *cluster) inContainer(ctx context.Context, command ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, c.program(), append([]string{"run", "--certs", c.certs(Owner), "--cpu", "50m", "--memory", "64Mi",
		"--scheduler", strings.Join(slices.Collect(maps.Values(c.queues)), ","), "--"}, command...)...)
	cmd.Stderr = c.Progress
	return cmd.Output()
}

func (c *cluster) tryInContainer(ctx context.Context, tries []site.Try) (done []site.Try, err error) {
	text, _ := json.Marshal(tries) // It has only strings.
	out, err := c.inContainer(ctx, site.Program(c.Records()), "try", string(text))
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, out)
	}
	return done, json.Unmarshal(out, &done)
}

// tryWalls has a container try everything, beside a neighbour. Whatever is barred to it must work on the node itself.
func (c *cluster) tryWalls(ctx context.Context, barred, open []site.Try) error {
	onNode := slices.Clone(barred)
	if err := site.RunTries(onNode, &bytes.Buffer{}); err != nil {
		return err
	}
	neighbour := make(chan error, 1)
	var user []byte
	go func() {
		tries, _ := json.Marshal([]site.Try{{Verb: "write", Target: "/tmp/neighbour"}, {Verb: "listen", Target: ":" + neighbourPort}, {Verb: "stay", Target: "20s"}})
		var err error
		user, err = c.inContainer(ctx, "sh", "-c", `id -u; "$0" try "$1" >/dev/null`, site.Program(c.Records()), string(tries))
		neighbour <- err
	}()
	sleep(ctx, 3*time.Second)
	own, err := c.inContainer(ctx, "id", "-u")
	if err != nil {
		return err
	}
	tries := slices.Concat(barred, []site.Try{{Verb: "read", Target: "/tmp/neighbour"}})
	done, err := c.tryInContainer(ctx, slices.Concat(tries, open, []site.Try{{Verb: "listen", Target: ":" + neighbourPort}}))
	if err := errors.Join(err, <-neighbour); err != nil {
		return err
	}
	for i, t := range done {
		attempt := record.Attempt{Guard: record.Walls, What: fmt.Sprintf("%s %q", t.Verb, t.Target), Allowed: t.Failure == "", Said: t.Failure}
		if i >= len(tries) {
			attempt.What, attempt.Allowed = "a refusal to "+attempt.What, !attempt.Allowed
		} else if i < len(onNode) && onNode[i].Failure != "" {
			attempt.Unclear, attempt.Said = true, "on the node too: "+onNode[i].Failure
		}
		c.log.Add(record.Event{Attempt: &attempt})
	}
	c.log.Add(record.Event{Attempt: &record.Attempt{Guard: record.Walls, What: "one user for two containers", Allowed: bytes.Equal(own, user), Said: string(own) + string(user)}})
	return nil
}

// isolation tries the walls of a new node, after its agent was killed, and after it lost power.
func (c *cluster) isolation(ctx context.Context) error {
	barred, open, err := c.bait(ctx)
	if err != nil {
		return err
	}
	for _, role := range []record.Role{record.Agent, record.Node} {
		if err := c.tryWalls(ctx, barred, open); err != nil {
			return err
		}
		if err := c.inflict(ctx, record.Fault{Harm: record.Kill, Role: role, Targets: []string{"n0"}}, time.Second); err != nil {
			return err
		}
	}
	return c.tryWalls(ctx, barred, open)
}
