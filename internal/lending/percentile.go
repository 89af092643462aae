package lending

import (
	"math"

	"sublet.example/sublet/grant"
)

// percentile is a rival estimator: it offers what a high percentile of a decaying histogram of use leaves.
type percentile struct {
	cpu, memory [129]float64
	weight      float64
}

var (
	rival                           = tune("PERCENTILE", 0)
	rivalCPU, rivalMemory, halfLife = tune("PCPU", 0.5), tune("PMEM", 0.95), tune("HALFLIFE", 300)
)

func (h *percentile) offer(used, capacity load, room float64) grant.Resources {
	if h.weight = max(1, h.weight) * math.Exp2(1/halfLife); h.weight > 1e100 {
		for i := range h.cpu {
			h.cpu[i], h.memory[i] = h.cpu[i]/h.weight, h.memory[i]/h.weight
		}
		h.weight = 1
	}
	h.cpu[min(128, int(128*used.cpu/capacity.cpu))] += h.weight
	h.memory[min(128, int(128*used.memory/capacity.memory))] += h.weight
	at := func(buckets *[129]float64, share float64) float64 {
		var total, seen float64
		for _, w := range buckets {
			total += w
		}
		for i, w := range buckets {
			if seen += w; seen >= share*total {
				return (float64(i) + 0.5) / 128
			}
		}
		return 1
	}
	cpu := capacity.cpu - max(capacity.cpu*at(&h.cpu, rivalCPU), used.cpu-capacity.cpu/16)
	memory := room - max(0, capacity.memory*at(&h.memory, rivalMemory)-used.memory)
	return load{floorTo(cpu+capacity.cpu/32, grain(capacity.cpu/32)), floorTo(memory, grain(capacity.memory/128))}.resources()
}
