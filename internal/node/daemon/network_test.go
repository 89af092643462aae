//go:build linux

package daemon

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// The addresses of a world that each test makes for itself. Nothing in it has a way to the real one.
const (
	nodeV4, nodeSecond, farV4, farLinkLocal = "198.51.100.1", "203.0.113.9", "198.51.100.2", "169.254.7.7"
	nodeV6, farV6                           = "2001:db8::1", "2001:db8::2"
)

// A visitor that hoards connections makes so many, and says how far it is: an emulated machine needs minutes for them all.
const hoarded, hoardStep = 1000, 100

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// world is a node's network namespace, which the whole process is in, and another machine's.
type world struct {
	files string // Outside /tmp, so a bare command can be shown it.
	far   *os.File
}

// inOwnWorld runs the test again in new network and mount namespaces, and returns a world only there.
func inOwnWorld(t *testing.T) *world {
	const outside = "SUBLET_TEST_OUTER_NETWORK"
	if ours := sure(os.Readlink("/proc/thread-self/ns/net")); !strings.HasPrefix(os.Getenv(outside), "net:") || os.Getenv(outside) == ours {
		t.Parallel()
		linuxtest.NewNode(t, 1) // It skips the test if it must.
		cmd := exec.Command(linuxtest.Program("test"), "-test.v", "-test.run=^"+t.Name()+"$", fmt.Sprint("-speed-runs=", *speedRuns))
		cmd.Env = append(os.Environ(), outside+"="+ours)
		cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNET | unix.CLONE_NEWNS}
		out, err := cmd.CombinedOutput()
		if t.Logf("%s", out); err != nil || !bytes.Contains(out, []byte("--- PASS")) {
			t.Errorf("that failed: %v", err)
		}
		return nil
	}
	w, home := &world{files: "/mnt"}, sure(os.Open("/proc/thread-self/ns/net"))
	defer home.Close()
	w.onThread(func() {
		sure(0, unix.Unshare(unix.CLONE_NEWNET))
		w.far = sure(os.Open("/proc/thread-self/ns/net"))
		w.sh(`ip link add far type veth peer name uplink; ip link set uplink netns /proc/%d/fd/%d; ip link set lo up; ip link set far up
			ip addr add %s/24 dev far; ip addr add %s/16 dev far; ip addr add %s/64 dev far nodad`, os.Getpid(), home.Fd(), farV4, farLinkLocal, farV6)
	})
	resolv := filepath.Join(t.TempDir(), "resolv.conf")
	w.sh(`ip link set lo up; ip link set uplink up; ip addr add %s/24 dev uplink; ip addr add %s/64 dev uplink nodad
		ip route add default via %s; echo 'nameserver 127.0.0.53' >%s; chmod 644 %[4]s; mount -o bind %[4]s /etc/resolv.conf
		mount -t tmpfs -o mode=755 files %s`, nodeV4, nodeV6, farV4, resolv, w.files)
	return w
}

func (w *world) sh(format string, args ...any) {
	const ip = `ip() { /sbin/ip "$@"; }; ` // Not the one that is built into BusyBox's shell.
	if out, err := exec.Command("/bin/sh", "-ec", ip+fmt.Sprintf(format, args...)).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
}

// onThread runs f on a thread that is then put back in the node's namespace.
func (w *world) onThread(f func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home := sure(os.Open("/proc/thread-self/ns/net"))
	defer home.Close()
	f()
	sure(0, unix.Setns(int(home.Fd()), unix.CLONE_NEWNET))
}

func (w *world) onFarMachine(f func()) {
	w.onThread(func() {
		sure(0, unix.Setns(int(w.far.Fd()), unix.CLONE_NEWNET))
		f()
	})
}

func serveEach(l net.Listener, serve func(net.Conn)) {
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				defer conn.Close()
				serve(conn)
			}()
		}
	}()
}

func serveEcho(network, address string) {
	serveEach(sure(net.Listen(network, address)), func(conn net.Conn) { _, _ = io.Copy(conn, conn) })
	if network == "unix" {
		_ = os.Chmod(address, 0o777) // An abstract one has no mode.
	}
}

func serveDatagrams(address string, answer func([]byte) []byte) {
	conn := sure(net.ListenPacket("udp", address))
	go func() {
		for b := make([]byte, 1500); ; {
			n, from, _ := conn.ReadFrom(b)
			_, _ = conn.WriteTo(answer(b[:n]), from)
		}
	}()
}

// answerDNS says that every name is the far machine's.
func answerDNS(query []byte) []byte {
	var m dnsmessage.Message
	sure(0, m.Unpack(query))
	if m.Response, m.RecursionAvailable, m.Additionals = true, true, nil; m.Questions[0].Type == dnsmessage.TypeA {
		m.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET},
			Body:   &dnsmessage.AResource{A: [4]byte(net.ParseIP(farV4).To4())},
		}}
	}
	return sure(m.Pack())
}

// visitorMain is a container's command. It does steps of the form VERB,NETWORK,ADDRESS, and exits 1 at the first that fails.
func visitorMain(steps []string) int {
	var conn net.Conn
	echo := func() error {
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
		_, _ = conn.Write([]byte("hello\n"))
		_, err := bufio.NewReader(conn).ReadString('\n')
		return err
	}
	for _, step := range steps {
		words := append(strings.Split(step, ","), "", "")
		var err error
		switch verb, network, address := words[0], words[1], words[2]; verb {
		case "reach", "miss", "upload", "abort", "cut":
			conn, err = (&net.Dialer{KeepAlive: -1}).Dial(network, address) // As in most programs, one that waits sends nothing.
			switch {
			case err == nil && verb == "upload": // And exit, without waiting for it to arrive.
				sure(0, conn.(*net.TCPConn).SetWriteBuffer(208<<10)) // For all of the tail that serveSlowly leaves.
				_, err = conn.Write(bytes.Repeat([]byte("0123456789"), 2<<20))
			case err == nil && verb == "abort": // Once the destination has taken nothing for a second.
				for err == nil {
					_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
					_, err = conn.Write(make([]byte, 1<<16))
				}
				err = cmp.Or(conn.(*net.TCPConn).SetLinger(0), conn.Close())
			case err == nil && verb == "cut":
				_, _ = conn.Write([]byte{0})
				if _, err = io.ReadAll(conn); err == nil {
					err = io.EOF
				} else {
					err = nil
				}
			case err == nil:
				err = echo()
			}
			if verb == "miss" {
				err = unless(err != nil, "it got through")
			}
		case "hoard": // It leaves a byte unread on each, so its exit resets them all.
			for i := 0; i < hoarded && err == nil; i++ {
				if i%hoardStep == 0 {
					fmt.Println("it has", i, "open")
				}
				if conn, err = net.Dial(network, address); err == nil {
					defer conn.Close()
					_, err = conn.Read(make([]byte, 1))
				}
			}
		case "knock": // It waits for no answer.
			if conn, _ = net.DialTimeout(network, address, time.Second); conn != nil {
				_, _ = conn.Write([]byte("hello\n"))
			}
		case "dial":
			conn, err = net.Dial(network, address)
		case "shut":
			_, err = net.DialTimeout(network, address, 20*time.Second)
			err = unless(errors.Is(err, unix.ECONNREFUSED), "it gave %v", err)
		case "refused", "impatient":
			err = useConnection(verb, conn)
		case "timeout":
			err = awaitTimeout(conn.(*net.TCPConn))
		case "again":
			err = echo()
		case "listen":
			_, err = net.Listen(network, strings.Replace(address, "HOST", sure(os.Hostname()), 1))
		case "unread":
			text, _ := os.ReadFile(network)
			err = unless(len(text) == 0, "it read %q", text)
		case "read":
			_, err = os.ReadFile(network)
		case "await":
			for fmt.Println("waiting for", filepath.Base(network)); unix.Access(network, unix.F_OK) != nil; {
				time.Sleep(10 * time.Millisecond)
			}
		default:
			err = talk(verb, network, address)
		}
		if err != nil {
			fmt.Println(step, err)
			return 1
		}
	}
	fmt.Println("done")
	return 0
}

func (c *cluster) visit(id container.ID, steps ...string) {
	c.t.Helper()
	c.start(id, &container.Spec{Command: append([]string{linuxtest.Program("visitor")}, steps...), Request: grant.Resources{CPU: 100, Memory: 2 * small}})
}

func TestBatchHasAWayOutAndNoWayIntoItsNode(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	same := func(b []byte) []byte { return b }
	uploaded := make(chan [sha256.Size]byte, 1)
	w.onFarMachine(func() {
		serveEcho("tcp", ":7000")
		serveDatagrams(farV4+":7000", same)
		serveEach(sure(net.Listen("tcp", ":7001")), func(conn net.Conn) {
			all, _ := io.ReadAll(conn)
			uploaded <- sha256.Sum256(all)
		})
		serveEach(sure(net.Listen("tcp", ":7002")), func(conn net.Conn) {
			_, _ = conn.Read(make([]byte, 1))
			_, _ = conn.Write([]byte("half"))
			_ = conn.(*net.TCPConn).SetLinger(0)
		})
	})
	serveEcho("tcp", ":7000")
	serveDatagrams(nodeV4+":7000", same)
	serveDatagrams("127.0.0.53:53", answerDNS)
	serveEcho("unix", "@service")
	w.sh("cd %s; mkdir plain; mount -t ramfs -o mode=755 plain plain; echo text >plain/file", w.files) // It can't be idmapped.
	serveEcho("unix", w.files+"/plain/socket")
	reachable := []string{
		"tcp,127.0.0.1:7000", "tcp,[::1]:7000", "tcp," + nodeV4 + ":7000", "tcp,[" + nodeV6 + "]:7000", "udp," + nodeV4 + ":7000",
		"tcp," + nodeSecond + ":7000", "tcp," + farLinkLocal + ":7000", "unix,@service",
	}
	sockets := []string{"miss,unix," + w.files + "/socket", "miss,unix," + w.files + "/plain/socket", "read," + w.files + "/plain/file"}

	c := newCluster(t, 2, "--visible", w.files)
	c.launch()
	steps := []string{"listen,tcp,:7000", "listen,tcp,HOST:7005", "await," + c.File("later")}
	c.visit("neighbour", steps...)
	steps[0] = "listen,tcp,:7003"
	for _, to := range reachable {
		steps = append(steps, "miss,"+to)
	}
	steps = append(steps, "reach,tcp,"+farV4+":7000", "reach,udp,"+farV4+":7000", "reach,tcp,["+farV6+"]:7000", "reach,tcp,far.test:7000",
		"miss,tcp,"+farV4+":7009", "cut,tcp,"+farV4+":7002", "upload,tcp,"+farV4+":7001")
	c.visit("stranger", append(sockets[:3:3], append(steps, sockets...)...)...)
	c.hear("stranger", "waiting")
	sure(net.Listen("tcp", ":7003")) // A service can still have the port.
	w.sh("ip addr add %s/32 dev lo", nodeSecond)
	serveEcho("unix", w.files+"/socket")
	c.Signal("later")
	c.hear("neighbour", "done")
	c.hear("stranger", "done")
	if <-uploaded != sha256.Sum256(bytes.Repeat([]byte("0123456789"), 2<<20)) {
		t.Error("what it sent just before its exit did not all arrive")
	}

	c.stop(syscall.SIGTERM) // Sharing the node's network also shows that each of those listeners was there to be reached.
	c.command = append(c.command, "--network=host")
	c.launch()
	for _, to := range reachable {
		sockets = append(sockets, "reach,"+to)
	}
	c.visit("sharer", sockets...)
	c.hear("sharer", "done")
}

func TestConnectionsAndLookUpsOutliveTheirAgent(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	var visits *atomic.Int32
	w.onFarMachine(func() {
		serveEcho("tcp", ":7000")
		visits = countVisits(":7100")
	})
	serveDatagrams("127.0.0.53:53", answerDNS)
	c, reach := newCluster(t, 2), "reach,tcp,far.test:7000"
	c.launch()
	// A knock would give its look-up a second, in which the keeper leaves it 10 ms of CPU, and would say nothing if that ran out.
	c.visit("patient", reach, "await,"+c.File("no-agent"), "again", reach, "burst,1,far.test:7100", reach, "await,"+c.File("new-agent"), "again",
		"await,"+c.File("new-resolver"), reach)
	c.hear("patient", "no-agent")
	c.stop(syscall.SIGKILL)
	c.Signal("no-agent")
	linuxtest.Eventually(t, "it has looked up a name with no agent", func() bool { return visits.Load() > 0 })
	c.launch()
	c.Signal("new-agent")
	c.hear("patient", "new-resolver")
	resolvers := sure(c.Scope.NetworkGroup().Processes())
	if len(resolvers) != 1 {
		t.Fatalf("the resolvers are %v", resolvers)
	}
	c.signal(resolvers[0], syscall.SIGKILL)
	linuxtest.Eventually(t, "there is another", func() bool {
		return slices.ContainsFunc(sure(c.Scope.NetworkGroup().Processes()), func(pid int) bool { return pid != resolvers[0] })
	})
	c.Signal("new-resolver")
	c.awaitSuccess("patient")
}

func TestATaskAsksTheNodesNameserverWhereverThatIs(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	servers := []string{farV4, farLinkLocal, farV6}
	w.sh("ip route add %s dev uplink; printf 'nameserver %%s\\n' %s >/etc/resolv.conf", farLinkLocal, strings.Join(servers, " "))
	w.onFarMachine(func() {
		serveEcho("tcp", ":53")
		for _, server := range servers {
			serveDatagrams(net.JoinHostPort(server, "53"), func(b []byte) []byte { return b })
		}
	})
	c, steps := newCluster(t, 2), []string{"shut,tcp," + farLinkLocal + ":53"}
	for _, standIn := range []string{"192.0.0.4:53", "192.0.0.5:53", "192.0.0.6:53"} {
		steps = append(steps, "reach,udp,"+standIn, "reach,tcp,"+standIn)
	}
	c.launch()
	c.finishes("asker", steps...)
}

func TestABareCommandCannotReadTheKubeconfigOrItsKeyEvenOnceTheyAreReplaced(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	const kubeconfig = `{"apiVersion":"v1","kind":"Config","current-context":"c","contexts":[{"name":"c","context":{"cluster":"c","user":"u"}}],
		"clusters":[{"name":"c","cluster":{"server":"https://127.0.0.1:1"}}],"users":[{"name":"u","user":{"tokenFile":"token"}}]}`
	write := func() {
		for name, text := range map[string]string{"config": kubeconfig, "token": "secret", "public": "text"} {
			path := filepath.Join(w.files, name)
			sure(0, cmp.Or(os.WriteFile(path+".new", []byte(text), 0o644), os.Rename(path+".new", path)))
		}
	}
	write()
	c := newCluster(t, 1, "--visible", w.files, "--kubeconfig", w.files+"/config")
	c.launch()
	looks := []string{"unread," + w.files + "/config", "unread," + w.files + "/token", "read," + w.files + "/public"}
	c.visit("curious", append(append(looks, "await,"+c.File("replaced")), looks...)...)
	c.hear("curious", "waiting")
	write()
	c.Signal("replaced")
	c.hear("curious", "done")
}
