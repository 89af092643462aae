//go:build linux

// Package status is the file in which an agent describes its node, and how that is printed.
package status

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/ops/terminal"
)

const (
	// Version is that of the file's format.
	Version = 1
	// WrittenEvery is how often a live agent rewrites the file.
	WrittenEvery = time.Second
)

// Status is a node's own account of itself. It needs no broker.
type Status struct {
	Version      int
	Written      time.Time
	StateDir     string `json:",omitempty"`
	agent.Status `json:"Agent"`
	MemoryFloor  grant.Bytes
	Services     []Service
	Unhooked     []linux.Unhooked `json:",omitempty"`
	Other        grant.Resources  // In use by whatever is neither a service nor batch.
	Containers   []Running
	Ends         []Ended // The latest, newest last.
	Repairs      uint64
	Ushers       linux.UsherState
}

// Service is one replica, over the last second or two.
type Service struct {
	Name           string
	Request, Use   grant.Resources
	Pressure       float64 // The share of time in which it waited for a CPU.
	P99, P99Target time.Duration
	Workload       string `json:",omitempty"`
}

// Running is a container whose processes are not yet gone.
type Running struct {
	ID       container.ID
	Request  grant.Resources
	Age, CPU time.Duration
	Memory   grant.Bytes
	Huge     grant.Bytes // The part of Memory that is cheap to take back.
	Leaving  bool
	Paused   bool   // It may hold no more small pages.
	Waiting  bool   // For CPU.
	WhySmall string // Why the rest can't be made huge.
}

func (c *Running) note() string {
	var notes []string
	switch {
	case c.Leaving:
		return "leaving"
	case c.Paused:
		notes = append(notes, "paused until more of its memory is huge")
	case c.Waiting:
		notes = append(notes, "waiting for CPU")
	}
	if c.WhySmall != "" {
		notes = append(notes, "pages stay small: "+c.WhySmall)
	}
	return strings.Join(notes, "; ")
}

// Ended is a container that has ended.
type Ended struct {
	ID       container.ID
	At       time.Time
	Reason   string
	Cause    container.Cause `json:",omitempty"`
	ExitCode int32
	Detail   string
}

// Read returns what the agent that uses a run folder last wrote.
func Read(runDir string) (*Status, error) {
	path := filepath.Join(runDir, linux.StatusFile)
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no agent is running with --run-dir %s", runDir)
	} else if err != nil {
		return nil, err
	}
	s := new(Status)
	if err := json.Unmarshal(b, s); err != nil || s.Version != Version {
		return nil, fmt.Errorf("%s is not a status of version %d", path, Version)
	}
	return s, nil
}

// Print shows the arithmetic from the node's capacity to its grant, and then its containers.
func (s *Status) Print(out io.Writer, now time.Time) error {
	if age := now.Sub(s.Written); age > 3*WrittenEvery {
		terminal.Line(out, "PROBLEM: the agent has been silent for %v, and this is its last word.", age.Round(time.Second))
	}
	if err := terminal.Node(out, s.explained()); err != nil {
		return err
	}
	for _, u := range s.Unhooked {
		terminal.Line(out, "NO START HOOK: %s. To lend more, %s.", UnhookedCost(u), u.Fix)
	}
	if LacksTarget(s.Services, func(v Service) (string, bool) { return v.Workload, v.P99Target > 0 }) {
		terminal.Line(out, "NO TARGET: %s. To lend more, %s.", NoTargetCost, NoTargetFix)
	}
	var tables []*terminal.Table
	if len(s.Containers) > 0 {
		t := terminal.NewTable("CONTAINER", "REQUEST", "AGE", "CPU TIME", "MEMORY", "HUGE", "")
		for _, c := range s.Containers {
			t.Row(c.ID, c.Request, c.Age.Round(time.Second), c.CPU.Round(100*time.Millisecond), c.Memory, c.Huge, c.note())
		}
		tables = append(tables, t)
	}
	if len(s.Ends) > 0 {
		t := terminal.NewTable("ENDED", "AT", "REASON", "CODE", "")
		for _, e := range s.Ends {
			t.Row(e.ID, e.At.Format(time.TimeOnly), e.Reason, e.ExitCode, e.Detail)
		}
		tables = append(tables, t)
	}
	return terminal.Sections(out, tables...)
}

func (s *Status) explained() explain.Node {
	n := explain.Node{
		Name: s.Node, Standing: "This is the account of the node's own agent. " + s.standing(), Capacity: s.Capacity,
		Reserve: s.Usage.Reserve, Offer: s.Offer, Target: s.Target, Allocated: s.Allocated, Limit: s.Usage.Limit,
		Batch: s.Usage.Batch, Containers: len(s.Containers), Waiting: int(s.Usage.Waiting), OfferBound: s.Usage.Bound.String(),
	}
	if s.Ushers.Moves != "" { // An older agent has none.
		n.Ushers = "Ushers: " + Ushers(s.Ushers) + "."
	}
	for _, v := range s.Services {
		note := fmt.Sprintf("requests %v; waits for a CPU %.0f%% of the time", v.Request, 100*v.Pressure)
		if v.P99 > 0 {
			note += fmt.Sprintf("; probe %v of %v", v.P99.Round(100*time.Microsecond), v.P99Target)
		}
		if v.Name == s.SlowAlone {
			note += ", and no faster with batch stopped, so batch goes on"
		}
		n.Uses = append(n.Uses, explain.Step{Name: "service " + v.Name, Amount: v.Use, Note: note})
	}
	n.Uses = append(n.Uses, explain.Step{Name: "everything else", Amount: s.Other})
	if s.MemoryFloor > 0 {
		floor := grant.Resources{Memory: s.MemoryFloor}
		n.Uses = append(n.Uses, explain.Step{Name: "floor", Amount: floor, Note: "below it the service scheduler evicts"})
	}
	switch {
	case s.HoldLeft == 0:
		n.TargetBound = explain.BoundLease
	case s.Target != s.Offer:
		n.TargetBound = explain.BoundFleet
	}
	return n
}

func (s *Status) standing() string {
	switch {
	case s.Trouble != "":
		return "It is lending nothing: " + s.Trouble
	case s.ClosedBy != "":
		return "It is lending nothing: " + s.ClosedBy + "."
	case s.HoldLeft == 0:
		return "It holds no grant, so it takes no new work."
	case !s.Linked:
		return fmt.Sprintf("It has no link to a broker, and its grant holds for %v more.", s.HoldLeft.Round(time.Second))
	}
	return "It is linked, with a grant of version " + s.Status.Version.String() + "."
}

// Record returns what the node knows of a container, if it is among the latest ends.
func (s *Status) Record(id container.ID) (container.Record, bool) {
	for _, e := range s.Ends {
		if e.ID == id {
			end := container.End{Reason: explain.ReasonNamed(e.Reason), Cause: e.Cause, ExitCode: e.ExitCode, Detail: e.Detail}
			return container.Record{ID: id, Node: s.Node, State: container.Ended, End: end}, true
		}
	}
	return container.Record{}, false
}
