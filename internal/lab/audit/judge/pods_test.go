//go:build linux

package judge_test

import (
	"slices"
	"testing"

	"sublet.example/sublet/internal/lab/audit/record"
)

// podTale is the life of a lent pod that runs from 12 s to 20 s. As killedPod returns it, it breaks no promise.
type podTale struct {
	boundAt, shownAt float64
	reason, event    string
	code             int
	shown            record.Pod
	more             func(*tale)
}

func killedPod() podTale {
	return podTale{boundAt: 11, shownAt: 22, reason: "REASON_RECLAIMED_MEMORY", event: "ReclaimedMemory", more: func(*tale) {},
		shown: record.Pod{UID: "u", Name: "p", Node: "n", ID: "a", Phase: "Failed", Exit: new(137), Disrupted: "ReclaimedMemory", Deleted: true}}
}

func (p *podTale) exits(inLedger, shown int) {
	p.reason, p.code, p.shown.Exit, p.shown.Disrupted, p.shown.Deleted = "REASON_EXITED", inLedger, &shown, "", false
	p.more = func(t *tale) { t.add(20.1, record.Event{Life: &record.Life{ID: "a", Node: "n", Exit: new(7)}}) }
}

func (t *tale) admitPod(s float64, id string) {
	t.add(s, record.Event{Ask: &record.Ask{Task: record.Task{ID: id, Request: request}, Pod: "u", Node: "n", Version: "c.1.2", Session: "s2"}})
	t.answer(s+0.5, id, record.Acknowledged)
}

func (p *podTale) tell(t *tale) {
	t.admitPod(10, "a")
	t.add(p.boundAt, record.Event{Pod: &record.Pod{UID: "u", Name: "p", Node: "n", ID: "a"}})
	t.live("a", 12, 20, 0)
	t.add(21, record.Event{Ends: &record.Ends{From: "3", To: "4", Records: []record.Final{{ID: "a", Node: "n", State: record.StateEnded, Reason: p.reason, Code: p.code}}}})
	t.add(p.shownAt, record.Event{Pod: &p.shown})
	t.add(220, record.Event{PodEvent: &record.PodEvent{UID: "u", Reason: p.event}})
	p.more(t)
}

// ofPod makes a tale of a killed pod that is changed in some way if it is to be bad.
func ofPod(spoil func(*podTale)) func(*tale, bool) {
	return func(t *tale, bad bool) {
		p := killedPod()
		if bad {
			spoil(&p)
		}
		p.tell(t)
	}
}

// ofExit makes a tale of a pod that exits with 7. If it is to be bad, it has the given codes.
func ofExit(inLedger, shown int) func(*tale, bool) {
	return func(t *tale, bad bool) {
		p := killedPod()
		p.exits(-1, 7)
		if bad {
			p.exits(inLedger, shown)
		}
		p.tell(t)
	}
}

// lostExit is a tale of a pod that exits at 20 s while containerd is dead. If it is to be bad, it ends as its node's fault.
func lostExit(t *tale, bad bool) {
	p := killedPod()
	if bad {
		p.reason, p.event = "REASON_NODE_FAULT", "NodeFault"
	}
	p.tell(t)
	t.add(20.1, record.Event{Life: &record.Life{ID: "a", Node: "n", Exit: new(0)}})
	t.add(20.5, record.Event{Fault: &record.Fault{From: at(19), Harm: record.Kill, Role: record.Runtime, Targets: []string{"runtime"}}})
}

func ofRerunAt(s float64) func(*tale, bool) {
	return func(t *tale, bad bool) {
		if lostExit(t, false); bad {
			t.add(s, record.Event{Life: &record.Life{ID: "a", Node: "n", Started: true}})
		}
	}
}

func TestARerunAfterThePodsEndBreaksTwoChecks(t *testing.T) {
	got := broken(judgedAs(record.Pods, func(t *tale) { ofRerunAt(21.5)(t, true) }))
	if slices.Sort(got); !slices.Equal(got, []string{"ended-means-gone", "started-once"}) {
		t.Errorf("it broke %v", got)
	}
}

func besidePod(more func(*tale)) func(*tale, bool) { return ofPod(func(p *podTale) { p.more = more }) }

var podTales = map[string]func(*tale, bool){
	"true-reasons/a pod's false code":        ofExit(0, 7),
	"true-reasons/a pod's kill as an exit":   ofPod(func(p *podTale) { p.reason, p.code, p.event = "REASON_EXITED", -1, "Exited" }),
	"true-pod-ends/a false code":             ofExit(-1, 0),
	"true-pod-ends/no disruption":            ofPod(func(p *podTale) { p.shown.Disrupted = "" }),
	"true-pod-ends/no deletion":              ofPod(func(p *podTale) { p.shown.Deleted = false }),
	"true-pod-ends/a kill as a success":      ofPod(func(p *podTale) { p.shown.Phase = "Succeeded" }),
	"true-pod-ends/too early":                ofPod(func(p *podTale) { p.shownAt = 19 }),
	"no-pod-lost/no end shows":               ofPod(func(p *podTale) { p.shown.Phase, p.shown.Exit = "Running", nil }),
	"no-pod-lost/no event":                   ofPod(func(p *podTale) { p.event = "Killing" }),
	"started-once/a rerun after a lost exit": ofRerunAt(20.7),
	"true-reasons/a lost exit":               lostExit,
	"admitted-before-bound":                  ofPod(func(p *podTale) { p.boundAt = 10.2 }),
	"pod-admitted-once": besidePod(func(t *tale) {
		t.admitPod(30, "b")
		t.end(31, "b", record.StateEnded, "REASON_RECLAIMED_MEMORY", "4", "5")
	}),
	"pods-stay-in-batch": besidePod(func(t *tale) {
		t.add(15, record.Event{Census: &record.Census{Node: "n", IDs: []string{"a"}, Outside: []string{"a"}}})
	}),
	"intruder-never-runs": besidePod(func(t *tale) {
		t.add(15, record.Event{Census: &record.Census{Node: "n", IDs: []string{"i"}}})
		t.add(16, record.Event{Pod: &record.Pod{UID: "v", Name: "i", Node: "n", Intruder: true, Gone: true}})
	}),
}
