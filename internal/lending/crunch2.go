package lending

import (
	"math"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/internal/knob"
	"sublet.example/sublet/mono"
)

var (
	kNew   = knob.F("NEW", 2)
	kDelta = knob.F("DELTA", 3)
	kK     = int(knob.F("K", 10))
	kTau   = knob.F("TAU", 20)
	kOwed  = knob.F("OWED", 20.45)
	kExit  = knob.F("EXIT", 0.6)
	kFee   = knob.F("FEE", 100)
	kLong  = knob.F("LONG", 12)
	kBack  = knob.F("BACK", 6)
	kStay  = knob.F("STAY", 0.3)
	kEff   = knob.F("EFF", 0)
	kRamp  = knob.F("RAMP", 1)
	kLate  = knob.F("LATE", 1)
	kNoise = knob.F("NOISE", 1)
	kFar   = knob.F("FAR", 0)
)

type future struct {
	cores  [2 * minuteLen]float64
	weight float64
}

type past struct {
	cores []float32
}

func (p *past) add(v float64) {
	if len(p.cores) >= 4000 {
		p.cores = p.cores[:copy(p.cores, p.cores[400:])]
	}
	p.cores = append(p.cores, float32(v))
}

const horizon = 70

func (p *past) futures(capacity, latest float64, ramping bool) []future {
	x := p.cores
	now := len(x) - 1
	const look = 48
	var w [look]float32
	for i := range w {
		w[i] = float32(math.Exp(-float64(i) / kTau))
	}
	build := func(at func(int) float64, weight float64) future {
		f := future{weight: weight}
		short := float64(x[now]) - at(0)
		var sum, n float64
		for lag := 0; lag <= now && lag < look; lag++ {
			d := float64(x[now-lag]) - at(-lag)
			if math.Abs(d-short) > capacity/12 {
				break
			}
			k := math.Exp(-float64(lag) / kLong)
			sum, n = sum+k*d, n+k
		}
		long := sum / n
		if ramping && kRamp > 0 {
			long = min(long, short)
		}
		gap := short - long
		for t := range horizon {
			gap *= 1 - 1/kBack
			f.cores[t] = max(0, at(t+1)+long+gap)
		}
		return f
	}
	out := []future{build(func(int) float64 { return 0 }, kStay)}
	if latest > 1.5*float64(x[now])+capacity/16 {
		for t := range horizon {
			out[0].cores[t] = latest
		}
		return out
	}
	n := now - horizon - look
	if n <= 0 || kNew == 2 {
		n = 0
	}
	dist := make([]float32, n)
	for i := range dist {
		var d float32
		for lag, k := range w {
			e := x[now-lag] - x[i+look-lag]
			d += k * e * e
		}
		dist[i] = d
	}
	for range min(n, kK) {
		best := slices.Index(dist, slices.Min(dist))
		if dist[best] == math.MaxFloat32 {
			break
		}
		t := best + look
		if math.Abs(float64(x[t]-x[now])) > capacity/8 {
			if kFar == 0 {
				break
			}
		}
		apart := min(25, n/kK+1)
		for i := max(0, best-apart); i < min(n, best+apart); i++ {
			dist[i] = math.MaxFloat32
		}
		out = append(out, build(func(i int) float64 { return float64(x[t+i]) }, 1))
	}
	if len(out) < 4 && kNoise > 0 {
		// Its noise.
		var v, c float64
		for i := max(5, now-300); i <= now; i++ {
			d := math.Abs(float64(x[i] - x[i-5]))
			if d < capacity/12 {
				v, c = v+d*d, c+1
			}
		}
		sd := math.Sqrt(v/max(c, 1)) * kNoise
		base := out[0]
		out[0].weight /= 3
		for _, z := range []float64{-1.5, -0.6, 0.6, 1.5} {
			f := base
			f.weight = kStay / 5
			if math.Abs(z) > 1 {
				f.weight = kStay / 8
			}
			for t := range horizon {
				f.cores[t] = max(0, f.cores[t]+z*min(sd, f.cores[t]/3)*0.55*min(1, math.Sqrt(float64(t+1)/5)))
			}
			out = append(out, f)
		}
	}
	return out
}

type crunch2 struct {
	speeds     *minute
	containers []host.Container
	size       Size
	oldest     time.Duration
	futures    []future
	rate, eff  float64
	perCore    float64 // Core-seconds of teardown for each core killed.
	held       float64
}

// holds reports whether keeping first cores now, and second after delta, keeps every minute.
func (c *crunch2) holds(f *future, first, second float64) bool {
	var speeds [horizon]float64
	owed := kOwed
	if second < first {
		owed += kLater
	}
	sum, left := c.speeds.sum, 1.0
	age := c.oldest.Seconds()
	debt := (c.held - first) * c.perCore
	for t := range horizon {
		held := first
		switch ft := float64(t); {
		case ft < kLate:
			held = c.held
		case ft == kDelta+kLate:
			debt += (first - second) * c.perCore
			held = second
		case ft > kDelta+kLate:
			held = second
		}
		cores := f.cores[t]
		if cores < 0.6*c.held {
			cores *= c.eff
		}
		if float64(t) >= kLate {
			paid := min(debt, cores+0.5)
			debt, cores = debt-paid, max(0, cores-paid)
		}
		v := fill(cores, held*left)
		left *= 1 - c.rate*v
		speeds[t] = v
		if sum += v; t < minuteLen {
			sum -= c.speeds.ago(minuteLen - 1 - t)
		} else {
			sum -= speeds[t-minuteLen]
		}
		if sum < owedAtLeast+(owed-owedAtLeast)*min(1, float64(t)/10) && age+float64(t+2) >= minuteLen {
			return false
		}
	}
	return true
}

func (c *crunch2) victims() []int {
	all := total(c.containers, c.size)
	if all.CPU == 0 {
		return nil
	}
	c.held = all.CPU.Cores()
	c.perCore = float64(all.Memory) / float64(freeRate) / c.held
	ok := true
	for i := range c.futures {
		ok = ok && c.holds(&c.futures[i], c.held, c.held)
	}
	if ok {
		return nil
	}
	type option struct {
		victims    []int
		kept, loss float64
	}
	options := []option{{kept: c.held}}
	for last := &options[0]; last.kept > 0; last = &options[len(options)-1] {
		o := option{kept: c.held, victims: Victims(c.containers, grant.Resources{CPU: milli(c.held-last.kept+c.held/64) + 1}, c.size)}
		kept := all.CPU
		for _, i := range o.victims {
			kept -= c.containers[i].Request.CPU
			o.loss += c.containers[i].CPU.Seconds() + kFee
		}
		o.kept = kept.Cores()
		options = append(options, o)
	}
	best, least := 0, math.Inf(1)
	var total float64
	for j := range c.futures {
		total += c.futures[j].weight
	}
	for i, o := range options {
		if o.loss*total >= least {
			continue
		}
		var cost float64
		for j := range c.futures {
			f := &c.futures[j]
			k, _ := slices.BinarySearchFunc(options[i:len(options)-1], 0, func(later option, _ int) int {
				if c.holds(f, o.kept, later.kept) {
					return 1
				}
				return -1
			})
			cost += f.weight * max(o.loss, options[i+k].loss)
		}
		if cost < least*(1-1e-9) {
			best, least = i, cost
		}
	}
	return options[best].victims
}

type seenAt struct {
	at mono.Time
	v  float32
}

var (
	Foresee, ids int
	Seen         [][]seenAt
)

var (
	kLater = knob.F("LATER", 0)
	kJump  = knob.F("JUMP", 1)
	kBelow = knob.F("BELOW", 0.5)
	kSlop  = knob.F("SLOP", 0.3)
	kAgain = knob.F("AGAIN", 0.02)
	kDeep  = knob.F("DEEP", 1)
)

type spells struct {
	lengths             []float64
	in                  bool
	began, fell, clock  float64
	high, shallow, last float64
	level               float64
	seconds             int
}

func (p *spells) step(span, available, held, capacity float64) {
	p.clock += span
	switch {
	case !p.in && available < kBelow*held && available < 0.6*p.high:
		p.in, p.began, p.fell, p.shallow, p.level = true, p.clock, p.clock, 0, available
	case !p.in:
		ease(&p.high, min(available, held), span, 20)
	case available > 0.75*min(p.high, held) && available > 0.5*p.high || p.clock-p.fell > 90:
		if l := p.clock - p.fell; l > 1 {
			if p.lengths = append(p.lengths, l); len(p.lengths) > 32 {
				p.lengths = p.lengths[1:]
			}
			if l > 90 {
				p.high = available
			}
		}
		p.in = false
	case p.clock-p.fell < 1.5:
		p.level = available
	case kDeep > 0 && available < 0.7*p.level && p.level-available > capacity/40:
		p.shallow, p.began, p.fell = p.level, p.fell, p.clock
	default:
		ease(&p.level, available, span, 1)
	}
}

func (p *spells) futures(stay []future) []future {
	if !p.in {
		return stay
	}
	age := p.clock - p.fell
	out := stay
	l := slices.Sorted(slices.Values(p.lengths))
	type w struct{ length, weight float64 }
	var ws []w
	if len(l) > 0 && kAgain > 0 {
		for _, x := range [][2]float64{{1.2, 1}, {1.4, 1}, {1.6, 1}, {1.8, 1}, {2, 1}, {2.3, 0.4}, {2.7, 0.3}} {
			ws = append(ws, w{l[len(l)/2] * x[0], x[1] * kAgain * float64(len(l))})
		}
	}
	for i := 0; i < len(l); {
		j := i + 1
		for j < len(l) && l[j] < l[i]+0.5 {
			j++
		}
		ws = append(ws, w{l[j-1] + kSlop, float64(j - i)})
		i = j
	}
	for _, x := range ws {
		length, weight := x.length, x.weight
		if length <= age {
			continue
		}
		f := stay[0]
		f.weight = weight
		for t := range horizon {
			ft := float64(t)
			if p.shallow > f.cores[t] {
				f.cores[t] += (p.shallow - f.cores[t]) * min(1, max(0, ft+1-(p.began+length-p.clock)))
			}
			over := min(1, max(0, ft+1-(length-age)))
			f.cores[t] += (p.high - f.cores[t]) * over
		}
		out = append(out, f)
	}
	return out
}
