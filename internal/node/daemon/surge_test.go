//go:build linux

package daemon

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/mono"
)

// shipped returns the folder of the programs as they ship: $TEST_PROGRAMS, or else a fresh build.
func shipped(tb testing.TB) string {
	if dir := os.Getenv("TEST_PROGRAMS"); dir != "" {
		return dir
	}
	dir := tb.TempDir()
	if out, err := exec.Command("go", "build", "-o", dir+"/", "../../../cmd/...").CombinedOutput(); err != nil {
		tb.Fatalf("%v: %s", err, out)
	}
	return dir
}

// use makes the cluster's next agent the one in a folder.
func (c *cluster) use(programs string) {
	flags := slices.IndexFunc(c.command, func(arg string) bool { return arg == "--certs" })
	c.command = slices.Replace(c.command, 0, flags, filepath.Join(programs, "sublet"), "agent", "--log-level=warn")
}

// BenchmarkSurge is the hardest case of the first promise, with the agent as it ships. A service jumps from 45% of all
// the cores to 95%, and its requests fault in 2 GiB for each, which batch holds. In a rollout the service is new, and
// starts at that load. In a frozen run the keeper must do it all. The ushers work wherever they do by default, unless they are stopped
// or killed as the surge begins. A cpusurge takes no memory, so batch lives on through it.
// Run it as root on a quiet machine, with -benchtime=1x and a -count.
func BenchmarkSurge(b *testing.B) {
	programs := shipped(b)
	for _, pages := range []string{"surge", "hugesurge"} {
		for _, batch := range []string{"none", "huge", "small", "mixed", "cache"} {
			for _, how := range []string{"", "rollout-", "frozen-"} {
				b.Run(how+pages+"/batch="+batch, func(b *testing.B) { surge(b, programs, pages, batch, how, nil) })
			}
		}
	}
	for _, how := range []string{"", "frozen-"} {
		for _, ushers := range []struct {
			are    string
			signal syscall.Signal
		}{{"working", 0}, {"frozen", syscall.SIGSTOP}, {"killed", syscall.SIGKILL}} {
			for _, pages := range []string{"surge", "cpusurge"} {
				b.Run(how+pages+"/ushers="+ushers.are, func(b *testing.B) { surge(b, programs, pages, "huge", how, &ushers.signal) })
			}
		}
	}
}

// surge needs ushers that move all threads if it has a signal for them.
func surge(b *testing.B, programs, pages, batch, how string, toUshers *syscall.Signal) {
	rollout := how == "rollout-"
	const task, overhead, warmUp, watch = 2 * grant.GiB, 64 * grant.MiB, 10 * time.Second, 8 * time.Second
	cores := runtime.NumCPU()
	taken := task * grant.Bytes(cores)
	request := taken + 3*grant.GiB/4
	size := request + grant.GiB/4
	rule := fmt.Sprintf("--services=cgroup=web* cpu=%d memory=%d hook=yes target=40ms", cores, request)
	c := newCluster(b, cores, fmt.Sprint("--memory=", int64(size)), rule)
	release := func() {}
	if batch == "small" || batch == "none" {
		release = backPages(b, taken)
	}
	if c.use(programs); toUshers != nil {
		linuxtest.NeedUshers(b)
		c.command = append(c.command, "--ushers=all")
	}
	c.launchInNode()
	load := func(share float64) string { return fmt.Sprint("serve=", share*float64(cores)) }
	steps := []string{
		"await=" + c.File("surge"), "latency", load(0.95), fmt.Sprint(pages, "=", int64(request-2*overhead)), "await=" + c.File("done"), "latency",
	}
	if pages == "cpusurge" {
		steps = slices.DeleteFunc(steps, func(step string) bool { return strings.HasPrefix(step, pages) })
	}
	var web *linuxtest.Service
	if !rollout {
		web = c.Service("web", append([]string{load(0.45)}, steps...)...)
		_ = web.Group.SetWeight(grant.MilliCPU(cores) * grant.Core)
	}

	tasks, each := cores, task
	if batch == "small" { // No whole task would fit the reclaim budget, and the node would lend nothing.
		tasks, each = 8*cores, task/8
	}
	time.Sleep(warmUp)
	held, began := c.fill(batch, tasks, each, overhead)
	before := len(c.ended())
	for _, id := range c.ended() {
		fmt.Fprintln(os.Stderr, id, "ended before the surge:", c.end(id).Detail)
	}
	var hold time.Duration
	if rollout {
		hold = c.hold("web")
		web = c.Service("web", steps...)
		_ = web.Group.SetWeight(grant.MilliCPU(cores) * grant.Core)
	}
	var ushers int
	if toUshers != nil {
		ushers = c.ushers(0)
	}
	if how == "frozen-" {
		c.signal(c.agent.Process.Pid, syscall.SIGSTOP)
	}
	if release(); toUshers != nil {
		c.signal(ushers, *toUshers)
	}
	c.Signal("surge")
	web.Heard()
	stolen := mostStolen(b, c.Scope.Parent, watch)
	c.Signal("done")
	c.signal(c.agent.Process.Pid, syscall.SIGCONT)
	var p99, longest, disturbance, grown float64
	if _, err := fmt.Sscan(web.Heard(), &p99, &longest, &disturbance, &grown); err != nil {
		b.Fatal(err)
	}
	var ooms float64
	c.with(func() {
		for _, ends := range c.ends {
			if ends[0].Reason == container.KernelOOM {
				ooms++
			}
		}
	})
	for unit, value := range map[string]float64{
		"ns/op": 0, "GiB-lent": held.GiB(), "s-to-fill": began.Seconds(), "hold-ms": float64(hold.Milliseconds()), "disturbance-ms": disturbance, "slowest-ms": longest,
		"grown-ms": grown, "stolen-cores": stolen, "early-kills": float64(before), "kernel-kills": ooms,
	} {
		b.ReportMetric(value, unit)
	}
}

// launchInNode has the agent, its keeper and its ushers compete for the CPUs with everything else.
func (c *cluster) launchInNode() {
	c.launch()
	agents := c.Scope.Parent.Child("agent")
	for _, pid := range []int{c.agent.Process.Pid, c.keeper(0)} {
		if agents.Make() != nil || agents.Add(pid) != nil {
			c.t.Fatal("could not move the agent")
		}
	}
	c.t.Cleanup(func() { c.stop(syscall.SIGKILL); _ = control.Destroy(agents, agents) })
	if outside := c.anyUshers(); outside != 0 { // The next ones start where the agent now is.
		c.signal(outside, syscall.SIGKILL)
		c.ushers(outside)
	}
}

// backPages holds so much memory outside the node, until release is called. The host of a virtual machine takes several times as
// long over a page that is not in use as over one that just was, and a service that got no pages from batch would then miss its target alone.
func backPages(b *testing.B, size grant.Bytes) (release func()) {
	pages, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		b.Fatal(err)
	}
	_ = unix.Madvise(pages, unix.MADV_HUGEPAGE) // They are only quicker to free.
	var all sync.WaitGroup
	for part := range slices.Chunk(pages, int(grant.GiB)) {
		all.Go(func() {
			for i := 0; i < len(part); i += os.Getpagesize() {
				part[i] = 1
			}
		})
	}
	all.Wait()
	return func() { _ = unix.Munmap(pages) }
}

// fill starts so many tasks, as the node takes them, and waits until they hold all that they are going to.
func (c *cluster) fill(batch string, tasks int, size, overhead grant.Bytes) (held grant.Bytes, took time.Duration) {
	const within, settle = 2 * time.Minute, 8 * time.Second
	meter, err := c.Batch().Meter()
	if err != nil {
		c.t.Fatal(err)
	}
	defer meter.Close()
	began, rose, most := time.Now(), time.Now(), grant.Bytes(0)
	for started := 0; time.Since(began) < within && (started == 0 && batch != "none" || time.Since(rose) < settle); time.Sleep(100 * time.Millisecond) {
		steps := []string{fmt.Sprint("grow=", int64(size-overhead)), "spin"}
		if batch == "small" || batch == "mixed" && started%4 == 3 {
			steps = append([]string{"small"}, steps...)
		} else if batch == "cache" {
			steps[0] = fmt.Sprint("cold=", int64(size-overhead))
		}
		spec := &container.Spec{Command: linuxtest.Load(steps...), Request: grant.Resources{CPU: 300, Memory: size}}
		if batch != "none" && started-len(c.ended()) < tasks && c.offer(container.ID(fmt.Sprint("task-", started)), spec) == 0 {
			started++
		}
		usage, _ := meter.Memory()
		if held = usage.Charged; held > most+overhead || held < grant.Bytes(tasks)*(size-overhead) && batch == "huge" {
			most, rose = held, time.Now()
		}
	}
	return held, rose.Sub(began)
}

// hold runs the start hook for a new service, and returns how long that took.
func (c *cluster) hold(name string) time.Duration {
	began, group := time.Now(), c.Scope.Parent.Child(name)
	if err := group.Make(); err != nil {
		c.t.Fatal(err)
	}
	if err := linux.Hold(c.RunDir, linux.Start{Group: group, Since: mono.Now()}); err != nil {
		c.t.Log(err)
	}
	return time.Since(began)
}

// mostStolen waits, and returns the most cores that a virtual machine's host, or work outside the node, took in one second.
func mostStolen(b *testing.B, node cgroup.Group, span time.Duration) (most float64) {
	machine, _, machineErr := cgroup.OpenMachine()
	meter, err := node.Meter()
	if err := cmp.Or(machineErr, err); err != nil {
		b.Fatal(err)
	}
	defer machine.Close()
	defer meter.Close()
	outside := func() float64 {
		busy, _ := machine.CPU()
		own, _ := meter.CPU()
		return (busy - own).Seconds()
	}
	last := outside()
	for range span / time.Second {
		time.Sleep(time.Second)
		stolen := outside() - last
		if most, last = max(most, stolen), last+stolen; stolen > 0.25 {
			fmt.Fprintf(os.Stderr, "in the second before %s the host or other work took %.2f cores\n", time.Now().Format("04:05.000"), stolen)
		}
	}
	return most
}
