package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/lab/replay"
	"sublet.example/sublet/internal/lab/scenario"
)

type searchCmd struct {
	learnedFlag

	Seed         uint64            `env:"-" default:"1" placeholder:"N" help:"The first seed (default: ${default})."`
	Count        uint64            `env:"-" default:"1000" placeholder:"N" help:"How many seeds to try (default: ${default})."`
	CPUs         uint16            `name:"cpus" env:"-" placeholder:"N" help:"Use at most this many CPUs."`
	Surges       bool              `env:"-" xor:"kind" help:"Draw harsh surges, spikes and rollouts in place of the protocol's faults, and sum up harvest and guards too."`
	Rushes       bool              `env:"-" xor:"kind" help:"Like --surges, but draw one milder rush, with no rollout and no fault."`
	Hostile      bool              `env:"-" help:"Put a random, hostile planner inside the envelope, in place of Sublet's."`
	NoOvercommit bool              `env:"-" help:"Lend as a pool with 'overcommit: false' does."`
	Ushers       scenario.Ushering `env:"-" enum:"all,batch,off" default:"off" help:"Whose threads the nodes' ushers move: all, batch or off (default: ${default}). Their faults are drawn too."`
	Verbose      bool              `env:"-" help:"Print a line for each seed, not only for the first failures."`
	Show         bool              `env:"-" help:"Try only the first seed, and print its scenario, its events and its report."`
	Node         string            `env:"-" placeholder:"NAME" help:"Like --show, but print only this node's events, and each of its steps."`
}

// failuresShown is how many failures a search describes, unless it is verbose.
const failuresShown = 10

func (c *searchCmd) draw(seed uint64) replay.Trial {
	draw := replay.Draw
	if c.Surges {
		draw = replay.DrawSurge
	} else if c.Rushes {
		draw = replay.DrawRush
	}
	t := draw(seed).WithUshers(c.Ushers)
	if t.Past = c.Learned; c.NoOvercommit {
		t = t.WithoutOvercommit()
	}
	if c.Hostile {
		return t.Hostile()
	}
	return t
}

func (c *searchCmd) Run(ctx context.Context) error {
	if c.Learned != "" && !c.Surges && !c.Rushes {
		return badInput(errors.New("--learned needs --surges or --rushes"))
	}
	if c.Show || c.Node != "" {
		return c.show(ctx)
	}
	debug.SetGCPercent(-1) // The live heap is tiny, so any share of it would collect all the time.
	debug.SetMemoryLimit(1 << 30)
	var mu sync.Mutex
	var tally replay.Tally
	began, sometimes := time.Now(), rate.Sometimes{Interval: 30 * time.Second}
	sometimes.Do(func() {})
	err := replay.Search(ctx, c.draw, c.Seed, c.Count, cmp.Or(int(c.CPUs), runtime.GOMAXPROCS(0)), func(seed uint64, r *report.Report, failure error) {
		mu.Lock()
		defer mu.Unlock()
		if tally.Add(seed, r, failure); c.Verbose && r != nil {
			fmt.Printf("seed %d: harvest %.3f of the ceiling, rework %.3f, broken guards %v\n", seed, r.HarvestOverCeiling, r.Rework, r.BrokenGuards())
		}
		if failure != nil && (c.Verbose || len(tally.Failed) <= failuresShown) {
			fmt.Printf("seed %d: %v\n", seed, failure)
		}
		sometimes.Do(func() { fmt.Fprintf(os.Stderr, "%d seeds so far, %d failed\n", tally.Tried, len(tally.Failed)) })
	})
	fmt.Printf("%d seeds in %v: %d failed\n", tally.Tried, time.Since(began).Round(time.Second), len(tally.Failed))
	if tally.PrintPromises(os.Stdout); c.Surges || c.Rushes {
		tally.PrintGuards(os.Stdout)
	}
	if err == nil && len(tally.Failed) > 0 {
		err = fmt.Errorf("to see a failure again, add --show or --node NAME, with a seed such as --seed %d", slices.Min(tally.Failed))
	}
	return err
}

func (c *searchCmd) show(ctx context.Context) error {
	trial, trace := c.draw(c.Seed), replay.Trace{Only: c.Node}
	result, err := trial.Run(ctx, replay.Options{Also: &trace})
	if c.Node != "" && result != nil && !slices.Contains(trace.Names(), c.Node) {
		return badInput(fmt.Errorf("node: %q is not one of %s", c.Node, strings.Join(trace.Names(), ", ")))
	}
	if fmt.Println(trial); c.Node != "" {
		fmt.Println(replay.StepLegend)
	}
	trace.Print(os.Stdout)
	if result != nil {
		result.Print(os.Stdout)
	}
	return err
}
