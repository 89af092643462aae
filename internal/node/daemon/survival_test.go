//go:build linux

package daemon

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/broker/server"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/lab/kit/reserve"
	execdriver "sublet.example/sublet/internal/node/driver/exec"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/pki"
)

var (
	survivalLong = flag.Bool("survival-long", false, "run 10,000 tasks through 108 faults, with a store and again with none")
	survivalSeed = flag.Uint64("survival-seed", 1, "draws the order of those faults, their nodes and their lengths")
)

// knownOutput writes what [wantedOutput] gives. Most write a line or two, and one in ten more than a pipe holds. Half
// wait first, so that some write and exit during each fault.
const knownOutput = `i=$SUBLET_TASK_INDEX; test $((i % 2)) = 0 || sleep 0.15; echo out $i; echo err $i >&2; echo file $i >result; test $((i % 10)) != 0 || seq $i $((i + 20000))`

func wantedOutput(i int) map[string]string {
	out := fmt.Appendln(nil, "out", i)
	for n := i; i%10 == 0 && n <= i+20000; n++ {
		out = fmt.Appendln(out, n)
	}
	return map[string]string{".stdout": string(out), ".stderr": fmt.Sprintln("err", i), "/result": fmt.Sprintln("file", i)}
}

func TestEveryTaskSucceedsWithExactlyItsOutputThroughFaults(t *testing.T) {
	if _, err := exec.LookPath("go"); err != nil {
		t.Skip("this test builds the programs")
	}
	for name, stored := range map[string]bool{"no store": false, "store": true} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, stored)
			tasks, faults := 900, f.faults()
			if *survivalLong {
				tasks, faults = 10_000, slices.Repeat(faults, 9)
			}
			draw := rand.New(rand.NewPCG(*survivalSeed, 0))
			draw.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
			job := strings.TrimSpace(f.must("job", "submit", fmt.Sprint("--array=", tasks), "--cpu=50m", "--memory=32Mi", "--output=result", "--", "sh", "-c", knownOutput))
			for i, fault := range faults {
				f.awaitSuccesses((i + 1) * tasks / (len(faults) + 4))
				fault(f.nodes[draw.IntN(len(f.nodes))], time.Duration(200+draw.IntN(1200))*time.Millisecond)
			}
			f.awaitSuccesses(tasks)
			out := t.TempDir()
			f.must("job", "wait", job)
			f.must("job", "fetch", job, "--to", out)
			for i := range tasks {
				for name, want := range wantedOutput(i) {
					if got, err := os.ReadFile(filepath.Join(out, fmt.Sprint(i, name))); err != nil || string(got) != want {
						t.Errorf("%d%s has %d bytes of %d: %.40q, %v", i, name, len(got), len(want), got, err)
					}
				}
			}
			if ends := f.must("containers", "node_fault", "--limit=0", "--json"); strings.Contains(ends, "lost") {
				t.Errorf("some output did not survive: %s", ends)
			}
		})
	}
}

// farm is a broker, and the shipped programs as a scheduler and two real nodes.
type farm struct {
	t         *testing.T
	programs  string
	env       []string
	scheduler *unit
	nodes     []*farmNode
}

type farmNode struct {
	*linuxtest.Node
	agent, keeper *unit
}

// unit is a program that is started again after each stop.
type unit struct {
	command []string
	log     *os.File
	cmd     *exec.Cmd
}

func (u *unit) start() {
	u.cmd = exec.Command(u.command[0], u.command[1:]...)
	u.cmd.Env, u.cmd.Stderr = []string{}, u.log
	sure(0, u.cmd.Start())
}

func (u *unit) stop(sig syscall.Signal) {
	_ = u.cmd.Process.Signal(sig) // An agent kills a keeper that is frozen.
	_ = u.cmd.Wait()
}

func newFarm(t *testing.T, stored bool) *farm {
	nodes := []*linuxtest.Node{linuxtest.NewNodeOf(t, 2, 4*grant.GiB), linuxtest.NewNodeOf(t, 2, 4*grant.GiB)}
	f, store := &farm{t: t, programs: shipped(t)}, ""
	if stored {
		store = t.TempDir()
	}
	c := benchtest.Start(t, benchtest.Options{Broker: func(o *server.Options) { o.Store = sure(bucket.Flags{Store: store}.Open()) }})
	address := fmt.Sprint("127.0.0.1:", sure(reserve.Ports(1)))
	f.env = []string{"SUBLET_CERTS=" + c.CA.Folder(pki.Operator, "you"), "SUBLET_SCHEDULER=" + address, "SUBLET_BROKERS=" + c.Brokers[0]}
	f.scheduler = f.run("sublet", "scheduler", "--certs", c.CA.Folder(pki.Scheduler, "main", "default"), "--brokers", c.Brokers[0], "--listen", address, "--metrics=", "--data", t.TempDir())
	for i, n := range nodes {
		n.Service("web", "await="+n.File("never"))
		f.nodes = append(f.nodes, &farmNode{
			Node: n, keeper: f.run("sublet-keeper", "--run-dir", n.RunDir),
			agent: f.run("sublet", "agent", "--certs", c.CA.Folder(pki.Node, fmt.Sprint("node-", i)), "--brokers", c.Brokers[0], "--metrics=", "--disk-reserve=0",
				"--cgroup-parent", n.Path, "--cgroup-name", n.Scope.Name, "--cpus", n.Scope.CPUs, "--memory", fmt.Sprint(int64(n.Scope.Memory)),
				"--state-dir", n.StateDir, "--run-dir", n.RunDir, "--store="+store),
		})
	}
	linuxtest.Eventually(t, "the scheduler answers", func() bool {
		_, err := f.call("job", "list")
		return err == nil
	})
	return f
}

func (f *farm) run(program string, args ...string) *unit {
	u := &unit{command: append([]string{filepath.Join(f.programs, program)}, args...), log: sure(os.Create(filepath.Join(f.t.TempDir(), "log")))}
	u.start()
	f.t.Cleanup(func() {
		u.stop(syscall.SIGKILL)
		if said := sure(os.ReadFile(u.log.Name())); f.t.Failed() {
			f.t.Logf("%s %s said:\n%s", program, args[0], said[max(0, len(said)-3000):])
		}
		_ = u.log.Close()
	})
	return u
}

func (f *farm) call(args ...string) (string, error) {
	var said strings.Builder
	cmd := exec.Command(filepath.Join(f.programs, "sublet"), args...)
	cmd.Env, cmd.Stderr = f.env, &said
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("sublet %v: %w: %s", args, err, &said)
	}
	return string(out), err
}

func (f *farm) must(args ...string) string {
	f.t.Helper()
	out, err := f.call(args...)
	if err != nil {
		f.t.Fatal(err)
	}
	return out
}

// awaitSuccesses waits for as long as the one job gets on.
func (f *farm) awaitSuccesses(want int) {
	f.t.Helper()
	for done := -1; done < want; {
		before := done
		linuxtest.Eventually(f.t, fmt.Sprint("more than ", before, " tasks have succeeded"), func() bool {
			var list struct {
				Jobs []struct{ Succeeded, Failed int }
			}
			time.Sleep(50 * time.Millisecond)
			out, err := f.call("job", "list", "--json")
			if err != nil || json.Unmarshal([]byte(out), &list) != nil || len(list.Jobs) != 1 {
				return false
			}
			if list.Jobs[0].Failed > 0 {
				f.t.Fatal("a task failed:", f.must("task", "list", "--state=failed"))
			}
			done = list.Jobs[0].Succeeded
			return done > before
		})
	}
}

// faults each last for the given time, and leave every program running.
func (f *farm) faults() (all []func(*farmNode, time.Duration)) {
	for _, sig := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSTOP} {
		hit := func(lasts time.Duration, others []int, units ...*unit) {
			var handles []*os.Process
			for _, pid := range others {
				handles = append(handles, sure(os.FindProcess(pid)))
			}
			for _, u := range units {
				handles = append(handles, u.cmd.Process)
			}
			for _, p := range handles {
				_ = p.Signal(sig) // It may have just gone.
			}
			time.Sleep(lasts)
			for _, p := range handles {
				_ = p.Signal(syscall.SIGCONT)
			}
			for _, u := range units {
				if sig != syscall.SIGSTOP {
					_ = u.cmd.Wait()
					u.start()
				}
			}
		}
		all = append(all,
			func(n *farmNode, lasts time.Duration) { hit(lasts, nil, n.agent) },
			func(n *farmNode, lasts time.Duration) { hit(lasts, n.keepers(), n.agent, n.keeper) },
			func(n *farmNode, lasts time.Duration) { hit(lasts, append(n.keepers(), n.gateways()...), n.keeper) },
			func(_ *farmNode, lasts time.Duration) { hit(lasts, nil, f.scheduler) })
	}
	return all
}

// keepers includes those that the node's agents have started.
func (n *farmNode) keepers() (pids []int) {
	for _, dir := range sure(filepath.Glob("/proc/[0-9]*")) {
		if name, _ := os.ReadFile(dir + "/comm"); string(name) != "sublet-keeper\n" {
			continue
		}
		if args, _ := os.ReadFile(dir + "/cmdline"); strings.Contains(string(args), "\x00--run-dir\x00"+n.RunDir+"\x00") {
			pids = append(pids, sure(strconv.Atoi(filepath.Base(dir))))
		}
	}
	return pids
}

func (n *farmNode) gateways() []int {
	pids, _ := n.Scope.Parent.Child(n.Scope.Name + execdriver.GatewaySuffix).Processes() // There is none before the first container.
	return pids
}
