package reclaim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/unit"
)

// Demand is what one rule needs back from batch. A rule names no victim: [Choose] does.
type Demand struct {
	// Size says how much of the demanded resource each container holds, and Keep how much of it batch may keep.
	Size Size
	Keep grant.Resources
	// Only, if set, limits the containers that may be killed for it.
	Only func(*host.Container) bool
	// Within is the time left until the victims must be killed, or Soon.
	Within time.Duration
	// Notice is how long a victim may run on after its SIGTERM.
	Notice time.Duration
	Why    func() container.End // It is asked only for a container that is then killed.

	alone bool // Its victims would not fit the node even alone.
}

// Soon is the deadline of a demand that has none. It is met as soon as the services can bear that.
const Soon time.Duration = math.MaxInt64

// Due reports whether the demand can't wait.
func (d *Demand) Due() bool { return d.Within <= 0 }

// rank orders demands: those that are due, then those that should be met now, then the rest by their deadlines.
func (d *Demand) rank() time.Duration {
	if d.Within == Soon {
		return 1
	}
	return max(0, d.Within)
}

// Victim is a container, and the most pressing demand that needs it gone.
type Victim struct {
	*host.Container
	For *Demand
}

// Cost returns what it takes to free the victim.
func (v Victim) Cost() unit.CoreSeconds { return PagesOf(v.Container).Cost() }

// BatchOf sums up some victims.
func BatchOf(chosen []Victim) (b Batch) {
	for _, k := range chosen {
		b = b.With(PagesOf(k.Container))
	}
	return b
}

// End returns the readings that condemned the victim, and the reason why it was the one.
func (v Victim) End() container.End {
	end := v.For.Why()
	if p := PagesOf(v.Container); p.MostlyOverhead() && end.Reason == container.ReclaimedMemory {
		o := &v.Overhead
		end.Detail = fmt.Sprintf("it was slow to free for its %d processes, %d threads, %v of mapped files and shared pages, and %v of open files, mappings and watches; %s",
			o.Processes, o.Threads, o.Mapped, o.Objects, end.Detail)
		if v.For.alone { // The planner gives this cause to a container that stays paused, but overhead grows too quickly for a pause.
			end.Cause, end.SmallPages = container.CauseSlowToFree, p.AsSmall()
		}
	}
	end.Detail = fmt.Sprintf("%s; it cost least, at priority %d with %.0f core-seconds done", end.Detail, v.Priority, v.CPU.Seconds())
	return end
}

func among(chosen []Victim, k *host.Container) bool {
	return slices.ContainsFunc(chosen, func(v Victim) bool { return v.Container == k })
}

// Choose appends victims until every demand is met, the most pressing first. Each demand counts on the victims before it.
func Choose(chosen []Victim, containers []host.Container, demands []Demand) []Victim {
	slices.SortStableFunc(demands, func(a, b Demand) int { return cmp.Compare(a.rank(), b.rank()) })
	for n := range demands {
		d := &demands[n]
		size := d.Size.If(func(k *host.Container) bool {
			return k.Phase < host.Dying && !among(chosen, k)
		})
		need := Total(containers, size).Beyond(d.Keep)
		if d.Only != nil {
			size = size.If(d.Only)
		}
		for _, i := range Victims(containers, need, size) {
			chosen = append(chosen, Victim{&containers[i], d})
		}
	}
	return chosen
}
