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

// regulator finds the rate at which a service uses the cores that are meant, though the machine's speed drifts. It goes by
// the CPU that a request has lately cost, and never by how long one waited, so the load stays open-loop.
//
// It must run only while there is no batch. Batch makes requests cost more, and would be rewarded with fewer of them.
type regulator struct {
	cores, rates [levels]float64
	read         func() (cpu time.Duration, answered int64)

	// As last read.
	level    int
	at, cpu  time.Duration
	answered int64
}

// rate returns the requests a second for a moment.
func (g *regulator) rate(at time.Duration, level int) float64 {
	const every, gain = time.Second / 4, 0.3
	since := at - g.at
	steady := level == g.level && since >= 0 && since < 4*every
	if steady && since < every {
		return g.rates[level]
	}
	cpu, answered := g.read()
	if steady && answered > g.answered && cpu > g.cpu {
		cost := (cpu - g.cpu).Seconds() / float64(answered-g.answered)
		g.rates[level] += gain * (g.cores[level]/cost - g.rates[level])
	}
	g.level, g.at, g.cpu, g.answered = level, at, cpu, answered
	return g.rates[level]
}
