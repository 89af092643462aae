//go:build linux

package daemon

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/mono"
)

// BenchmarkStalls measures the longest silences of agents and keepers, on four nodes of one core that share a kernel. Each
// starts bursts of containers that fork and are killed, and its service starves them in the middle of that. Use -benchtime=1x.
func BenchmarkStalls(b *testing.B) {
	const nodes = 4
	span := 90 * time.Second
	if testing.Short() {
		span = 5 * time.Second
	}
	ctx, stop := context.WithTimeout(b.Context(), span)
	defer stop()
	var all sync.WaitGroup
	var silences [2][nodes]time.Duration
	var starts [nodes]int
	for i := range nodes {
		c := newCluster(b, 1, "--services=cgroup=web* cpu=0.1 memory=64Mi")
		c.launch()
		web := c.Service("web", "spin", "spin", "spin", "say")
		web.Heard()
		_ = web.Group.SetWeight(64 * grant.Core)
		pids, _ := web.Group.Processes()
		for program, pid := range []int{c.agent.Process.Pid, c.keeper(0)} {
			files, _ := filepath.Glob(filepath.Join(c.RunDir, "*", []string{"watch", "keeper"}[program]))
			all.Go(func() { silences[program][i] = longestSilence(ctx, files[0], pid) })
		}
		all.Go(func() { starts[i] = c.churn(ctx, pids[0]) })
	}
	all.Wait()
	b.Log("containers started:", starts, "; longest silences:", silences)
	for program, name := range []string{"agent-ms", "keeper-ms"} {
		s := silences[program]
		b.ReportMetric(float64(max(s[0], s[1], s[2], s[3]).Milliseconds()), name)
	}
	b.ReportMetric(0, "ns/op")
}

func (c *cluster) churn(ctx context.Context, service int) (started int) {
	defer c.signal(service, syscall.SIGSTOP)
	for n := 0; ctx.Err() == nil; {
		c.signal(service, syscall.SIGSTOP)
		for until, burst := started+20, time.Now(); started < until && time.Since(burst) < 8*time.Second; n++ {
			spec := &container.Spec{
				Command: []string{"sh", "-c", "while :; do cat /sys/fs/cgroup/*/tasks >/tmp/x; done 2>/dev/null"}, Deadline: time.Second,
				Request: grant.Resources{CPU: 10, Memory: 24 * grant.MiB},
			}
			if n%4 == 0 {
				spec.Command = linuxtest.Load("grow=10Mi", "spin")
			}
			if c.offer(container.ID(fmt.Sprint("task-", n)), spec) == 0 {
				started++
			} else {
				time.Sleep(20 * time.Millisecond)
			}
		}
		time.Sleep(rand.N(200 * time.Millisecond))
		c.signal(service, syscall.SIGCONT)
		time.Sleep(time.Second + rand.N(2*time.Second))
	}
	return started
}

// longestSilence returns the longest time for which a file of beats did not change. In a long one it prints where the writer waits.
func longestSilence(ctx context.Context, path string, pid int) (longest time.Duration) {
	var last []byte
	for at, shown := time.Now(), false; mono.Sleep(ctx, 10*time.Millisecond) == nil; {
		longest = max(longest, time.Since(at))
		if beat, _ := os.ReadFile(path); !bytes.Equal(beat, last) {
			last, at, shown = beat, time.Now(), false
		} else if time.Since(at) > 400*time.Millisecond && !shown {
			shown = true
			stacks, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stack", pid))
			for _, path := range stacks {
				if stack, _ := os.ReadFile(path); !bytes.Contains(stack, []byte("futex")) {
					fmt.Printf("%s\n%s", path, stack)
				}
			}
		}
	}
	return longest
}
