//go:build linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/lab/audit/driver"
	"sublet.example/sublet/internal/lab/audit/record"
)

// Settings describe a run.
type Settings struct {
	Sublet   string // The program. The others lie beside it.
	From     string // An older one, from which to upgrade. It is optional.
	Images   bool   // Most containers run from an image.
	Probe    bool   // Each agent probes its service.
	Store    bool   // Output goes to a shared folder.
	Lone     bool   // A node holds one container at a time.
	Dir      string // A new folder.
	Suite    record.Suite
	Seed     uint64
	Members  int // Of the ledger, and of the queue.
	Nodes    int
	Cores    int // Of each node, which has 2 GiB for each.
	FirstCPU int
	Rate     int
	Short    bool // Only a few brief faults.
	Progress io.Writer
}

// Records returns the folder of the run's records.
func (s Settings) Records() string { return filepath.Join(s.Dir, "records") }

func (s Settings) calm() time.Duration {
	if s.Suite == record.Isolation {
		return time.Hour
	}
	if s.Short {
		return 12 * time.Second
	}
	return 40 * time.Second
}

func (s Settings) longest() time.Duration {
	switch {
	case s.Short:
		return 20 * time.Second // Twice its longest fault.
	case s.Suite == record.Surges:
		return 30 * time.Second
	case s.Suite.Queued():
		return 40 * time.Second // They start again after each kill, so they must fit between two surges.
	case s.Suite.Squeezes():
		return 100 * time.Second
	}
	return 70 * time.Second
}

// settle scales the rests between faults.
func (s Settings) settle() time.Duration {
	if s.Short {
		return 6 * time.Second
	}
	return 15 * time.Second
}

// Run runs the cluster through a suite, and leaves nothing behind but its folder.
func Run(ctx context.Context, s Settings) (err error) {
	if err := os.Mkdir(s.Dir, 0o755); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.Suite == record.Isolation {
		s.Nodes = 1
		if err := wire(ctx); err != nil {
			return err
		}
	}
	c, err := build(ctx, s)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.stop()) }()
	if err := c.start(ctx); err != nil {
		return err
	}
	if s.Suite == record.Isolation {
		return c.isolation(ctx)
	}
	return c.playSuite(ctx)
}

// playSuite plays the suite's decks under load.
func (c *cluster) playSuite(ctx context.Context) error {
	s := c.Settings
	observed := make(chan error, 1)
	go func() { observed <- driver.Observe(ctx, c.certs(schedulerName), c.addresses, s.Records()) }()

	if s.Suite == record.Squeeze {
		if err := c.setPolicy(ctx, "{name: default, overcommit: false}"); err != nil {
			return err
		}
	}
	sleep(ctx, s.settle())
	if s.From != "" {
		if err := c.upgrade(ctx); err != nil {
			return err
		}
	}
	lanes, laneCtx := errgroup.WithContext(ctx)
	for i, deck := range decks[s.Suite] {
		lanes.Go(func() error { return c.play(laneCtx, deck, rand.New(rand.NewPCG(s.Seed, uint64(i+1)))) })
	}
	if err := lanes.Wait(); err != nil {
		return err
	}
	sleep(ctx, s.settle()/2)
	if err := c.parts[schedulerName].Signal(syscall.SIGTERM); err != nil {
		return err
	}
	select {
	case <-c.parts[schedulerName].Gone():
		if at := record.Time(c.rebooted.Load()); at != 0 { // The last end may be the very report that frees its name.
			sleep(ctx, max(0, at+record.NameHeld-c.log.Now())+record.Relink)
		}
		return nil
	case err := <-observed:
		return errors.Join(err, ctx.Err())
	}
}

func (c *cluster) play(ctx context.Context, deck []card, random *rand.Rand) error {
	deck = slices.DeleteFunc(slices.Clone(deck), func(next card) bool { return c.Short && !next.short })
	random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	for _, next := range deck {
		if err := next.play(c, ctx, random); err != nil {
			return err
		}
		sleep(ctx, c.settle()/3+time.Duration(random.Int64N(int64(c.settle()/3))))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

func (c *cluster) announce(words ...any) {
	fmt.Fprintln(c.Progress, append([]any{time.Now().Format(time.TimeOnly)}, words...)...)
}
