package main

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

const surge, ms = 10 * time.Second, time.Millisecond

func cores(n int) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(n) * grant.Core, Memory: 8 * grant.GiB}
}

// saveSurge saves a run in which node i of the ten in "jump" loses its idle CPU at surge + i x 100 ms, and kills one container.
// Each killed task is refused once and then starts on the calm node, but for the last, which never does.
func saveSurge(t *testing.T) string {
	dir := t.TempDir()
	w, err := history.Create(dir, "all", &history.Run{Duration: 2 * surge, Groups: []history.Group{
		{Name: "calm", Nodes: 1, Capacity: cores(32)}, {Name: "jump", Nodes: 10, Capacity: cores(32)},
	}})
	if err != nil {
		t.Fatal(err)
	}
	for i := range 10 {
		number, task, jump := int32(1+i), fmt.Sprint("task", i), surge+time.Duration(i)*100*ms
		victim, refused, rerun, other := container.ID(task+"a"), container.ID(task+"b"), container.ID(task+"c"), container.ID(task+"x")
		node := w.Node(int(number))
		steps := func(from, until time.Duration, idle int) {
			for at := from; at < until; at += history.StepLength {
				node.Step(&history.Step{At: at + history.StepLength, Idle: cores(idle)})
			}
		}
		node.Event(&history.Event{Kind: history.Reported, Size: cores(20)})
		steps(0, jump, 20)
		node.Event(&history.Event{At: jump + 10*ms, Kind: history.Reported, Size: cores(12)})
		node.Event(&history.Event{At: jump + 20*ms, Kind: history.Reported, Size: cores(4)})
		node.Event(&history.Event{At: jump + 30*ms, Kind: history.Died, ID: victim, Reason: container.ReclaimedMemory})
		node.Event(&history.Event{At: jump + 50*ms, Kind: history.Gone, ID: victim})
		node.Event(&history.Event{At: jump + 82*ms, Kind: history.Ordered, ID: other})
		node.Event(&history.Event{At: jump + 95*ms, Kind: history.Died, ID: other, Reason: container.Exited})
		steps(jump, 2*surge, 4)
		for _, e := range []history.Event{
			{Kind: history.Held, Node: number, Size: cores(20)},
			{Kind: history.Requested, Node: number, ID: victim, Task: task},
			{At: jump + 25*ms, Kind: history.Held, Node: number, Size: cores(4)},
			{At: jump + 57*ms, Kind: history.Settled, Node: number, ID: victim, Reason: container.ReclaimedMemory},
			{At: jump + 60*ms, Kind: history.Requested, ID: refused, Task: task},
			{At: jump + 65*ms, Kind: history.Settled, ID: refused},
			{At: jump + 70*ms, Kind: history.Requested, ID: rerun, Task: task},
			{At: jump + 80*ms, Kind: history.Requested, Node: number, ID: other, Task: "other" + task},
			{At: jump + 85*ms, Kind: history.Answered, Node: number, ID: other, Outcome: api.Acknowledged},
		} {
			w.Fleet(&e)
		}
		if i < 9 {
			w.Fleet(&history.Event{At: jump + 90*ms, Kind: history.Answered, ID: rerun, Outcome: api.Acknowledged})
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestEachPhaseAndLegOfASurgeIsTimed(t *testing.T) {
	r, err := read("jump", window{surge, 2 * surge}, []string{saveSurge(t)})
	if err != nil {
		t.Fatal(err)
	}
	expect := func(write func(io.Writer) error, rows ...string) {
		t.Helper()
		var out strings.Builder
		if err := write(&out); err != nil {
			t.Fatal(err)
		}
		for _, row := range rows {
			if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), row) {
				t.Errorf("no row %q in:\n%s", row, &out)
			}
		}
	}
	expect(r.writeTables,
		"CPU idle 10 0.4000 0.8000 0.9000",
		"CPU offered 10 0.4200 0.8200 0.9200",
		"CPU held by the scheduler 10 0.4250 0.8250 0.9250",
		"memory idle 0 - - -",
		"kills sent 10 0.4300 0.8300 0.9300",
		"kills gone 10 0.4500 0.8500 0.9500",
		"kills seen 10 0.4570 0.8570 0.9570",
		"kills placed again 10 0.4900 0.8900 never",
		"fall: reported to held 20 0.0050 0.0150 0.0150",
		"kill: sent to gone 10 0.0200 0.0200 0.0200",
		"kill: gone to seen 10 0.0070 0.0070 0.0070",
		"kill: seen to placed again 10 0.0330 never never",
		"start: requested to ordered 10 0.0020 0.0020 0.0020",
		"start: ordered to acknowledged 10 0.0030 0.0030 0.0030",
	)
	expect(r.writeNodes, "jump-9,1,0.9000,0.9200,0.9250,,,,,,0.9300,0.9500,0.9570,never")
}

func TestAnUnknownGroupIsNamed(t *testing.T) {
	if _, err := read("jumpy", window{surge, 2 * surge}, []string{saveSurge(t)}); err == nil || !strings.Contains(err.Error(), `"jumpy"`) {
		t.Errorf("got %v", err)
	}
}
