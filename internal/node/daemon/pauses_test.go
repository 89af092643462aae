//go:build linux

package daemon

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// BenchmarkPauses measures what real programs lose to keeping their memory cheap. Four copies of each run on a node whose
// service requests none of the memory, then three quarters, then all. Run it as root on a quiet machine, with -benchtime=1x.
func BenchmarkPauses(b *testing.B) {
	const size, copies = 16 * grant.GiB, 4
	if runtime.NumCPU() <= copies {
		b.Skipf("it needs over %d cores", copies)
	}
	programs := shipped(b)
	for _, p := range [][2]string{
		{"go-build", `GOCACHE=/tmp/cache CGO_ENABLED=0 go build -p 2 net/http`},
		{"node", `node -e 'const m=new Map();for(let i=0;i<3e7;i++)m.set("k"+i%5e6,{i})'`},
		{"java", `echo 'class M{public static void main(String[] a){var m=new java.util.HashMap<Integer,String>();
for(int i=0;i<60000000;i++)m.put(i%6000000,"value-"+i);}}' >M.java; exec java -XX:+UseSerialGC -Xmx1500m M.java`},
		{"sort", `seq 30000000 | sort --parallel=1 -r -S 1500M >/dev/null`},
		{"python", `/usr/bin/python3 -c 'for _ in range(3): d={str(i):[i] for i in range(3000000)}'`},
	} {
		for _, requested := range []grant.Bytes{grant.MiB, size * 3 / 4, size} {
			b.Run(fmt.Sprintf("%s/requested=%v", p[0], requested), func(b *testing.B) {
				cores := runtime.NumCPU()
				c := newCluster(b, cores, fmt.Sprint("--memory=", int64(size)), fmt.Sprintf("--services=cgroup=web cpu=%d memory=%d", cores, requested))
				c.Service("web")
				c.use(programs)
				c.launch()
				c.until("the node is lent", func() bool { return c.terms.Target.Memory > size*3/4 && c.terms.Target.CPU >= copies*grant.Core })
				meter, err := c.Batch().Meter()
				if err != nil {
					b.Fatal(err)
				}
				defer meter.Close()
				began := time.Now()
				for i := range copies {
					c.start(container.ID(fmt.Sprint(i)), &container.Spec{
						Command: []string{"sh", "-c", p[1]}, Env: map[string]string{"PATH": os.Getenv("PATH"), "LC_ALL": "C"},
						Request: grant.Resources{CPU: grant.Core, Memory: 2 * grant.GiB},
					})
				}
				for len(c.ended()) < copies && time.Since(began) < 3*time.Minute {
					time.Sleep(10 * time.Millisecond)
				}
				b.ReportMetric(time.Since(began).Seconds(), "s")
				var finished float64
				for _, id := range c.ended() {
					if end := c.end(id); end.Reason == container.Exited && end.ExitCode == 0 {
						finished++
					} else {
						b.Logf("%v %d: %s", end.Reason, end.ExitCode, end.Detail)
					}
				}
				cpu, _ := meter.CPU()
				b.ReportMetric(cpu.Seconds(), "core-s")
				b.ReportMetric(finished, "finished")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkWake times how long expired work runs on, after agent and keeper wake from a pause that outlasted the lease.
func BenchmarkWake(b *testing.B) {
	const tasks = 20
	c := newCluster(b, 4, "--memory=8Gi")
	c.lease = grant.Lease{Hold: 4 * time.Second, Expiry: 5 * time.Second}
	c.use(shipped(b))
	c.launch()
	var worst time.Duration
	for round := 0; b.Loop(); round++ {
		for i := range tasks {
			c.load(container.ID(fmt.Sprint(round, "-", i)), small, "spin", "say=ready")
		}
		both := func(sig syscall.Signal) { c.signal(c.agent.Process.Pid, sig); c.signal(c.keeper(0), sig) }
		both(syscall.SIGSTOP)
		time.Sleep(c.lease.Expiry + time.Second)
		both(syscall.SIGCONT)
		woke := time.Now()
		linuxtest.Eventually(b, "all have ended", func() bool { return len(c.ended()) == (round+1)*tasks })
		worst = max(worst, time.Since(woke))
	}
	b.ReportMetric(worst.Seconds()*1000, "worst-ms-to-gone")
	b.ReportMetric(0, "ns/op")
}
