package planner

import (
	"math"
	"slices"

	"sublet.example/sublet/mono"
)

const (
	// horizon is the seconds for which kills are planned: a minute, and the time that they take.
	horizon = 70
	// lastingOdds weighs the chance that the load stays as it is, against one remembered dip.
	lastingOdds = 0.2
	// lateEnd is the seconds that are added to a remembered length.
	lateEnd = 0.3
	// overlapOdds weighs each of the overlaps, for each remembered dip.
	overlapOdds = 0.02
)

// weighed is a value and its odds.
type weighed struct{ value, odds float64 }

var (
	// swayings stand for the noise in a load that stays, in standard deviations of a minute's mean.
	swayings = [...]weighed{{0, 0.33}, {-1.5, 0.125}, {-0.6, 0.2}, {0.6, 0.2}, {1.5, 0.125}}
	// overlaps are how much longer than usual a dip is when a second spike hides in it. They are too rare to learn.
	overlaps = [...]weighed{{1.2, 1}, {1.4, 1}, {1.6, 1}, {1.8, 1}, {2, 1}, {2.3, 0.4}, {2.7, 0.3}}
)

// future is one way in which the cores that batch can have may go, second by second.
type future struct {
	cores [horizon]float32
	odds  float64
}

// steadyCores returns the future in which the load stays: the last second's cores, fading to the mean since the last jump.
// Under a ramp that mean is already out of date.
func steadyCores(recent *minute, settled int, capacity float64, ramping bool) (f future) {
	last, sum, weights, weight := recent.ago(0), 0.0, 0.0, 1.0
	for past := 0; past < min(settled+1, minuteLen) && math.Abs(recent.ago(past)-last) <= capacity/12; past++ {
		sum, weights, weight = sum+weight*recent.ago(past), weights+weight, weight*0.92
	}
	mean := sum / weights
	if ramping {
		mean = min(mean, last)
	}
	for t := range f.cores {
		ease(&last, mean, 1, 5)
		f.cores[t] = float32(last)
	}
	return f
}

// sway returns how far a minute's mean of the cores strays by chance, going by their changes over 5 s, jumps aside.
func sway(recent *minute, capacity float64) float64 {
	const apart = 5
	var squares, count float64
	for past := range minuteLen - apart {
		if change := recent.ago(past) - recent.ago(past+apart); math.Abs(change) < capacity/12 {
			squares, count = squares+change*change, count+1
		}
	}
	return 0.7 * math.Sqrt(squares/max(count, 1))
}

// lasting appends the futures in which the load stays about as it is.
func lasting(futures []future, steady *future, sway float64) []future {
	for _, s := range swayings {
		f := future{odds: lastingOdds * s.odds}
		for t, cores := range steady.cores {
			f.cores[t] = cores + float32(s.value*min(sway, float64(cores)/5)*min(1, float64(t+2)/6))
		}
		futures = append(futures, f)
	}
	return futures
}

// endings appends the futures in which the present dip ends as an earlier one did.
func (p *dips) endings(futures []future, now mono.Time, steady *future) []future {
	if p.began == 0 || len(p.lengths) == 0 {
		return futures
	}
	add := func(length, odds float64) {
		if length <= now.Sub(p.at).Seconds() {
			return
		}
		f := future{steady.cores, odds}
		if p.before.at != 0 {
			f.rise(length-now.Sub(p.before.at).Seconds(), p.before.cores)
		}
		f.rise(length-now.Sub(p.at).Seconds(), p.usual)
		futures = append(futures, f)
	}
	lengths := slices.Sorted(slices.Values(p.lengths))
	for _, o := range overlaps {
		add(o.value*float64(lengths[len(lengths)/2]), overlapOdds*o.odds*float64(len(lengths)))
	}
	for len(lengths) > 0 {
		alike, _ := slices.BinarySearch(lengths, lengths[0]+0.5)
		add(float64(lengths[alike-1])+lateEnd, float64(alike))
		lengths = lengths[alike:]
	}
	return futures
}

// rise lifts the cores to a level, after so many seconds.
func (f *future) rise(after, level float64) {
	for t := max(0, int(after)); t < horizon; t++ {
		f.cores[t] += max(0, float32(level)-f.cores[t]) * float32(min(1, float64(t+1)-after))
	}
}
