//go:build linux

// Package site is a node under audit: a real agent, held to some cores and memory of this machine, with a service and
// containers that keep their own records.
package site

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/internal/lab/audit/record"
)

// requestPercent is how much of a node's memory its service requests.
const requestPercent = 60

// Settings describe a node.
type Settings struct {
	Name, Certs, Brokers string
	Sublet               string // The program. The others lie beside it.
	Records              string // The same path on every node, because specs name it.
	State                string // The agent's disk.
	FirstCPU, Cores      int
	Memory               int64
	Seed                 uint64
	Calm                 time.Duration // The mean time between the service's surges.
	Suite                record.Suite  // It shapes the service's load. In a squeeze, the node also outweighs other programs on its cores.
	Health               string        // If there is one, the address of a page of the service's, which the agent probes.
	Flags                []string      // More for the agent.
}

// Node is one node. Its methods are for one goroutine.
type Node struct {
	Settings
	Agent   Process
	service Process
	group   group
	runDir  string
}

// Program returns where containers find the audit's program: in the only folder of ours that they can see.
func Program(records string) string { return filepath.Join(records, "program") }

// Furnish readies a folder of records for containers. It may be called again.
func Furnish(records string) error {
	log, err := record.Open(records, livesLog)
	if err != nil {
		return err
	}
	defer log.Close()
	self, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		return err
	}
	return errors.Join(log.Share(), renameio.WriteFile(Program(records), self, 0o755))
}

// New returns a node that is switched off. The same settings name the same cgroups.
func New(s Settings) (*Node, error) {
	name := fmt.Sprintf("%s%x.%s", groupPrefix, crc32.ChecksumIEEE([]byte(s.Records)), s.Name)
	g, err := ownGroup(name)
	if err != nil {
		return nil, err
	}
	n := &Node{Settings: s, group: g, runDir: filepath.Join("/dev/shm", name)}
	capacity := record.Size{CPU: int64(s.Cores) * 1000, Memory: s.Memory}
	line := record.Service{Node: s.Name, Capacity: capacity,
		Request: record.Size{CPU: capacity.CPU * 8 / 10, Memory: capacity.Memory * requestPercent / 100}}
	described, err := json.Marshal(line)
	if err != nil {
		return nil, err
	}
	n.service.Args = []string{Program(s.Records), "service", s.Records, string(described),
		strconv.FormatUint(s.Seed, 10), s.Calm.String(), "--suite", string(s.Suite), "--health=" + s.Health}
	n.service.Output = filepath.Join(s.Records, "service-"+s.Name+".log")
	n.service.OnDied = func() { n.mourn(line) }
	rule := fmt.Sprintf("cgroup=%s cpu=%g memory=%dMi", serviceGroup, float64(line.Request.CPU)/1000, line.Request.Memory>>20)
	if s.Health != "" {
		rule += " probe=http://" + s.Health + "/ target=40ms"
	}
	access := "--shared"
	if s.Suite == record.Isolation {
		access = "--visible" // With a shared folder, containers would have one user.
	}
	n.Agent.Args = []string{s.Sublet, "agent", "run", "--certs", s.Certs, "--brokers", s.Brokers, "--metrics=",
		"--cgroup-parent", name, "--cgroup-name", "batch", "--cpus", n.cpus(), "--memory", fmt.Sprintf("%dMi", s.Memory>>20),
		"--state-dir", s.State, "--run-dir", n.runDir, access, s.Records,
		"--services", rule}
	n.Agent.Args = append(n.Agent.Args, s.Flags...)
	if slices.Contains(s.Flags, "--containerd") { // For RelayLives. An older agent would refuse the flag.
		n.Agent.Env = []string{"SUBLET_NETWORK=host"}
	}
	if s.Suite != record.Isolation { // Only that has a network namespace of its own.
		n.Agent.Env = append(n.Agent.Env, "SUBLET_FORWARDING=false")
	}
	n.Agent.Output = filepath.Join(s.Records, "agent-"+s.Name+".log")
	n.Agent.Env = append(n.Agent.Env, "SUBLET_SCRATCH_DISK=512Mi") // Its containers write little, and the nodes share a disk.
	return n, nil
}

// Switch returns the command that turns the node's lending "on" or "off".
func (n *Node) Switch(state string) []string {
	return slices.Concat([]string{"agent", state}, n.Agent.Args[3:])
}

func (n *Node) cpus() string { return fmt.Sprintf("%d-%d", n.FirstCPU, n.FirstCPU+n.Cores-1) }

func (n *Node) mourn(line record.Service) {
	log, err := record.Open(n.Records, "service-"+n.Name)
	if err != nil {
		panic(err)
	}
	defer log.Close()
	line.Died = true
	log.Add(record.Event{Service: &line})
}

// NextGrowth returns when the service last said that it will want memory.
func (n *Node) NextGrowth() (record.Time, error) {
	log, err := record.Open(n.Records, "service-"+n.Name)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	lines, err := log.Replay()
	if len(lines) == 0 {
		return 0, err
	}
	return lines[len(lines)-1].Service.Grows, nil
}

// Boot starts the service and the agent.
func (n *Node) Boot() error {
	if err := n.group.create(n.cpus()); err != nil {
		return err
	}
	if n.Suite.Squeezes() {
		if err := n.group.outweigh(); err != nil {
			return err
		}
	}
	if err := n.service.Start(); err != nil {
		return err
	}
	if err := n.group.admit(n.service.PID()); err != nil {
		return err
	}
	log, err := record.Open(n.Records, "census-"+n.Name)
	if err != nil {
		return err
	}
	go n.takeCensus(log, n.service.Gone())
	if n.Suite == record.Surges {
		pages, err := newHugeBallast(n.Memory * requestPercent / 100)
		if err != nil {
			return err
		}
		go n.keepReady(pages, log.Clock, n.service.Gone())
	}
	return n.Agent.Start()
}

// keepReady holds pages outside the node, and frees them just as the service grows. A virtual machine gives its free pages
// back to its host, and the service would take those ten times as slowly.
func (n *Node) keepReady(pages *ballast, clock record.Clock, until <-chan struct{}) {
	defer pages.release()
	for wait := time.Duration(0); ; {
		select {
		case <-until:
			return
		case <-time.After(wait):
		}
		pages.fill(time.Now().Add(time.Second))
		grows, _ := n.NextGrowth() // The card that harms the agent reports the same error.
		if wait = time.Second; grows > clock.Now() {
			pages.fill(time.Now().Add(grows - beat - clock.Now()))
			time.Sleep(grows - beat - clock.Now())
			pages.release()
			wait = grows + grownFor + beat - clock.Now()
		}
	}
}

func (n *Node) takeCensus(log *record.Log, until <-chan struct{}) {
	defer log.Close()
	for {
		select {
		case <-until:
			return
		case <-time.After(2 * beat):
			at := log.Now()
			log.Add(record.Event{At: at, Census: &record.Census{Node: n.Name, IDs: n.group.containers(), Ushered: n.ushered()}})
		}
	}
}

// ushered goes by what the kernel shows of the agent's children, and not by its word.
func (n *Node) ushered() bool {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", n.Agent.PID())) // The pattern is sound.
	return slices.ContainsFunc(lists, func(list string) bool {
		children, _ := os.ReadFile(list) // A thread that has ended has none.
		return slices.ContainsFunc(strings.Fields(string(children)), func(pid string) bool { return ushersAll(filepath.Join("/proc", pid)) })
	})
}

// ushersAll takes a process's folder. One that has gone has no files there.
func ushersAll(dir string) bool {
	args, _ := os.ReadFile(filepath.Join(dir, "cmdline"))
	if !bytes.Contains(args, []byte("\x00ushers\x00")) || !bytes.Contains(args, []byte("\x00--moves\x00all\x00")) {
		return false
	}
	status, _ := os.ReadFile(filepath.Join(dir, "status"))
	files, _ := filepath.Glob(filepath.Join(dir, "fd/*")) // The pattern is sound.
	return !bytes.Contains(status, []byte("State:\tT")) && slices.ContainsFunc(files, func(file string) bool {
		name, _ := os.Readlink(file)
		return name == "anon_inode:bpf_link"
	})
}

// PowerOff kills every process of the node, and removes what a reboot would: its cgroups and its files in memory.
func (n *Node) PowerOff() error {
	_ = n.Agent.Kill() // Either may be down already.
	_ = n.service.Kill()
	for range 600 {
		n.Signal(syscall.SIGKILL)
		n.group.thaw() // After the signal, so that a paused container runs no more.
		// A dying process has no command line to be found by, and may still finish a write.
		if len(n.Keepers())+len(n.helpers()) == 0 && n.group.remove() == nil && os.RemoveAll(n.runDir) == nil {
			return nil
		}
		time.Sleep(50 * time.Millisecond)
	}
	return fmt.Errorf("node %s still has processes after 30 s: %w", n.Name, errors.Join(n.group.remove(), os.RemoveAll(n.runDir)))
}

// Signal sends a signal to every process of the node.
func (n *Node) Signal(signal syscall.Signal) { n.signal(n.pids(), signal) }

// Freeze stops every process of the node, and returns how to wake them. That takes no search, which on a busy machine
// would use up most of the time that a node has to kill its work.
func (n *Node) Freeze() (wake func()) {
	n.Signal(syscall.SIGSTOP)
	n.Signal(syscall.SIGSTOP) // For those that were being started.
	pids := n.pids()
	return func() { n.signal(pids, syscall.SIGCONT) }
}

func (n *Node) pids() []int { return slices.Concat(n.Keepers(), n.helpers(), n.group.pids()) }

func (n *Node) signal(pids []int, signal syscall.Signal) {
	_ = n.Agent.Signal(signal) // It may be down.
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // It may have just ended.
	}
}

// Keepers returns the ids of the keepers that this node's agents started: those that were given its run folder.
func (n *Node) Keepers() []int {
	return findProcesses(func(_ string, args []byte) bool {
		return bytes.Contains(args, []byte("sublet-keeper\x00--run-dir\x00"+n.runDir+"\x00"))
	})
}

// helpers returns the ids of the node's holders and its disk watchdog, which are in none of its groups, and read a FIFO in its run folder.
func (n *Node) helpers() []int {
	return findProcesses(func(dir string, args []byte) bool {
		if !bytes.Contains(args, []byte("\x00sublet-holder\x00")) && !bytes.Contains(args, []byte("\x00stamp\x00")) {
			return false
		}
		input, _ := os.Readlink(filepath.Join(dir, "fd/0"))
		return strings.HasPrefix(input, n.runDir+"/")
	})
}

func findProcesses(match func(dir string, args []byte) bool) []int {
	var pids []int
	entries, _ := os.ReadDir("/proc") // The agent can't run without it either.
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		dir := filepath.Join("/proc", entry.Name())
		if args, _ := os.ReadFile(filepath.Join(dir, "cmdline")); match(dir, args) {
			pids = append(pids, pid)
		}
	}
	return pids
}
