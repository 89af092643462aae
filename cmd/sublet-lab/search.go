package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/lab/replay"
)

type searchCmd struct {
	Seed   uint64 `env:"-" default:"1" placeholder:"N" help:"The first seed (default: ${default})."`
	Count  uint64 `env:"-" default:"1000" placeholder:"N" help:"How many seeds to try (default: ${default})."`
	CPUs   uint16 `name:"cpus" env:"-" placeholder:"N" help:"Use at most this many CPUs."`
	Surges bool   `env:"-" help:"Draw harsh surges of the services in place of faults, and print each seed's harvest and broken guards."`
	Show   bool   `env:"-" help:"Try only the first seed, and print its scenario, its events and its report."`
}

func (c *searchCmd) draw(seed uint64) replay.Trial {
	if c.Surges {
		return replay.DrawSurge(seed)
	}
	return replay.Draw(seed)
}

func (c *searchCmd) Run(ctx context.Context) error {
	if c.Show {
		return c.show(ctx)
	}
	debug.SetGCPercent(-1) // The live heap is tiny, so any share of it would collect all the time.
	debug.SetMemoryLimit(1 << 30)
	var mu sync.Mutex
	tried, failed, began, sometimes := 0, 0, time.Now(), rate.Sometimes{Interval: 30 * time.Second}
	sometimes.Do(func() {})
	var surges surgeTally
	err := replay.Search(ctx, c.draw, c.Seed, c.Count, cmp.Or(int(c.CPUs), runtime.GOMAXPROCS(0)), func(seed uint64, r *report.Report, failure error) {
		mu.Lock()
		defer mu.Unlock()
		if c.Surges && r != nil {
			fmt.Printf("seed %d: %s\n", seed, surges.add(r))
		}
		if tried++; failure != nil {
			failed++
			fmt.Printf("seed %d: %v\n", seed, failure)
		}
		sometimes.Do(func() { fmt.Fprintf(os.Stderr, "%d seeds so far\n", tried) })
	})
	fmt.Printf("%d seeds in %v: %d failed\n", tried, time.Since(began).Round(time.Second), failed)
	again := "sublet search --show --seed N"
	if c.Surges {
		fmt.Println(surges)
		again += " --surges"
	}
	if err == nil && failed > 0 {
		err = errors.New("to see a failure again: " + again)
	}
	return err
}

func (c *searchCmd) show(ctx context.Context) error {
	trial := c.draw(c.Seed)
	fmt.Println(trial)
	var trace replay.Trace
	result, err := trial.Run(ctx, replay.Options{Also: &trace})
	trace.Print(os.Stdout)
	if result != nil {
		result.Print(os.Stdout)
	}
	return err
}

// surgeTally sums up the reports of surges.
type surgeTally struct {
	runs, outside   int
	harvest, rework float64
}

// add counts a report, and returns a line about it.
func (t *surgeTally) add(r *report.Report) string {
	harvest := r.HarvestOverCeiling
	t.runs, t.harvest, t.rework = t.runs+1, t.harvest+harvest, t.rework+r.Rework
	parts := []string{fmt.Sprintf("harvest %.3f of the ceiling, rework %.3f", harvest, r.Rework)}
	if !r.GuardsHeld {
		t.outside++
	}
	for _, g := range r.Guards {
		if !g.Held {
			parts = append(parts, fmt.Sprintf("%s %.4g", g.Name, g.Value))
		}
	}
	return strings.Join(parts, ", ")
}

func (t surgeTally) String() string {
	runs := float64(max(1, t.runs))
	return fmt.Sprintf("%d broke a guard; mean harvest %.3f of the ceiling, mean rework %.3f", t.outside, t.harvest/runs, t.rework/runs)
}
