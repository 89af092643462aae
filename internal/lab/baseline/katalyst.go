package baseline

import (
	"fmt"
	"math"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
)

// Katalyst's defaults.
const (
	katAdviseEvery = 5 * time.Second
	katRampUp      = 30 * time.Second
	katCPUFactor   = 1.25
	katBuffer      = 4 * grant.Core
	katPoolUnit    = 2 * grant.Core // A core's two threads.
	katPoolGrowth  = 10 * grant.Core
	katPoolShrink  = 2 * grant.Core
	katShrinkEvery = 30 * time.Second
	katLeastBatch  = 4 * grant.Core

	katMemoryFactor  = 1.1
	katMemoryReserve = 5 * grant.GiB

	katReportEvery   = 30 * time.Second
	katReportSamples = 4

	katOverAllocation = 5
	katGrace          = time.Minute
	katLowMemoryEvery = 9 * time.Second
	katLowMemoryRest  = 35 * time.Second
	katWatermark      = 10.0 / 10_000 // The kernel's default watermark_scale_factor.
)

var (
	katLeastMove   = grant.Resources{CPU: 300, Memory: 300 * grant.MiB}
	katLargestMove = grant.Resources{CPU: 4 * grant.Core, Memory: 5 * grant.GiB}
	katLeastReport = grant.Resources{CPU: 4 * grant.Core, Memory: 5 * grant.GiB}
	katLoadSpans   = [2]time.Duration{time.Minute, 5 * time.Minute}
)

// katalyst is Katalyst's "canonical" policy with one shared pool. Its eviction on memory pressure (PSI) is left
// out: it needs 15 s of stalls, and the kernel kills batch long before that.
type katalyst struct {
	meter                     meter
	advise, report, lowMemory every

	pool     grant.MilliCPU // The services'.
	shrunkAt mono.Time
	headroom window
	memKill  mono.Time
}

func (*katalyst) History() []byte { return nil }

func (k *katalyst) Decide(in *planner.Inputs, d *planner.Decision) {
	s, containers := in.Sample, in.Containers
	d.Limits.Memory = s.Capacity.Memory
	if !k.meter.read(s) {
		return
	}
	d.Usage.Services, d.Usage.Batch = k.meter.used(), k.meter.batch
	k.averageLoads()
	if k.lowMemory.due(s.At, katLowMemoryEvery) {
		k.evictForLowMemory(s, containers, d)
	}
	if !k.advise.due(s.At, katAdviseEvery) {
		return
	}
	need := k.need(s.At)
	k.resizePool(s.At, need.CPU+katBuffer, s.Capacity.CPU)
	d.Limits.CPU = max(katLeastBatch, s.Capacity.CPU-k.pool)
	if k.report.due(s.At, katReportEvery) {
		k.publish(grant.Resources{CPU: d.Limits.CPU, Memory: max(0, s.Capacity.Memory-katMemoryReserve-need.Memory)}, d)
	}
	evictForOverAllocation(containers, d)
}

// averageLoads keeps each replica's one- and five-minute load, as the kernel does a machine's.
func (k *katalyst) averageLoads() {
	for i := range k.meter.services {
		r := &k.meter.services[i]
		for j, span := range katLoadSpans {
			if k.pool == 0 {
				r.loads[j] = r.runnable
			}
			r.loads[j] += (r.runnable - r.loads[j]) * tick.Seconds() / span.Seconds()
		}
	}
}

// need returns what the services are given.
func (k *katalyst) need(now mono.Time) grant.Resources {
	need := grant.Resources{Memory: k.meter.other.Memory}
	for i := range k.meter.services {
		r := &k.meter.services[i]
		if r.placed != 0 && now.Sub(r.placed) < katRampUp {
			need = need.Add(r.request)
			continue
		}
		cores := max(katCPUFactor*r.use.CPU.Cores(), r.loads[0], r.loads[1])
		need = need.Add(grant.Resources{CPU: grant.MilliCPU(math.Round(cores * float64(grant.Core))), Memory: r.use.Scale(katMemoryFactor).Memory})
	}
	return need
}

func (k *katalyst) resizePool(now mono.Time, want, capacity grant.MilliCPU) {
	want = min(capacity, (want+katPoolUnit-1)/katPoolUnit*katPoolUnit)
	switch {
	case k.pool == 0:
		k.pool, k.shrunkAt = want, now
	case want > k.pool:
		k.pool = min(want, k.pool+katPoolGrowth)
	case want < k.pool && now.Sub(k.shrunkAt) >= katShrinkEvery:
		k.pool, k.shrunkAt = max(want, k.pool-katPoolShrink), now
	}
}

// publish moves the advertised figure toward the mean headroom, by a bounded step in either direction.
func (k *katalyst) publish(headroom grant.Resources, d *planner.Decision) {
	if len(k.headroom.readings) == 0 {
		d.Offer = headroom
		for range katReportSamples - 1 {
			k.headroom.add(headroom, katReportSamples)
		}
	}
	k.headroom.add(headroom, katReportSamples)
	mean := k.headroom.mean()
	d.Offer = katLeastReport.Max(grant.Resources{
		CPU:    toward(d.Offer.CPU, mean.CPU, katLeastMove.CPU, katLargestMove.CPU),
		Memory: toward(d.Offer.Memory, mean.Memory, katLeastMove.Memory, katLargestMove.Memory),
	})
}

func toward[T ~int64](from, to, least, most T) T {
	if move := to - from; move >= least || -move >= least {
		return from + min(max(move, -most), most)
	}
	return from
}

func evictForOverAllocation(containers []host.Container, d *planner.Decision) {
	held, reason, size := requests(containers), container.ReclaimedCPU, cpuRequest
	over := held.Beyond(d.Offer.Scale(katOverAllocation))
	if over.IsZero() {
		return
	}
	if over.CPU == 0 {
		reason, size = container.ReclaimedMemory, memoryRequest
	}
	why := container.End{Reason: reason, Detail: fmt.Sprintf("batch requested %v, and the node advertised %v", held, d.Offer)}
	d.Evict = append(d.Evict, envelope.Eviction{ID: victims(containers, size)[0].ID, Why: why, Within: katGrace})
}

func (k *katalyst) evictForLowMemory(s *host.Sample, containers []host.Container, d *planner.Decision) {
	free := s.Capacity.Memory - d.Usage.Services.Memory - s.BatchMemory
	if float64(free) >= katWatermark*float64(s.Capacity.Memory) || k.memKill != 0 && s.At.Sub(k.memKill) < katLowMemoryRest {
		return
	}
	why := container.End{Reason: container.ReclaimedMemory, Detail: "the node had " + free.String() + " free"}
	if live := victims(containers, memoryUse); len(live) > 0 {
		d.Evict, k.memKill = append(d.Evict, envelope.Eviction{ID: live[0].ID, Why: why, Within: time.Second}), s.At
	}
}
