package replay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/planner"
)

// steady is a fleet with plenty to lend, whose services want much of it back for a while.
func steady(t *testing.T, nodes int, faults ...string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse("test", fmt.Appendf(nil, `
name: test
duration: 2m30s
fleet:
  - {name: n, nodes: %d, cpu: 16, memory: 64Gi, services: [{name: s, cpu_request: 16, memory_request: 60Gi, p99_target: 40ms,
     cpu: {points: [[0s, 0.3], [2m, 0.3], [2m2s, 0.8]], noise: {sd: 0.01, period: 5s}},
     memory: {points: [[0s, 0.3], [2m, 0.3], [2m5s, 0.9]]}}]}
batch: {per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 2Gi, median: 20s, sigma: 0.5, max: 50s}]}
faults: [%s]`, nodes, strings.Join(faults, ", ")))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func mustRun(t *testing.T, s *scenario.Scenario, o Options) *report.Report {
	t.Helper()
	r, err := Run(t.Context(), s, o)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func asJSON(t *testing.T, r *report.Report) []byte {
	t.Helper()
	text, err := json.Marshal(r)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestASeedGivesOneReportOnAnyNumberOfCPUsAndFromItsHistory(t *testing.T) {
	s := steady(t, 70,
		"{at: 20s, do: kill, target: leader, for: 10s}", "{at: 40s, do: kill, target: nodes, count: 5, for: 10s}",
		"{at: 50s, do: partition, target: agents, share: 0.2, for: 20s}", "{at: 70s, do: kill, target: scheduler, for: 20s}")
	dir, wide := t.TempDir(), Mischief{Window: longestWindow} // A window with enough in it for several workers.
	alone := mustRun(t, s, Options{CPUs: 1, Mischief: wide})
	if err := alone.Err(); err != nil {
		t.Fatal(err, alone.Evidence)
	}
	if !bytes.Equal(asJSON(t, alone), asJSON(t, mustRun(t, s, Options{CPUs: 4, Mischief: wide, History: dir}))) {
		t.Error("four CPUs gave another report than one")
	}
	saved, err := report.JudgeDirs(report.Whole, dir)
	if err != nil || !bytes.Equal(asJSON(t, alone), asJSON(t, saved.Report())) {
		t.Error("the saved history gave another report:", err)
	}
	s.Seed++
	if other := mustRun(t, s, Options{CPUs: 1, Mischief: wide}); other.Checked == alone.Checked {
		t.Error("another seed gave the same run")
	}
}

// events keeps a run's events, for one CPU.
type events struct{ all []history.Event }

func (r *events) Node(int) history.NodeSink { return r }
func (r *events) Step(*history.Step)        {}
func (r *events) Fault(history.Fault)       {}
func (r *events) Fleet(e *history.Event)    { r.Event(e) }
func (r *events) Event(e *history.Event)    { r.all = append(r.all, *e) }

func (r *events) count(kind history.Kind, from, to time.Duration, reasons ...container.Reason) (n int) {
	for _, e := range r.all {
		if e.Kind == kind && e.At >= from && e.At < to && (len(reasons) == 0 || slices.Contains(reasons, e.Reason)) {
			n++
		}
	}
	return n
}

// Each fault lasts from 40 s to 80 s, which is longer than a lease. What it must do shows that it was injected.
func TestEachFaultBitesAndHeals(t *testing.T) {
	const stops, expires, relinks, loses = 1, 2, 4, 8
	for fault, want := range map[string]int{
		"do: kill, target: leader":                     relinks,
		"do: pause, target: follower":                  relinks,
		"do: partition, target: leader":                relinks,
		"do: deafen, target: leader":                   relinks,
		"do: mute, target: follower":                   relinks,
		"do: wipe, target: follower":                   relinks,
		"do: rollback, target: leader, by: 10s":        relinks,
		"do: kill, target: brokers, count: 2":          stops | expires | relinks,
		"do: slow_disk, target: leader, by: 50ms":      0,
		"do: slow_disk, target: leader, by: 30s":       stops | expires | relinks,
		"do: delay, target: brokers, share: 1, by: 2s": 0,
		"do: clock, target: brokers, share: 1, by: 1h": 0,
		"do: kill, target: scheduler":                  stops | expires,
		"do: pause, target: scheduler":                 stops | expires,
		"do: mute, target: scheduler":                  stops | expires,
		"do: delay, target: scheduler, by: 3s":         0,
		"do: kill, target: agents, share: 1":           stops | expires | relinks,
		"do: wipe, target: agents, share: 1":           stops | expires | relinks | loses,
		"do: pause, target: agents, share: 1":          stops | expires | relinks,
		"do: deafen, target: agents, share: 1":         stops | expires | relinks,
		"do: clock, target: agents, share: 1, by: -1h": 0,
		"do: kill, target: nodes, share: 1":            stops | relinks | loses,
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var record events
			r := mustRun(t, steady(t, 12, "{at: 40s, for: 40s, "+fault+"}"), Options{CPUs: 1, Also: &record})
			got := 0
			for effect, happened := range map[int]bool{
				stops:   record.count(history.Started, 60*time.Second, 80*time.Second) == 0,
				expires: record.count(history.Died, 0, time.Hour, container.LeaseExpired) > 0,
				relinks: record.count(history.Welcomed, 40*time.Second, time.Hour) > 0,
				loses:   record.count(history.Settled, 0, time.Hour, container.NodeLost) > 0,
			} {
				if happened {
					got |= effect
				}
			}
			if want&expires != 0 {
				got &^= loses &^ want // Whether the ledger gives a silent node up depends on the second in which it returns.
			}
			if got != want || record.count(history.Started, 90*time.Second, 2*time.Minute) == 0 || r.Err() != nil {
				t.Errorf("effects %04b, want %04b; %v %v", got, want, r.Err(), r.Evidence)
			}
			if needsRaft := strings.Contains(fault, "wipe, target: f") || strings.Contains(fault, "rollback"); needsRaft != (len(r.SkippedFaults) > 0) {
				t.Errorf("skipped %v", r.SkippedFaults)
			}
		})
	}
}

func TestAnOrderArrivesWithinTwoWindows(t *testing.T) {
	var record events
	s := steady(t, 4)
	mustRun(t, s, Options{CPUs: 1, Also: &record})
	asked, starts := map[container.ID]time.Duration{}, 0
	slices.SortStableFunc(record.all, func(a, b history.Event) int { return int(a.At - b.At) })
	for _, e := range record.all {
		if e.Kind == history.Requested {
			asked[e.ID] = e.At
		} else if took := e.At - asked[e.ID]; e.Kind == history.Started {
			if starts++; took < Window(s) || took > 2*Window(s)+commitTime+2*hop {
				t.Errorf("%s started %v after its request", e.ID, took)
			}
		}
	}
	if starts == 0 {
		t.Error("nothing started")
	}
}

// greedy lends the whole machine, whatever the services want.
type greedy struct{}

func (greedy) History() []byte { return nil }

func (greedy) Decide(in *planner.Inputs, d *planner.Decision) {
	s := in.Sample
	d.Offer, d.Limits.Resources = s.Capacity, s.Capacity
}

// miser lends nothing.
type miser struct{ greedy }

func (miser) Decide(*planner.Inputs, *planner.Decision) {}

func with(p planner.Policy) Options {
	return Options{Policy: "test", Lending: func([]byte) planner.Policy { return p }}
}

func TestARuleThatHurtsTheServicesIsCaught(t *testing.T) {
	if r := mustRun(t, steady(t, 2), with(greedy{})); r.Violations["restore"] == 0 || r.Violations["overlent"] == 0 {
		t.Errorf("violations %v", r.Violations)
	}
}

func TestARunCanBeInterrupted(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := Run(ctx, steady(t, 40), Options{Progress: func(time.Duration) { cancel() }}); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAGateHoldsMessagesAndKeepsTheirOrder(t *testing.T) {
	var a agenda
	g, got := gate{agenda: &a}, []string{}
	at := func(s int, do func()) { a.at(time.Duration(s)*time.Second, do) }
	fault := func(from, to int, f scenario.Fault) {
		at(from, func() { g.apply(&scenario.Event{Fault: f}) })
		at(to, func() { g.apply(&scenario.Event{Fault: f, Undo: true}); g.release() })
	}
	fault(1, 3, scenario.Fault{Do: scenario.Delay, By: 5 * time.Second})
	fault(9, 12, scenario.Fault{Do: scenario.Pause})
	fault(11, 14, scenario.Fault{Do: scenario.Deafen})
	for _, sent := range []int{0, 2, 4, 8, 10, 13} {
		at(sent, func() { g.receive(func() { got = append(got, fmt.Sprintf("%d>%v", sent, a.now.Seconds())) }) })
	}
	if a.runTo(time.Minute); fmt.Sprint(got) != "[0>0 2>7 4>7 8>8 10>12 13>14]" {
		t.Error(got)
	}
}

func TestSeparateClustersAddUpToTheFleet(t *testing.T) {
	s := steady(t, 30)
	s.Batch.Lines[0].Huge = new(0.97) // Each cluster would otherwise learn something else of the tasks' pages.
	whole, dealt := mustRun(t, s, Options{CPUs: 1}), mustRun(t, s, Options{CPUs: 1, Clusters: 3})
	if dealt.Err() != nil || dealt.Clusters != 3 || dealt.Ceiling != whole.Ceiling || math.Abs(dealt.Harvest-whole.Harvest) > 0.02 {
		t.Errorf("%v; harvest %v of %v, against %v of %v", dealt.Err(), dealt.Harvest, dealt.Ceiling, whole.Harvest, whole.Ceiling)
	}
	if a, b := dealt.TaskSizes[0].Started, whole.TaskSizes[0].Started; 10*a < 9*b || 9*a > 10*b {
		t.Errorf("%d tasks started, against %d", a, b)
	}
	if !bytes.Equal(asJSON(t, dealt), asJSON(t, mustRun(t, s, Options{CPUs: 3, Clusters: 3}))) {
		t.Error("three CPUs gave another report than one")
	}
	if _, err := Run(t.Context(), steady(t, 30, "{at: 1s, do: kill, target: leader}"), Options{Clusters: 3}); err == nil {
		t.Error("a fleet with faults was divided")
	}
}

func TestOnlyLongRunsAreDivided(t *testing.T) {
	for name, want := range map[string]int{"day": 32, "hover": 1, "rush": 1} {
		s, err := scenario.Read("../../../scenarios/" + name + ".yaml")
		if err != nil {
			t.Fatal(err)
		}
		if got, err := Clusters(s, Options{}); got != want {
			t.Errorf("%s: %d clusters, %v", name, got, err)
		}
	}
}
