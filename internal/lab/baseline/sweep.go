package baseline

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Trial is how one set of thresholds did in a scenario.
type Trial struct {
	Thresholds
	Harvest float64
	// Excess is how far each standard's guards were broken, in any unit. It is zero if they all held.
	Excess [Standards]float64
}

// Standard is a set of guards to keep.
type Standard int

// The standards. A loop that runs once a second often can't keep the second with any thresholds.
const (
	ServiceGuards Standard = iota // Every guard but those on violations and on restore's p99.
	AllGuards
	Standards // How many there are.
)

// leastHarvest is what thresholds must reach to count as keeping every guard. Lending nothing keeps them too.
const leastHarvest = 0.01

// Sweep searches for the thresholds with the best harvest that keeps every guard or, if it finds none, that keeps
// the ServiceGuards. It tries a coarse grid, then climbs from the best point by smaller steps, for each standard in
// turn. try is called for up to parallel thresholds at a time.
func Sweep(ctx context.Context, parallel int, try func(context.Context, Thresholds) (Trial, error)) (Trial, error) {
	s := sweep{parallel: parallel, try: try}
	if err := s.tryAll(ctx, grid()); err != nil {
		return Trial{}, err
	}
	for standard := range Standards {
		for _, step := range []int{8, 3} {
			for from := (Trial{}); from != s.best(standard); {
				from = s.best(standard)
				if err := s.tryAll(ctx, neighbours(from.Thresholds, step)); err != nil {
					return Trial{}, err
				}
			}
		}
	}
	if best := s.best(AllGuards); best.Excess[AllGuards] == 0 && best.Harvest >= leastHarvest {
		return best, nil
	}
	return s.best(ServiceGuards), nil
}

type sweep struct {
	parallel int
	try      func(context.Context, Thresholds) (Trial, error)
	trials   []Trial
}

// worthwhile is the least gain in harvest that moves the climb. A smaller one is noise.
const worthwhile = 1.01

// best puts the guards first. Among trials that break them, the nearest to holding leads the climb back.
func (s *sweep) best(standard Standard) Trial {
	best := s.trials[0]
	for _, t := range s.trials {
		if a, b := t.Excess[standard], best.Excess[standard]; a < b || a == b && t.Harvest > best.Harvest*worthwhile {
			best = t
		}
	}
	return best
}

// tryAll tries the candidates that are new.
func (s *sweep) tryAll(ctx context.Context, candidates []Thresholds) error {
	before := len(s.trials)
	for _, c := range candidates {
		if !slices.ContainsFunc(s.trials, func(t Trial) bool { return t.Thresholds == c }) {
			s.trials = append(s.trials, Trial{Thresholds: c})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.parallel)
	for i := before; i < len(s.trials); i++ {
		group.Go(func() (err error) {
			s.trials[i], err = s.try(ctx, s.trials[i].Thresholds)
			return err
		})
	}
	return group.Wait()
}

func grid() []Thresholds {
	all := []Thresholds{DefaultThresholds}
	for _, cpu := range []int{55, 65, 75, 85} {
		for _, memory := range []int{65, 85} {
			for _, suppress := range []int{cpu + 5, 92} {
				all = append(all, Thresholds{CPU: cpu, Memory: memory, Suppress: suppress, Evict: 95, Starved: 72, Quota: 1})
			}
		}
	}
	return all
}

// neighbours moves each threshold by itself, and the two for CPU together.
func neighbours(from Thresholds, step int) []Thresholds {
	var all []Thresholds
	for _, names := range [][]string{{"cpu"}, {"memory"}, {"suppress"}, {"evict"}, {"starved"}, {"quota"}, {"cpu", "suppress"}} {
		for _, by := range []int{step, -step} {
			t := from
			for _, k := range knobs {
				if slices.Contains(names, k.name) {
					*k.of(&t) = min(max(*k.of(&t)+by, 0), k.most)
				}
			}
			all = append(all, t)
		}
	}
	return all
}
