package console

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/lab/simnode"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
)

type unrecorded struct{ history.Sink }

func (unrecorded) Node(int) history.NodeSink { return history.Discard{} }

func TestWorkGainedIsWhatTheTasksThemselvesUsed(t *testing.T) {
	fleet, err := scenario.Parse("one", []byte(`
name: one
duration: 2h
counters: smooth
fleet: [{name: n, nodes: 1, cpu: 16, memory: 64Gi, services: [
  {name: s, p99_target: 40ms, cpu_request: 16, memory_request: 64Gi, cpu: {points: [[0s, 0.2]]}, memory: {points: [[0s, 0.2]]}}]}]
batch: {per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 8Gi, median: 10s}]}`))
	if err != nil {
		t.Fatal(err)
	}
	node := simnode.NewFleet(fleet).New(fleet.Nodes()[0], history.NewNodeTap(unrecorded{}, 0), simnode.Clock{Origin: mono.Time(time.Hour)}, 0)
	policy, decision := planner.New(nil), new(planner.Decision)
	var h History
	step := func() {
		for until := node.At() + host.Step; node.At() < until; {
			node.Arm(host.Watch{Beat: node.Now()})
			node.Advance(min(until, node.Next()))
		}
		var sample host.Sample
		if err := node.Sample(&sample); err != nil {
			t.Fatal(err)
		}
		policy.Decide(&planner.Inputs{Sample: &sample, Containers: node.Containers()}, decision)
		if node.At()%SampleEvery == 0 {
			s := status("c", 0, 0, "p")
			s.Totals.Nodes, s.Totals.Batch = 1, apipb.ResourcesTo(decision.Usage.Batch)
			for _, k := range node.Containers() { // As the ledger sums their ends.
				if k.Phase == host.Gone {
					s.Pools[0].DeliveredCpuMs += uint64(k.End.Usage.CPU.Milliseconds())
				}
			}
			h.Record(epoch.Add(node.At()), s)
		}
	}
	const tasks, each = 18, 10 * time.Second
	for i := range tasks {
		id := container.ID(strconv.Itoa(i))
		spec := &container.Spec{Request: grant.Resources{CPU: grant.Core, Memory: 8 * grant.GiB}, Args: []string{fmt.Sprint("--run-ms=", each.Milliseconds()), "--huge=0.97"}}
		if err := node.Start(id, spec); err != nil {
			t.Fatal(err)
		}
		if err := node.Enforce(host.Limits{Resources: spec.Request.Scale(4), Containers: []host.ContainerLimits{{ID: id, Collapse: true}}}); err != nil {
			t.Fatal(err)
		}
		for range 3*each/host.Step + 1 { // So that samples meet each task at another moment.
			step()
		}
	}
	gained, err := strconv.ParseFloat(answers(&h, "p")[0].Figure, 64)
	used := (tasks * each).Hours()
	if err != nil || gained < 0.9*used || gained > 1.1*used {
		t.Fatalf("it gained %v of %v core-hours: %v", gained, used, err)
	}
}

func TestWorkOnANodeThatWasLostIsNoGain(t *testing.T) {
	var h History
	for sample := range 100 {
		s := fleetAt(sample, 0)
		s.Pools[0].KilledCpuMs, s.Pools[0].DeliveredCpuMs = 0, 0 // A lost node can't say what its containers had used.
		h.Record(epoch.Add(time.Duration(sample)*SampleEvery), s)
	}
	wantAnswers(t, &h, "|0|core-hours", "|0|core-hours", "", "")
}
