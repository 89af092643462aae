package programs

import (
	"iter"
	"math/rand/v2"
	"time"
)

// arrivals yields the times at which requests are due. It is asked for the next when the last one's time has come.
type arrivals = iter.Seq[time.Duration]

// poisson yields random times in a span, at the rate that is asked for each moment.
func poisson(random *rand.Rand, from, to time.Duration, rate func(time.Duration) float64) arrivals {
	return func(yield func(time.Duration) bool) {
		for at := from; at < to && yield(at); {
			at += time.Duration(random.ExpFloat64() / rate(at) * float64(time.Second))
		}
	}
}

func chain(parts ...arrivals) arrivals {
	return func(yield func(time.Duration) bool) {
		for _, part := range parts {
			for at := range part {
				if !yield(at) {
					return
				}
			}
		}
	}
}

// topUp yields all of base, and between them more random times, at the rate that is asked for each moment if that is above zero.
func topUp(base arrivals, random *rand.Rand, rate func(time.Duration) float64) arrivals {
	return func(yield func(time.Duration) bool) {
		var last time.Duration
		var perSecond float64
		wait := random.ExpFloat64() // In expected arrivals.
		for at := range base {
			for wait < perSecond*(at-last).Seconds() {
				last, wait = last+time.Duration(wait/perSecond*float64(time.Second)), random.ExpFloat64()
				if !yield(last) {
					return
				}
			}
			if !yield(at) {
				return
			}
			wait -= perSecond * (at - last).Seconds()
			last, perSecond = at, max(0, rate(at))
		}
	}
}

// regulator finds the rate at which a service uses the cores that are meant, though the machine's speed drifts. It goes by
// the CPU that a request has lately cost, and never by how long one waited, so the load stays open-loop.
//
// Beside batch it may only add requests. Batch makes them cost more, and must not be rewarded with fewer.
type regulator struct {
	cores, rates [levels]float64
	gain         float64 // How far each reading moves a rate.
	read         func() (cpu time.Duration, answered int64)

	// As last read.
	level    int
	at, cpu  time.Duration
	answered int64
}

const readEvery = time.Second / 4

// rate returns the requests a second for a moment.
func (g *regulator) rate(at time.Duration, level int) float64 {
	since := at - g.at
	steady := level == g.level && since >= 0 && since < 4*readEvery
	if steady && since < readEvery {
		return g.rates[level]
	}
	cpu, answered := g.read()
	if steady && answered > g.answered && cpu > g.cpu {
		cost := (cpu - g.cpu).Seconds() / float64(answered-g.answered)
		g.rates[level] += g.gain * (g.cores[level]/cost - g.rates[level])
	}
	g.level, g.at, g.cpu, g.answered = level, at, cpu, answered
	return g.rates[level]
}
