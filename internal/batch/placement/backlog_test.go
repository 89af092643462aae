package placement

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

type mixLine struct {
	share   float64
	request grant.Resources
	median  float64 // Seconds.
}

// runBacklog keeps two tasks waiting for each node of a steady fleet. It returns the share of the CPU that was
// allocated, and the last line's share of the starts over its share of the mix, both after a warm-up.
func runBacklog(mix []mixLine, targetCores func(*rand.Rand) int, extra int) (full, fairness float64) {
	const nodes, warmUp, seconds = 300, 1200, 3600
	type running struct {
		node    int
		request grant.Resources
	}
	r, random := newRig(), rand.New(rand.NewPCG(1, 2))
	target, free := make([]grant.Resources, nodes), make([]grant.Resources, nodes)
	var capacity, used, starts, large float64
	for node := range nodes {
		target[node] = size(float64(targetCores(random)), 56)
		free[node], capacity = target[node], capacity+target[node].CPU.Cores()
		r.room(node, free[node], target[node])
	}
	ends, medians := map[int][]running{}, map[grant.Resources]float64{}
	submit := func() {
		line, left := 0, random.Float64()
		for ; line < len(mix)-1 && left > mix[line].share; line++ {
			left -= mix[line].share
		}
		r.add("", Shape{Request: mix[line].request})
		medians[mix[line].request] = mix[line].median
	}
	for second := range seconds {
		r.now = r.now.Add(time.Second)
		for _, e := range ends[second] {
			free[e.node] = free[e.node].Add(e.request)
			r.room(e.node, free[e.node], target[e.node])
		}
		for range extra {
			submit()
		}
		for {
			for r.Waiting() < 2*nodes {
				submit()
			}
			j, node, ok := r.Next(r.now)
			if !ok {
				break
			}
			free[node] = free[node].Sub(j.Request)
			end := second + 1 + int(medians[j.Request]*math.Exp(0.9*random.NormFloat64()))
			ends[end] = append(ends[end], running{node, j.Request})
			if second >= warmUp {
				if starts++; j.Request == mix[len(mix)-1].request {
					large++
				}
			}
		}
		for node := 0; node < nodes && second >= warmUp; node++ {
			used += target[node].Sub(free[node]).CPU.Cores()
		}
	}
	return used / capacity / (seconds - warmUp), large / starts / mix[len(mix)-1].share
}

func TestABacklogKeepsNodesFullAndLargeTasksStart(t *testing.T) {
	usual := []mixLine{{0.7, size(1, 2), 40}, {0.25, size(2, 6), 60}, {0.05, size(4, 12), 120}}
	lopsided := []mixLine{{0.95, size(1, 2), 60}, {0.05, size(10, 30), 120}}
	roomy := func(r *rand.Rand) int { return 10 + r.IntN(8) }
	tight := func(r *rand.Rand) int { return 2 + r.IntN(5) }
	for _, c := range []struct {
		name   string
		mix    []mixLine
		target func(*rand.Rand) int
		extra  int // Arrivals a second on top of the backlog, so that small tasks never run out.
		full   float64
	}{
		{"usual", usual, roomy, 0, 0.99},
		{"tight nodes", usual, tight, 0, 0.98},
		{"lopsided", lopsided, roomy, 0, 0.96},
		{"usual, overloaded", usual, roomy, 40, 0.99},
		{"lopsided, overloaded", lopsided, roomy, 40, 0.96},
	} {
		full, fairness := runBacklog(c.mix, c.target, c.extra)
		t.Logf("%-22s full %.4f, fairness %.2f", c.name, full, fairness)
		if full < c.full || fairness < 0.75 {
			t.Errorf("%s: nodes are %.3f full, and large tasks start at %.2f of their share", c.name, full, fairness)
		}
	}
}
