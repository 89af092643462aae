package planner

import (
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

const (
	// freeRate is how fast one dying process gives memory back, a little under the 12 GiB/s of a real kernel.
	freeRate = 10 * grant.GiB
	// killLatency is the time from the decision to kill until memory starts to come back.
	killLatency = 50 * time.Millisecond
	// restartCost is the work that any kill wastes, however young its victim.
	restartCost = 200 * time.Millisecond
)

// KillTime is how long a killed container takes to give back the given memory.
func KillTime(memory grant.Bytes) time.Duration {
	return killLatency + time.Duration(float64(memory)/float64(freeRate)*float64(time.Second))
}

// ClearTime is how long before a deadline kills must begin, if all of the containers may have to go, and one more with
// the given memory. Victims share the idle cores, and half a core on a full machine, which it may be by then. No more
// than most is allowed for that, since the first to go make time for the rest.
func ClearTime(containers []host.Container, more grant.Bytes, idle grant.MilliCPU, most time.Duration) time.Duration {
	all, largest := more, more
	for i := range containers {
		if k := &containers[i]; k.Phase != host.Gone {
			all, largest = all+k.Request.Memory, max(largest, k.Request.Memory)
		}
	}
	shared := max(float64(largest)/victimCores(0), float64(all)/victimCores(idle.Cores()))
	return max(KillTime(largest), min(KillTime(grant.Bytes(shared)), most)) + 2*host.Step
}

// Size says how much killing a container gives back. It is zero for one that must not be chosen.
type Size func(c *host.Container) grant.Resources

// total adds up the containers' sizes.
func total(containers []host.Container, size Size) (sum grant.Resources) {
	for i := range containers {
		sum = sum.Add(size(&containers[i]))
	}
	return sum
}

// Victims picks containers whose sizes cover need, and returns their places in containers. It takes the lowest
// priority first, and within a priority loses as little work as it can. If need can't be covered, it picks all.
func Victims(containers []host.Container, need grant.Resources, size Size) []int {
	var picked []int
	left := need
	for !left.Fits(grant.Resources{}) {
		i := cheapest(containers, picked, left, size)
		if i < 0 {
			return picked
		}
		picked = append(picked, i)
		left = left.Sub(size(&containers[i]))
	}
	// A late, large pick may have made early ones needless. Spare the dearest first, but none for a higher priority.
	for k := len(picked) - 2; k >= 0 && containers[picked[k]].Priority == containers[picked[k+1]].Priority; k-- {
		if without := left.Add(size(&containers[picked[k]])); without.Fits(grant.Resources{}) {
			left, picked = without, slices.Delete(picked, k, k+1)
		}
	}
	return picked
}

// cheapest finds the container that loses the least work for each part of need that it covers, or -1.
func cheapest(containers []host.Container, picked []int, need grant.Resources, size Size) int {
	best, bestPrice := -1, math.Inf(1)
	for i := range containers {
		c := &containers[i]
		s := size(c)
		covers := share(int64(s.CPU), int64(need.CPU)) + share(int64(s.Memory), int64(need.Memory))
		if covers == 0 || slices.Contains(picked, i) {
			continue
		}
		price := float64(c.CPU+restartCost) / covers
		if best < 0 || c.Priority < containers[best].Priority || c.Priority == containers[best].Priority && price <= bestPrice {
			best, bestPrice = i, price
		}
	}
	return best
}

func share(have, need int64) float64 {
	if need <= 0 {
		return 0
	}
	return float64(min(have, need)) / float64(need)
}

// Evicting reports whether d already evicts the container.
func (d *Decision) Evicting(id container.ID) bool {
	return slices.ContainsFunc(d.Evict, func(e Eviction) bool { return e.ID == id })
}

// live is the Size of a container that is neither dying nor evicted by d: its request.
func (d *Decision) live(k *host.Container) grant.Resources {
	if k.Phase >= host.Dying || d.Evicting(k.ID) {
		return grant.Resources{}
	}
	return k.Request
}

// going reports whether a container is dying, or d evicts it.
func (d *Decision) going(k *host.Container) bool { return k.Phase != host.Gone && d.live(k).IsZero() }

// queue returns how many containers are going, and the memory that they hold.
func (d *Decision) queue(containers []host.Container) (count float64, memory grant.Bytes) {
	for i := range containers {
		if k := &containers[i]; d.going(k) {
			count, memory = count+1, memory+k.Memory
		}
	}
	return count, memory
}

// evict adds a victim, with the readings that condemned it and the reason why it was the one.
func (d *Decision) evict(k *host.Container, reason container.Reason, readings string, within time.Duration) {
	detail := fmt.Sprintf("%s; it cost least, at priority %d with %.0f core-seconds done", readings, k.Priority, k.CPU.Seconds())
	d.Evict = append(d.Evict, Eviction{ID: k.ID, Why: container.End{Reason: reason, Detail: detail}, Within: within})
}
