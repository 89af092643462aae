package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"runtime/debug"
	"strings"

	"sublet.example/sublet/internal/lab/baseline"
	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/lab/replay"
	"sublet.example/sublet/internal/lab/scenario"
)

type compareCmd struct {
	Files    []string `arg:"" name:"file" help:"The scenario files."`
	Scale    float64  `env:"-" default:"1" placeholder:"F" help:"Multiply the nodes, the arrivals and the faulty nodes by this."`
	Seed     *uint64  `env:"-" placeholder:"N" help:"Use this seed in place of each scenario's."`
	Policies []string `name:"policy" env:"-" sep:"none" placeholder:"P" help:"Compare only this policy. May be repeated."`
	Sweep    bool     `env:"-" help:"Search for koordinator-tuned's thresholds in each scenario first. It takes 100 to 200 replays."`
	CPUs     uint16   `name:"cpus" env:"-" placeholder:"N" help:"Use at most this many CPUs. The table is the same."`
}

// Run exits 1 only if Sublet's own policy broke a promise. The baselines are expected to.
func (c *compareCmd) Run(ctx context.Context, log *slog.Logger) error {
	if len(c.Policies) == 0 {
		c.Policies = baseline.Names
	}
	scenarios, err := c.read()
	if err != nil {
		return badInput(err)
	}
	debug.SetGCPercent(replayGC)
	fmt.Println(report.ComparisonHead)
	var broke error
	for _, s := range scenarios {
		for _, policy := range c.Policies {
			if c.Sweep && policy == "koordinator-tuned" {
				if policy, err = c.sweep(ctx, s, log); err != nil {
					return err
				}
			}
			r, err := c.replay(ctx, s, policy, int(c.CPUs))
			if err != nil {
				return err
			}
			if fmt.Println(r.ComparisonRow()); !baseline.IsPeer(policy) {
				broke = cmp.Or(broke, r.Err())
			}
		}
	}
	return broke
}

// read finds every mistake in the call before the first long run.
func (c *compareCmd) read() ([]*scenario.Scenario, error) {
	for _, policy := range c.Policies {
		if _, err := baseline.Lookup(policy, ""); err != nil {
			return nil, err
		}
	}
	var scenarios []*scenario.Scenario
	for _, file := range c.Files {
		s, err := (&scenarioFlags{File: file, Scale: c.Scale, Seed: c.Seed}).read()
		if err != nil {
			return nil, err
		}
		scenarios = append(scenarios, s)
	}
	return scenarios, nil
}

func (c *compareCmd) replay(ctx context.Context, s *scenario.Scenario, policy string, cpus int) (*report.Report, error) {
	lending, err := baseline.Lookup(policy, s.Name)
	if err != nil {
		return nil, err
	}
	return replay.Run(ctx, s, replay.Options{Policy: policy, Lending: lending, Scale: c.Scale, CPUs: cpus})
}

// sweep returns the policy name of the best thresholds.
func (c *compareCmd) sweep(ctx context.Context, s *scenario.Scenario, log *slog.Logger) (string, error) {
	try := func(ctx context.Context, t baseline.Thresholds) (baseline.Trial, error) {
		r, err := c.replay(ctx, s, t.String(), 1)
		if err != nil {
			return baseline.Trial{}, err
		}
		log.Info("tried", "scenario", s.Name, "policy", t.String(), "harvest", r.Harvest, "broken", strings.Join(r.BrokenGuards(), ","))
		return baseline.Trial{Thresholds: t, Harvest: r.Harvest, Excess: excess(r)}, nil
	}
	best, err := baseline.Sweep(ctx, cmp.Or(int(c.CPUs), runtime.GOMAXPROCS(0)), try)
	return best.String(), err
}

// excess grows with each broken guard, and with how far it is broken.
func excess(r *report.Report) (sums [baseline.Standards]float64) {
	for _, g := range r.Guards {
		if g.Held {
			continue
		}
		by := 1 + math.Log1p(math.Abs(g.Value-g.Limit)/cmp.Or(g.Limit, 1))
		sums[baseline.AllGuards] += by
		if g.Name != "violations" && !strings.HasPrefix(g.Name, "restore.") {
			sums[baseline.ServiceGuards] += by
		}
	}
	return sums
}
