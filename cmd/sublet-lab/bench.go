package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"sublet.example/sublet/internal/lab/bench"
	"sublet.example/sublet/internal/lab/bench/metal"
)

type benchCmd struct {
	scenarioFlags
	reportFlags

	Brokers     int    `env:"-" placeholder:"N" help:"Start this many brokers, in place of the scenario's number."`
	LedgerApart bool   `help:"Run the ledger's three members as processes of their own, beside the brokers."`
	BrokerCores int    `default:"4" placeholder:"N" help:"Hold each broker and member to this many cores (default: ${default}). 0 holds none."`
	Keep        string `placeholder:"DIR" help:"Keep the logs and disks of the run in this empty folder."`
	Profile     bool   `help:"With --keep, also keep CPU and heap profiles of each process, one for every 30 s."`
	Console     bool   `env:"-" help:"Serve the web console while it runs, and print the settings for 'sublet status' and the like."`

	Tail time.Duration `env:"-" default:"1m" help:"The longest that the run goes on after its duration, for its containers to end."`

	Hollow        int           `group:"For the control plane's limits" env:"-" placeholder:"N" help:"Simulate one node in full for every N that only copy its offers and kills."`
	Teams         int           `group:"For the control plane's limits" env:"-" placeholder:"N" help:"Submit the work from this many teams, a few far busier than the rest, and mostly as jobs."`
	ZoneRoundTrip time.Duration `group:"For the control plane's limits" env:"-" placeholder:"TIME" help:"Put the servers in three zones that are this far apart."`

	Real              bool `group:"On this machine's kernel" env:"-" help:"Make each node a real agent on its own cores and memory, with real services and batch. It needs Linux and root."`
	CopyMemory        bool `group:"On this machine's kernel" env:"-" help:"Batch copies its memory about, where it would otherwise only spin."`
	FixedInstructions bool `group:"On this machine's kernel" env:"-" help:"Fix a request's work as instructions and memory reads, not as CPU time."`
	NoProbe           bool `group:"On this machine's kernel" env:"-" help:"Give the agents no latency probe."`

	Part       *int            `group:"On many machines" placeholder:"INDEX" help:"Run only this part, counted from 0. Part 0 makes the report."`
	Hosts      []string        `group:"On many machines" placeholder:"HOST" help:"The host of every part, in order."`
	Start      time.Time       `group:"On many machines" placeholder:"TIME" help:"When the run starts, as in 2030-01-02T15:04:05Z."`
	CA         string          `group:"On many machines" name:"ca" placeholder:"DIR" help:"A folder with ca.crt and ca.key, the same on every machine."`
	Port       int             `group:"On many machines" default:"7400" help:"The first of the run's ports."`
	RealGroup  string          `group:"On many machines" placeholder:"NAME" help:"With --real, the one group of the fleet whose nodes are real. Each takes one of the last hosts."`
	ProbeAt    []time.Duration `group:"On many machines" placeholder:"TIME" help:"Measure the placing gap around these times of the run, at which you will strike a server yourself."`
	ClockError time.Duration   `group:"On many machines" default:"10ms" help:"How far the machines' wall clocks may differ."`
}

func (c *benchCmd) Run(ctx context.Context) error {
	options := bench.Options{
		Source: bench.Source{Path: c.File, Scale: c.Scale, Seed: c.Seed, Jobs: c.Jobs, Ushers: c.Ushers}, Policy: c.Policy,
		Brokers: c.Brokers, LedgerApart: c.LedgerApart, BrokerCores: c.BrokerCores, ProbeAt: c.ProbeAt,
		Load: bench.Load{Hollow: c.Hollow, Teams: c.Teams, ZoneRoundTrip: c.ZoneRoundTrip}, Tail: c.Tail,
		History: c.History, Keep: c.Keep, Profile: c.Profile, Console: c.Console, Progress: os.Stderr,
	}
	if style := (metal.Style{CopyMemory: c.CopyMemory, FixedInstructions: c.FixedInstructions, NoProbe: c.NoProbe}); c.Real {
		options.Real = &style
	} else if style != (metal.Style{}) {
		return badInput(errors.New("--real: it must be given with --copy-memory, --fixed-instructions and --no-probe"))
	}
	if c.Part != nil {
		options.Part = &bench.Part{Index: *c.Part, Hosts: c.Hosts, Port: c.Port, Start: c.Start, CA: c.CA, ClockError: c.ClockError, RealGroup: c.RealGroup}
	} else if len(c.Hosts) > 0 || !c.Start.IsZero() || c.CA != "" || c.RealGroup != "" {
		return badInput(errors.New("--part: it must be given with --hosts, --start, --ca or --real-group"))
	}
	run, err := bench.New(options)
	if err != nil {
		return badInput(err)
	}
	result, err := run.Execute(ctx)
	if result == nil {
		return err
	}
	return errors.Join(err, c.deliver(result))
}

// benchRealCmd is one of the processes in a real node.
type benchRealCmd struct {
	Args []string `arg:"" passthrough:""`
}

func (c *benchRealCmd) Run(ctx context.Context) error { return metal.Work(ctx, c.Args) }

// benchWorkerCmd is one of the processes that bench and demo start.
type benchWorkerCmd struct{}

func (benchWorkerCmd) Run(ctx context.Context, log *slog.Logger) error {
	return bench.Work(ctx, os.Stdin, os.Stdout, log)
}
