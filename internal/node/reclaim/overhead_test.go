package reclaim

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/unit"
)

func TestAForkedHeapIsPricedNearWhatItTakesOnTwoCores(t *testing.T) {
	asleep := Tolerance{Budget: 0.6, MostForOne: 0.6, MostForAll: 0.6, Cores: 2}
	for _, pool := range []struct {
		workers int32
		heap    grant.Bytes
		took    unit.CoreSeconds // The most core-seconds of three kills of a Python pool.
	}{{64, 108 * grant.MiB, 0.128}, {32, 412 * grant.MiB, 0.404}} {
		p := Pages{Request: grant.GiB}.GrownBy(pool.heap + grant.Bytes(pool.workers)*2*grant.MiB)
		p.overhead = overheadOf(&host.Overhead{Processes: pool.workers, Threads: pool.workers, Mapped: grant.Bytes(pool.workers) * pool.heap, Spread: float64(pool.workers)})
		if cost := asleep.CostOf(Batch{}.With(p)); cost < pool.took || cost > 2*pool.took {
			t.Errorf("%+v is priced at %.2f", pool, cost)
		}
		if !new(Model).Fits([]Pages{p}, &asleep, 3*grant.GiB) {
			t.Errorf("%+v does not fit beside services that sleep", pool)
		}
	}
}
