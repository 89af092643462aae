package reclaim

import (
	"math"
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// Size says how much killing a container gives back. It is zero for one that must not be chosen.
type Size func(c *host.Container) grant.Resources

// Request sizes a container by its request.
var Request Size = func(k *host.Container) grant.Resources { return k.Request }

// Held sizes a container by the memory that it holds.
var Held Size = func(k *host.Container) grant.Resources { return bytes(k.Memory) }

// If returns the size of the containers that pass a test, and zero for the rest.
func (size Size) If(test func(*host.Container) bool) Size {
	return func(k *host.Container) grant.Resources {
		if !test(k) {
			return grant.Resources{}
		}
		return size(k)
	}
}

// Allocated sums the requests of the containers that are not gone.
func Allocated(containers []host.Container) (sum grant.Resources) {
	for i := range containers {
		if k := &containers[i]; k.Phase != host.Gone {
			sum = sum.Add(k.Request)
		}
	}
	return sum
}

// Total adds up the containers' sizes.
func Total(containers []host.Container, size Size) (sum grant.Resources) {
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
	// A late, large pick may have made early ones needless. The dearest are spared first, but none while a higher priority is killed.
	for k := len(picked) - 2; k >= 0 && containers[picked[k]].Priority == containers[picked[k+1]].Priority; k-- {
		if without := left.Add(size(&containers[picked[k]])); without.Fits(grant.Resources{}) {
			left, picked = without, slices.Delete(picked, k, k+1)
		}
	}
	return picked
}

// cheapest finds the container that loses the least work for each part of need that it covers, or -1. Work is its CPU time, or
// the time that it has run if that is more, since a task that waits for others would have to wait again.
func cheapest(containers []host.Container, picked []int, need grant.Resources, size Size) int {
	best, bestPrice := -1, math.Inf(1)
	for i := range containers {
		c := &containers[i]
		s := size(c)
		covers := share(int64(s.CPU), int64(need.CPU)) + share(int64(s.Memory), int64(need.Memory))
		if covers == 0 || slices.Contains(picked, i) {
			continue
		}
		price := float64(max(c.CPU, c.Ran)+restartCost) / covers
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
