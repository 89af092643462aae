package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"time"

	"sublet.example/sublet/internal/bench"
)

type benchCmd struct {
	scenarioFlags
	reportFlags

	Brokers     int    `env:"-" placeholder:"N" help:"Start this many brokers, in place of the scenario's number."`
	LedgerApart bool   `help:"Run the ledger's three members as processes of their own, beside the brokers."`
	BrokerCores int    `default:"4" placeholder:"N" help:"Hold each broker and member to this many cores (default: ${default}). 0 holds none."`
	Keep        string `placeholder:"DIR" help:"Keep the logs and disks of the run in this empty folder."`
	Profile     bool   `help:"With --keep, also keep CPU and heap profiles of each process, one for every 30 s."`

	Part       *int          `group:"On many machines" placeholder:"INDEX" help:"Run only this part, counted from 0. Part 0 makes the report."`
	Hosts      []string      `group:"On many machines" placeholder:"HOST" help:"The host of every part, in order."`
	Start      time.Time     `group:"On many machines" placeholder:"TIME" help:"When the run starts, as in 2030-01-02T15:04:05Z."`
	CA         string        `group:"On many machines" name:"ca" placeholder:"DIR" help:"A folder with ca.crt and ca.key, the same on every machine."`
	Port       int           `group:"On many machines" default:"7400" help:"The first of the run's ports."`
	ClockError time.Duration `group:"On many machines" default:"10ms" help:"How far the machines' wall clocks may differ."`
}

func (c *benchCmd) Run(ctx context.Context) error {
	options := bench.Options{
		Source: bench.Source{Path: c.File, Scale: c.Scale, Seed: c.Seed}, Policy: c.Policy,
		Brokers: c.Brokers, LedgerApart: c.LedgerApart, BrokerCores: c.BrokerCores,
		History: c.History, Keep: c.Keep, Profile: c.Profile, Progress: os.Stderr,
	}
	if c.Part != nil {
		options.Part = &bench.Part{Index: *c.Part, Hosts: c.Hosts, Port: c.Port, Start: c.Start, CA: c.CA, ClockError: c.ClockError}
	} else if len(c.Hosts) > 0 || !c.Start.IsZero() || c.CA != "" {
		return badInput(errors.New("--part: it must be given with --hosts, --start and --ca"))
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

// benchWorkerCmd is one of the processes that bench and demo start.
type benchWorkerCmd struct{}

func (benchWorkerCmd) Run(ctx context.Context, log *slog.Logger) error {
	return bench.Work(ctx, os.Stdin, os.Stdout, log)
}
