package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"sublet.example/sublet/internal/replay"
)

type searchCmd struct {
	Seed  uint64 `env:"-" default:"1" placeholder:"N" help:"The first seed (default: ${default})."`
	Count uint64 `env:"-" default:"1000" placeholder:"N" help:"How many seeds to try (default: ${default})."`
	CPUs  uint16 `name:"cpus" env:"-" placeholder:"N" help:"Use at most this many CPUs."`
	Show  bool   `env:"-" help:"Try only the first seed, and print its scenario, its events and its report."`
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
	err := replay.Search(ctx, c.Seed, c.Count, cmp.Or(int(c.CPUs), runtime.GOMAXPROCS(0)), func(seed uint64, failure error) {
		mu.Lock()
		defer mu.Unlock()
		if tried++; failure != nil {
			failed++
			fmt.Printf("seed %d: %v\n", seed, failure)
		}
		sometimes.Do(func() { fmt.Fprintf(os.Stderr, "%d seeds so far\n", tried) })
	})
	fmt.Printf("%d seeds in %v: %d failed\n", tried, time.Since(began).Round(time.Second), failed)
	if err == nil && failed > 0 {
		err = errors.New("to see a failure again: sublet search --show --seed N")
	}
	return err
}

func (c *searchCmd) show(ctx context.Context) error {
	trial := replay.Draw(c.Seed)
	fmt.Println(trial)
	var trace replay.Trace
	result, err := trial.Run(ctx, replay.Options{Also: &trace})
	trace.Print(os.Stdout)
	if result != nil {
		result.Print(os.Stdout)
	}
	return err
}
