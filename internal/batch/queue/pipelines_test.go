package queue

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// admit submits a job as the server does.
func (w *storedWorld) admit(m *pb.SubmitJobRequest) TaskID {
	w.save()
	j := must(CheckJob(m))
	after := apipb.Each(j.After(), func(id uint64) *pb.Job { return must(w.store.Job(TaskID(id))).GetJob() })
	id := must(w.AdmitJob(w.now, j, must(j.Row("")), after))
	for i := range TaskID(j.Tasks()) {
		w.specs[id+i] = j.Spec()
	}
	for w.save(); w.Busy(id); {
		w.save()
	}
	return id
}

// array submits a job of equal tasks.
func (w *storedWorld) array(tasks uint32, change func(*pb.SubmitJobRequest)) TaskID {
	m := queuetest.ArrayOf(tasks)
	if change != nil {
		change(m)
	}
	return w.admit(m)
}

func after(jobs ...TaskID) func(*pb.SubmitJobRequest) {
	return func(m *pb.SubmitJobRequest) { m.After = apipb.Each(jobs, func(id TaskID) uint64 { return uint64(id) }) }
}

func afterAny(jobs ...TaskID) func(*pb.SubmitJobRequest) {
	return func(m *pb.SubmitJobRequest) {
		after(jobs...)(m)
		m.After, m.AfterAny = nil, m.GetAfter()
	}
}

func (w *storedWorld) beginRetry(m *pb.RetryJobRequest) error {
	w.repeatCancels()
	err := w.RetryJob(must(ReadRetry(w.store, m)), m, "")
	w.save()
	return err
}

// reviveSome is one turn of the driver's, but for its last save. It reports whether there was anything to do.
func (w *storedWorld) reviveSome() bool {
	revivals := w.Revivals()
	w.save()
	w.Revive(w.now, must(ReadRevivals(w.store, revivals)))
	return len(revivals) > 0
}

func (w *storedWorld) retry(id TaskID) error {
	err := w.beginRetry(&pb.RetryJobRequest{Id: uint64(id)})
	for w.reviveSome() {
	}
	return err
}

func (w *storedWorld) stateOf(job TaskID) pb.JobState {
	return must(w.store.Job(job)).GetJob().GetState()
}

// Jobs with every option are submitted, failed, retried and cancelled at random, while leaders come and go.
func TestPipelinesKeepTheirRulesThroughRetriesAndTakeovers(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := &pipelines{
				storedWorld: newStoredWorld(t, 5), random: rand.New(rand.NewPCG(seed, 1)),
				requests: map[TaskID]*pb.SubmitJobRequest{}, forGood: map[TaskID]bool{}, notBefore: map[TaskID]Time{},
			}
			for range 200 {
				p.act()
				p.disturb()
				p.check()
			}
			p.finishAll()
		})
	}
}

// pipelines is a world with random jobs, and what its users have been told.
type pipelines struct {
	*storedWorld
	random    *rand.Rand
	requests  map[TaskID]*pb.SubmitJobRequest
	forGood   map[TaskID]bool // The jobs that were cancelled as a whole.
	notBefore map[TaskID]Time // For the tasks that have failed and are to be retried.
	seen      int             // Of the containers.
}

func (p *pipelines) jobIDs() []TaskID { return slices.Sorted(maps.Keys(p.requests)) }

func (p *pipelines) recentJob() TaskID {
	ids := p.jobIDs()
	return ids[len(ids)-1-p.random.IntN(min(len(ids), 5))]
}

func (p *pipelines) submitOne() {
	m := queuetest.ArrayOf(1 + p.random.Uint32N(4))
	m.Retries, m.RetryDelay, m.FirstIndex = p.random.Uint32N(2), durationpb.New(300*time.Millisecond), p.random.Uint32N(3)
	m.MaxRunning, m.MaxMemoryBytes = p.random.Uint32N(3), p.random.Int64N(3)*int64(grant.GiB)
	m.Together = m.GetMaxRunning() == 0 && p.random.IntN(4) > 0 && int64(m.GetArray())*m.GetMaxMemoryBytes() <= int64(p.target.Memory)
	if p.random.IntN(2) == 0 {
		dueIn(time.Duration(p.random.IntN(4)) * time.Hour)(m)
	}
	for range min(len(p.requests), p.random.IntN(3)) {
		switch other := uint64(p.recentJob()); {
		case slices.Contains(slices.Concat(m.GetAfter(), m.GetAfterAny()), other):
		case p.random.IntN(3) == 0:
			m.AfterAny = append(m.AfterAny, other)
		default:
			m.After = append(m.After, other)
		}
	}
	p.requests[p.admit(m)] = m
}

func (p *pipelines) act() {
	switch n, running := p.random.IntN(24), p.running(); {
	case n < 2 || len(p.requests) == 0:
		p.submitOne()
	case n == 2 && p.random.IntN(4) == 0:
		p.cancelForGood(p.recentJob())
	case n == 3 && p.random.IntN(2) == 0:
		id := p.recentJob()
		delete(p.notBefore, id)
		p.Core.Cancel(p.now, id)
	case n < 7:
		if err := p.beginRetry(&pb.RetryJobRequest{Id: uint64(p.recentJob())}); err != nil && !errors.Is(err, ErrUnsettled) && !errors.Is(err, ErrNoRetry) {
			p.t.Fatal(err)
		}
	case n < 12:
		p.reviveSome()
		if p.random.IntN(8) == 0 {
			p.failOver()
		}
		p.save()
	case len(running) > 0:
		p.endOne(running[p.random.IntN(len(running))])
	}
}

func (p *pipelines) cancelForGood(id TaskID) {
	p.save()
	if row := must(p.store.Job(id)); JobIsFinal(row.GetJob()) {
		p.DropSpecs(row)
	}
	p.CancelJob(p.now, id)
	p.save()
	p.forGood[id] = true
}

func (p *pipelines) endOne(id container.ID) {
	_, task := TaskOf(id)
	switch p.random.IntN(8) {
	case 0:
		p.end(id, container.ReclaimedCPU, 137)
	case 1:
		p.end(id, container.OverMemory, 137)
	case 2, 3:
		p.end(id, container.Exited, 1)
		if t := p.tasks.get(task); t.view().Retries < t.job.row.GetJob().GetRetries() && !t.cancelling && t.job.group == nil {
			p.notBefore[task] = p.wall(p.now).add(300 * time.Millisecond)
		}
	default:
		p.end(id, container.Exited, 0)
	}
}

func (p *pipelines) disturb() {
	if p.random.IntN(3) > 0 {
		p.save()
		p.wantOneState()
	}
	switch p.random.IntN(30) {
	case 0:
		p.restart()
	case 1:
		p.failOver()
	}
	for range p.random.IntN(3) {
		p.stepWantingWholeGroups()
		p.deliver()
		p.hear()
	}
}

func (p *pipelines) check() {
	p.wantTrueCounts()
	p.wantOneContainerEach()
	p.wantTrueDues()
	running := map[TaskID]uint32{}
	for _, id := range p.running() {
		_, number := TaskOf(id)
		task := must(p.store.Get(number))
		running[task.Job.ID]++
		if limit := p.requests[task.Job.ID].GetMaxRunning(); task.State.Final() || limit > 0 && running[task.Job.ID] > limit {
			p.t.Fatalf("of %v, one is past the limit of %d, or of a task that is over: %+v", p.running(), limit, task)
		}
	}
	for ; p.seen < len(p.order); p.seen++ {
		p.checkStart(p.records[p.order[p.seen]])
	}
}

func (p *pipelines) checkStart(r *container.Record) {
	_, task := TaskOf(r.ID)
	m := p.requests[must(p.store.Get(task)).Job.ID]
	if p.wall(p.now) < p.notBefore[task] || r.Request.Memory > max(grant.GiB, grant.Bytes(m.GetMaxMemoryBytes())) {
		p.t.Fatalf("%+v started before its retry was due, or with more memory than %v allows", r, m)
	}
	for _, other := range m.GetAfter() {
		if state := p.stateOf(TaskID(other)); state != pb.JobState_JOB_STATE_SUCCEEDED {
			p.t.Fatalf("%s started, and job %d is %v", r.ID, other, state)
		}
	}
	for _, other := range m.GetAfterAny() {
		if job := must(p.store.Job(TaskID(other))).GetJob(); !JobIsFinal(job) && job.GetReruns() == 0 {
			p.t.Fatalf("%s started before the end of %v", r.ID, job)
		}
	}
}

// drain lets every container succeed until no job is open.
func (p *pipelines) drain() {
	for turn := 0; len(p.open) > 0; turn++ {
		if turn == 5000 {
			p.t.Fatalf("these never end: %q", lastingOf(p.Core).jobs)
		}
		p.reviveSome()
		p.run(time.Second / 10)
		p.check()
		for _, id := range p.running() {
			p.end(id, container.Exited, 0)
		}
	}
	p.save()
}

// finishAll retries only the jobs that failed by themselves. All must then succeed, but for what a cancellation rules out.
func (p *pipelines) finishAll() {
	p.drain()
	for _, id := range p.jobIDs() {
		doomed := slices.ContainsFunc(p.requests[id].GetAfter(), func(other uint64) bool { return p.stateOf(TaskID(other)) != pb.JobState_JOB_STATE_SUCCEEDED })
		if must(p.store.Job(id)).GetJob().GetCancelledBy() == 0 {
			before := p.stateOf(id)
			if err := p.retry(id); before != pb.JobState_JOB_STATE_SUCCEEDED && (err != nil) != (doomed || p.forGood[id]) {
				p.t.Fatalf("the retry of job %d: %v", id, err)
			}
			p.drain()
		}
		job, states := must(p.store.Job(id)).GetJob(), map[State]uint32{}
		for i := range TaskID(job.GetTasks()) {
			states[must(p.store.Get(id+i)).State]++
		}
		if states[Succeeded] != job.GetSucceeded() || states[Failed] != job.GetFailed() || states[Cancelled] != job.GetCancelled() ||
			!doomed && !p.forGood[id] && job.GetSucceeded() != job.GetTasks() {
			p.t.Fatalf("%v has tasks that are %v", job, states)
		}
	}
	p.wantOneSuccessEach()
	if counts := p.Counts(); counts.SpecBytes != 0 || counts.Unstarted != 0 || len(p.dependents) > 0 {
		p.t.Fatalf("an empty queue counts %+v, with the dependents %v", counts, p.dependents)
	}
}

func (w *world) wantOneSuccessEach() {
	succeeded := map[TaskID]bool{}
	for _, id := range w.order {
		_, task := TaskOf(id)
		if succeeded[task] && w.records[id].State != container.Refused {
			w.t.Fatalf("%s ran after its task had succeeded", id)
		}
		succeeded[task] = succeeded[task] || outcome(w.records[id].End) == Succeeded
	}
}
