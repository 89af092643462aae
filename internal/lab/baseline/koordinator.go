package baseline

import (
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
)

// Koordinator's periods and fixed rules. Its thresholds are in [Thresholds].
const (
	koordReportEvery  = time.Minute
	koordReportTicks  = 300 // The report is the mean of these.
	koordRepublish    = 5 * time.Minute
	koordPublishMoves = 0.10 // Of the old figure.

	koordLeastCores = 2
	koordLeastQuota = grant.Core / 50 // 2 ms in 100.
	koordGrowth     = 0.10            // Of the machine, a tick.
	koordQuotaMoves = 0.01            // Of the machine.

	koordStarvedTicks   = 60
	koordBusy           = 0.90 // Batch uses this much of its cap.
	koordSatisfiedAbove = 20   // Eviction for CPU aims this many percent above the threshold.
	koordCPUCoolDown    = 20 * time.Second

	koordMemoryBelow    = 2 // Eviction for memory aims this many percent below the threshold.
	koordMemoryCoolDown = 4 * time.Second
)

// koordinator is Koordinator's batch tier: the centre's lendable amount, and the agent's suppress and evict loops.
type koordinator struct {
	Thresholds
	meter meter

	usage       window
	report      every
	publishedAt mono.Time

	// Of batch's CPU, for the last minute: the cap, the use and the requests.
	caps, uses, asked window
	progress          []progress // As of the last tick, while batch is starved.
	cpuKill, memKill  mono.Time
}

type progress struct {
	id  container.ID
	cpu time.Duration
}

func (t Thresholds) maker() planner.Maker {
	return func([]byte) planner.Policy { return &koordinator{Thresholds: t} }
}

func (*koordinator) History() []byte { return nil }

func (k *koordinator) Decide(in *planner.Inputs, d *planner.Decision) {
	s, containers := in.Sample, in.Containers
	d.Limits.Memory = s.Capacity.Memory
	if !k.meter.read(s) {
		return
	}
	used := k.meter.used()
	d.Usage.Services, d.Usage.Batch = used, k.meter.batch
	k.publish(s, used, d)
	k.evictForCPU(s.At, containers, d)
	d.Limits.CPU = k.suppress(s.Capacity.CPU, used.CPU, d.Limits.CPU)
	k.evictForMemory(s, containers, d)
}

func percent[T ~int64](of T, p int) T { return of * T(p) / 100 }

// publish is the centre's figure: a share of the machine, less the mean use of the last five minutes.
func (k *koordinator) publish(s *host.Sample, used grant.Resources, d *planner.Decision) {
	k.usage.add(used, koordReportTicks)
	if !k.report.due(s.At, koordReportEvery) {
		return
	}
	share := grant.Resources{CPU: percent(s.Capacity.CPU, k.CPU), Memory: percent(s.Capacity.Memory, k.Memory)}
	figure := share.Beyond(k.usage.mean())
	moved := figure.Beyond(d.Offer).Max(d.Offer.Beyond(figure))
	if !moved.Fits(d.Offer.Scale(koordPublishMoves)) || s.At.Sub(k.publishedAt) > koordRepublish {
		d.Offer, k.publishedAt = figure, s.At
	}
}

// suppress returns the next cap on batch's CPU. Cuts apply at once, and growth by steps.
func (k *koordinator) suppress(capacity, used, before grant.MilliCPU) grant.MilliCPU {
	next, growth := percent(capacity, k.Suppress)-used, grant.MilliCPU(float64(capacity)*koordGrowth)
	if k.Quota == 0 {
		whole := func(c grant.MilliCPU) grant.MilliCPU { return (c + grant.Core - 1) / grant.Core * grant.Core }
		return max(koordLeastCores*grant.Core, min(whole(next), before+whole(growth)))
	}
	if next <= koordLeastQuota {
		return koordLeastQuota
	}
	if float64(max(next-before, before-next)) < float64(capacity)*koordQuotaMoves {
		return before
	}
	return min(next, before+growth)
}

// evictForCPU rescues batch that has been starved for a minute, by killing some of it.
func (k *koordinator) evictForCPU(now mono.Time, containers []host.Container, d *planner.Decision) {
	limit, use, asked := d.Limits.CPU, k.meter.batch.CPU, requests(containers).CPU
	k.caps.add(grant.Resources{CPU: limit}, koordStarvedTicks)
	k.uses.add(grant.Resources{CPU: use}, koordStarvedTicks)
	k.asked.add(grant.Resources{CPU: asked}, koordStarvedTicks)
	need := k.starvedBy(limit, use, asked)
	if need == 0 {
		k.progress = k.progress[:0]
		return
	}
	need = min(need, k.starvedBy(k.caps.mean().CPU, k.uses.mean().CPU, k.asked.mean().CPU))
	if need > 0 && len(k.caps.readings) >= koordStarvedTicks/3 && now.Sub(k.cpuKill) >= koordCPUCoolDown {
		why := container.End{Reason: container.ReclaimedCPU, Detail: fmt.Sprintf("batch requested %v cores under a cap of %v", asked, limit)}
		if evict(d, victims(containers, k.shareUsed), int64(need), cpuRequest, why) {
			k.cpuKill = now
		}
	}
	k.progress = k.progress[:0]
	for i := range containers {
		k.progress = append(k.progress, progress{containers[i].ID, containers[i].CPU})
	}
}

// starvedBy returns how much of its requests starved batch must give up, or zero.
func (k *koordinator) starvedBy(limit, use, asked grant.MilliCPU) grant.MilliCPU {
	busy := limit < grant.Core || float64(use) >= koordBusy*float64(limit)
	if !busy || asked == 0 || limit > percent(asked, k.Starved) {
		return 0
	}
	return percent(asked, k.Starved+koordSatisfiedAbove) - limit
}

// shareUsed returns a container's use over its request in the last tick, in twentieths.
func (k *koordinator) shareUsed(c *host.Container) int64 {
	i := slices.IndexFunc(k.progress, func(p progress) bool { return p.id == c.ID })
	if i < 0 {
		return 0
	}
	return int64(20*(c.CPU-k.progress[i].cpu).Seconds()/c.Request.CPU.Cores() + 0.5)
}

func (k *koordinator) evictForMemory(s *host.Sample, containers []host.Container, d *planner.Decision) {
	used := s.OtherMemory + s.BatchMemory
	for i := range s.Services {
		used += s.Services[i].Memory
	}
	usage := int(used * 100 / s.Capacity.Memory)
	if usage < k.Evict || s.At.Sub(k.memKill) < koordMemoryCoolDown {
		return
	}
	need := percent(s.Capacity.Memory, usage-(k.Evict-koordMemoryBelow))
	why := container.End{Reason: container.ReclaimedMemory, Detail: fmt.Sprintf("the node's memory was %d%% used", usage)}
	if evict(d, victims(containers, memoryUse), int64(need), memoryUse, why) {
		k.memKill = s.At
	}
}
