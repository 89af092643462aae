//go:build linux

package linux_test

import (
	"cmp"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// heaps are real programs that build a heap, say so, and go on using it.
var heaps = []struct {
	name    string
	command []string
}{
	{"python", []string{"/usr/bin/python3", "-uc", "import time\nd={str(i):[i] for i in range(6000000)}\nprint('ready')\ntime.sleep(1e6)"}},
	{"python-buffers", []string{"/usr/bin/python3", "-uc", "import time\nq=[]\nfor i in range(10**6):\n q=q[-19:]+[b'x'*(64<<20)]\n time.sleep(.1)\n if i==20: print('ready')"}},
	{"java", []string{"sh", "-c", `echo 'class M{public static void main(String[] a){var m=new java.util.HashMap<Integer,String>();
for(long i=0;;i++){m.put((int)(i%9000000),"value-"+i);if(i==9000000)System.out.println("ready");}}}' >M.java; exec java -Xmx2500m M.java`}},
	{"node", []string{"node", "-e", `const m=new Map();for(let i=0;i<6e6;i++)m.set("k"+i,{i});console.log("ready");setInterval(()=>m.size,1e3)`}},
	{"sort", []string{"sh", "-c", "(seq 30000000; echo ready >&2; sleep 1000) | sort -S 2G"}},
	{"go", linuxtest.Load("garbage=600Mi", "say=ready")},
}

// BenchmarkCollapse measures how huge real programs turn in ten seconds, and what their kill then takes. Use -benchtime=1x.
func BenchmarkCollapse(b *testing.B) {
	for _, heap := range heaps {
		b.Run(heap.name, func(b *testing.B) {
			if _, err := exec.LookPath(heap.command[0]); err != nil {
				b.Skip(err)
			}
			r := open(b, linuxtest.NewNodeOf(b, 4, 8*grant.GiB))
			r.limit(grant.Resources{CPU: 4 * grant.Core, Memory: 8 * grant.GiB})
			r.start("a", spec(4*grant.GiB, heap.command...))
			r.hear("a", "ready")
			r.bound(host.ContainerLimits{ID: "a", Collapse: true})
			var done time.Duration
			for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(host.Step / 4) {
				if r.get("a").Collapsed {
					done = cmp.Or(done, time.Since(began))
				}
			}
			c := r.get("a")
			r.with(func() { b.Log(r.h.WhySmall("a")) })
			began := time.Now()
			r.kill("a", container.Stopped)
			r.end("a")
			b.ReportMetric(time.Since(began).Seconds()*1000, "kill-ms")
			b.ReportMetric(c.Memory.GiB(), "GiB")
			b.ReportMetric(100*c.Huge.GiB()/c.Memory.GiB(), "%huge")
			b.ReportMetric(done.Seconds(), "s-to-collapsed")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkOvershoot measures how far past its High a container gets, when each of its processes faults as fast as it can.
func BenchmarkOvershoot(b *testing.B) {
	const high = 512 * grant.MiB
	for _, how := range []string{"grow", "hold"} {
		for _, processes := range []int{1, 4} {
			b.Run(fmt.Sprintf("%s/processes=%d", how, processes), func(b *testing.B) {
				n := linuxtest.NewNodeOf(b, 4, 12*grant.GiB)
				r := open(b, n)
				r.with(func() {
					r.limits = host.Limits{Resources: grant.Resources{CPU: 4 * grant.Core, Memory: 12 * grant.GiB}, High: high}
				})
				var most, late grant.Bytes
				for i := 0; b.Loop(); i++ {
					id := container.ID(fmt.Sprint(i))
					r.start(id, spec(10*grant.GiB, "sh", "-c", fmt.Sprintf("for i in $(seq %d); do %s %s=2Gi & done; wait", processes, linuxtest.Program("load"), how)))
					r.await(id, "is paused", paused)
					time.Sleep(3 * time.Second)
					most = max(most, r.get(id).Memory-high)
					time.Sleep(17 * time.Second)
					late = max(late, r.get(id).Memory-high)
					r.kill(id, container.Stopped)
					r.end(id)
				}
				b.ReportMetric(most.GiB()*1024, "MiB-at-3s")
				b.ReportMetric(late.GiB()*1024, "MiB-at-20s")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkPausedCollapse measures how long a container that was paused as it grew takes to turn huge, and what it adds meanwhile.
func BenchmarkPausedCollapse(b *testing.B) {
	const high = 256 * grant.MiB
	r := open(b, linuxtest.NewNodeOf(b, 4, 2*grant.GiB))
	r.with(func() { r.limits.CPU, r.limits.Memory, r.limits.High = 4*grant.Core, 2*grant.GiB, high })
	var took []time.Duration
	var most grant.Bytes
	for i := 0; b.Loop(); i++ {
		id := container.ID(fmt.Sprint(i))
		r.start(id, spec(1800*grant.MiB, linuxtest.Load("grow=1700Mi")...))
		at, began := r.await(id, "is paused", paused).Memory, time.Now()
		r.bound(host.ContainerLimits{ID: id, High: high, Collapse: true})
		c := r.await(id, "is huge", func(c host.Container) bool { return c.Huge >= high*7/8 })
		took, most = append(took, time.Since(began)), max(most, c.Memory-at)
		r.kill(id, container.Stopped)
		r.end(id)
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds(), "median-s")
	b.ReportMetric(took[len(took)-1].Seconds(), "longest-s")
	b.ReportMetric(most.GiB()*1024, "most-MiB")
	b.ReportMetric(0, "ns/op")
}
