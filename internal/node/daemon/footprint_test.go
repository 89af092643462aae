//go:build linux

package daemon

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// BenchmarkFootprint measures the programs as they ship, on a whole machine with ten services: with 100 containers,
// and then through 20,000 short ones. Run it as root, with -benchtime=1x.
func BenchmarkFootprint(b *testing.B) {
	const steady, atOnce = 100, 16
	short, window := 20_000, 30*time.Second
	if testing.Short() {
		short, window = 160, time.Second
	}
	c := newCluster(b, 1<<10, "--cpus=", "--memory=0", "--services=cgroup=web-* cpu=0.01 memory=16Mi")
	c.use(shipped(b))
	if err := c.Scope.Parent.SetMemory(1 << 40); err != nil {
		b.Fatal(err)
	}
	for i := range 10 {
		c.Service(fmt.Sprint("web-", i))
	}
	c.launch()
	task := func(command ...string) *container.Spec {
		return &container.Spec{Command: command, Request: grant.Resources{CPU: 10, Memory: 16 * grant.MiB}}
	}
	for i := range steady {
		c.start(container.ID(fmt.Sprint("steady-", i)), task("sleep", "1h"))
	}
	programs := []int{c.agent.Process.Pid, c.keeper(0)}
	if ushers := c.anyUshers(); ushers != 0 {
		programs = append(programs, ushers)
	}
	resolver, _ := c.Scope.NetworkGroup().Processes()
	measure := func(name string) {
		time.Sleep(3 * time.Second)
		before := usageOf(b, programs...)
		time.Sleep(window)
		after := usageOf(b, programs...)
		b.ReportMetric(100*(after.cpu-before.cpu).Seconds()/window.Seconds(), name+"-%core")
		b.ReportMetric(after.rss.GiB()*1024, name+"-MiB")
		b.Logf("%s: the agent has %v, the keeper %v, the ushers %v, and the resolver %v",
			name, usageOf(b, programs[0]), usageOf(b, programs[1]), usageOf(b, programs[2:]...), usageOf(b, resolver...))
	}
	measure("steady")
	b.Logf("each waiter holds %d KiB of its own", waiterMemory(b, c.Batch().Leaf("c-steady-0"))/grant.KiB)

	began, before := time.Now(), usageOf(b, programs...)
	for i := range short {
		c.until("there is room", func() bool { return i-len(c.ends) < atOnce })
		c.start(container.ID(fmt.Sprint("short-", i)), task("echo", "done"))
		if (i+1)%(short/4) == 0 {
			b.Logf("after %d short ones: %v", i+1, usageOf(b, programs...))
		}
	}
	c.until("all have ended", func() bool { return len(c.ends) == short })
	b.ReportMetric(float64(short)/time.Since(began).Seconds(), "starts/s")
	b.ReportMetric((usageOf(b, programs...).cpu-before.cpu).Seconds()*1000/float64(short), "cpu-ms/start")
	measure("after")
	for id, ends := range c.ends {
		if len(ends) != 1 || ends[0].Reason != container.Exited || ends[0].ExitCode != 0 {
			b.Fatalf("%s ended as %+v", id, ends)
		}
	}
	linuxtest.Eventually(b, "only the steady ones have groups", func() bool { return len(c.Batch().Children()) == steady })
}

type usage struct {
	cpu            time.Duration
	rss, anonymous grant.Bytes
	files, threads int
}

func (u usage) String() string {
	return fmt.Sprintf("%v resident (%v anonymous), %d files, %d threads, %v of CPU", u.rss, u.anonymous, u.files, u.threads, u.cpu)
}

func usageOf(b *testing.B, pids ...int) (u usage) {
	for _, pid := range pids {
		p, err := procfs.NewProc(pid)
		if err != nil {
			b.Fatal(err)
		}
		stat, _ := p.Stat()
		status, _ := p.NewStatus()
		files, _ := p.FileDescriptorsLen()
		u = usage{
			u.cpu + time.Duration(stat.CPUTime()*1000)*time.Millisecond, u.rss + grant.Bytes(status.VmRSS),
			u.anonymous + grant.Bytes(status.RssAnon), u.files + files, u.threads + stat.NumThreads,
		}
	}
	return u
}

func waiterMemory(b *testing.B, g cgroup.Group) grant.Bytes {
	pids, err := g.Processes()
	if err != nil {
		b.Fatal(err)
	}
	return usageOf(b, slices.Min(pids)).anonymous
}
