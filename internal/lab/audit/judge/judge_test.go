//go:build linux

package judge_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/audit/judge"
	"sublet.example/sublet/internal/lab/audit/record"
)

const mib = 1 << 20

var (
	request = record.Size{CPU: 400, Memory: 600 * mib}
	room    = record.Size{CPU: 900, Memory: 1500 * mib}
)

// tale builds a record. Its times are in seconds.
type tale struct{ events []record.Event }

func at(seconds float64) record.Time { return record.Time(seconds * float64(time.Second)) }

func (t *tale) add(seconds float64, e record.Event) {
	e.At = at(seconds)
	t.events = append(t.events, e)
}

func (t *tale) grant(s float64, version string, target, amount record.Size) {
	t.add(s, record.Event{Grants: &record.Grants{Sent: at(s - 0.01), Grants: []record.Grant{
		{Node: "n", Version: version, Target: target, Amount: amount, Hold: 15 * time.Second, Expiry: 30 * time.Second}}}})
}

func (t *tale) ask(s float64, id, version, session string) {
	t.add(s, record.Event{Ask: &record.Ask{Task: record.Task{ID: id, Request: request}, Node: "n", Version: version, Session: session}})
}

// askFor asks at 10 s.
func (t *tale) askFor(task record.Task) {
	t.add(10, record.Event{Ask: &record.Ask{Task: task, Node: "n", Version: "c.1.2", Session: "s2"}})
}

func (t *tale) answer(s float64, id, outcome string) {
	t.add(s, record.Event{Answer: &record.Answer{ID: id, Outcome: outcome, Node: "n"}})
}

// live makes a container write from one time to another, using so much of a core.
func (t *tale) live(id string, from, until, cores float64) {
	for s := from; s <= until; s += 0.125 {
		t.add(s, record.Event{Life: &record.Life{ID: id, Node: "n", Started: s == from, CPU: at((s - from) * cores)}})
	}
}

func (t *tale) end(s float64, id, state, reason, from, to string) {
	t.add(s, record.Event{Ends: &record.Ends{From: from, To: to, Records: []record.Final{{ID: id, Node: "n", State: state, Reason: reason}}}})
}

// run is the sound life of a container that is killed for the reason.
func (t *tale) run(id string, from, until float64, reason string) {
	t.ask(from, id, "c.1.2", "s2")
	t.answer(from+0.1, id, record.Acknowledged)
	t.live(id, from+0.125, until, 0)
	t.end(until+0.2, id, record.StateEnded, reason, "3", "4")
}

func (t *tale) fault(from, until float64, harm record.Harm, role record.Role, targets ...string) {
	t.add(until, record.Event{Fault: &record.Fault{From: at(from), Harm: harm, Role: role, Targets: targets}})
}

// surge makes the service want something from 20 s to 27 s, and get so much of a core and of memory.
func (t *tale) surge(wants record.Size, cores float64, holds int64) {
	for s := 20.0; s < 27; s += 0.125 {
		t.add(s, record.Event{Service: &record.Service{Node: "n", Capacity: record.Size{CPU: 1000, Memory: 2048 * mib},
			Request: record.Size{CPU: 800, Memory: 1200 * mib}, Wants: wants, Holds: holds, CPU: at(s * cores)}})
	}
}

// judged adds a tale to a quiet cluster with one node.
func judged(tell func(*tale)) judge.Verdict { return judgedAs(record.Faults, tell) }

func judgedAs(suite record.Suite, tell func(*tale)) judge.Verdict {
	t := &tale{}
	t.add(1, record.Event{Opened: &record.Opened{Sent: at(0.9), Session: "s1", Number: 1, Head: "0"}})
	t.add(2, record.Event{Opened: &record.Opened{Sent: at(1.9), Session: "s2", Number: 2, Head: "0"}})
	t.add(2, record.Event{Call: &record.Call{Sent: at(1.9), Method: "Heartbeat", Broker: "a"}})
	t.session(2, 2)
	t.grant(3, "c.1.1", room, room)
	t.grant(4, "c.1.2", room, room)
	t.add(200, record.Event{Phase: new(record.Settled)})
	t.add(210, record.Event{Phase: new(record.Finished)})
	tell(t)
	slices.SortStableFunc(t.events, func(a, b record.Event) int { return cmp.Compare(a.At, b.At) })
	return judge.Judge(suite, t.events, 0)
}

func broken(v judge.Verdict) []string {
	var names []string
	for _, r := range v {
		if len(r.Violations) > 0 {
			names = append(names, r.Name)
		}
	}
	return names
}

const (
	reclaimed = "REASON_RECLAIMED_CPU"
	forMemory = "REASON_RECLAIMED_MEMORY"
	expired   = "REASON_LEASE_EXPIRED"
)

// pick returns the first value for a sound tale, and the second for a planted one.
func pick[T any](bad bool, sound, planted T) T {
	if bad {
		return planted
	}
	return sound
}

// Each tale is told twice: just within the promise, and with the violation planted. The name starts with the check's.
var tales = map[string]func(t *tale, bad bool){
	"restore-cpu": func(t *tale, bad bool) {
		t.ask(10, "x", "c.1.2", "s2")
		t.live("x", 11, pick(bad, 22.0, 26), 0.5)
		t.end(28, "x", record.StateEnded, reclaimed, "3", "4")
		t.surge(record.Size{CPU: 800}, 0.5, 0) // With batch gone, other programs are to blame.
	},
	"restore-memory/kept": func(t *tale, bad bool) {
		t.run("x", 10, 30, forMemory)
		t.run("y", 10, pick(bad, 21.9, 22.2), forMemory)
		t.surge(record.Size{Memory: 1200 * mib}, 0, 1200*mib)
	},
	"restore-memory/stuck": func(t *tale, bad bool) {
		t.run("x", 10, 30, forMemory)
		t.run("y", 10, pick(bad, 21.0, 30), forMemory)
		t.surge(record.Size{Memory: 1200 * mib}, 0, 800*mib)
	},
	"restore-memory/service killed": func(t *tale, bad bool) {
		t.add(20, record.Event{Service: &record.Service{Node: "n", Died: bad}})
	},
	"keeper-restores-memory": func(t *tale, bad bool) {
		t.run("x", 10, 30, forMemory)
		t.run("y", 10, pick(bad, 21.9, 22.2), forMemory)
		t.surge(record.Size{Memory: 1200 * mib}, 0, 1200*mib)
		t.fault(19, 25, record.Pause, record.Agent, "n")
	},
	"restore-cpu/memory joins the surge": func(t *tale, bad bool) {
		t.ask(10, "x", "c.1.2", "s2")
		t.live("x", 11, pick(bad, 22.0, 23.5), 0.5)
		t.end(28, "x", record.StateEnded, reclaimed, "3", "4")
		t.surge(record.Size{CPU: 800}, 0.5, mib)
		for _, e := range t.events {
			if e.Service != nil && e.At > at(21.5) {
				e.Service.Wants.Memory = mib
			}
		}
	},
	"keeper-holds-batch": func(t *tale, bad bool) {
		t.ask(10, "x", "c.1.2", "s2")
		t.live("x", 11, 20, pick(bad, 0.04, 0.06))
		t.end(21, "x", record.StateEnded, reclaimed, "3", "4")
		t.fault(11, 20, record.Pause, record.Agent, "n")
	},
	"own-bounds-kept/memory": func(t *tale, bad bool) {
		t.askFor(record.Task{ID: "x", Greedy: true})
		t.add(11, record.Event{Life: &record.Life{ID: "x", Node: "n", Overfull: bad}})
		t.end(12, "x", record.StateEnded, "REASON_OVER_MEMORY", "3", "4")
	},
	"own-bounds-kept/deadline": func(t *tale, bad bool) {
		t.askFor(record.Task{ID: "x", Deadline: time.Second, Notice: time.Second})
		t.live("x", 11, pick(bad, 15.0, 15.2), 0)
		t.end(16, "x", record.StateEnded, "REASON_DEADLINE", "3", "4")
	},
	"true-reasons/within its memory": func(t *tale, bad bool) {
		t.askFor(record.Task{ID: "x", Greedy: !bad})
		t.end(12, "x", record.StateEnded, "REASON_OVER_MEMORY", "3", "4")
	},
	"true-reasons/before its deadline": func(t *tale, bad bool) {
		t.askFor(record.Task{ID: "x", Deadline: time.Second})
		t.end(pick(bad, 11.1, 10.9), "x", record.StateEnded, "REASON_DEADLINE", "3", "4")
	},
	"lowest-priority-first": func(t *tale, bad bool) {
		t.run("x", 10, 30, reclaimed)
		t.add(11, record.Event{Ask: &record.Ask{Task: record.Task{ID: "y", Priority: pick[int32](bad, -1, 1)}, Node: "n", Version: "c.1.2", Session: "s2"}})
		t.live("y", 12, 20, 0)
		t.end(20.2, "y", record.StateEnded, "REASON_RECLAIMED_MEMORY", "3", "4")
	},
	"one-target-a-version/two targets": func(t *tale, bad bool) {
		t.grant(10, "c.1.2", pick(bad, record.Size{}, request), room)
	},
	"one-target-a-version/the amount rises": func(t *tale, bad bool) {
		t.grant(10, "c.1.3", request, request)
		t.grant(11, pick(bad, "c.1.4", "c.1.3"), request, room)
	},
	"amount-fits-memory": func(t *tale, bad bool) {
		t.surge(record.Size{Memory: 1200 * mib}, 0, 1200*mib)
		t.grant(pick(bad, 21.9, 22.2), "c.1.2", room, room)
		t.grant(23, "c.1.3", request, request)
	},
	"within-target": func(t *tale, bad bool) {
		t.run("x", 10, 30, reclaimed)
		t.run("y", 10, pick(bad, 14.0, 30), reclaimed)
		t.run("z", 15, 30, reclaimed)
	},
	"within-target/known of only after its end": func(t *tale, bad bool) {
		t.run("x", 10, 30, reclaimed)
		t.run("y", pick(bad, 16.0, 10), 30, reclaimed)
		t.ask(15, "z", "c.1.2", "s2")
		t.end(15.5, "z", record.StateEnded, reclaimed, "3", "4")
		t.answer(20, "z", record.Acknowledged)
	},
	"within-target/beside it until its end": func(t *tale, bad bool) {
		t.run("x", 10, 30, reclaimed)
		t.run("y", 10, pick(bad, 15.3, 16), reclaimed)
		t.ask(15, "z", "c.1.2", "s2")
		t.end(15.5, "z", record.StateEnded, reclaimed, "3", "4")
		t.answer(20, "z", record.Acknowledged)
	},
	"within-amount/lowered before the kill": func(t *tale, bad bool) {
		t.run("x", 10, pick(bad, 19.9, 20.2), reclaimed)
		t.grant(20, "c.1.3", record.Size{}, record.Size{})
	},
	"within-amount/its own sum": func(t *tale, bad bool) {
		t.add(9, record.Event{Grants: &record.Grants{Grants: []record.Grant{{Node: "n", Amount: request, Allocated: pick(bad, request, room)}}}})
	},
	"stale-version-refused": func(t *tale, bad bool) {
		t.grant(pick(bad, 10.05, 9.9), "c.2.1", room, room)
		t.run("x", 10, 12, reclaimed)
	},
	"no-growth-while-cut-off": func(t *tale, bad bool) {
		t.fault(10, 30, record.Silence, record.Scheduler, "scheduler")
		t.grant(pick(bad, 11.5, 12.1), "c.1.3", request, room)
		t.grant(pick(bad, 11.9, 12.5), "c.1.4", room, room)
		t.grant(20, "c.1.4", room, room)
	},
	"no-start-while-away": func(t *tale, bad bool) {
		t.fault(2.5, 14, record.Partition, record.Node, "n") // Before any grant was seen, so that no lease is judged.
		t.ask(pick(bad, 2.4, 2.6), "x", "c.1.2", "s2")
		t.live("x", 10, 12, 0)
		t.end(12.2, "x", record.StateEnded, reclaimed, "3", "4")
	},
	"ends-come-first": func(t *tale, bad bool) {
		t.run("x", 10, 12, reclaimed) // Its end is between the cursors 3 and 4.
		t.add(13, record.Event{Grants: &record.Grants{Grants: []record.Grant{{Node: "n", Version: "c.1.3", Cursor: pick(bad, "4", "3")}}}})
	},
	"no-start-unrenewed": func(t *tale, bad bool) {
		t.fault(10, 60, record.Silence, record.Scheduler, "scheduler")
		t.run("x", pick(bad, 17.9, 18.1), 34, expired)
	},
	"no-start-unrenewed/a deaf scheduler": func(t *tale, bad bool) {
		t.fault(10, 60, record.Deafen, record.Scheduler, "scheduler")
		t.run("x", pick(bad, 27.9, 28.1), 34, expired)
	},
	"no-start-unrenewed/a mute node": func(t *tale, bad bool) {
		t.fault(10, 60, record.Mute, record.Node, "n")
		t.run("x", pick(bad, 14.9, 15.1), 26, lost)
	},
	"reclaims-needed/CPU": func(t *tale, bad bool) {
		t.surge(record.Size{CPU: 800}, pick(bad, 0.07, 0.06), 0)
		t.run("x", 10, 80, reclaimed)
	},
	"reclaims-needed/CPU, long after the surge": func(t *tale, bad bool) {
		t.surge(record.Size{CPU: 800}, 0.8, 0)
		t.run("x", 10, pick(bad, 86.0, 87), reclaimed)
	},
	"reclaims-needed/CPU, in a surge of memory": func(t *tale, bad bool) {
		t.surge(record.Size{Memory: mib}, 0, mib)
		t.run("x", 10, 21, pick(bad, forMemory, reclaimed))
	},
	"reclaims-needed/memory, before the surge": func(t *tale, bad bool) {
		t.surge(record.Size{Memory: mib}, 0, mib)
		t.run("x", 10, pick(bad, 20.0, 19), forMemory)
	},
	"reclaims-needed/memory, after the surge": func(t *tale, bad bool) {
		t.surge(record.Size{Memory: mib}, 0, mib)
		t.run("x", 10, pick(bad, 32.0, 32.2), forMemory)
	},
	"reclaims-needed/memory, that was wanted and not taken": func(t *tale, bad bool) {
		t.surge(record.Size{Memory: mib}, 0, pick[int64](bad, mib, 0))
		t.run("x", 10, 21, forMemory)
	},
	"reclaims-needed/the kernel, in a surge of CPU": func(t *tale, bad bool) {
		t.surge(record.Size{CPU: 800}, 0.8, 0)
		t.run("x", 10, 21, pick(bad, forMemory, "REASON_KERNEL_OOM"))
	},
	"lost-disk-ends-work/it ran on": func(t *tale, bad bool) {
		t.fault(20, 22, record.Rollback, record.Agent, "n")
		t.run("x", 10, pick(bad, 24, 24.2), reclaimed)
	},
	"lost-disk-ends-work/it exited": func(t *tale, bad bool) {
		t.fault(20, 22, record.Wipe, record.Agent, "n")
		t.run("x", 10, 21, pick(bad, "REASON_NODE_FAULT", exited))
		t.add(21.1, record.Event{Life: &record.Life{ID: "x", Node: "n", Exit: new(0)}})
	},
	"true-reasons/long after the node's disk was lost": func(t *tale, bad bool) {
		t.fault(20, 22, record.Rollback, record.Agent, "n")
		t.run("x", 19.5, pick(bad, 24, 24.2), "REASON_NODE_FAULT")
	},
	"lease-runs-out/the fade": func(t *tale, bad bool) {
		t.fault(10, 60, record.Partition, record.Node, "n")
		t.run("x", 5, pick(bad, 33.0, 34), expired) // It is 4/9 of the grant, which the fade passes at 33.3 s.
	},
	"lease-runs-out/a deaf scheduler": func(t *tale, bad bool) {
		t.fault(10, 70, record.Deafen, record.Scheduler, "scheduler")
		t.run("x", 5, pick(bad, 51.0, 52), expired)
	},
	"lease-runs-out/the keeper": func(t *tale, bad bool) {
		t.fault(10, 32, record.Kill, record.Agent, "n")
		t.run("x", 5, pick(bad, 26.9, 27.5), expired)
	},
	"no-start-without-quorum/a start": func(t *tale, bad bool) {
		t.fault(10, 15, record.Kill, record.Broker, pick(bad, []string{"a"}, []string{"a", "b"})...)
		t.run("x", 11, 12, reclaimed)
	},
	"no-start-without-quorum/a slow answer": func(t *tale, bad bool) {
		t.fault(10, 15, record.Kill, record.Broker, "a", "b")
		t.add(pick(bad, 11.9, 12.1), record.Event{Call: &record.Call{Sent: at(11), Method: "Allocate", Broker: "c"}})
	},
	"started-once": func(t *tale, bad bool) {
		t.run("x", 10, 20, reclaimed)
		t.add(15, record.Event{Life: &record.Life{ID: "x", Node: "n", Started: bad}})
	},
	"refused-never-runs": func(t *tale, bad bool) {
		t.ask(10, "x", "c.1.2", "s2")
		t.answer(11, "x", record.Refused)
		t.add(12, record.Event{Census: &record.Census{Node: "n", IDs: pick(bad, nil, []string{"x"})}})
		t.end(13, "x", record.StateRefused, "", "3", "4")
	},
	"one-answer/both": func(t *tale, bad bool) {
		t.ask(10, "x", "c.1.2", "s2")
		t.answer(11, "x", record.Refused)
		t.answer(12, "x", pick(bad, record.Refused, record.Acknowledged))
		t.end(13, "x", record.StateRefused, "", "3", "4")
	},
	"one-answer/a second spec": func(t *tale, bad bool) {
		t.run("x", 10, 20, reclaimed)
		t.add(15, record.Event{Answer: &record.Answer{ID: "x", Node: "n", Rival: true, Outcome: pick(bad, record.Conflict, record.Acknowledged)}})
	},
	"one-end/two reasons": func(t *tale, bad bool) {
		t.run("x", 10, 20, reclaimed)
		t.end(25, "x", record.StateEnded, pick(bad, reclaimed, expired), "1", "5")
	},
	"one-end/two places": func(t *tale, bad bool) {
		t.run("x", 10, 20, reclaimed)
		t.end(25, "x", record.StateEnded, reclaimed, pick(bad, "3", "4"), "5")
	},
	"none-lost/dead and unreported": func(t *tale, bad bool) {
		t.ask(10, "x", "c.1.2", "s2")
		t.answer(11, "x", record.Acknowledged)
		t.add(pick(bad, 199.0, 150), record.Event{Census: &record.Census{Node: "n", IDs: []string{"x"}}})
		t.end(205, "x", record.StateEnded, reclaimed, "3", "4")
	},
	"none-lost/left out of the stream": func(t *tale, bad bool) {
		t.ask(10, "x", "c.1.2", "s2")
		t.end(205, "x", record.StateRefused, "", pick(bad, "3", ""), pick(bad, "4", ""))
	},
	"ended-means-gone/after a pause": func(t *tale, bad bool) {
		t.fault(12, 60, record.Pause, record.Node, "n")
		t.run("x", 10, 12, "REASON_NODE_LOST")
		t.add(pick(bad, 60.15, 60.25), record.Event{Life: &record.Life{ID: "x", Node: "n"}})
	},
	"ended-means-gone/ran on before a pause": func(t *tale, bad bool) {
		t.run("x", 10, 12, reclaimed)
		t.fault(pick(bad, 12.5, 14), 60, record.Pause, record.Node, "n")
		for _, s := range []float64{13, 60.1} {
			t.add(s, record.Event{Life: &record.Life{ID: "x", Node: "n"}})
		}
	},
	"ended-means-gone/slow to go after a pause": func(t *tale, bad bool) {
		t.fault(12, 60, record.Pause, record.Node, "n")
		t.run("x", 10, 12, "REASON_NODE_LOST")
		t.add(pick(bad, 62.15, 62.25), record.Event{Census: &record.Census{Node: "n", IDs: []string{"x"}}})
	},
	"true-reasons/a wrong code": func(t *tale, bad bool) {
		t.run("x", 10, 20, "REASON_EXITED")
		t.add(20.1, record.Event{Life: &record.Life{ID: "x", Node: "n", Exit: new(pick(bad, 0, 7))}})
	},
	"true-reasons/nobody stopped it": func(t *tale, bad bool) {
		t.run("x", 10, 20, "REASON_STOPPED")
		t.add(pick(bad, 19.0, 25), record.Event{Stop: &record.Stop{ID: "x", Session: "s2"}})
	},
	"true-reasons/the task blamed for the node's disk": func(t *tale, bad bool) {
		t.ask(10, "x", "c.1.2", "s2")
		t.fault(10.1, 12, record.Wipe, record.Agent, "n")
		t.end(13, "x", record.StateEnded, pick(bad, "REASON_NODE_FAULT", "REASON_FAILED_TO_START"), "3", "4")
	},
	"true-reasons/no fault of the node": func(t *tale, bad bool) {
		t.run("x", 10, 20, "REASON_NODE_FAULT")
		t.fault(19.9, 22, pick(bad, record.Wipe, record.Kill), record.Agent, "n")
	},
	"no-needless-kill": func(t *tale, bad bool) {
		t.fault(10, 30, record.Kill, record.Broker, pick(bad, []string{"a", "b"}, []string{"a"})...)
		t.run("x", 5, 29, expired)
	},
	"session-lists-all": func(t *tale, bad bool) {
		t.run("x", 10, 20, reclaimed)
		t.add(15, record.Event{Opened: &record.Opened{Sent: at(14), Session: "s3", Number: 3, Head: "2", Unfinished: pick(bad, []string{"x"}, nil)}})
	},
	"old-session-fenced/a start": func(t *tale, bad bool) {
		t.add(pick(bad, 10.05, 9.9), record.Event{Opened: &record.Opened{Sent: at(9), Session: "s3", Number: 3, Head: "2"}})
		t.run("x", 10, 20, reclaimed)
	},
	"old-session-fenced/a stop": func(t *tale, bad bool) {
		t.add(11, record.Event{Stop: &record.Stop{Sent: at(10), ID: "x", Session: pick(bad, "s2", "s1"), Done: true}})
	},
	"stop-uses-id-up": func(t *tale, bad bool) {
		t.add(pick(bad, 10.5, 9.5), record.Event{Stop: &record.Stop{Sent: at(9), ID: "x", Session: "s2", Done: true}})
		t.run("x", 10, 11, "REASON_STOPPED")
	},
	"work-resumes": func(t *tale, bad bool) {
		t.add(205, record.Event{Service: &record.Service{Node: "n"}})
		t.grant(pick(bad, 200.0, 100), "c.1.2", room, room)
	},
	"work-resumes/only after the run": func(t *tale, bad bool) {
		t.add(215, record.Event{Service: &record.Service{Node: "n"}})
		t.grant(pick(bad, 200.0, 212), "c.1.2", room, room)
	},
	"work-resumes/after a reboot": func(t *tale, bad bool) {
		t.fault(170, 173, record.Kill, record.Node, "n")
		t.add(225, record.Event{Service: &record.Service{Node: "n"}})
		t.grant(pick(bad, 217.5, 219), "c.1.2", room, room)
	},
}

func TestEachCheckCatchesItsViolationAndNothingElse(t *testing.T) {
	planted := map[string]bool{"faults-happened": true} // It doubts, and is tested below.
	for suite, tales := range map[record.Suite]map[string]func(*tale, bool){
		record.Faults: tales, record.Squeeze: squeezeTales, record.Overcommit: overcommitTales, record.Operations: operatorTales, record.Backup: backupTales, record.Tasks: taskTales,
		record.Zones: zoneTales, record.Jobs: jobTales, record.Moves: moveTales, record.QueueDisks: queueTales, record.Isolation: {"isolated": attempt(record.Walls)},
		record.Pods: podTales,
	} {
		for name, tell := range tales {
			check, _, _ := strings.Cut(name, "/")
			planted[check] = true
			t.Run(name, func(t *testing.T) {
				if got := broken(judgedAs(suite, func(t *tale) { tell(t, false) })); got != nil {
					t.Errorf("the sound tale broke %v", got)
				}
				if got := broken(judgedAs(suite, func(t *tale) { tell(t, true) })); !slices.Equal(got, []string{check}) {
					t.Errorf("the planted tale broke %v", got)
				}
			})
		}
	}
	for _, r := range judged(func(*tale) {}) {
		if !planted[r.Name] {
			t.Errorf("no tale plants a violation of %s", r.Name)
		}
	}
}

func TestEachCheckFailsAQuietRunOfSomeSuite(t *testing.T) {
	unproven := map[string]bool{}
	quiet := func(t *tale) { t.run("x", 10, 20, reclaimed) }
	for _, suite := range []record.Suite{record.Faults, record.Squeeze, record.Overcommit, record.Surges, record.Operations, record.Backup, record.Tasks, record.Jobs, record.QueueDisks, record.Zones, record.Isolation, record.Pods} {
		for _, r := range judgedAs(suite, quiet) {
			unproven[r.Name] = unproven[r.Name] || !r.Proven()
		}
	}
	for name, is := range unproven {
		if !is {
			t.Errorf("%s is proven by one container", name)
		}
	}
}

func TestAFaultThatLeftNoMarkIsDoubted(t *testing.T) {
	for name, tell := range map[string]func(*tale){
		"node": func(t *tale) { t.fault(9, 15, record.Partition, record.Node, "n"); t.run("x", 10, 12, reclaimed) },
		"node that was lost later": func(t *tale) {
			t.fault(9, 60, record.Partition, record.Node, "n")
			t.run("x", 10, 45, "REASON_NODE_LOST")
		},
		"broker": func(t *tale) {
			t.fault(9, 15, record.Kill, record.Broker, "a")
			t.add(11, record.Event{Call: &record.Call{Sent: at(10), Broker: "a"}})
		},
		"scheduler": func(t *tale) {
			t.fault(9, 15, record.Pause, record.Scheduler, "scheduler")
			t.add(11, record.Event{Call: &record.Call{Sent: at(10), Method: "Heartbeat"}})
		},
		"clock": func(t *tale) { t.fault(9, 9, record.Jump, record.Broker, "a") },
	} {
		if !slices.ContainsFunc(judged(tell), func(r judge.Result) bool { return r.Name == "faults-happened" && len(r.Doubts) == 1 }) {
			t.Errorf("%s: no doubt", name)
		}
	}
}

func TestAnAnswerWithoutTheLostNodeIsNoSignOfLife(t *testing.T) {
	for _, r := range judged(func(t *tale) {
		t.fault(9, 60, record.Pause, record.Node, "n")
		t.ask(10, "x", "c.1.2", "s2")
		t.answer(45, "x", record.Acknowledged)
		t.end(45.1, "x", record.StateEnded, "REASON_NODE_LOST", "3", "4")
	}) {
		if r.Doubts != nil || r.Violations != nil {
			t.Errorf("%s: %v %v", r.Name, r.Doubts, r.Violations)
		}
	}
}
