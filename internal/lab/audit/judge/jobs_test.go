//go:build linux

package judge_test

import (
	"fmt"

	"sublet.example/sublet/internal/lab/audit/record"
)

// plan acknowledges a job of one task.
func (t *tale) plan(key string, number uint64, retries int, after ...uint64) record.Plan {
	p := record.Plan{Key: key, Form: record.Own, Count: 1, Retries: retries, After: after, Number: number}
	t.add(10, record.Event{Plan: &p})
	t.submit(10, record.TaskKey(key, 0), number, "q1")
	return p
}

// attempt is a container of a job's task that exits, a second after it starts.
func (t *tale) attempt(p record.Plan, from float64, code int) (id string) {
	id, key := fmt.Sprint(p.Key, from), record.TaskKey(p.Key, 0)
	t.add(from, record.Event{Life: &record.Life{ID: id, Key: key, Node: "n", Started: true, Input: p.Input(0).Digest()}})
	t.add(from+1, record.Event{Life: &record.Life{ID: id, Key: key, Node: "n", Exit: &code}})
	t.add(from+1.1, record.Event{Ends: &record.Ends{From: "3", To: "4",
		Records: []record.Final{{ID: id, Node: "n", State: record.StateEnded, Reason: exited, Code: code}}}})
	return id
}

// ends shows a job and its task as final, at 100 s and in the last list.
func (t *tale) ends(p record.Plan, state string) {
	task := record.Queued{Number: p.Number, Key: record.TaskKey(p.Key, 0), State: state}
	job := map[string]record.Job{
		record.Succeeded: {State: record.JobSucceeded, Succeeded: 1},
		record.Failed:    {State: record.JobFailed, Failed: 1},
		record.Cancelled: {State: record.JobCancelled, Cancelled: 1},
	}[state]
	if state == record.Failed {
		task.Code = 3
	}
	for _, s := range []float64{100, 205} {
		t.add(s, record.Event{Queued: &task})
		t.view(s, p, job)
	}
}

func (t *tale) view(s float64, p record.Plan, job record.Job) {
	job.Sent, job.Number, job.Tasks = at(s-0.01), p.Number, 1
	t.add(s, record.Event{Job: &job})
}

func (t *tale) job(key string, number uint64, from float64, after ...uint64) (record.Plan, string) {
	p := t.plan(key, number, 0, after...)
	defer t.ends(p, record.Succeeded)
	return p, t.attempt(p, from, 0)
}

func (t *tale) fetch(id string, content []byte, failure string) {
	t.add(206, record.Event{Fetch: &record.Fetch{Key: "j#0", Container: id, Name: record.Stdout, Digest: record.Digest(content), Error: failure}})
}

var jobTales = map[string]func(t *tale, bad bool){
	"no-job-lost/not found": func(t *tale, bad bool) {
		if t.job("j", 1, 20); bad {
			t.add(50, record.Event{Turned: &record.Turned{Key: "j", Error: "not_found"}})
		}
	},
	"no-job-lost/never final": func(t *tale, bad bool) {
		p := record.Plan{Key: "j", Count: 1, Bulk: true, Number: 1}
		t.add(10, record.Event{Plan: &p})
		t.add(11, record.Event{Cancel: &record.Cancel{Number: 1}})
		t.view(205, p, pick(bad, record.Job{State: record.JobCancelled, Cancelled: 1}, record.Job{Queued: 1}))
	},
	"true-job-state/it came back to life": func(t *tale, bad bool) {
		p, _ := t.job("j", 1, 20)
		t.view(pick(bad, 99.0, 101), p, record.Job{Running: 1})
	},
	"true-job-state/a task is not counted": func(t *tale, bad bool) {
		p, _ := t.job("j", 1, 20)
		t.view(15, p, record.Job{Queued: pick(bad, 1, 0)})
	},
	"true-input": func(t *tale, bad bool) {
		p := t.plan("j", 1, 0)
		t.ends(p, record.Succeeded)
		p.Form = pick(bad, record.Own, record.Lines)
		t.attempt(p, 20, 0)
	},
	"true-results/cut short": func(t *tale, bad bool) {
		_, id := t.job("j", 1, 20)
		content := record.Content(id, record.Stdout)
		t.fetch(id, pick(bad, content, content[1:]), "")
	},
	"true-results/gone": func(t *tale, bad bool) {
		_, id := t.job("j", 1, 20)
		t.fetch(id, record.Content(id, record.Stdout), pick(bad, "", "not_found"))
	},
	"true-results/of an attempt that failed": func(t *tale, bad bool) {
		p := t.plan("j", 1, 1)
		id := pick(bad, t.attempt(p, 30, 0), t.attempt(p, 20, 3))
		t.ends(p, record.Succeeded)
		t.fetch(id, record.Content(id, record.Stdout), "")
	},
	"retries-kept/one too few": func(t *tale, bad bool) {
		p := t.plan("j", 1, pick(bad, 0, 1))
		t.attempt(p, 20, 3)
		t.ends(p, record.Failed)
	},
	"retries-kept/one too many": func(t *tale, bad bool) {
		p := t.plan("j", 1, pick(bad, 1, 0))
		t.attempt(p, 20, 3)
		t.attempt(p, 30, 0)
		t.ends(p, record.Succeeded)
	},
	"one-container-a-task/again after it succeeded, on a sound node": func(t *tale, bad bool) {
		p, _ := t.job("j", 1, 20)
		t.fault(22, 24, record.Wipe, record.Agent, pick(bad, "n", "m"))
		t.attempt(p, 30, 0)
	},
	"true-reasons/a disk that was lost before it began": func(t *tale, bad bool) {
		t.fault(18, pick(bad, 20.1, 19.9), record.Rollback, record.Agent, "n")
		t.try("k", "x", 20, 21, "REASON_NODE_FAULT")
	},
	"after-kept/too soon": func(t *tale, bad bool) {
		t.job("j", 1, 20)
		t.job("k", 2, pick(bad, 21.1, 20.9), 1)
	},
	"after-kept/after a failure": func(t *tale, bad bool) {
		first := t.plan("j", 1, 0)
		t.attempt(first, 20, 3)
		t.ends(first, record.Failed)
		if bad {
			t.job("k", 2, 30, 1)
		} else {
			t.ends(t.plan("k", 2, 0, 1), record.Cancelled)
		}
	},
	"cancel-kept/it took a second call": func(t *tale, bad bool) {
		p := record.Plan{Key: "j", Count: 1, Bulk: true, Number: 1}
		t.add(10, record.Event{Plan: &p})
		t.add(11, record.Event{Cancel: &record.Cancel{Number: 1}})
		t.view(12, p, record.Job{Running: 1, ByCancel: true})
		t.view(pick(bad, 20.0, 201), p, record.Job{Running: 1})
		t.view(205, p, record.Job{State: record.JobCancelled, Cancelled: 1})
	},
	"cancel-kept/a task ran on": func(t *tale, bad bool) {
		p := t.plan("j", 1, 0)
		t.add(11, record.Event{Cancel: &record.Cancel{Number: 1}})
		t.view(12, p, record.Job{Running: 1, ByCancel: true})
		t.view(13, p, record.Job{Running: 1, Live: pick(bad, 0, 1)})
		t.ends(p, record.Cancelled)
	},
}
