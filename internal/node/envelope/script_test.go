package envelope_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/keeper"
	"sublet.example/sublet/mono"
)

// warmUp is how long the node runs empty before a story begins.
const warmUp = 10 * time.Second

// do carries out one command of a script.
func (s *story) do(command string, words []string) error {
	switch command {
	case "node":
		return s.boot(words)
	case "tasks":
		return s.addTasks(words)
	case "service", "place":
		return s.changeService(command == "place", words)
	case "ushers":
		return s.setUshers(words)
	case "exit", "stop", "evict":
		return s.endTasks(command, words)
	case "show":
		for _, aspect := range words {
			if aspects[aspect] == nil {
				return fmt.Errorf("there is no aspect %q", aspect)
			}
		}
		s.shown = words
		return nil
	case "run", "drain":
		d, err := time.ParseDuration(strings.Join(words, " "))
		if command == "run" {
			s.run(d)
		} else {
			s.terms.Fit, s.terms.FitWithin = true, d
		}
		return err
	}
	switch command + " " + strings.Join(words, " ") {
	case "agent freezes":
		s.agentStopped = true
	case "agent thaws":
		s.agentStopped = false
	case "agent restarts":
		s.startAgent()
	case "broker dies":
		s.brokerStopped = true
	default:
		return errors.New("there is no such command")
	}
	return nil
}

// parse reads words of the form name=value into the flags that define declares.
func parse(words []string, define func(*flag.FlagSet)) error {
	flags := flag.NewFlagSet("", flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	define(flags)
	var args []string
	for _, word := range words {
		args = append(args, "-"+word)
	}
	return flags.Parse(args)
}

func resources(cores, gib float64) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cores * float64(grant.Core)), Memory: bytes(gib)}
}

func bytes(gib float64) grant.Bytes { return grant.Bytes(gib * float64(grant.GiB)) }

func (s *story) boot(words []string) error {
	var cores, gib, freeCores, freeGiB, holds, surgeGrowth float64
	var v service
	var overcommit bool
	var surgeCPU int64
	err := parse(words, func(f *flag.FlagSet) {
		f.Float64Var(&cores, "cores", 32, "")
		f.Float64Var(&gib, "memory", 128, "")
		f.Float64Var(&freeCores, "unrequested-cores", 0, "")
		f.Float64Var(&freeGiB, "unrequested-memory", 0, "")
		f.Float64Var(&v.load, "load", 8, "")
		f.Float64Var(&v.swing, "swing", 0, "")
		f.Float64Var(&holds, "holds", 32, "")
		f.BoolVar(&overcommit, "overcommit", true, "")
		f.Int64Var(&surgeCPU, "worst-cpu", 0, "")
		f.Float64Var(&surgeGrowth, "worst-growth", 0, "")
	})
	if !overcommit {
		s.sharing = grant.Sharing{}
	}
	s.sharing.Surge = grant.Surge{CPUPercent: surgeCPU, Growth: bytes(surgeGrowth)}
	s.machine = machine{services: []service{v}, ended: s.ended, sample: host.Sample{
		At: mono.Time(time.Hour), Capacity: resources(cores, gib),
		Services: []host.Service{{Request: resources(cores-freeCores, gib-freeGiB), Memory: bytes(holds), P99Target: 40 * time.Millisecond}},
	}}
	s.keeper = keeper.New(&s.machine)
	s.startAgent()
	s.run(warmUp)
	s.began = s.machine.sample.At
	return err
}

func (s *story) changeService(isNew bool, words []string) error {
	m := &s.machine
	if isNew {
		m.services, m.sample.Services = append(m.services, service{placedAt: m.sample.At}), append(m.sample.Services, host.Service{Held: true, P99Target: 40 * time.Millisecond})
	}
	at := either(isNew, len(m.services)-1, 0)
	wants, v := &m.services[at], &m.sample.Services[at]
	cores, gib, growth := v.Request.CPU.Cores(), v.Request.Memory.GiB(), wants.growth.GiB()
	err := parse(words, func(f *flag.FlagSet) {
		f.Float64Var(&cores, "cores", cores, "")
		f.Float64Var(&gib, "memory", gib, "")
		f.Float64Var(&wants.load, "load", wants.load, "")
		f.Float64Var(&growth, "grows", growth, "")
		f.DurationVar(&v.P99, "p99", v.P99, "")
	})
	v.Request, wants.growth = resources(cores, gib), bytes(growth)
	return err
}

func (s *story) setUshers(words []string) error {
	move := "all"
	err := parse(words, func(f *flag.FlagSet) {
		f.StringVar(&move, "move", move, "")
		f.Float64Var(&s.machine.overdue, "overdue", 0, "")
	})
	whose := slices.Index([]string{host.MovesNothing: "nothing", host.MovesBatch: "batch", host.MovesAll: "all"}, move)
	if whose < 0 {
		return fmt.Errorf("ushers can't move %q", move)
	}
	s.machine.sample.Ushers.Moves = host.Ushering(whose)
	return err
}

func (s *story) addTasks(words []string) error {
	var count, priority int
	var cores, gib, huge float64
	var empty bool
	var waited time.Duration
	m := &s.machine
	k := host.Container{Started: m.sample.At.Add(-time.Minute), Since: m.sample.At}
	err := parse(words, func(f *flag.FlagSet) {
		f.IntVar(&count, "count", 1, "")
		f.Float64Var(&cores, "cores", 1, "")
		f.Float64Var(&gib, "memory", 2, "")
		f.Float64Var(&huge, "huge", 0, "")
		f.BoolVar(&empty, "empty", false, "")
		f.IntVar(&priority, "priority", 0, "")
		f.DurationVar(&k.Notice, "notice", 0, "")
		f.DurationVar(&k.Denied, "denied", 0, "")
		f.DurationVar(&waited, "patience-left", 0, "")
	})
	k.Request, k.Priority = resources(cores, gib), int32(priority)
	if !empty {
		k.Memory, k.Huge = bytes(gib), bytes(huge*gib)
	}
	if waited > 0 {
		k.WaitingSince = m.sample.At.Add(waited - s.sharing.Patience)
	}
	for range count {
		k.ID = container.ID(fmt.Sprint("t", len(m.containers)+1))
		m.containers = append(m.containers, k)
	}
	return err
}

func (s *story) endTasks(how string, ids []string) error {
	for _, id := range ids {
		k := s.machine.find(container.ID(id))
		switch {
		case k == nil:
			return fmt.Errorf("there is no task %s", id)
		case how == "stop":
			s.stops = append(s.stops, k.ID)
		case how == "evict":
			s.evicts = append(s.evicts, k.ID)
		case k.Phase < host.Dying:
			k.Phase, k.Since, k.End = host.Dying, s.machine.sample.At, container.End{Reason: container.Exited}
		}
	}
	return nil
}
