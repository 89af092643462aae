//go:build linux

package judge_test

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/audit/judge"
	"sublet.example/sublet/internal/lab/audit/record"
)

const (
	drained = "REASON_DRAINED"
	exited  = "REASON_EXITED"
	lost    = "REASON_NODE_LOST"
)

// overhead is how many thousandths of a core a service uses beyond what it wants.
const overhead = 10

// plateau makes the service want so many thousandths of its one core from 20 s to 120 s.
func (t *tale) plateau(wants int64) {
	for s := 20.0; s < 120; s += 0.5 {
		t.add(s, record.Event{Service: &record.Service{Node: "n", Capacity: record.Size{CPU: 1000}, Wants: record.Size{CPU: wants}, CPU: at(s * float64(wants+overhead) / 1000)}})
	}
}

// rushWithUshers makes the service want 3.2 of its 4 cores from 20 s to 120 s. The node's ushers work until some time.
func (t *tale) rushWithUshers(until float64) {
	for s := 20.0; s < 120; s += 0.5 {
		t.add(s, record.Event{Service: &record.Service{Node: "n", Capacity: record.Size{CPU: 4000}, Wants: record.Size{CPU: 3200}, CPU: at(s * 3.21)}})
		t.add(s, record.Event{Census: &record.Census{Node: "n", Ushered: s < until}})
	}
}

// spin has a hungry container use so many cores through the plateau.
func (t *tale) spin(cores float64) {
	t.add(10, record.Event{Ask: &record.Ask{Task: record.Task{ID: "x", Request: request, Spins: true}, Node: "n", Version: "c.1.2", Session: "s2"}})
	t.live("x", 11, 100, cores)
	t.end(101, "x", record.StateEnded, reclaimed, "3", "4")
}

var overcommitTales = map[string]func(t *tale, bad bool){
	"third-when-calm/by its share": func(t *tale, bad bool) {
		t.plateau(600)
		t.spin(pick(bad, 0.134, 0.133))
	},
	"third-when-calm/by the load": func(t *tale, bad bool) {
		t.plateau(pick[int64](bad, 667, 666) - overhead)
		t.spin(0.05)
	},
	"target-fits-cpu/with ushers": func(t *tale, bad bool) {
		t.rushWithUshers(120)
		t.grant(21, "c.1.2", room, room)
		t.grant(23, "c.1.3", record.Size{CPU: pick[int64](bad, 5000, 5001), Memory: room.Memory}, room)
	},
	"target-fits-cpu/with ushers that have stopped": func(t *tale, bad bool) {
		t.rushWithUshers(pick(bad, 39.0, 37))
		t.grant(21, "c.1.2", room, room)
		t.grant(40, "c.1.3", record.Size{CPU: 2001, Memory: room.Memory}, room)
	},
	"target-fits-cpu": func(t *tale, bad bool) {
		t.plateau(800)
		t.grant(21, "c.1.2", room, room)
		t.grant(23, "c.1.3", record.Size{CPU: pick[int64](bad, 500, 501), Memory: room.Memory}, room)
	},
}

var squeezeTales = map[string]func(t *tale, bad bool){
	"third-of-request": func(t *tale, bad bool) {
		t.plateau(800)
		t.spin(pick(bad, 0.134, 0.133))
	},
	"amount-fits-cpu": func(t *tale, bad bool) {
		t.plateau(800)
		t.grant(79, "c.1.2", room, room)
		t.grant(81, "c.1.3", request, record.Size{CPU: pick[int64](bad, 600, 601), Memory: room.Memory})
	},
}

// close closes the node from 20 s to 50 s.
func (t *tale) close(way record.Way, within time.Duration, most record.Size) {
	t.add(50, record.Event{Closure: &record.Closure{Sent: at(19.9), From: at(20), Way: way, Nodes: []string{"n"}, Within: within, Cap: most}})
}

func attempt(guard record.Guard) func(*tale, bool) {
	return func(t *tale, bad bool) { t.add(10, record.Event{Attempt: &record.Attempt{Guard: guard, Allowed: bad}}) }
}

var operatorTales = map[string]func(t *tale, bad bool){
	"closed-takes-no-work/a start": func(t *tale, bad bool) {
		t.close(record.Cordon, 0, record.Size{})
		t.run("x", pick(bad, 20.9, 21.1), 60, reclaimed)
	},
	"closed-takes-no-work/a target above the cap": func(t *tale, bad bool) {
		t.close(record.Cap, time.Minute, request)
		t.grant(22, "c.1.3", pick(bad, request, room), room)
	},
	"deadline-met/a drain": func(t *tale, bad bool) {
		t.close(record.Drain, 4*time.Second, record.Size{})
		t.run("x", 10, pick(bad, 24, 24.2), drained)
	},
	"deadline-met/the stop switch": func(t *tale, bad bool) {
		t.close(record.StopAll, 0, record.Size{})
		t.run("x", 10, pick(bad, 30, 30.2), drained)
	},
	"deadline-met/a cap": func(t *tale, bad bool) {
		t.close(record.Cap, 4*time.Second, request)
		t.run("x", 10, 60, reclaimed)
		t.run("y", 10, pick(bad, 25, 25.2), drained)
	},
	"deadline-met/a calendar": func(t *tale, bad bool) {
		t.close(record.Calendar, 4*time.Second, request)
		t.run("x", 10, 60, reclaimed)
		t.run("y", 10, pick(bad, 25, 25.2), drained)
	},
	"true-reasons/drained before the window": func(t *tale, bad bool) {
		t.close(record.Override, 4*time.Second, request)
		t.run("x", 10, pick(bad, 20.0, 19), drained)
	},
	"within-total": func(t *tale, bad bool) {
		t.close(record.Total, 0, request)
		t.run("x", 10, 30, reclaimed)
		t.run("y", pick(bad, 30.0, 29), 40, reclaimed)
	},
	"true-reasons/a total kills nothing": func(t *tale, bad bool) {
		t.close(pick(bad, record.Cap, record.Total), 4*time.Second, request)
		t.run("x", 10, 22, drained)
	},
	"restart-kills-nothing": func(t *tale, bad bool) {
		t.fault(20, 20.1, record.Restart, record.Agent, "n")
		t.run("x", 10, pick(bad, 24.2, 24), reclaimed)
	},
	"restart-kills-nothing/but for a surge": func(t *tale, bad bool) {
		t.fault(20, 20.1, record.Restart, record.Agent, "n")
		t.run("x", 10, 21, reclaimed)
		t.surge(pick(bad, record.Size{CPU: 800}, record.Size{}), 0.8, 0)
	},
	"deadline-met/killed, but never gone": func(t *tale, bad bool) {
		t.close(record.Drain, 4*time.Second, record.Size{})
		t.ask(10, "x", "c.1.2", "s2")
		t.live("x", 11, 23, 0)
		t.add(pick(bad, 25.9, 26.1), record.Event{Census: &record.Census{Node: "n", IDs: []string{"x"}}})
		t.end(27, "x", record.StateEnded, drained, "3", "4")
	},
	"notice-given": func(t *tale, bad bool) {
		t.close(record.Drain, 4*time.Second, record.Size{})
		t.add(10, record.Event{Ask: &record.Ask{Task: record.Task{ID: "x", Notice: time.Minute}, Node: "n", Version: "c.1.2", Session: "s2"}})
		t.live("x", 11, 23, 0)
		t.add(23.1, record.Event{Life: &record.Life{ID: "x", Node: "n", Warned: !bad}})
		t.end(23.2, "x", record.StateEnded, drained, "3", "4")
	},
	"notice-given/cut short by a surge": func(t *tale, bad bool) {
		t.close(record.Drain, 4*time.Second, record.Size{})
		t.add(10, record.Event{Ask: &record.Ask{Task: record.Task{ID: "x", Notice: time.Minute}, Node: "n", Version: "c.1.2", Session: "s2"}})
		t.live("x", 11, 21, 0)
		t.end(21.2, "x", record.StateEnded, drained, "3", "4")
		t.surge(pick(bad, record.Size{Memory: mib}, record.Size{CPU: 800}), 0.8, mib)
	},
	"notice-given/it had no CPU to say so": func(t *tale, bad bool) {
		t.close(record.StopAll, 0, record.Size{})
		t.askFor(record.Task{ID: "x", Notice: time.Minute})
		t.live("x", 11, 19.75, 0)
		t.end(20.4, "x", record.StateEnded, drained, "3", "4")
		t.surge(record.Size{CPU: pick[int64](bad, 800, 400)}, 0.8, 0)
	},
	"notice-given/it wrote after the closure, and did not say so": func(t *tale, bad bool) {
		t.close(record.StopAll, 0, record.Size{})
		t.askFor(record.Task{ID: "x", Notice: time.Minute})
		t.live("x", 11, pick(bad, 19.75, 20.75), 0)
		t.end(pick(bad, 20.4, 21.4), "x", record.StateEnded, drained, "3", "4")
		t.surge(record.Size{CPU: 800}, 0.8, 0)
	},
	"restart-kills-nothing/its own deadline": func(t *tale, bad bool) {
		t.askFor(record.Task{ID: "x", Deadline: 9 * time.Second})
		t.live("x", 11, 21, 0)
		t.end(21.2, "x", record.StateEnded, pick(bad, "REASON_DEADLINE", reclaimed), "3", "4")
		t.fault(20, 20, record.Restart, record.Agent, "n")
	},
	"notice-given/it was about to exit": func(t *tale, bad bool) {
		t.close(record.Drain, 4*time.Second, record.Size{})
		t.add(10, record.Event{Ask: &record.Ask{Task: record.Task{ID: "x", Notice: time.Minute}, Node: "n", Version: "c.1.2", Session: "s2"}})
		t.live("x", 11, 21, 0)
		t.add(21.1, record.Event{Life: &record.Life{ID: "x", Node: "n", Exit: pick(bad, new(0), nil)}})
		t.end(21.2, "x", record.StateEnded, drained, "3", "4")
	},
	"notice-given/too much of it": func(t *tale, bad bool) {
		t.close(record.SwitchOff, 0, record.Size{})
		t.add(10, record.Event{Ask: &record.Ask{Task: record.Task{ID: "x", Notice: time.Minute}, Node: "n", Version: "c.1.2", Session: "s2"}})
		t.live("x", 11, 20, 0)
		for _, s := range []float64{20.5, pick(bad, 30.5, 30.6)} {
			t.add(s, record.Event{Life: &record.Life{ID: "x", Node: "n", Warned: true, Exit: pick(s > 30, nil, new(0))}})
		}
		t.end(30.7, "x", record.StateEnded, drained, "3", "4")
	},
	"deadline-met/the node's switch": func(t *tale, bad bool) {
		t.close(record.SwitchOff, 0, record.Size{})
		t.run("x", 10, pick(bad, 31, 31.2), drained)
	},
	"true-reasons/a cordon kills nothing": func(t *tale, bad bool) {
		t.close(pick(bad, record.Drain, record.Cordon), 4*time.Second, record.Size{})
		t.run("x", 10, 22, drained)
	},
	"true-reasons/drained once the drain was lifted": func(t *tale, bad bool) {
		t.close(record.Drain, time.Hour, record.Size{})
		t.run("x", 10, pick(bad, 50.0, 52), drained)
	},
	"true-reasons/a full disk is the node's fault": func(t *tale, bad bool) {
		t.close(record.FullDisk, 0, record.Size{})
		t.run("x", 10, 22, pick(bad, "REASON_NODE_FAULT", drained))
	},
	"no-needless-kill/an upgrade": func(t *tale, bad bool) {
		t.fault(20, 20.1, pick(bad, record.Kill, record.Restart), record.Agent, "n")
		t.run("x", 10, 25, lost)
	},
	"starting-member-waits": func(t *tale, bad bool) {
		t.fault(10, 15, record.Wait, record.Broker, "a", "b")
		t.run("x", pick(bad, 15.1, 11), 20, reclaimed)
	},
	"ledger-guarded":        attempt(record.Members),
	"bad-disk-stops-member": attempt(record.BadDisks),
	"roles-kept":            attempt(record.Roles),
}

// restore takes a backup at 20 s, and restores it at 40 s.
func (t *tale) restore() {
	t.add(40, record.Event{Restore: &record.Restore{Began: at(20), Saved: at(21)}})
	t.grant(41, "d.1.1", room, room)
}

func (t *tale) askAsBefore(s float64, id string) {
	t.add(s, record.Event{Ask: &record.Ask{Task: record.Task{ID: id, Request: request}, Node: "n", Version: "d.1.1", Outdated: true}})
}

var backupTales = map[string]func(t *tale, bad bool){
	"backup-holds-all/left out": func(t *tale, bad bool) {
		t.restore()
		t.run("x", pick(bad, 20.5, 19), 25, reclaimed)
	},
	"backup-holds-all/another end": func(t *tale, bad bool) {
		t.restore()
		t.run("x", 10, pick(bad, 25.0, 15), reclaimed)
		t.end(205, "x", record.StateEnded, lost, "", "")
	},
	"backup-holds-all/reported while it runs": func(t *tale, bad bool) {
		t.restore()
		t.ask(10, "x", "c.1.2", "s2")
		t.live("x", 11, 50, 0)
		t.end(pick(bad, 51.0, 45), "x", record.StateEnded, lost, "3", "4")
	},
	"former-cluster-refused": func(t *tale, bad bool) {
		t.restore()
		t.askAsBefore(45, "x")
		t.answer(46, "x", pick(bad, record.Refused, record.Acknowledged))
	},
	"started-once/across a restore": func(t *tale, bad bool) {
		t.restore()
		t.run("x", 25, 26, reclaimed)
		t.askAsBefore(45, "x")
		t.add(46, record.Event{Life: &record.Life{ID: "x", Node: "n", Started: bad}})
	},
	"refused-never-runs/a forgotten id": func(t *tale, bad bool) {
		t.restore()
		t.run("x", 25, 26, reclaimed)
		t.askAsBefore(45, "x")
		t.answer(46, "x", pick(bad, record.Expired, record.Refused))
	},
	"forgotten-work-stopped": func(t *tale, bad bool) {
		t.restore()
		t.ask(25, "x", "c.1.2", "s2")
		t.live("x", 26, pick(bad, 70, 70.2), 0)
	},
	"none-lost/in the restored cluster": func(t *tale, bad bool) {
		t.restore()
		t.ask(pick(bad, 30.0, 50), "x", "d.1.1", "s3")
	},
}

func (t *tale) submit(s float64, key string, number uint64, by string) {
	t.add(s, record.Event{Submit: &record.Submit{Task: record.Task{ID: key}, Sent: at(s - 0.01), Number: number, By: by}})
}

func (t *tale) list(s float64, key string, number uint64, state string) {
	t.add(s, record.Event{Queued: &record.Queued{Number: number, Key: key, State: state}})
}

// try is one container of a task.
func (t *tale) try(key, id string, from, until float64, reason string) {
	t.add(from, record.Event{Life: &record.Life{ID: id, Key: key, Node: "n", Started: true}})
	t.add(until, record.Event{Life: &record.Life{ID: id, Key: key, Node: "n", Exit: pick(reason == exited, nil, new(0))}})
	t.end(until+0.1, id, record.StateEnded, reason, "3", "4")
}

// succeed is the sound life of a task, but for the last list.
func (t *tale) succeed(key string, number uint64) {
	t.submit(10, key, number, "q1")
	t.try(key, key+"-last", 30, 31, exited)
	t.list(32, key, number, record.Succeeded)
}

func (t *tale) task(key string, number uint64) {
	t.succeed(key, number)
	t.list(205, key, number, record.Succeeded)
}

func (t *tale) session(s float64, number uint64) { t.add(s, record.Event{Session: &number}) }

func (t *tale) takeOver(s float64, by string) {
	t.session(s, 3)
	t.submit(s, "k", 1, by)
}

// restoreQueue takes a backup at 20 s, and restores it at 28 s.
func (t *tale) restoreQueue() {
	t.add(28, record.Event{QueueRestore: &record.Restore{Began: at(20), Saved: at(21)}})
}

var queueTales = map[string]func(t *tale, bad bool){
	"restore-noticed": attempt(record.Alarms),
	"no-task-lost/in the backup": func(t *tale, bad bool) {
		t.restoreQueue()
		t.submit(pick(bad, 20.1, 19.9), "k", 1, "q1")
	},
	"no-task-lost/after the restore": func(t *tale, bad bool) {
		t.restoreQueue()
		t.submit(22, "k", 1, "q1")
		t.submit(pick(bad, 27.0, 29), "k", 2, "q1")
	},
	"true-task-state/in the backup, and acknowledged after it": func(t *tale, bad bool) {
		t.restoreQueue()
		t.submit(21, "k", 1, "q1")
		t.try("k", "first", 22, 23, pick(bad, exited, reclaimed))
		t.list(24, "k", 1, record.Succeeded)
		t.list(205, "k", 1, record.Succeeded)
	},
	"no-number-reused": func(t *tale, bad bool) {
		t.restoreQueue()
		t.submit(22, "l", pick[uint64](bad, 2, 1), "q1")
		t.submit(29, "k", 1, "q1")
		t.try("k", "first", 30, 31, exited)
		t.list(32, "k", 1, record.Succeeded)
		t.list(205, "k", 1, record.Succeeded)
	},
	"one-container-a-task/it had exited since the backup": func(t *tale, bad bool) {
		t.restoreQueue()
		t.task("k", 1)
		t.try("k", "first", 22, 23, pick(bad, reclaimed, exited))
	},
	"true-task-state/a cancellation in the backup": func(t *tale, bad bool) {
		t.restoreQueue()
		t.task("k", 1)
		t.add(18, record.Event{Cancel: &record.Cancel{Number: 1}})
		t.list(pick(bad, 21.0, 19), "k", 1, record.Cancelled)
	},
}

var moveTales = map[string]func(t *tale, bad bool){
	"no-needless-kill/the new pool has no scheduler": func(t *tale, bad bool) {
		t.close(record.Move, 0, record.Size{})
		t.run("x", 10, 45, pick(bad, reclaimed, expired))
	},
	"lease-runs-out/its own scheduler is silent": func(t *tale, bad bool) {
		t.close(record.Move, 0, record.Size{})
		t.fault(22, 70, record.Silence, record.Scheduler, "scheduler")
		t.run("x", 10, pick(bad, 59.9, 60.2), expired)
	},
	"deadline-met/its own pool's switch": func(t *tale, bad bool) {
		t.close(record.StopPool, 0, record.Size{})
		t.run("x", 10, pick(bad, 30, 30.2), drained)
	},
}

var taskTales = map[string]func(t *tale, bad bool){
	"no-task-lost/forgotten": func(t *tale, bad bool) {
		t.succeed("k", 1)
		t.list(pick(bad, 205.0, 100), "k", 1, record.Succeeded)
	},
	"no-task-lost/never run": func(t *tale, bad bool) {
		t.submit(10, "k", 1, "q1")
		t.add(pick(bad, 11.0, 201), record.Event{Cancel: &record.Cancel{Number: 1}})
		t.list(pick(bad, 12.0, 202), "k", 1, record.Cancelled)
		t.list(205, "k", 1, record.Cancelled)
	},
	"standby-takes-over/once a quorum is back": func(t *tale, bad bool) {
		t.task("k", 1)
		t.fault(12, 20, record.Kill, record.Queue, "q1", "q2", "q3")
		t.takeOver(pick(bad, 22.9, 23.1), "q1")
	},
	"standby-takes-over/it takes tasks, and has no session": func(t *tale, bad bool) {
		t.task("k", 1)
		t.fault(12, 42, record.Kill, record.Queue, "q1")
		t.submit(13, "k", 1, "q2")
		t.session(pick(bad, 14.9, 15.1), 3)
	},
	"standby-takes-over/it has a session, and takes no tasks": func(t *tale, bad bool) {
		t.task("k", 1)
		t.fault(12, 42, record.Kill, record.Queue, "q1")
		t.session(13, 3)
		t.submit(pick(bad, 14.9, 15.1), "k", 1, "q2")
	},
	"standby-takes-over/after a short fault": func(t *tale, bad bool) {
		t.task("k", 1)
		t.fault(12, 13, record.Kill, record.Queue, "q1")
		t.takeOver(pick(bad, 14.9, 15.1), "q1")
	},
	"standby-takes-over/only from the leader": func(t *tale, bad bool) {
		t.task("k", 1)
		t.fault(12, 42, record.Kill, record.Queue, pick(bad, "q2", "q1"))
		t.submit(13, "k", 1, "q3")
	},
	"one-task-a-key/two numbers": func(t *tale, bad bool) {
		t.task("k", 1)
		t.submit(20, "k", pick[uint64](bad, 1, 2), "q2")
	},
	"one-task-a-key/two keys": func(t *tale, bad bool) {
		t.task("k", 1)
		t.task("l", pick[uint64](bad, 2, 1))
	},
	"one-container-a-task/two at once": func(t *tale, bad bool) {
		t.task("k", 1)
		t.try("k", "first", 20, pick(bad, 29.9, 30.1), reclaimed)
	},
	"one-container-a-task/again after it exited": func(t *tale, bad bool) {
		t.task("k", 1)
		t.try("k", "first", 20, 21, pick(bad, reclaimed, exited))
	},
	"true-task-state/it never finished": func(t *tale, bad bool) {
		t.submit(10, "k", 1, "q1")
		t.try("k", "first", 20, 21, pick(bad, exited, reclaimed))
		t.list(32, "k", 1, record.Succeeded)
		t.list(205, "k", 1, record.Succeeded)
	},
	"true-task-state/it changed": func(t *tale, bad bool) {
		t.succeed("k", 1)
		t.list(205, "k", 1, pick(bad, record.Succeeded, record.Failed))
	},
	"true-task-state/nobody cancelled it": func(t *tale, bad bool) {
		t.submit(10, "k", 1, "q1")
		t.add(11, record.Event{Cancel: &record.Cancel{Number: pick[uint64](bad, 1, 2)}})
		t.list(12, "k", 1, record.Cancelled)
		t.list(205, "k", 1, record.Cancelled)
	},
	"true-task-state/it ran once it was cancelled": func(t *tale, bad bool) {
		t.submit(10, "k", 1, "q1")
		t.add(11, record.Event{Cancel: &record.Cancel{Number: 1}})
		t.try("k", "first", 10.5, pick(bad, 11.5, 13), "REASON_STOPPED")
		t.list(12, "k", 1, record.Cancelled)
		t.list(205, "k", 1, record.Cancelled)
	},
	"true-reasons/stopped by a scheduler that took over": func(t *tale, bad bool) {
		t.task("k", 1)
		t.add(11, record.Event{Cancel: &record.Cancel{Number: pick[uint64](bad, 1, 2)}})
		t.try("k", "first", 20, 21, "REASON_STOPPED")
	},
	"no-needless-kill/a standby was there": func(t *tale, bad bool) {
		t.task("k", 1)
		t.fault(12, 18, record.Kill, pick(bad, record.Scheduler, record.Queue), "q1")
		t.takeOver(13, "q2")
		t.try("k", "first", 11, 25, expired)
	},
	"standby-takes-over": func(t *tale, bad bool) {
		t.task("k", 1)
		t.fault(12, 42, record.Pause, record.Queue, "q1")
		t.takeOver(pick(bad, 14.9, 15.1), "q2")
	},
	"standby-takes-over/cut off from the brokers": func(t *tale, bad bool) {
		t.task("k", 1)
		t.fault(12, 42, record.Partition, record.Queue, "q1")
		t.takeOver(pick(bad, 20.9, 21.1), "q2")
	},
}

func TestAGuardThatWasNotReachedIsDoubted(t *testing.T) {
	verdict := judgedAs(record.Operations, func(t *tale) {
		t.add(10, record.Event{Attempt: &record.Attempt{Guard: record.Roles, Unclear: true}})
	})
	if !slices.ContainsFunc(verdict, func(r judge.Result) bool { return r.Name == "roles-kept" && r.Cases == 0 && len(r.Doubts) == 1 }) {
		t.Error("no doubt")
	}
}
