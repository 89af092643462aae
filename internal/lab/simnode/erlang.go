package simnode

import (
	"math"
	"sync/atomic"

	"sublet.example/sublet/internal/lab/scenario"
)

// erlangExact is Erlang C: the chance that a request waits in a queue with the given cores and load.
func erlangExact(cores int, load float64) float64 {
	if load >= float64(cores) {
		return 1
	}
	blocked := 1.0
	for k := 1; k <= cores; k++ {
		blocked = load * blocked / (float64(k) + load*blocked)
	}
	return blocked / (1 - load/float64(cores)*(1-blocked))
}

// Over spare cores divided by the root of the cores, Erlang C has nearly one shape at every size. So one spacing
// of that serves all rows of the table.
const (
	erlangSpan  = 6 // Beyond it, fewer than one request in 10^9 waits.
	erlangDense = 128
)

type erlangRow struct {
	perCore float64 // Entries for each spare core.
	waits   [erlangSpan*erlangDense + 1]float32
}

// erlangRows are filled when first used. Two goroutines that race to fill one make the same row.
var erlangRows [scenario.MaxCores + 2]atomic.Pointer[erlangRow]

func newErlangRow(cores int) *erlangRow {
	row := &erlangRow{perCore: erlangDense / math.Sqrt(float64(cores))}
	for i := range row.waits {
		row.waits[i] = float32(erlangExact(cores, max(0, float64(cores)-float64(i)/row.perCore)))
	}
	erlangRows[cores].Store(row)
	return row
}

func erlangWhole(cores int, load float64) float64 {
	spare := float64(cores) - load
	if spare <= 0 {
		return 1
	}
	row := erlangRows[cores].Load()
	if row == nil {
		row = newErlangRow(cores)
	}
	x := spare * row.perCore
	i := int(x)
	if i >= len(row.waits)-1 {
		return 0
	}
	return between(float64(row.waits[i]), float64(row.waits[i+1]), x-float64(i))
}

// erlang is Erlang C from the table, interpolated for a fractional number of cores.
func erlang(cores, load float64) float64 {
	whole := int(cores)
	waits := erlangWhole(whole, load)
	if part := cores - float64(whole); part > 0 {
		return between(waits, erlangWhole(whole+1, load), part)
	}
	return waits
}

func between(a, b, part float64) float64 { return a + (b-a)*part }
