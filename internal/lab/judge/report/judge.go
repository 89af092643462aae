// Package report turns a run's history into its figures and its verdict, and shows them as JSON, as text and as
// a page of charts.
//
// A [Judge] takes the history, as it is recorded or from files, and leaves a [Summary]. The summaries of a run's
// parts merge, and make a [Report].
package report

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/internal/lab/judge/check"
	"sublet.example/sublet/internal/lab/judge/history"
)

// Scope is the part of a run that one Judge takes. The scopes of a run's judges must not overlap.
type Scope struct {
	Nodes     func(node int) bool // Nil means none.
	Scheduler bool                // The figures and the check that need the scheduler's whole record.
}

// Whole is the Scope of a run's only judge.
var Whole = Scope{Nodes: func(int) bool { return true }, Scheduler: true}

// Judge is a [history.Player] that checks the promises and takes the figures, in bounded memory. Each node is
// judged on the goroutine that records it. The result does not depend on how those goroutines interleave.
type Judge struct {
	run     *history.Run
	periods periods
	faults  *check.Faults
	nodes   []*nodeJudge // Nil outside the scope.

	// rounds counts the calls of Advance, and complete is the time of the last.
	rounds, complete atomic.Int64

	fleetMu   sync.Mutex
	pending   []history.Event // The fleet's events that are not before complete.
	scheduler *schedulerJudge // Nil outside the scope.

	mu      sync.Mutex // Guards summary. Taken last.
	summary *Summary
}

// NewJudge returns a judge of the given part of a run.
func NewJudge(run *history.Run, scope Scope) *Judge {
	j := &Judge{
		run: run, periods: periodsOf(run), faults: check.NewFaults(run),
		nodes: make([]*nodeJudge, run.Nodes()), summary: newSummary(run),
	}
	for node := range j.nodes {
		if scope.Nodes != nil && scope.Nodes(node) {
			j.nodes[node] = newNodeJudge(j, node)
			j.summary.data.Nodes++
		}
	}
	if scope.Scheduler {
		j.scheduler = newSchedulerJudge(run)
	}
	return j
}

// JudgeDirs judges the given part of a saved history.
func JudgeDirs(scope Scope, dirs ...string) (*Summary, error) {
	saved, err := history.Open(dirs...)
	if err != nil {
		return nil, err
	}
	defer saved.Close()
	j := NewJudge(saved.Run, scope)
	if err := saved.Play(j); err != nil {
		return nil, err
	}
	return j.Finish(), nil
}

// Node implements history.Sink.
func (j *Judge) Node(node int) history.NodeSink {
	if j.nodes[node] == nil {
		return history.Discard{}
	}
	return j.nodes[node]
}

// Fleet implements history.Sink. The event waits for Advance, so that nodes hear of it after their own record of
// that time.
func (j *Judge) Fleet(e *history.Event) {
	j.fleetMu.Lock()
	j.pending = append(j.pending, *e)
	j.fleetMu.Unlock()
}

// Fault implements history.Sink.
func (j *Judge) Fault(f history.Fault) {
	j.faults.Add(f)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.summary.data.addFaults(f)
}

// Advance implements history.Player. Call it about once a second of the run, which bounds what waits in memory.
func (j *Judge) Advance(to time.Duration) {
	j.fleetMu.Lock()
	defer j.fleetMu.Unlock()
	j.sortPending()
	due := 0
	for ; due < len(j.pending) && j.pending[due].At < to; due++ {
		j.dispatch(&j.pending[due])
	}
	j.pending = j.pending[:copy(j.pending, j.pending[due:])]
	j.complete.Store(int64(to))
	j.rounds.Add(1)
}

func (j *Judge) sortPending() {
	for i := 1; i < len(j.pending); i++ {
		if j.pending[i].At < j.pending[i-1].At {
			j.reorderPending()
			return
		}
	}
}

// reorderPending sorts places, not events, because an event is large.
func (j *Judge) reorderPending() {
	order := make([]int, len(j.pending))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(j.pending[a].At, j.pending[b].At), a-b) })
	sorted := make([]history.Event, len(order))
	for i, from := range order {
		sorted[i] = j.pending[from]
	}
	j.pending = sorted
}

func (j *Judge) dispatch(e *history.Event) {
	if j.scheduler != nil {
		j.scheduler.event(e)
	}
	switch {
	case e.Kind == history.Finished:
		j.mu.Lock()
		j.summary.data.Finished, j.summary.data.End = true, max(j.summary.data.End, e.At)
		j.mu.Unlock()
	case e.Kind == history.Forgot:
		for _, n := range j.nodes {
			n.post(e)
		}
	case e.Node != history.NoNode && e.Kind != history.Probed:
		j.nodes[e.Node].post(e)
	}
}

// Finish ends the judging. Nothing may be recorded during or after it.
func (j *Judge) Finish() *Summary {
	j.Advance(history.Forever)
	d := &j.summary.data
	d.End = max(d.End, j.run.Duration)
	for _, n := range j.nodes {
		if n != nil {
			d.Findings.Merge(n.finish(d.End))
		}
	}
	if j.scheduler != nil {
		j.scheduler.finish(d)
	}
	return j.summary
}

func compareFaults(a, b history.Fault) int {
	return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Do, b.Do), cmp.Compare(a.Target, b.Target))
}
