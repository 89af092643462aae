package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Load is a replica's demand as a share of its request: base(t - offset) x skew + wave + spikes + noise, kept
// between 0 and Max.
type Load struct {
	Points  []Point
	Repeat  time.Duration
	Trace   *Trace // The base, in place of Points.
	Stagger time.Duration
	Skew    float64
	Wave    Wave
	Spikes  Spikes
	Noise   Noise
	Max     float64
}

// Point is one corner of a base.
type Point struct {
	At    time.Duration
	Share float64
}

// Trace is a base read from a file. Each replica draws one of its series.
type Trace struct {
	Names  []string
	Series [][]Point     // One for each name. Each ends with its first value again, at Length.
	Length time.Duration // Of one loop.
	Speed  float64
	Gain   float64
	Start  time.Duration
}

// Wave is a sine, with a random phase for each node.
type Wave struct {
	Amplitude float64
	Period    time.Duration
}

// Spikes are square steps at Poisson times. Those that overlap add up.
type Spikes struct {
	Every  time.Duration
	Height float64
	Length time.Duration
}

// Noise is each replica's own mean-reverting noise.
type Noise struct {
	SD     float64
	Period time.Duration // The correlation time.
}

// luck is what one node draws once, for all of its loads. So its CPU and memory rise together, which is the harsh case.
type luck struct {
	late   float64 // The share of the stagger.
	normal float64
	phase  float64
	spikes rand.PCG
}

// Demands is the demand of one service on one node.
type Demands struct {
	CPU, Memory Demand
}

// Demands returns the demand of each of a node's services, to be read once every step.
func (s *Scenario) Demands(n Node, step time.Duration) []Demands {
	r := s.random(streamNode, n.Index)
	l := luck{r.Float64(), r.NormFloat64(), 2 * math.Pi * r.Float64(), *rand.NewPCG(r.Uint64(), r.Uint64())}
	services := s.Fleet[n.Group].Services
	all := make([]Demands, len(services))
	for i := range services {
		svc := &services[i]
		all[i] = Demands{newDemand(&svc.CPU, svc.Replicas, l, r, step), newDemand(&svc.Memory, svc.Replicas, l, r, step)}
		for k := range svc.Replicas {
			name := all[i].CPU.drawSeries(k, "")
			all[i].Memory.drawSeries(k, name)
		}
	}
	return all
}

// Demand is one Load as it plays out on one node.
type Demand struct {
	load       *Load
	random     *rand.Rand
	offset     time.Duration
	factor     float64
	phase      float64
	bases      []line // One for each replica with a trace, and otherwise one for all.
	rises      poisson
	falls      poisson // The same times as rises, read Spikes.Length late.
	spikes     int
	noise      []float64
	keep, kick float64 // Each step, noise = keep x noise + kick x a normal draw.
}

func newDemand(load *Load, replicas int, l luck, r *rand.Rand, step time.Duration) Demand {
	d := Demand{
		load:   load,
		random: r,
		offset: time.Duration(l.late * float64(load.Stagger)),
		factor: math.Exp(load.Skew*l.normal - load.Skew*load.Skew/2),
		phase:  l.phase,
		bases:  []line{{points: load.Points}},
	}
	if load.Trace != nil {
		d.factor *= load.Trace.Gain
		d.bases = make([]line, replicas)
	}
	if load.Spikes.Every > 0 {
		first, second := l.spikes, l.spikes
		d.rises = newPoisson(rand.New(&first), float64(load.Spikes.Every))
		d.falls = newPoisson(rand.New(&second), float64(load.Spikes.Every))
	}
	if load.Noise.SD > 0 {
		d.keep = math.Exp(-float64(step) / float64(load.Noise.Period))
		d.kick = load.Noise.SD * math.Sqrt(1-d.keep*d.keep)
		d.noise = make([]float64, replicas)
		for i := range d.noise {
			d.noise[i] = load.Noise.SD * r.NormFloat64()
		}
	}
	return d
}

// drawSeries gives a replica the named series if the trace has it, or else a random one. It returns the name.
func (d *Demand) drawSeries(replica int, name string) string {
	trace := d.load.Trace
	if trace == nil {
		return ""
	}
	i := slices.Index(trace.Names, name)
	if i < 0 {
		i = d.random.IntN(len(trace.Names))
	}
	d.bases[replica].points = trace.Series[i]
	return trace.Names[i]
}

// Step fills shares with each replica's demand at t. Each call moves the noise on by one step, and t never falls.
func (d *Demand) Step(t time.Duration, shares []float64) {
	at, common := d.baseTime(t), d.waveAt(t)+d.spikesAt(t)
	var base float64
	for i := range shares {
		if i < len(d.bases) {
			base = d.bases[i].at(at)*d.factor + common
		}
		share := base
		if d.noise != nil {
			d.noise[i] = d.keep*d.noise[i] + d.kick*d.random.NormFloat64()
			share += d.noise[i]
		}
		if share < 0 {
			share = 0
		} else if share > d.load.Max {
			share = d.load.Max
		}
		shares[i] = share
	}
}

func (d *Demand) baseTime(t time.Duration) time.Duration {
	t -= d.offset
	loop := d.load.Repeat
	if trace := d.load.Trace; trace != nil {
		t, loop = trace.Start+time.Duration(float64(t)*trace.Speed), trace.Length
	}
	if loop > 0 && (t < 0 || t >= loop) {
		if t %= loop; t < 0 {
			t += loop
		}
	}
	return t
}

func (d *Demand) waveAt(t time.Duration) float64 {
	w := d.load.Wave
	if w.Period == 0 {
		return 0
	}
	return w.Amplitude * math.Sin(d.phase+2*math.Pi*float64(t%w.Period)/float64(w.Period))
}

func (d *Demand) spikesAt(t time.Duration) float64 {
	s := d.load.Spikes
	if s.Every == 0 {
		return 0
	}
	for ; d.rises.next <= t; d.rises.draw() {
		d.spikes++
	}
	for ; d.falls.next <= t-s.Length; d.falls.draw() {
		d.spikes--
	}
	return float64(d.spikes) * s.Height
}

// line joins points by straight lines, and holds the first and last values beyond them. It keeps the piece that it
// last used, because a trace is too big for the cache and time moves slowly along it.
type line struct {
	points       []Point
	from, to     time.Duration
	share, slope float64
}

func (l *line) at(t time.Duration) float64 {
	if t < l.from || t >= l.to {
		l.seek(t)
	}
	return l.share + l.slope*float64(t-l.from)
}

func (l *line) seek(t time.Duration) {
	after, _ := slices.BinarySearchFunc(l.points, t, func(p Point, t time.Duration) int {
		if p.At <= t {
			return -1
		}
		return 1
	})
	switch after {
	case 0:
		l.from, l.to, l.share, l.slope = t, l.points[0].At, l.points[0].Share, 0
	case len(l.points):
		l.from, l.to, l.share, l.slope = l.points[after-1].At, math.MaxInt64, l.points[after-1].Share, 0
	default:
		a, b := l.points[after-1], l.points[after]
		l.from, l.to, l.share, l.slope = a.At, b.At, a.Share, (b.Share-a.Share)/float64(b.At-a.At)
	}
}

// poisson is a sequence of random times with exponential gaps.
type poisson struct {
	random *rand.Rand
	gap    float64 // The mean, in nanoseconds.
	next   time.Duration
}

func newPoisson(r *rand.Rand, gap float64) poisson {
	p := poisson{random: r, gap: gap}
	p.draw()
	return p
}

func (p *poisson) draw() {
	p.next += time.Duration(min(p.random.ExpFloat64()*p.gap, float64(2*maxDuration)))
}
