//go:build linux

package linux_test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// BenchmarkSweep measures what one sweep costs and takes, beside batch that fills the node. The dense heap is paused meanwhile. Use -benchtime=1x.
func BenchmarkSweep(b *testing.B) {
	const pool = `import os, time
rows = [str(i) * 12 for i in range(1400000)]
for _ in range(3):
    done, tell = os.pipe()
    if os.fork() == 0:
        sum(map(len, rows)), os.write(tell, b"."), time.sleep(1e6)
    os.read(done, 1)
print("ready", flush=True), time.sleep(1e6)`
	more := linuxtest.Program("more")
	for name, command := range map[string][]string{"dense": linuxtest.Load("grow=650Mi", "say=ready", "await="+more, "grow=300Mi"), "pool": {"/usr/bin/python3", "-c", pool}} {
		b.Run(name, func(b *testing.B) {
			if _, err := exec.LookPath(command[0]); err != nil {
				b.Skip(err)
			}
			r := open(b, linuxtest.NewNodeOf(b, 3, 2*grant.GiB))
			r.limit(grant.Resources{CPU: 4 * grant.Core, Memory: 2 * grant.GiB})
			r.start("a", spec(grant.GiB, command...))
			r.hear("a", "ready")
			neighbours := spec(64*grant.MiB, "sh", "-c", "for _ in 1 2 3 4; do while :; do :; done & done; echo ready; wait")
			neighbours.Request.CPU = 4 * grant.Core
			r.start("neighbours", neighbours)
			r.hear("neighbours", "ready")
			meter, err := r.Batch().Leaf("c-neighbours").Meter()
			if err != nil {
				b.Fatal(err)
			}
			defer meter.Close()
			swept := func() time.Duration {
				all := r.read().BatchCPU
				theirs, _ := meter.CPU()
				return all - theirs
			}
			limits := host.ContainerLimits{ID: "a"}
			if name == "dense" {
				limits.High = 700 * grant.MiB
				r.bound(limits)
				r.read()
				if err := os.WriteFile(more, nil, 0o644); err != nil {
					b.Fatal(err)
				}
				defer os.Remove(more)
				r.await("a", "is paused", paused)
			}
			limits.Collapse = true
			began, before, huge := time.Now(), swept(), r.get("a").Huge
			r.bound(limits)
			c := r.await("a", "is swept", collapsed)
			gained := max(grant.MiB, c.Huge-huge).GiB()
			b.ReportMetric(time.Since(began).Seconds()/gained, "s/GiB")
			b.ReportMetric((swept()-before).Seconds()/gained, "core-s/GiB")
			b.ReportMetric(100*c.Huge.GiB()/c.Memory.GiB(), "%huge")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func TestAContainerShowsItsLargestProcessAndWhatItsSweepsTook(t *testing.T) {
	r := collapsing(t)
	load := linuxtest.Program("load")
	r.start("a", spec(512*grant.MiB, "sh", "-c", load+" small hold=120Mi say=one & "+load+" small hold=60Mi say=two & "+load+" small hold=60Mi say=three"))
	for _, word := range []string{"one", "two", "three"} {
		r.hear("a", word)
	}
	r.await("a", "has half in one process", func(c host.Container) bool { return c.LargestShare > 0.4 && c.LargestShare < 0.6 })
	r.bound(host.ContainerLimits{ID: "a", Collapse: true})
	r.await("a", "has cost its sweeper something", func(c host.Container) bool { return c.Swept > 0 })
}
