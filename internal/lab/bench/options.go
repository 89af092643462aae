// Package bench runs a scenario in real time. Brokers, ledger members and the scheduler are processes of their own,
// with real sockets, TLS and disks; simulated nodes run the real agent, many to a process.
//
// A run is made of parts, one on each machine, and a run on one machine is a run of one part. A part starts the
// workers that the [Plan] gives it, and strikes them with the scenario's faults. No part commands another: each works
// everything out from the scenario and the start time. Only at the end do they pass their results to the centre.
package bench

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/baseline"
	"sublet.example/sublet/internal/lab/bench/metal"
	"sublet.example/sublet/internal/lab/scenario"
)

// Source is a scenario as the caller chose it, in a form that can be handed to a worker.
type Source struct {
	Path  string
	Text  []byte // Nil means the content of Path.
	Scale float64
	Seed  *uint64 // Nil keeps the scenario's.
	Jobs  bool    // Split the mix into jobs.
	// Ushers, if set, replaces the scenario's setting.
	Ushers scenario.Ushering
}

func (src Source) load() (*scenario.Scenario, error) {
	read := scenario.Read
	if src.Text != nil {
		read = func(path string) (*scenario.Scenario, error) { return scenario.Parse(path, src.Text) }
	}
	s, err := read(src.Path)
	if err != nil {
		return nil, err
	}
	if src.Seed != nil {
		s.Seed = *src.Seed
	}
	if src.Jobs {
		s.Batch.SplitIntoJobs()
	}
	s.SetUshers(src.Ushers)
	return s.Scale(src.Scale)
}

// Options is what to run. Every part of a run is given the same, but for Part.Index, the folders and Progress.
type Options struct {
	Source      Source
	Policy      string
	Brokers     int  // Zero keeps the scenario's.
	LedgerApart bool // Run the ledger's three members as processes of their own.
	BrokerCores int  // What each broker and member is held to. Zero holds none.
	Load
	Part *Part
	Real *metal.Style // If set, the nodes are real ones on this machine, or those of Part.RealGroup are.
	// ProbeAt lists the times at which something outside the run strikes a server. They are probed like a fault of the scenario's.
	ProbeAt []time.Duration
	Tail    time.Duration // How long the run may go on after its duration, for its containers to end. Zero means a minute.

	History  string // A folder to keep the history in. Empty keeps none.
	Keep     string // A folder to keep logs, disks and certificates in. Empty uses a temporary one.
	Console  bool   // Serve the web console, and issue an operator's certificate.
	Profile  bool   // Write each worker's CPU and heap profiles beside its log.
	Progress io.Writer
}

// Load is the options that bear on the control plane alone.
type Load struct {
	// Hollow is how many cheap nodes copy each fully simulated one. It lets one machine carry ten times the fleet. It is off
	// because they have no services, and so say nothing of harvest or restoring: see journal/designs/hollow-nodes.md.
	Hollow int
	// Teams, if set, is how many teams submit the work, as jobs and single tasks. Otherwise one caller submits single tasks.
	Teams int
	// ZoneRoundTrip, if set, puts the servers in three zones so far apart.
	ZoneRoundTrip time.Duration
}

func (l Load) check(s *scenario.Scenario, real bool) error {
	strikes := func(targets ...scenario.Target) bool {
		return slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return slices.Contains(targets, f.Target) })
	}
	switch {
	case l.Hollow < 0:
		return errors.New("hollow: must not be negative")
	case l.Hollow > 0 && (real || strikes(scenario.Nodes, scenario.Agents, scenario.Ushers)):
		return errors.New("hollow: can't go with real nodes, or with faults of nodes, agents or ushers")
	case l.Teams < 0 || l.Teams > maxTeams:
		return fmt.Errorf("teams: must be from 0 to %d", maxTeams)
	case l.Teams > 0 && (real || strikes(scenario.Scheduler)):
		return errors.New("teams: can't go with real nodes, or with faults of the scheduler")
	case l.Teams > 0 && s.Batch.JobBacklogs:
		return errors.New("teams: can't go with a backlog for each job")
	case l.ZoneRoundTrip < 0:
		return errors.New("zone-round-trip: must not be negative")
	}
	return nil
}

// Part makes this machine one of several.
type Part struct {
	Index int
	Hosts []string // Every part's, by index.
	Port  int      // The first of a block that is free on all of them.
	Start time.Time
	CA    string // A folder with ca.crt and ca.key, the same on every machine.
	// ClockError bounds how far the machines' wall clocks differ when the parts start.
	ClockError time.Duration
	RealGroup  string // The group of the fleet whose nodes are real, one on each of the last hosts. Empty means none.
}

// check returns the scenario, or an error that names the option or the field at fault.
func (o *Options) check() (*scenario.Scenario, error) {
	s, err := o.Source.load()
	if err != nil {
		return nil, err
	}
	if _, err := baseline.Lookup(o.Policy, s.Name); err != nil {
		return nil, err
	}
	if o.Brokers != 0 {
		s.Brokers = o.Brokers
	}
	switch {
	case s.Brokers < 1 || s.Brokers > maxBrokers:
		return nil, fmt.Errorf("brokers: must be from 1 to %d, not %d", maxBrokers, s.Brokers)
	case o.BrokerCores < 0:
		return nil, errors.New("broker-cores: must not be negative")
	case o.Part != nil && (o.Real != nil) != (o.Part.RealGroup != ""):
		return nil, errors.New("real-group: on many machines, it and real need each other")
	case slices.ContainsFunc(o.ProbeAt, func(at time.Duration) bool { return at < 0 || at >= s.Duration }):
		return nil, fmt.Errorf("probe-at: must be within the scenario's %v", s.Duration)
	case o.Tail != 0 && o.Tail < shortestTail:
		return nil, fmt.Errorf("tail: must be at least %v", shortestTail)
	case o.Profile && o.Keep == "":
		return nil, errors.New("profile: needs a folder to keep")
	}
	if err := o.Load.check(s, o.Real != nil); err != nil {
		return nil, err
	}
	if err := mustBeEmpty("history", o.History); err != nil {
		return nil, err
	}
	if o.Part != nil {
		return s, o.Part.check(s.Brokers) // A part may be started again on its old disks, after a loss of power.
	}
	return s, mustBeEmpty("keep", o.Keep)
}

func (p *Part) check(brokers int) error {
	switch {
	case p.Index < 0 || p.Index >= len(p.Hosts):
		return fmt.Errorf("part: must be from 0 to one less than the number of hosts (%d), not %d", len(p.Hosts), p.Index)
	case p.Port < 1 || p.Port+portsNeeded(brokers) > 1<<16:
		return fmt.Errorf("port: %d ports from %d on don't exist", portsNeeded(brokers), p.Port)
	case p.Start.IsZero():
		return errors.New("start: every part needs the same start time")
	case p.CA == "":
		return errors.New("ca: every part needs the same certificate authority")
	case p.ClockError < 0:
		return errors.New("clock-error: must not be negative")
	default:
		return nil
	}
}

func mustBeEmpty(option, dir string) error {
	entries, err := os.ReadDir(dir)
	if dir == "" || errors.Is(err, os.ErrNotExist) || err == nil && len(entries) == 0 {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%s: %w", option, err)
	}
	return fmt.Errorf("%s: %s is not empty", option, dir)
}
