package programs

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// costly is a service whose requests each cost so much CPU.
type costly struct {
	*service
	cost, cpu time.Duration
	count     int64
}

// serve returns the requests, and the mean cores that they took at each level.
func (c *costly) serve(times arrivals) (requests []request, cores [levels]float64) {
	o := c.rig.opts
	for at := range times {
		c.cpu, c.count, requests = c.cpu+c.cost, c.count+1, append(requests, request{due: at})
		if level := o.levelAt(at); o.counts(at) {
			cores[level] += c.cost.Seconds() / [levels]time.Duration{2 * o.Phase, o.Rush}[level].Seconds()
		}
	}
	return requests, cores
}

func TestTheLoadIsRegulatedAloneAndThenOnlyUpward(t *testing.T) {
	o := short
	o.Phase, o.Rush = time.Minute, time.Minute
	c := &costly{service: &service{rig: &rig{opts: &o}, random: rand.New(rand.NewPCG(1, 1))}, cost: 3 * time.Millisecond}
	meant := [levels]float64{3.6, 7.2}
	c.regulator = &regulator{gain: 0.3, cores: meant, rates: [levels]float64{500, 1000}, read: func() (time.Duration, int64) { return c.cpu, c.count }}
	alone, cores := c.serve(c.regulated(-4*time.Second, o.length(), o.levelAt))
	for level := range cores {
		if math.Abs(cores[level]/meant[level]-1) > 0.02 {
			t.Errorf("alone it used %v cores, and %v were meant", cores, meant)
		}
	}
	c.remember(alone)

	c.cost *= 2 // Batch harms it.
	beside, _ := c.serve(c.replayed(-20*time.Second, o.length()+runOut))
	if !slices.IsSortedFunc(beside, func(a, b request) int { return int(a.due - b.due) }) || beside[0].due > -19*time.Second || beside[len(beside)-1].due < o.length()+runOut-time.Second {
		t.Errorf("beside batch, the requests go from %v to %v", beside[0].due, beside[len(beside)-1].due)
	}
	outside := func(r request) bool { return !o.counts(r.due) }
	if alone, beside := slices.DeleteFunc(alone, outside), slices.DeleteFunc(beside, outside); !slices.Equal(alone, beside) {
		t.Errorf("it got %d requests alone, and %d others beside batch", len(alone), len(beside))
	}

	c.cost = 2700 * time.Microsecond // The machine has become faster.
	_, cores = c.serve(c.replayed(-20*time.Second, o.length()))
	for level := range cores {
		if math.Abs(cores[level]/meant[level]-1) > 0.02 {
			t.Errorf("on a faster machine it used %v cores, and %v were meant", cores, meant)
		}
	}
}

// Taking memory can cost a service seconds of CPU as a rush begins. The requests alone are then fewer, and so is their mean rate.
func TestTheSameMachineGetsNoMoreRequestsThoughTheirRateVariedAlone(t *testing.T) {
	o := short
	o.Phase, o.Rush = 8*time.Second, 15*time.Second
	c := &costly{service: &service{rig: &rig{opts: &o}, random: rand.New(rand.NewPCG(1, 1))}, cost: 3 * time.Millisecond}
	c.regulator = &regulator{gain: 0.3, cores: [levels]float64{3.6, 7.2}, rates: [levels]float64{1200, 2400}, read: func() (time.Duration, int64) { return c.cpu, c.count }}
	inLateRush := func(times arrivals) (all []request, late int) {
		for at := range times {
			if c.cpu += c.cost; at > o.Phase && at < o.Phase+memoryRamp {
				c.cpu += c.cost
			}
			if c.count, all = c.count+1, append(all, request{due: at}); at > o.Phase+o.Rush/2 && at < o.Phase+o.Rush {
				late++
			}
		}
		return all, late
	}
	requests, alone := inLateRush(c.regulated(-4*time.Second, o.length(), o.levelAt))
	c.remember(requests)
	if _, again := inLateRush(c.replayed(-12*time.Second, o.length())); again > alone+alone/200 {
		t.Errorf("it got %d requests alone, and then %d", alone, again)
	}
}

func TestASeedDrawsTheBacklog(t *testing.T) {
	draw := func(seed uint64) (kinds []string) {
		for kind := range (&Options{Seed: seed, Batch: []string{"xz", "node", "java", "duckdb"}}).backlog() {
			if kinds = append(kinds, kind); len(kinds) == 120 {
				break
			}
		}
		return kinds
	}
	mix := func(seed uint64) []string { return slices.Sorted(slices.Values(draw(seed))) }
	if !slices.Equal(draw(1), draw(1)) || slices.Equal(mix(1), mix(2)) || len(slices.Compact(mix(1))) != 4 {
		t.Errorf("seed 1 gives %v, and seed 2 %v", draw(1), draw(2))
	}
}
