package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/bench/programs"
)

type benchProgramsCmd struct {
	Services   []string             `env:"-" default:"nginx,postgres" placeholder:"NAME" help:"The services, of nginx, postgres, redis and commits (default: ${default})."`
	Batch      []string             `env:"-" default:"xz,zstd,sort,go-build,ffmpeg,writer" placeholder:"KIND" help:"The batch programs, of those and big-sort (default: ${default})."`
	Requests   float64              `env:"-" default:"1" placeholder:"SHARE" help:"Have each task request this share of its usual CPU (default: ${default})."`
	Contenders []programs.Contender `env:"-" default:"alone,cpu.idle,koordinator,sublet,sublet+targets" placeholder:"WAY" help:"What runs batch (default: ${default}). sublet+probe adds a probe for nginx. sublet:DIR runs the programs in DIR. cpu.idle:tasks=4:quota=0.9 runs so many tasks under that share of the idle CPU."`
	Runs       int                  `env:"-" default:"1" placeholder:"N" help:"Run each contender this many times (default: ${default})."`

	Cores    uint16        `env:"-" default:"8" placeholder:"N" help:"The node's cores (default: ${default}). The machine needs at least one more."`
	Memory   string        `env:"-" default:"24Gi" placeholder:"SIZE" help:"The node's memory (default: ${default})."`
	Data     string        `env:"-" default:"2Gi" placeholder:"SIZE" help:"The size of the table that postgres reads (default: ${default})."`
	Ordinary float64       `env:"-" default:"0.42" placeholder:"SHARE" help:"The share of their requests that the services use (default: ${default})."`
	Step     float64       `env:"-" default:"0.75" placeholder:"SHARE" help:"The same, in the step (default: ${default})."`
	WarmUp   time.Duration `env:"-" default:"30s" placeholder:"TIME" help:"The time before the first phase (default: ${default})."`
	Phase    time.Duration `env:"-" default:"40s" placeholder:"TIME" help:"The time before the step, in it, and after it (default: ${default})."`

	Dir   string `env:"-" default:"/var/tmp" placeholder:"DIR" help:"A folder on a disk, for the run's files (default: ${default})."`
	Trace string `env:"-" placeholder:"FILE" help:"Write a line of JSON for each second to this file."`
	JSON  bool   `env:"-" name:"json" help:"Print JSON in place of a table."`
}

func (c *benchProgramsCmd) Run(ctx context.Context) error {
	o := programs.Options{
		Node: grant.Resources{CPU: grant.MilliCPU(c.Cores) * grant.Core}, Services: c.Services, Batch: c.Batch, Requests: c.Requests, Contenders: c.Contenders, Runs: c.Runs,
		Ordinary: c.Ordinary, Step: c.Step, WarmUp: c.WarmUp, Phase: c.Phase, Dir: c.Dir, Progress: os.Stderr,
	}
	var err error
	if o.Node.Memory, err = grant.ParseBytes(c.Memory); err != nil {
		return badInput(fmt.Errorf("--memory: %w", err))
	}
	if o.Data, err = grant.ParseBytes(c.Data); err != nil {
		return badInput(fmt.Errorf("--data: %w", err))
	}
	if err := o.Check(); err != nil {
		return badInput(err)
	}
	if c.Trace != "" {
		trace, err := os.Create(c.Trace)
		if err != nil {
			return badInput(fmt.Errorf("--trace: %w", err))
		}
		defer trace.Close()
		o.Trace = trace
	}
	results, err := programs.Run(ctx, o)
	if c.JSON {
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(results))
	}
	return errors.Join(err, programs.Print(os.Stdout, results))
}
