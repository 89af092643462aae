//go:build linux

package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"text/tabwriter"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/agent"
)

const (
	statusFile    = "status.json" // In the run folder. A file can still be read when the agent is frozen or dead.
	statusVersion = 1
)

// Status is a node's own account of itself. It needs no broker.
type Status struct {
	Version      int
	Written      time.Time
	agent.Status `json:"Agent"`
	MemoryFloor  grant.Bytes
	Services     []Service
	Other        grant.Resources // In use by whatever is neither a service nor batch.
	Containers   []Running
	Ends         []Ended // The latest, newest last.
	Repairs      uint64
}

// Service is one replica, over the last second or two.
type Service struct {
	Name           string
	Request, Use   grant.Resources
	Pressure       float64 // The share of time in which it waited for a CPU.
	P99, P99Target time.Duration
}

// Running is a container whose processes are not yet gone.
type Running struct {
	ID       container.ID
	Request  grant.Resources
	Age, CPU time.Duration
	Memory   grant.Bytes
	Leaving  bool
}

// Ended is a container that has ended.
type Ended struct {
	ID       container.ID
	At       time.Time
	Reason   string
	ExitCode int32
	Detail   string
}

// ReadStatus returns what the agent that uses a run folder last wrote.
func ReadStatus(runDir string) (*Status, error) {
	path := filepath.Join(runDir, statusFile)
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no agent is running with --run-dir %s", runDir)
	} else if err != nil {
		return nil, err
	}
	s := new(Status)
	if err := json.Unmarshal(b, s); err != nil || s.Version != statusVersion {
		return nil, fmt.Errorf("%s is not a status of version %d", path, statusVersion)
	}
	return s, nil
}

// Print shows the arithmetic from the node's capacity to its grant.
func (s *Status) Print(out io.Writer, now time.Time) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Node %s: %s\n", s.Node, s.headline(now))
	row := func(name string, r grant.Resources, note string) {
		fmt.Fprintf(w, "%s\t%.2f\t%v\t%s\n", name, r.CPU.Cores(), r.Memory, note)
	}
	fmt.Fprintln(w, "\n\tCORES\tMEMORY\t")
	row("capacity", s.Capacity, "")
	for _, v := range s.Services {
		note := fmt.Sprintf("requests %v; waits for a CPU %.0f%% of the time", v.Request, 100*v.Pressure)
		if v.P99Target > 0 {
			note += fmt.Sprintf("; probe %v of %v", v.P99.Round(100*time.Microsecond), v.P99Target)
		}
		row(fmt.Sprintf("- service %+q", v.Name), v.Use, note)
	}
	row("- everything else", s.Other, "")
	if s.MemoryFloor > 0 {
		row("- floor", grant.Resources{Memory: s.MemoryFloor}, "below it the service scheduler evicts")
	}
	row("- reserve", s.Usage.Reserve, "for the services' next move")
	row("offer", s.Offer, "bound by: "+s.Usage.Bound.String())
	row("target", s.Target, "the offer after the pool's policy; version "+s.Status.Version.String())
	row("amount", s.Amount, "")
	row("allocated", s.Allocated, fmt.Sprintf("to %d containers", len(s.Containers)))
	row("limit", s.Usage.Limit, "what batch may use this instant")
	row("batch uses", s.Usage.Batch, "")
	s.printContainers(w)
	return w.Flush()
}

func (s *Status) headline(now time.Time) string {
	switch age := now.Sub(s.Written); {
	case age > 3*publishEvery:
		return fmt.Sprintf("the agent has been silent for %v; this is its last word", age.Round(time.Second))
	case s.Trouble != "":
		return fmt.Sprintf("lending nothing: %+q", s.Trouble)
	case s.HoldLeft == 0:
		return "holds no grant, so it takes no new work"
	case !s.Linked:
		return fmt.Sprintf("has no link to a broker; its grant holds for %v more", s.HoldLeft.Round(time.Second))
	}
	return "linked, with a grant"
}

func (s *Status) printContainers(w io.Writer) {
	if len(s.Containers) > 0 {
		fmt.Fprintln(w, "\nCONTAINER\tREQUEST\tAGE\tCPU TIME\tMEMORY\t")
	}
	for _, c := range s.Containers {
		note := ""
		if c.Leaving {
			note = "leaving"
		}
		fmt.Fprintf(w, "%s\t%v\t%v\t%v\t%v\t%s\n", c.ID, c.Request, c.Age.Round(time.Second), c.CPU.Round(100*time.Millisecond), c.Memory, note)
	}
	if len(s.Ends) > 0 {
		fmt.Fprintln(w, "\nENDED\tAT\tREASON\tCODE\t")
	}
	for _, e := range s.Ends {
		detail := ""
		if e.Detail != "" {
			detail = fmt.Sprintf("%q", e.Detail) // It may quote a user's command.
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%d\t%s\n", e.ID, e.At.Format(time.TimeOnly), e.Reason, e.ExitCode, detail)
	}
}
