//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"sublet.example/sublet/internal/lab/audit/driver"
	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/lab/audit/rig"
	"sublet.example/sublet/internal/lab/audit/site"
)

type certsCommand struct {
	Dir     string   `arg:"" type:"path" help:"It gets a folder for each name, and for scheduler, operator and two submitters."`
	Brokers []string `required:""`
	Nodes   []string `required:""`
}

func (c *certsCommand) Run() error { return rig.Issue(c.Dir, c.Brokers, c.Nodes) }

// RecordsFlag is where a part writes.
type RecordsFlag struct {
	Records string `required:"" type:"path" help:"The folder of records. It has the same path on every machine, and must outlive the faults."`
}

type nodeCommand struct {
	SuiteFlag
	RecordsFlag
	Name     string        `required:"" help:"The name in the certificate."`
	Certs    string        `required:"" type:"existingdir"`
	Brokers  string        `required:"" placeholder:"HOST:PORT,..."`
	Sublet   string        `required:"" type:"existingfile" help:"The sublet program, with the others beside it."`
	State    string        `required:"" type:"path" help:"The agent's folder on disk."`
	FirstCPU int           `name:"first-cpu"`
	Cores    int           `default:"1"`
	MiB      int64         `name:"mib" default:"2048" help:"The node's memory."`
	Seed     uint64        `default:"1"`
	Calm     time.Duration `default:"40s" help:"The mean time between the service's surges."`
	Off      bool          `help:"Only kill and remove what an earlier boot left."`
}

func (c *nodeCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	node, err := site.New(site.Settings{Name: c.Name, Certs: c.Certs, Brokers: c.Brokers, Sublet: c.Sublet, Records: c.Records,
		State: c.State, FirstCPU: c.FirstCPU, Cores: c.Cores, Memory: c.MiB << 20, Seed: c.Seed, Calm: c.Calm, Suite: c.Suite})
	if err != nil {
		return err
	}
	if err := errors.Join(node.PowerOff(), site.Furnish(c.Records)); err != nil || c.Off {
		return err
	}
	if err = node.Boot(); err == nil {
		err = tend(ctx, &node.Agent)
	}
	return errors.Join(err, node.PowerOff())
}

// tend kills, starts and restarts an agent as signals ask, until the context ends or the agent ends by itself.
func tend(ctx context.Context, agent *site.Process) (err error) {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	for gone := agent.Gone(); err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-gone:
			return errors.New("the agent has ended: see " + agent.Output)
		case s := <-signals:
			if s == syscall.SIGUSR1 {
				gone, err = nil, agent.Kill()
				continue
			}
			_ = agent.End(syscall.SIGTERM) // It may be down already.
			err = agent.Start()
			gone = agent.Gone()
		}
	}
	return err
}

// ClientFlags say how to reach the API.
type ClientFlags struct {
	RecordsFlag
	Certs   string            `required:"" type:"existingdir" help:"The scheduler's certificate."`
	Brokers map[string]string `required:"" mapsep:"," placeholder:"NAME=HOST:PORT,..."`
}

type schedulerCommand struct {
	SuiteFlag
	ClientFlags
	Rate    int               `default:"60" help:"New ids a second."`
	Seed    uint64            `default:"1"`
	Longest time.Duration     `default:"70s" help:"How long the long tasks run. They must outlast a lease."`
	Image   string            `hidden:""`
	Lone    int               `placeholder:"CORES" help:"Make every task so large that a node of so many cores, with 2 GiB for each, holds only one."`
	Queues  map[string]string `mapsep:"," placeholder:"NAME=HOST:PORT,..." help:"Submit the work to these schedulers of Sublet's own, instead of placing it."`
}

func (c *schedulerCommand) Run() error {
	if c.Rate < 1 {
		return errors.New("--rate must be at least 1")
	}
	finish, stop := untilSignal()
	defer stop()
	settings := driver.Settings{Certs: c.Certs, Brokers: c.Brokers, Records: c.Records, Rate: c.Rate, Longest: c.Longest, Seed: c.Seed,
		Hungry: c.Suite.Squeezes() || c.Suite == record.Surges, Image: c.Image, Lone: c.Lone}
	if c.Suite == record.Jobs {
		beside := filepath.Dir(c.Certs)
		user, err := driver.NewJobUser(settings, c.Queues, filepath.Join(beside, rig.Owner), filepath.Join(beside, rig.Stranger))
		if err == nil {
			user.Run(context.Background(), finish.Done())
		}
		return err
	}
	if len(c.Queues) > 0 {
		submitter, err := driver.NewSubmitter(settings, c.Queues)
		if err == nil {
			submitter.Run(context.Background(), finish.Done())
		}
		return err
	}
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	scheduler, err := driver.New(settings)
	if err != nil {
		return err
	}
	go func() {
		for s := range signals {
			scheduler.Silent.Store(s == syscall.SIGUSR1)
		}
	}()
	scheduler.Run(context.Background(), finish.Done())
	return nil
}

type observerCommand struct{ ClientFlags }

func (c *observerCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	return driver.Observe(ctx, c.Certs, c.Brokers, c.Records)
}

type faultCommand struct {
	RecordsFlag
	Harm    record.Harm `arg:"" enum:"kill,pause,partition,mute,deafen,wipe,rollback,silence,clock,restart,wait"`
	Role    record.Role `arg:"" enum:"broker,scheduler,agent,keeper,node,queue"`
	Targets []string    `arg:"" help:"Their names."`
	From    float64     `help:"The Unix time by which it was in force. The default is now. Record a clock's jump on its machine, while it lasts."`
	Until   float64     `help:"The Unix time until which it was in force. The default is now."`
}

func (c *faultCommand) Run() error {
	log, err := record.Open(c.Records, "faults")
	if err != nil {
		return err
	}
	at := func(seconds float64) record.Time {
		if seconds == 0 {
			return log.Now()
		}
		return record.Time(seconds * float64(time.Second))
	}
	fault := record.Fault{From: at(c.From), Harm: c.Harm, Role: c.Role, Targets: c.Targets, Drift: log.Drift()}
	log.Add(record.Event{At: at(c.Until), Fault: &fault})
	return log.Close()
}

type clockCommand struct{ RecordsFlag }

func (c *clockCommand) Run() error {
	clock, err := record.OpenClock(c.Records)
	if err == nil {
		fmt.Printf("%.3f\n", clock.Now().Seconds())
	}
	return err
}

type containerCommand struct {
	Records  string `arg:""`
	Task     string `arg:""`
	Argument string `arg:"" optional:""`
}

func (c *containerCommand) Run() error {
	var task record.Task
	if err := json.Unmarshal([]byte(c.Task), &task); err != nil {
		return err
	}
	if err := site.RunContainer(c.Records, &task, c.Argument); err != nil {
		return err
	}
	return exitCodeError(task.Code)
}

type tryCommand struct {
	Tries string `arg:""`
}

func (c *tryCommand) Run() error {
	var tries []site.Try
	if err := json.Unmarshal([]byte(c.Tries), &tries); err != nil {
		return err
	}
	return site.RunTries(tries, os.Stdout)
}

type serviceCommand struct {
	SuiteFlag
	Records string        `arg:""`
	Service string        `arg:""`
	Seed    uint64        `arg:""`
	Calm    time.Duration `arg:""`
	Health  string
}

func (c *serviceCommand) Run() error {
	var line record.Service
	if err := json.Unmarshal([]byte(c.Service), &line); err != nil {
		return err
	}
	if c.Health != "" {
		if err := site.ServeHealth(c.Health); err != nil {
			return err
		}
	}
	return site.RunService(c.Records, line, c.Seed, c.Calm, c.Suite)
}
