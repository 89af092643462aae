//go:build linux

package linux_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestVictimsDieAtThePriorityThatIsAsked(t *testing.T) {
	r := open(t, newNode(t, 1))
	dying := r.Scope.Parent.Leaf(r.Scope.Name + "-dying")
	file, highest := "cpu.shares", "262144"
	if dying.V2 {
		file, highest = "cpu.weight", "10000"
	}
	for _, hurry := range []bool{false, true, false} {
		r.with(func() { r.limits.Hurry = hurry })
		r.read()
		if idle, weight := readFile(cpuFile(dying, "cpu.idle")) == "1", readFile(cpuFile(dying, file)); idle == hurry || hurry && weight != highest {
			t.Errorf("hurry is %v, idle %v, and the weight %s", hurry, idle, weight)
		}
	}
}

// BenchmarkTeardown measures what the simulated machine's rules for victims rest on: the cores that they get beside a
// service at each priority, the pace at which memory comes back, and the service's latency meanwhile and for a second
// after. It needs all of the cores that it may run on to itself.
func BenchmarkTeardown(b *testing.B) {
	paces := []struct {
		name   string
		limits host.Limits
	}{{"idle", host.Limits{}}, {"hurried", host.Limits{Hurry: true}}}
	for _, load := range []float64{0.85, 0.95} {
		b.Run(fmt.Sprintf("load=%v/victims=0", load), func(b *testing.B) { tearDown(b, load, 0, host.Limits{}) })
		for _, victims := range []int{1, 6} {
			for _, pace := range paces {
				b.Run(fmt.Sprintf("load=%v/victims=%d/%s", load, victims, pace.name), func(b *testing.B) { tearDown(b, load, victims, pace.limits) })
			}
		}
	}
}

func tearDown(b *testing.B, load float64, victims int, limits host.Limits) {
	const held = 6 * grant.GiB
	cores := runtime.NumCPU()
	n := linuxtest.NewNodeOf(b, cores, 2*held)
	web := n.Service("web", "await="+n.File("serve"), fmt.Sprint("serve=", load*float64(cores)),
		"await="+n.File("kill"), "latency", "await="+n.File("done"), "latency")
	if err := web.Group.SetWeight(grant.MilliCPU(cores) * grant.Core); err != nil { // As a service scheduler would.
		b.Fatal(err)
	}
	r := open(b, n, linux.Rule{Cgroup: "web"})
	r.limit(grant.Resources{CPU: grant.MilliCPU(cores) * grant.Core, Memory: 2 * held})
	var ids []container.ID
	for i := range victims {
		each := held / grant.Bytes(victims)
		ids = append(ids, container.ID(fmt.Sprint("victim-", i)))
		r.load(ids[i], each+64*grant.MiB, fmt.Sprintf("hold=%dMi", each/grant.MiB))
	}
	limits.Memory = 2 * held
	r.with(func() { r.limits = limits })
	n.Signal("serve")
	time.Sleep(time.Second / 2)
	n.Signal("kill")
	web.Heard()
	before := r.read()
	for _, id := range ids {
		r.kill(id, container.ReclaimedMemory)
	}
	for _, id := range ids {
		r.end(id)
	}
	after := r.read()
	time.Sleep(time.Second)
	n.Signal("done")
	var p99, longest float64
	if _, err := fmt.Sscan(web.Heard(), &p99, &longest); err != nil {
		b.Fatal(err)
	}
	if took := after.At.Sub(before.At).Seconds(); victims > 0 {
		b.ReportMetric(held.GiB()/took, "GiB/s")
		b.ReportMetric((after.BatchCPU-before.BatchCPU).Seconds()/took, "victim-cores")
		b.ReportMetric((after.Services[0].CPU-before.Services[0].CPU).Seconds()/took, "service-cores")
	}
	b.ReportMetric(p99, "p99-ms")
	b.ReportMetric(0, "ns/op")
}
