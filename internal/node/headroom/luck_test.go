package headroom

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// overestimates counts the steps in which agents that each live for so many steps are sure of more idle cores than there are.
// The load is steady, and each request takes 10 ms. The envelope lends a 25th less than IdleAtLeast, so smaller errors don't count.
func overestimates(cores, used float64, agents, steps int) (count int) {
	random := rand.New(rand.NewPCG(uint64(cores), uint64(steps)))
	noise := UsualNoise * math.Sqrt(used*10/3)
	for range agents {
		var meter Meter
		var load Load
		sample := host.Sample{Capacity: grant.Resources{CPU: grant.MilliCPU(cores) * grant.Core}}
		for range steps {
			sample.At = sample.At.Add(host.Step)
			sample.OtherCPU += time.Duration(min(max(0, used+noise*random.NormFloat64()), cores) * float64(host.Step))
			if meter.Read(&sample, &load); float64(load.IdleAtLeast())*24/25 > cores-used {
				count++
			}
		}
	}
	return count
}

func TestLuckyReadingsDoNotPassForIdleCores(t *testing.T) {
	for _, m := range []struct{ cores, used float64 }{{2, 0.8}, {8, 5}, {32, 26}, {256, 235}} {
		if old, young := overestimates(m.cores, m.used, 1, 500_000), overestimates(m.cores, m.used, 2500, 200); old+young > 0 {
			t.Errorf("with %v of %v cores in use, one agent was sure of too many in %d steps, and new agents in %d", m.used, m.cores, old, young)
		}
	}
}
