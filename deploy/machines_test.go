//go:build linux

package deploy

import (
	"bufio"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/network"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
)

const nodeMemory = 2 * grant.GiB

func TestMain(m *testing.M) { linuxtest.Main(m, map[string]func([]string) int{"hash": hashTask}) }

// site is the manual's machines. Each is a folder here, with ports of its own on loopback, and a node is also a
// cgroup beneath the test's. The programs in testdata/bin stand in for ssh, scp, apt-get and systemctl.
type site struct {
	t         *testing.T
	dir       string
	addresses map[string]string // From the manual's, such as server1:7400.
	ports     map[int]int
	nodes     map[string]*linuxtest.Node

	input  io.Writer // The reader's shell.
	output *bufio.Reader
	unread map[string]string // The sections of the manual that have commands, until they have been followed.
}

func newSite(t *testing.T, pages ...string) *site {
	for _, tool := range []string{"dpkg", "setpriv", "systemd-sysusers", "systemd-tmpfiles", "userdel", "git"} {
		need(t, tool)
	}
	dir := must(os.MkdirTemp("", "sublet-site")) //nolint:usetesting // The servers' users could not enter t.TempDir.
	s := &site{t: t, dir: dir, addresses: map[string]string{}, ports: map[int]int{}, unread: map[string]string{}}
	check(os.Chmod(s.dir, 0o755))
	t.Cleanup(func() { check(os.RemoveAll(s.dir)) })
	s.nodes = map[string]*linuxtest.Node{"node1": linuxtest.NewNode(t, 2), "node2": linuxtest.NewNode(t, 2)}
	for name, n := range s.nodes {
		s.addNode(name, n)
	}
	for _, name := range []string{"server1", "server2", "server3", "server4"} {
		s.addServer(name)
	}
	for _, page := range pages {
		for section := range strings.SplitSeq(read("../docs/"+page), "\n## ") {
			title, _, _ := strings.Cut(section, "\n")
			for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
				s.unread[page+": "+title] += block[1]
			}
		}
	}
	s.startShell()
	return s
}

func (s *site) path(parts ...string) string { return filepath.Join(s.dir, filepath.Join(parts...)) }

func (s *site) write(text string, path ...string) {
	check(os.MkdirAll(filepath.Dir(s.path(path...)), 0o755))
	check(os.WriteFile(s.path(path...), []byte(text), 0o644))
}

// address gives a machine's port a place on loopback. Only the host tells two machines apart, so that the manual can
// edit one's name into another's.
func (s *site) address(machine string, port int) string {
	if s.ports[port] == 0 {
		s.ports[port] = must(reserve.Ports(1))
	}
	key := fmt.Sprint(machine, ":", port)
	s.addresses[key] = net.JoinHostPort(s.host(machine), strconv.Itoa(s.ports[port]))
	return s.addresses[key]
}

func (s *site) host(machine string) string {
	kind := map[bool]int{true: 10, false: 20}[strings.HasPrefix(machine, "server")]
	return fmt.Sprintf("127.%d.%d.%d", 1+os.Getpid()/256%250, os.Getpid()%256, kind+int(machine[len(machine)-1]-'0'))
}

func (s *site) addMachine(name, env string) {
	for path, text := range map[string]string{
		"machine.env": env, "etc/passwd": "root:x:0:0::/root:/bin/sh\n", "etc/group": "root:x:0:\n", "var/lib/dpkg/status": "",
		"root/.profile": "", "run/systemd/system/.keep": "", "units/.keep": "", "var/lib/dpkg/updates/.keep": "",
	} {
		s.write(text, name, path)
	}
	check(os.Remove(s.path(name, "var/lib/dpkg/updates/.keep")))
}

func (s *site) addServer(name string) {
	data := s.path(name, "var/lib/sublet")
	// Removing the package looks for batch on a server too, which must not be this machine's.
	s.addMachine(name, fmt.Sprintf("SUBLET_CA_DIR=%s/authority SUBLET_RUN_DIR=%s SUBLET_CGROUP_NAME=%s", data, s.path(name, "run/sublet"), filepath.Base(s.dir)))
	ports := func(listen, metrics int) string {
		return fmt.Sprintf("SUBLET_LISTEN=%s SUBLET_METRICS=%s ", s.address(name, listen), s.address(name, metrics))
	}
	s.write(ports(7400, 7409)+"SUBLET_LEDGER_LISTEN="+s.address(name, 7401)+" SUBLET_DATA="+data+"/ledger", name, "units/sublet-broker.env")
	s.write(ports(7410, 7419)+"SUBLET_DATA="+data+"/scheduler", name, "units/sublet-scheduler.env")
	s.write(ports(7402, 7408)+"SUBLET_ASK_EVERY=1s", name, "units/sublet-authority.env")
}

func (s *site) addNode(name string, n *linuxtest.Node) {
	n.Scope.Memory = nodeMemory
	s.addMachine(name, strings.Join([]string{
		"SUBLET_CGROUP_PARENT=" + n.Path, "SUBLET_CGROUP_NAME=" + n.Scope.Name, "SUBLET_CPUS=" + n.Scope.CPUs,
		fmt.Sprint("SUBLET_MEMORY=", int64(nodeMemory)), "SUBLET_METRICS=" + s.address(name, 7429), "SUBLET_DISK_RESERVE=0",
		"SUBLET_STATE_DIR=" + s.path(name, "var/lib/sublet/agent"), "SUBLET_RUN_DIR=" + n.RunDir,
		"SUBLET_SERVICES='cgroup=web cpu=0.1 memory=64Mi'", "SUBLET_SHARED=" + linuxtest.Program(""),
	}, "\n"))
}

func (s *site) startShell() {
	home := s.path("admin")
	check(os.Mkdir(home, 0o700))
	shell := exec.Command("bash", "-e", "-o", "pipefail")
	shell.Dir, shell.SysProcAttr = "..", &syscall.SysProcAttr{Setpgid: true}
	goEnv := string(must(exec.Command("go", "env", "GOCACHE", "GOMODCACHE", "GOENV", "CGO_ENABLED").Output()))
	settings := strings.Split(goEnv, "\n")
	shell.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "SUBLET_") }),
		"GOCACHE="+settings[0], "GOMODCACHE="+settings[1], "GOENV="+settings[2], "CGO_ENABLED="+settings[3], "GOFLAGS=-buildvcs=false",
		"HOME="+home, "GOPATH="+home+"/go", "GOBIN=", "MACHINES="+s.dir,
		"PATH="+must(filepath.Abs("testdata/bin"))+":"+home+"/go/bin:"+os.Getenv("PATH"))
	s.input, s.output = must(shell.StdinPipe()), bufio.NewReader(must(shell.StdoutPipe()))
	shell.Stderr = shell.Stdout
	check(shell.Start())
	kill := func() { _ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) } // The units are in its group too.
	watchdog := time.AfterFunc(9*time.Minute, kill)
	s.t.Cleanup(func() {
		watchdog.Stop()
		s.close()
		kill()
		_ = shell.Wait()
	})
}

// sh types commands into the reader's shell, and returns what they print. It fails the test if one of them fails.
func (s *site) sh(commands string) string {
	s.t.Helper()
	const done = "-- done --\n"
	for manual, here := range s.addresses {
		commands = strings.ReplaceAll(commands, manual, here)
	}
	commands = strings.ReplaceAll(commands, "s/server3/server4/g", fmt.Sprintf("'s/server3/server4/g; s/%s:/%s:/g'", s.host("server3"), s.host("server4")))
	fmt.Fprintf(s.input, "{\n%s\n} </dev/null\nprintf -- '%s'\n", commands, done)
	var out strings.Builder
	for {
		line, err := s.output.ReadString('\n')
		if out.WriteString(line); err != nil {
			s.t.Fatalf("these commands failed:\n%s\n%s", commands, &out)
		}
		if text, ended := strings.CutSuffix(out.String(), done); ended {
			return text
		}
	}
}

// follow runs the commands of a section of the manual, and checks that they print each pattern.
func (s *site) follow(section string, patterns ...string) {
	s.t.Helper()
	commands, ok := s.unread[section]
	if !ok {
		s.t.Fatalf("the manual has no commands in %q", section)
	}
	delete(s.unread, section)
	began := time.Now()
	out := s.sh(commands)
	if testing.Verbose() { // Otherwise it would bury a later failure.
		s.t.Logf("%s (%v)\n%s", section, time.Since(began).Round(100*time.Millisecond), out)
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + pattern).MatchString(out) {
			s.t.Fatalf("%s: nothing matches %q in:\n%s", section, pattern, out)
		}
	}
}

// processes returns Sublet's programs that run from the machines' folders, by PID, but for those with some arguments.
func (s *site) processes(without ...string) map[int]string {
	found := map[int]string{}
	for _, entry := range must(os.ReadDir("/proc")) {
		pid, _ := strconv.Atoi(entry.Name())
		program, _ := os.Readlink(filepath.Join("/proc", entry.Name(), "exe"))
		line, _ := os.ReadFile(filepath.Join("/proc", entry.Name(), "cmdline"))
		launcher := len(line) == 0 || slices.ContainsFunc(strings.Split(string(line), "\x00"), func(arg string) bool {
			return arg == sandbox.LaunchArg || arg == collapse.Arg || arg == "spawn" || arg == network.ResolverName || slices.Contains(without, arg)
		})
		if pid > 0 && !launcher && strings.HasPrefix(program, s.dir) && strings.Contains(program, "/usr/bin/sublet") {
			found[pid] = program
		}
	}
	return found
}

// servers leaves out the helpers that come and go with a node's containers.
func (s *site) servers(without ...string) map[int]string {
	return s.processes(append(without, scratch.DiskWatchdogArg, "sublet-decoy")...)
}

// leftovers returns what has Sublet's name on any machine.
func (s *site) leftovers() (found []string) {
	check(filepath.WalkDir(s.dir, func(path string, entry fs.DirEntry, err error) error {
		switch name := strings.TrimPrefix(path, s.dir); {
		case err != nil:
			return err
		case entry.Name() == "units":
			return fs.SkipDir
		case strings.Contains(name, "sublet"), (entry.Name() == "passwd" || entry.Name() == "group") && strings.Contains(read(path), "sublet"):
			found = append(found, name)
		}
		return nil
	}))
	return found
}

// page returns one that a machine serves on a metrics port, or "" unless its status is 200.
func (s *site) page(machine string, port int, path string) string {
	reply, err := http.Get("http://" + s.address(machine, port) + path)
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	if body, err := io.ReadAll(reply.Body); err == nil && reply.StatusCode == http.StatusOK {
		return string(body)
	}
	return ""
}

func (s *site) close() {
	for pid, program := range s.processes() {
		s.t.Log("still running:", pid, program)
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	if s.t.Failed() {
		for _, log := range must(filepath.Glob(s.path("*/units/*.log"))) {
			text := read(log)
			s.t.Logf("%s\n%s", log, text[max(0, len(text)-4000):])
		}
	}
}
