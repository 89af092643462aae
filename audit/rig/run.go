//go:build linux

package rig

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/audit/driver"
	"sublet.example/sublet/audit/record"
)

// Settings describe a run.
type Settings struct {
	Sublet   string // The program. sublet-keeper lies beside it.
	Dir      string // A new folder.
	Seed     uint64
	Nodes    int // Each takes one core and 2 GiB.
	FirstCPU int
	Rate     int
	Short    bool // Only a few brief faults.
	Progress io.Writer
}

// Records returns the folder of the run's records.
func (s Settings) Records() string { return filepath.Join(s.Dir, "records") }

func (s Settings) calm() time.Duration {
	if s.Short {
		return 12 * time.Second
	}
	return 40 * time.Second
}

func (s Settings) longest() time.Duration {
	if s.Short {
		return 20 * time.Second // Twice its longest fault.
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

// card is a fault that is still to be aimed. Of brokers it takes a slice of the list that starts with the leader.
type card struct {
	harm     record.Harm
	role     record.Role
	seconds  int
	from, to int
	short    bool // It is part of a short run.
}

// The two decks are played side by side, so faults of nodes overlap those of the rest. The long faults outlast a lease.
var (
	fleetDeck = []card{
		{record.Kill, record.Broker, 2, 0, 1, true},
		{record.Kill, record.Broker, 2, 0, 3, true},
		{record.Kill, record.Broker, 38, 0, 2, false},
		{record.Pause, record.Broker, 8, 0, 1, false},
		{record.Partition, record.Broker, 25, 1, 2, false},
		{record.Partition, record.Broker, 8, 0, 1, false},
		{record.Partition, record.Broker, 38, 0, 3, false},
		{record.Mute, record.Broker, 8, 0, 1, false},
		{record.Deafen, record.Broker, 8, 0, 1, false},
		{record.Wipe, record.Broker, 2, 0, 1, true},
		{record.Rollback, record.Broker, 2, 0, 1, false},
		{record.Kill, record.Scheduler, 2, 0, 0, true},
		{record.Pause, record.Scheduler, 12, 0, 0, false},
		{record.Silence, record.Scheduler, 43, 0, 0, false},
		{record.Deafen, record.Scheduler, 53, 0, 0, false},
	}
	nodeDeck = []card{
		{record.Kill, record.Agent, 2, 0, 0, true},
		{record.Kill, record.Agent, 22, 0, 0, false},
		{record.Pause, record.Agent, 8, 0, 0, false},
		{record.Pause, record.Agent, 22, 0, 0, false},
		{record.Wipe, record.Agent, 2, 0, 0, false},
		{record.Rollback, record.Agent, 2, 0, 0, false},
		{record.Kill, record.Keeper, 1, 0, 0, false},
		{record.Kill, record.Node, 3, 0, 0, true},
		{record.Pause, record.Node, 48, 0, 0, false},
		{record.Partition, record.Node, 9, 0, 0, true},
		{record.Partition, record.Node, 48, 0, 0, false},
		{record.Mute, record.Node, 35, 0, 0, false},
		{record.Deafen, record.Node, 35, 0, 0, false},
	}
)

// Run runs the cluster through both decks, and leaves nothing behind but its folder.
func Run(ctx context.Context, s Settings) (err error) {
	if err := os.Mkdir(s.Dir, 0o755); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c, err := build(ctx, s)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.stop()) }()
	if err := c.start(ctx); err != nil {
		return err
	}
	observed := make(chan error, 1)
	go func() { observed <- driver.Observe(ctx, c.certs(schedulerName), c.addresses, s.Records()) }()

	sleep(ctx, s.settle())
	lanes, laneCtx := errgroup.WithContext(ctx)
	lanes.Go(func() error { return c.play(laneCtx, fleetDeck, rand.New(rand.NewPCG(s.Seed, 1))) })
	lanes.Go(func() error { return c.play(laneCtx, nodeDeck, rand.New(rand.NewPCG(s.Seed, 2))) })
	if err := lanes.Wait(); err != nil {
		return err
	}
	sleep(ctx, s.settle()/2)
	if err := c.parts[schedulerName].Signal(syscall.SIGTERM); err != nil {
		return err
	}
	select {
	case <-c.parts[schedulerName].Gone():
		return nil
	case err := <-observed:
		return errors.Join(err, ctx.Err())
	}
}

func (c *cluster) play(ctx context.Context, deck []card, random *rand.Rand) error {
	deck = slices.DeleteFunc(slices.Clone(deck), func(next card) bool { return c.Short && !next.short })
	random.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	for _, next := range deck {
		f := record.Fault{Harm: next.harm, Role: next.role}
		switch next.role {
		case record.Broker:
			brokers, err := c.leaderFirst(ctx)
			if err != nil {
				return err
			}
			f.Targets = brokers[next.from:next.to]
		case record.Scheduler:
			f.Targets = []string{schedulerName}
		default:
			f.Targets = []string{c.nodeNames()[random.IntN(c.Nodes)]}
		}
		if err := c.inflict(ctx, f, time.Duration(next.seconds)*time.Second); err != nil {
			return err
		}
		sleep(ctx, c.settle()/3+time.Duration(random.Int64N(int64(c.settle()/3))))
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}
