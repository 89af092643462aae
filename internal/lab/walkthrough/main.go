// Walkthrough replays scenarios/one-surge.yaml, and rewrites the chart and the table of docs/how-it-works.md from
// that run. Run it in the repository's root after a change to the lending rule, and reread the page's text.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/replay"
	"sublet.example/sublet/internal/lab/scenario"
)

const (
	page      = "docs/how-it-works.md"
	picture   = "docs/surge.svg"
	tableHead = "| Time | Services use | Grant | Batch uses | Containers | Killed so far | p99 |\n| --- | --- | --- | --- | --- | --- | --- |\n"

	shownFrom, shownUntil = 90 * time.Second, 225 * time.Second
)

// The seconds whose ends the table shows.
var rows = []int{120, 121, 122, 124, 135, 179, 195, 225}

// second is the node over one second: the mean of its CPU, and the rest as at the end.
type second struct {
	services, batch, granted grant.Resources
	containers, killed       int
	p99                      time.Duration // Of the slowest replica.
}

// recorder is a history.Sink for a fleet of one node.
type recorder struct {
	capacity grant.Resources
	seconds  []second
	now      second
	steps    grant.MilliCPU
}

func (r *recorder) Node(int) history.NodeSink { return r }
func (r *recorder) Fault(history.Fault)       {}

// Fleet notes the grant that the scheduler holds. Its events come up to a second after the node's.
func (r *recorder) Fleet(e *history.Event) {
	if e.Kind != history.Held {
		return
	}
	r.now.granted = e.Size
	for i := int(e.At / time.Second); i < len(r.seconds); i++ {
		r.seconds[i].granted = e.Size
	}
}

func (r *recorder) Event(e *history.Event) {
	switch e.Kind {
	case history.Started:
		r.now.containers++
	case history.Died:
		r.now.containers--
		if e.Reason != container.Exited {
			r.now.killed++
		}
	default:
	}
}

func (r *recorder) Step(s *history.Step) {
	r.steps++
	r.now.services.CPU += r.capacity.CPU - s.Idle.CPU
	r.now.batch.CPU += s.Batch.CPU
	if len(s.Seconds) == 0 {
		return
	}
	r.now.services = grant.Resources{CPU: r.now.services.CPU / r.steps, Memory: r.capacity.Memory - s.Idle.Memory}
	r.now.batch = grant.Resources{CPU: r.now.batch.CPU / r.steps, Memory: s.Batch.Memory}
	for _, replica := range s.Seconds {
		r.now.p99 = max(r.now.p99, replica.P99)
	}
	r.seconds = append(r.seconds, r.now)
	r.now.services.CPU, r.now.batch.CPU, r.now.p99, r.steps = 0, 0, 0, 0
}

func clock(seconds int) string { return fmt.Sprintf("%d:%02d", seconds/60, seconds%60) }

func (r *recorder) table() string {
	both := func(v grant.Resources) string {
		return fmt.Sprintf("%.1f cores, %.0f GiB", v.CPU.Cores(), v.Memory.GiB())
	}
	var b strings.Builder
	for _, at := range rows {
		s := r.seconds[at-1]
		fmt.Fprintf(&b, "| %s | %s | %s | %s | %d | %d | %d ms |\n", clock(at), both(s.services), both(s.granted), both(s.batch), s.containers, s.killed, s.p99.Milliseconds())
	}
	return b.String()
}

func run() error {
	s, err := scenario.Read("scenarios/one-surge.yaml")
	if err != nil {
		return err
	}
	group := &s.Fleet[0]
	r := &recorder{capacity: group.Capacity}
	report, err := replay.Run(context.Background(), s, replay.Options{CPUs: 1, Also: r})
	if err != nil {
		return err
	}
	report.Print(os.Stdout)
	text, err := os.ReadFile(page)
	if err != nil {
		return err
	}
	before, rest, found := strings.Cut(string(text), tableHead)
	_, after, ends := strings.Cut(rest, "\n\n")
	if !found || !ends {
		return fmt.Errorf("%s has no table that starts with %q", page, tableHead)
	}
	return errors.Join(
		os.WriteFile(page, []byte(before+tableHead+r.table()+"\n"+after), 0o644),
		os.WriteFile(picture, []byte(r.chart(group.Services[0].P99Target)), 0o644),
	)
}

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}
