package simnode

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

var web = kind{work: 0.003, target: 0.040, interference: 0.1}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if !(math.Abs(got-want) <= within) {
		t.Errorf("%s: got %.6g, want %.6g within %.2g", what, got, want, within)
	}
}

// textbookErlang is Erlang C by its defining sum, which shares nothing with the recurrence.
func textbookErlang(cores int, load float64) float64 {
	if load >= float64(cores) {
		return 1
	}
	term := func(k int) float64 {
		logFactorial, _ := math.Lgamma(float64(k + 1))
		return math.Exp(float64(k)*math.Log(load) - logFactorial - load)
	}
	all, some := term(cores)*float64(cores)/(float64(cores)-load), 0.0
	for k := range cores {
		some += term(k)
	}
	return all / (all + some)
}

// textbookOver is the share of requests over the target, written straight from the rules of the simulated machine.
func textbookOver(k kind, cores, demand, batch float64) float64 {
	f := 1 + k.interference*batch/(cores-demand)
	a := demand * f
	c := cores - min(1, a/cores+0.05)*batch
	if a >= c || batch > cores-a+1e-9 {
		return 1
	}
	low, high := textbookErlang(int(c), a), textbookErlang(int(c)+1, a)
	waits := low + (high-low)*(c-math.Floor(c))
	return waits * math.Exp(-(c-a)/(k.work*f)*2*(k.target-k.work*f))
}

func TestErlangTableMatchesTheFormula(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for _, cores := range []int{1, 2, 8, 32, 256, 1024} {
		for range 2000 {
			load := float64(cores) * math.Pow(r.Float64(), 0.2)
			near(t, "Erlang C", erlang(float64(cores), load), textbookErlang(cores, load), 2e-5)
		}
	}
}

func TestLatencyMatchesTheRules(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 5000 {
		d := demand{cores: float64(4 + r.IntN(60))}
		d.add(&web, d.cores*r.Float64())
		batch := d.room() * math.Sqrt(r.Float64())
		q := d.queue(batch)
		l := q.latency(&web)
		want := textbookOver(web, d.cores, d.sum, batch)
		near(t, "share over target", l.over(web.target), want, 1e-4)
		if math.Abs(want-missShare) > 1e-4 && l.misses(web.target) != (want > missShare) {
			t.Errorf("misses is %v with %v over", l.misses(web.target), want)
		}
	}
}

// The measured kernel at 85% of 8 cores: a quota that leaves 0.5 to 0.7 cores holds 40 ms, and cpu.idle alone does not.
func TestAgreesWithTheKernelOnWhichControlsHold(t *testing.T) {
	k := kind{work: 0.0035, target: 0.040}
	d := demand{cores: 8}
	d.add(&k, 6.8)
	for batch, want := range map[float64]struct {
		misses           bool
		pressure, within float64
	}{0: {false, 0.02, 0.005}, 0.6: {false, 0.055, 0.025}, 1.2: {true, 0.125, 0.015}} {
		q := d.queue(batch)
		if l := q.latency(&k); l.misses(k.target) != want.misses {
			t.Errorf("with %v cores of batch, p99 is %v", batch, l.slowest(missShare))
		}
		near(t, "pressure", q.pressure(8), want.pressure, want.within)
	}
}

func TestCeilingIsTheLargestHarmlessBatch(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	for _, cores := range []float64{8, 32, 256} {
		table := newCeilingTable(demand{cores: cores}, []kind{web, web})
		for range 60 {
			d := demand{cores: cores}
			d.add(&web, cores*r.Float64())
			want, grain := cores-d.sum, cores/4000
			for want > 0 && textbookOver(web, cores, d.sum, want) > missShare {
				want -= grain
			}
			near(t, "from the table", table.at(d.sum), want, 2*grain)
			near(t, "by halving", harmless(&d, []kind{web}, 8), want, grain+d.room()/512)
		}
	}
	if newCeilingTable(demand{cores: 8}, []kind{web, {work: 1}}) != nil {
		t.Error("a table can't serve services of two kinds")
	}
}

func TestP99PoolsTheRequestsOfTenSteps(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	for range 3000 {
		var steps [stepsPerSecond]latency
		var weights [stepsPerSecond]float64
		for i := range steps {
			steps[i] = latency{0.003 + r.Float64()/1000, math.Pow(r.Float64(), 8), math.Pow(10, 1+3*r.Float64())}
			weights[i] = 0.5 + r.Float64()
		}
		if r.IntN(4) == 0 { // A jammed step, which counts only if it has enough of the requests.
			steps[3], weights[3] = latency{least: 5}, []float64{1, 0.01}[r.IntN(2)]
		}
		low, high := 0.0, 10.0
		for range 40 {
			middle, excess := (low+high)/2, 0.0
			for i, w := range weights {
				excess += w * (steps[i].over(middle) - missShare)
			}
			if excess > 0 {
				low = middle
			} else {
				high = middle
			}
		}
		for guess := range slices.Values([]float64{0, high * 1.1, high * 5}) {
			near(t, "p99", p99(&steps, &weights, guess), high, high/500)
		}
	}
}
