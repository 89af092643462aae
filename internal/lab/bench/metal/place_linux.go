package metal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/kit/child"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/daemon"
	"sublet.example/sublet/internal/node/linux"
)

const (
	// The brokers, the scheduler and the record need this much outside the nodes.
	spareCPUs   = 1
	spareMemory = grant.GiB
	leastNode   = 256 * grant.MiB
	leastTask   = 2 * taskOverhead
	// heavy is the weight of the run's cgroup, so that the machine's other work leaves the nodes' CPUs alone.
	heavy = 256 * grant.Core
)

// Fit gives each of these nodes its CPUs, or says why this machine can't run them. It changes nothing on the machine.
func (p *Place) Fit(s *scenario.Scenario, nodes []scenario.Node) error {
	if err := cmp.Or(checkScenario(s), p.allot(s, nodes)); err != nil {
		return fmt.Errorf("real: %w", err)
	}
	p.Threads = max(1, s.Batch.ThreadsPerCore)
	return p.checkMachine()
}

func (p *Place) checkMachine() error {
	if os.Geteuid() != 0 {
		return errors.New("real: it must run as root, to make cgroups and namespaces")
	}
	if _, err := cgroup.Find(p.Name); err != nil {
		return fmt.Errorf("real: %w", err)
	}
	return nil
}

func checkScenario(s *scenario.Scenario) error {
	for _, f := range s.Faults {
		if f.Target == scenario.Ushers {
			return errors.New("only simulated ushers can be struck; run it without --real")
		}
		if f.Target == scenario.Nodes || f.Target == scenario.Agents && (f.Do == scenario.Rollback || f.Do == scenario.Clock) {
			return fmt.Errorf("the fault %s can't be done to %s that share one kernel; run it without --real", f.Do, f.Target)
		}
	}
	for _, line := range s.Batch.Lines {
		if line.Request.Memory < leastTask {
			return fmt.Errorf("a real task needs at least %v of memory, and one has %v", leastTask, line.Request.Memory)
		}
		if line.Unused != (scenario.Unused{}) {
			return errors.New("a real task uses its whole request; drop cpu_use and memory_use, or run it without --real")
		}
	}
	return nil
}

func (p *Place) allot(s *scenario.Scenario, nodes []scenario.Node) error {
	if p.Whole {
		p.CPUs[0] = nil
		return nil
	}
	sizes := map[int]grant.Resources{}
	for _, n := range nodes {
		sizes[n.Index] = s.Fleet[n.Group].Capacity
	}
	if err := p.take(sizes); err != nil {
		return fmt.Errorf("%w; use fewer or smaller nodes (--scale), or run it without --real", err)
	}
	return nil
}

// take gives nodes their CPUs from the top, since interrupts and other pinned work favour the bottom.
func (p *Place) take(sizes map[int]grant.Resources) error {
	var need grant.Resources
	for _, size := range sizes {
		if size.CPU < grant.Core || size.CPU%grant.Core != 0 || size.Memory < leastNode {
			return fmt.Errorf("a real node has whole cores and at least %v, and one has %v", leastNode, size)
		}
		need = need.Add(size)
	}
	p.Rest = child.CPUs()
	if have := (grant.Resources{CPU: grant.MilliCPU(len(p.Rest)-spareCPUs) * grant.Core, Memory: available()}); !need.Fits(have) {
		return fmt.Errorf("the fleet doesn't fit this machine: its %d nodes need %v, and beside the cluster there is room for %v", len(sizes), need, have)
	}
	for _, index := range slices.Sorted(maps.Keys(sizes)) {
		cut := len(p.Rest) - int(sizes[index].CPU/grant.Core)
		p.Rest, p.CPUs[index] = p.Rest[:cut], p.Rest[cut:]
	}
	return nil
}

// WholeMachine returns a scenario whose one node is this machine, with small tasks that keep about a third of it busy.
func WholeMachine() ([]byte, error) {
	capacity, err := linux.Scope{}.Capacity()
	return fmt.Appendf(nil, `{name: demo, duration: 8760h, fleet: [{name: here, nodes: 1, cpu: %v, memory: %dMi, services: []}],
batch: {per_hour: %d, tasks: [{share: 1, cpu: 0.5, memory: 64Mi, median: 8s, sigma: 0.3, max: 20s}]}}`,
		capacity.CPU, capacity.Memory/grant.MiB, 300*capacity.CPU/grant.Core), err
}

// Prepare makes what the nodes need before the clock starts. It writes any warning about the machine to out.
func (p *Place) Prepare(s *scenario.Scenario, out io.Writer) error {
	if err := p.install(); err != nil || p.Whole {
		return err
	}
	if err := p.makeTop(); err != nil {
		return err
	}
	var memory grant.Bytes
	for _, n := range p.nodes(s) {
		memory += s.Fleet[n.Group].Capacity.Memory + ballastFor(&s.Fleet[n.Group])
	}
	if p.Ballast = memory <= available(); !p.Ballast {
		fmt.Fprintf(out, "Warning: keeping the services' memory ready for them takes %v in all, and that is not free. If this is a "+
			"virtual machine, they may be slow to fault it in, and will then count as hurt.\n", memory)
	}
	return nil
}

// makeTop makes the cgroup that holds the nodes.
func (p *Place) makeTop() error {
	top, err := cgroup.Find(p.Name)
	if err != nil {
		return err
	}
	return cmp.Or(top.Child("..").Delegate(cgroup.IO, cgroup.CPUSet), top.Make(), top.SetWeight(heavy))
}

// nodes returns those of the scenario's that run here.
func (p *Place) nodes(s *scenario.Scenario) []scenario.Node {
	return slices.DeleteFunc(s.Nodes(), func(n scenario.Node) bool {
		_, here := p.CPUs[n.Index]
		return !here
	})
}

// install copies the programs to where a container's user can run them.
func (p *Place) install() error {
	self, err := os.Executable()
	if err := cmp.Or(err, os.Mkdir(p.Programs, 0o755), os.Chmod(p.Programs, 0o755)); err != nil {
		return err
	}
	if err := copyProgram(self, p.program()); err != nil {
		return err
	}
	keeper := filepath.Join(p.Programs, daemon.KeeperName)
	if err := copyProgram(filepath.Join(filepath.Dir(self), daemon.KeeperName), keeper); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return os.Link(p.program(), keeper) // This program can play the keeper too, at the cost of slower starts.
}

func (p *Place) program() string { return filepath.Join(p.Programs, "sublet-lab") }

func copyProgram(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o755)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Chmod(0o755), target.Close())
}

// available returns the memory that the nodes may take, or zero if the machine can't be read.
func available() grant.Bytes {
	machine, whole, err := cgroup.OpenMachine()
	if err != nil {
		return 0
	}
	defer machine.Close()
	used, err := machine.Memory()
	if err != nil {
		return 0
	}
	return max(0, whole.Memory-used.Used-spareMemory)
}

// scope returns one node's part of the machine. Only a process that has joined no node may call it.
func (p *Place) scope(index int, memory grant.Bytes) (linux.Scope, error) {
	if p.Whole {
		here, err := cgroup.Find(".")
		return linux.Scope{Parent: here, Name: p.Name}, err
	}
	top, err := cgroup.Find(p.Name)
	cpus := make([]string, len(p.CPUs[index]))
	for i, cpu := range p.CPUs[index] {
		cpus[i] = strconv.Itoa(cpu)
	}
	return linux.Scope{Parent: top.Child("node-" + strconv.Itoa(index)), Name: "batch", CPUs: strings.Join(cpus, ","), Memory: memory}, err
}

func (p *Place) runDir(index int) string {
	return filepath.Join("/dev/shm", p.Name+"-"+strconv.Itoa(index))
}

// Sweep kills whatever is left of a run, and removes its cgroups and folders. A nil Place has none.
func (p *Place) Sweep() error {
	if p == nil {
		return nil
	}
	var errs []error
	for index := range p.CPUs {
		scope, err := p.scope(index, leastNode)
		if err != nil {
			return err
		}
		errs = append(errs, linux.Remove(scope, p.runDir(index), p.runDir(index)), os.RemoveAll(p.runDir(index)))
		for _, name := range scope.Parent.Children() {
			if g := scope.Parent.Child(name); !p.Whole {
				errs = append(errs, control.Destroy(g, g))
			}
		}
	}
	top, err := cgroup.Find(p.Name)
	return errors.Join(append(errs, err, top.Remove(), os.RemoveAll(p.Programs))...)
}

// Task turns one of a scenario's tasks into a command that really does its work.
func (p *Place) Task(simulated *container.Spec) *container.Spec {
	spec := *simulated
	spec.Image, spec.Dir = "", ""
	spec.Command = []string{
		p.program(), Command, roleTask, strconv.FormatInt(int64(spec.Request.CPU), 10),
		strconv.FormatInt(int64(spec.Request.Memory), 10), strconv.FormatBool(p.CopyMemory), strconv.Itoa(p.Threads),
	}
	return &spec
}
