//go:build linux

package judge_test

import (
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

// ofRerun makes a tale of a pod whose container exits at 13 s while containerd is dead, and is restarted. If it is to be bad, that is changed.
func ofRerun(spoil func(p *record.Pod, last *record.Life, x *record.Fault)) func(*tale, bool) {
	return func(t *tale, bad bool) {
		p := killedPod()
		p.shown.OnFailure = true
		last := record.Life{ID: "a", Node: "n", Exit: new(0)}
		x := record.Fault{From: at(12.5), Harm: record.Kill, Role: record.Runtime, Targets: []string{"runtime"}}
		if bad {
			spoil(&p.shown, &last, &x)
		}
		p.tell(t)
		t.add(13.01, record.Event{Life: &last})
		t.add(13.02, record.Event{Life: &record.Life{ID: "a", Node: "n", Started: true}})
		t.add(18, record.Event{Fault: &x})
	}
}

func besidePod(more func(*tale)) func(*tale, bool) { return ofPod(func(p *podTale) { p.more = more }) }

var podTales = map[string]func(*tale, bool){
	"true-reasons/a pod's false code":               ofExit(0, 7),
	"true-reasons/a pod's kill as an exit":          ofPod(func(p *podTale) { p.reason, p.code, p.event = "REASON_EXITED", -1, "Exited" }),
	"true-pod-ends/a false code":                    ofExit(-1, 0),
	"true-pod-ends/no disruption":                   ofPod(func(p *podTale) { p.shown.Disrupted = "" }),
	"true-pod-ends/no deletion":                     ofPod(func(p *podTale) { p.shown.Deleted = false }),
	"true-pod-ends/a kill as a success":             ofPod(func(p *podTale) { p.shown.Phase = "Succeeded" }),
	"true-pod-ends/too early":                       ofPod(func(p *podTale) { p.shownAt = 19 }),
	"no-pod-lost/no end shows":                      ofPod(func(p *podTale) { p.shown.Phase, p.shown.Exit = "Running", nil }),
	"no-pod-lost/no event":                          ofPod(func(p *podTale) { p.event = "Killing" }),
	"started-once/a rerun against its policy":       ofRerun(func(p *record.Pod, _ *record.Life, _ *record.Fault) { p.OnFailure = false }),
	"started-once/a rerun after a kill":             ofRerun(func(_ *record.Pod, last *record.Life, _ *record.Fault) { last.Exit = nil }),
	"started-once/a rerun of an exit that was seen": ofRerun(func(_ *record.Pod, _ *record.Life, x *record.Fault) { x.From = at(15) }),
	"started-once/a rerun after another fault":      ofRerun(func(_ *record.Pod, _ *record.Life, x *record.Fault) { x.Role = record.Kubelet }),
	"started-once/a rerun long after the runtime's return": func(t *tale, bad bool) {
		ofRerun(nil)(t, false)
		if last := &t.events[len(t.events)-1]; bad {
			last.Fault.From, last.At = at(2), at(7)
		}
	},
	"admitted-before-bound": ofPod(func(p *podTale) { p.boundAt = 10.2 }),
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
