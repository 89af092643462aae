package replay

import (
	"math"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
)

// Hostile returns the trial with a random, hostile planner in place of Sublet's. The envelope alone must then keep
// the promises.
func (t Trial) Hostile() Trial {
	t.hostile, t.MayStandEmpty = true, true
	return t
}

// hostileMaker gives each agent of a trial its own luck. A trial runs on one goroutine, in one order.
func hostileMaker(seed uint64) planner.Maker {
	seeds := random(seed, hostileStream)
	return func([]byte) planner.Policy { return &hostile{dice: dice{random(seeds.Uint64(), hostileStream)}} }
}

// hostile is a planner that goes through moods. Half of them fill the node as far as the envelope lets them, and
// turn nasty just as the services want it back.
type hostile struct {
	dice
	mood  mood
	until mono.Time
	last  grant.Bytes // The services' memory and requests at the last step.
}

// mood is how a hostile planner sets each part of its decision.
type mood struct {
	asleep, ambush           bool
	offer, limit, high, wake amount
	// The chances at each step.
	hurry, clearing, collapse, evict float64
	purge                            bool // An eviction takes every container, not one.
}

// amount is a way to choose a quantity.
type amount uint8

const (
	nothing amount = iota
	sliver
	anything // Drawn again at each step.
	whole
	absurd
	negative
)

var greed = mood{offer: whole, limit: whole, collapse: 1, ambush: true}

func (h *hostile) drawMood(now mono.Time, mayBeGreedy bool) {
	d := h.dice
	h.until = now.Add(d.time(100*ms, pick(d, time.Second, 10*time.Second, 90*time.Second)))
	if mayBeGreedy && d.IntN(2) == 0 {
		h.mood, h.until = greed, h.until.Add(time.Minute)
		h.mood.collapse = pick(d, 1.0, 1, 0)
		return
	}
	chance := func() float64 { return pick(d, 0, 0, 0.02, 0.5, 1) }
	much := func() amount {
		return pick(d, nothing, sliver, anything, anything, whole, whole, whole, absurd, negative)
	}
	h.mood = mood{
		asleep: d.IntN(4) == 0, offer: much(), limit: much(), high: much(), wake: much(),
		hurry: chance(), clearing: chance(), collapse: chance(), evict: pick(d, 0, 0, 0, 0.002, 0.05, 1), purge: d.IntN(4) == 0,
	}
}

func (h *hostile) of(a amount, all int64) int64 {
	return [...]int64{nothing: 0, sliver: all / 1000, anything: h.Int64N(all + 1), whole: all, absurd: math.MaxInt64 / 4, negative: -all}[a]
}

func (h *hostile) resources(a amount, all grant.Resources) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(h.of(a, int64(all.CPU))), Memory: grant.Bytes(h.of(a, int64(all.Memory)))}
}

func (h *hostile) History() []byte { return nil }

func (h *hostile) Decide(in *planner.Inputs, d *planner.Decision) {
	s, containers := in.Sample, in.Containers
	var claimed grant.Bytes
	for i := range s.Services {
		claimed += s.Services[i].Memory + s.Services[i].Request.Memory
	}
	surging := h.last > 0 && claimed-h.last > s.Capacity.Memory/200
	if h.last = claimed; s.At >= h.until || h.mood.ambush && surging {
		h.drawMood(s.At, !surging)
	}
	m := &h.mood
	if m.asleep {
		return
	}
	happens := func(chance float64) bool { return h.Float64() < chance }
	d.Offer = h.resources(m.offer, s.Capacity)
	d.Outlook = grant.Outlook{Minute: d.Offer, TenMinutes: d.Offer, Hour: d.Offer}
	d.Usage.Reserve, d.Usage.Services = h.resources(m.wake, s.Capacity), h.resources(m.high, s.Capacity)
	d.Limits = host.Limits{
		Resources: h.resources(m.limit, s.Capacity), Hurry: happens(m.hurry), Clearing: happens(m.clearing),
		WakeAt: h.resources(m.wake, s.Capacity).Memory, High: h.resources(m.high, s.Capacity).Memory,
		Containers: d.Limits.Containers[:0],
	}
	evicting, victim := happens(m.evict), h.IntN(len(containers)+1)
	for i := range containers {
		k := &containers[i]
		d.Limits.Containers = append(d.Limits.Containers,
			host.ContainerLimits{ID: k.ID, High: h.resources(m.high, k.Request).Memory, Collapse: happens(m.collapse)})
		if evicting && (m.purge || i == victim) {
			d.Evict = append(d.Evict, envelope.Eviction{
				ID: k.ID, Within: pick(h.dice, 0, 0, time.Second, time.Hour),
				Why: container.End{Reason: pick(h.dice, container.ReclaimedCPU, container.ReclaimedMemory), Detail: "the planner is hostile"},
			})
		}
	}
}
