package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"golang.org/x/time/rate"

	"sublet.example/sublet/internal/lab/baseline"
	"sublet.example/sublet/internal/lab/replay"
	"sublet.example/sublet/internal/lab/scenario"
)

// scenarioFlags is what bench and replay run.
type scenarioFlags struct {
	File    string            `arg:"" help:"The scenario file."`
	Scale   float64           `env:"-" default:"1" placeholder:"F" help:"Multiply the nodes, the arrivals and the faulty nodes by this."`
	Policy  string            `env:"-" default:"sublet" placeholder:"P" help:"How nodes lend: sublet (default), cpu.idle, static, koordinator, koordinator-tuned or katalyst."`
	Seed    *uint64           `env:"-" placeholder:"N" help:"Use this seed in place of the scenario's."`
	Jobs    bool              `env:"-" help:"Split each line of the mix into jobs, whose tasks are alike in their pages."`
	Ushers  scenario.Ushering `env:"-" enum:",all,batch,off" default:"" placeholder:"WHOSE" help:"Whose threads the nodes' ushers move, in place of the scenario's setting: all, batch or off."`
	History string            `env:"-" placeholder:"DIR" help:"Save the run's history in this folder, for 'sublet check'."`
}

func (f *scenarioFlags) read() (*scenario.Scenario, error) {
	s, err := scenario.Read(f.File)
	if err != nil {
		return nil, err
	}
	if f.Seed != nil {
		s.Seed = *f.Seed
	}
	if f.Jobs {
		s.Batch.SplitIntoJobs()
	}
	s.SetUshers(f.Ushers)
	return s.Scale(f.Scale)
}

type learnedFlag struct {
	Learned replay.Past `env:"-" enum:",alike,calm" default:"" placeholder:"PAST" help:"Run under 'worst_surge: learned', after a day on which the services were alike, or calm."`
}

type replayCmd struct {
	scenarioFlags
	reportFlags
	learnedFlag

	CPUs        uint16 `name:"cpus" env:"-" placeholder:"N" help:"Use at most this many CPUs. The report is the same."`
	Clusters    uint16 `env:"-" placeholder:"N" help:"Deal the nodes out to this many separate clusters. By default only very long runs are."`
	FleetPolicy string `name:"fleet-policy" env:"-" placeholder:"FILE" help:"Run under this fleet policy."`
	CPUProfile  string `name:"cpu-profile" env:"-" placeholder:"FILE" help:"Write a CPU profile of the run."`
}

// replayGC trades memory for time: a virtual day makes much garbage beside a small heap.
const replayGC = 400

func (c *replayCmd) Run(ctx context.Context) (err error) {
	s, err := c.read()
	if err != nil {
		return badInput(err)
	}
	lending, err := baseline.Lookup(c.Policy, s.Name)
	if err != nil {
		return badInput(err)
	}
	var events replay.Mischief
	if c.FleetPolicy != "" && c.Learned != "" {
		return badInput(errors.New("--learned sets a policy of its own, so it can't go with --fleet-policy"))
	} else if c.FleetPolicy != "" {
		source, err := os.ReadFile(c.FleetPolicy)
		if err != nil {
			return badInput(err)
		}
		events.Policies = []replay.PolicyChange{{Source: string(source)}}
	}
	if c.CPUProfile != "" {
		stop, failed := startProfile(c.CPUProfile)
		if failed != nil {
			return badInput(failed)
		}
		defer func() { err = errors.Join(err, stop()) }()
	}
	debug.SetGCPercent(replayGC)
	window, began, sometimes := replay.Window(s), time.Now(), rate.Sometimes{Interval: 5 * time.Second}
	fmt.Fprintf(os.Stderr, "replaying %s: %d nodes for %v; orders reach a node %v to %v late\n",
		s.Name, s.Size(), s.Duration, window, 2*window)
	sometimes.Do(func() {})
	result, err := replay.Run(ctx, s, replay.Options{
		Policy: c.Policy, Lending: lending, Scale: c.Scale, CPUs: int(c.CPUs), Clusters: int(c.Clusters),
		History: c.History, Mischief: events, Past: c.Learned,
		Progress: func(at time.Duration) {
			sometimes.Do(func() {
				fmt.Fprintf(os.Stderr, "at %v, after %v\n", at.Round(time.Second), time.Since(began).Round(time.Second))
			})
		},
	})
	if errors.Is(err, context.Canceled) {
		return errors.New("the replay was interrupted")
	} else if err != nil {
		return badInput(err)
	}
	fmt.Fprintf(os.Stderr, "replayed in %v\n", time.Since(began).Round(100*time.Millisecond))
	return c.deliver(result)
}

func startProfile(path string) (stop func() error, err error) {
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return func() error {
		pprof.StopCPUProfile()
		return f.Close()
	}, pprof.StartCPUProfile(f)
}
