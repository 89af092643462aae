package scheduler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

func variables(from, n int) map[string]string {
	env := map[string]string{}
	for i := range n {
		env[fmt.Sprint("V", from+i)] = "v"
	}
	return env
}

func TestCheckingAJobDoesNotCopyItsSpecForEachTask(t *testing.T) {
	const tasks = 1000
	request := arrayOf(0)
	request.Spec.Env, request.Tasks = variables(0, 4000), slices.Repeat([]*pb.JobTask{{Env: variables(0, 1)}}, tasks)
	large := testing.AllocsPerRun(1, func() { must(checkJob(request)) })
	request.Spec.Env = variables(0, 1)
	if small := testing.AllocsPerRun(1, func() { must(checkJob(request)) }); large > small+tasks {
		t.Errorf("%v allocations with a large spec, and %v with a small one", large, small)
	}
}

func TestAPartFitsExactlyWhenItsWholeSpecIsGood(t *testing.T) {
	random, fits := rand.New(rand.NewPCG(1, 0)), 0
	for i := range 400 {
		shared := jobSpec()(0)
		shared.Env, shared.Args = variables(0, apipb.MaxEntries-random.IntN(6)), make([]string, apipb.MaxEntries-random.IntN(6))
		shared.Stdin = make([]byte, 20)
		shared.Files = []container.File{{Path: "f", Content: make([]byte, apipb.MaxSpecBytes-int(sizeOf(shared))-17-random.IntN(80))}}
		part := &container.Spec{Env: variables(apipb.MaxEntries-8, random.IntN(8)), Stdin: make([]byte, random.IntN(2)*random.IntN(40))}
		part.Args = []string{"a", "b", "\x00"}[:random.IntN(4)]
		want := apipb.CheckSpec(withPart(shared, part))
		if got := partFits(shared, sizeOf(shared), part); got != (want == nil) {
			t.Fatalf("case %d: it fits: %v; the whole spec: %v", i, got, want)
		}
		fits += oneIf(want == nil)
	}
	if fits < 40 || fits > 360 {
		t.Errorf("%d of 400 fit", fits)
	}
}

func TestWhatTheSchedulerAddsToASpecCountsAtSubmission(t *testing.T) {
	spec := jobSpec()(0)
	spec.Checkpoint = "saved"
	spec.Stdin = make([]byte, apipb.MaxSpecBytes-int(sizeOf(spec)))
	if _, err := checkSubmissions([]Submission{{Spec: spec}}); !strings.Contains(fmt.Sprint(err), "past its limit") {
		t.Errorf("with no room for a checkpoint's key: %v", err)
	}
	request := arrayOf(1)
	request.Spec.Env = variables(0, apipb.MaxEntries-2)
	if err := CheckJob(request); !strings.Contains(fmt.Sprint(err), "has 4094 entries, and a job's limit is 4093") {
		t.Error(err)
	}
}

func TestATasksEmptyInputReplacesItsJobs(t *testing.T) {
	s, request := alone(t, pkitest.New(t), t.TempDir(), false), arrayOf(0)
	request.Spec.Stdin, request.Tasks = []byte("shared"), []*pb.JobTask{{}, {EmptyStdin: true}, {Stdin: []byte("own")}}
	job := TaskID(must(s.SubmitJob(t.Context(), anyone, request)).GetId())
	for i, want := range []string{"shared", "", "own"} {
		spec := must(s.replica.store.wholeSpecs([]TaskID{job + TaskID(i)}, []recipe{{job, true}}))[0]
		if string(spec.Stdin) != want || len(spec.Labels) != 1 {
			t.Errorf("task %d reads %q, and has the labels %v", i, spec.Stdin, spec.Labels)
		}
	}
}

func TestASubmitterHasNoPriorityAboveZeroUnlessThePolicyGivesIt(t *testing.T) {
	ca, request := pkitest.New(t), arrayOf(1)
	s := alone(t, ca, t.TempDir(), false)
	request.Spec.Priority = 1
	_, err := remoteAs(ca.Credentials(pki.Submitter, "ann"), s.address).Best().SubmitJob(t.Context(), request)
	if connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), "max_priority") {
		t.Errorf("a submitter: %v", err)
	}
	must(remoteAs(ca.Credentials(pki.Operator, "op"), s.address).Best().SubmitJob(t.Context(), request))
}

func TestWhatATaskUsedBeforeItsOwnLimitKilledItIsLost(t *testing.T) {
	for _, why := range []container.Reason{container.PastDeadline, container.OverMemory} {
		w := newWorld(t, 1)
		w.submit(jobSpec()(0))
		w.settle()
		w.endUsing(w.running()[0], why, 137, time.Hour)
		w.settle()
		if delivered, lost := w.usageByDay(); delivered[1] != 0 || lost[1] < 0.99 {
			t.Errorf("%v: %v delivered, and %v lost", why, delivered, lost)
		}
	}
}

func TestATaskThatKeepsDyingOfASignalFailsInTheEnd(t *testing.T) {
	w := newWorld(t, 1)
	id := w.submit(jobSpec()(0))
	for kills := range uint32(maxSignalled) {
		w.settle()
		w.want(id, Running, kills)
		w.end(w.running()[0], container.NodeFault, 137)
		w.ends[len(w.ends)-1].End.Cause = container.CauseSignal
	}
	w.settle()
	if w.want(id, Failed, maxSignalled-1); w.task(id).End.Reason != container.Exited {
		t.Errorf("%+v", w.task(id))
	}
}

func TestTheOldestTaskKeepsItsPlaceWhileThePoolsTotalIsInUse(t *testing.T) {
	w, large := newWorld(t, 8), jobSpec()(0)
	w.total, large.Request = grant.Total(cores(2)), cores(2)
	w.submit(jobSpec()(0))
	w.settle()
	oldest := w.submit(large)
	for range 5 {
		w.submit(jobSpec()(0))
	}
	w.submit(large)
	w.settle()
	w.end(w.running()[0], container.Exited, 0)
	if w.settle(); w.task(oldest).State != Running || len(w.order) != 2 {
		t.Errorf("task %d is the oldest, and these ran: %v", oldest, w.order)
	}
}

func TestEqualJobsStartInOrderUnderThePoolsTotal(t *testing.T) {
	w := newWorld(t, 8)
	w.total = grant.Total(cores(1))
	var jobs []TaskID
	for range 8 {
		jobs = append(jobs, w.submitJob(&pb.Job{Tasks: 1}))
	}
	for i, job := range jobs {
		if w.settle(); w.task(job).State != Running {
			t.Fatalf("job %d is next, and these ran: %v", i, w.order)
		}
		w.end(w.running()[0], container.Exited, 0)
	}
}

func TestAJobThatCanNeverRunIsRefusedByItsField(t *testing.T) {
	for field, spoil := range map[string]func(*v1.Spec){
		"spec.image":        func(spec *v1.Spec) { spec.Image = "ci:hunter2@r/app" },
		"spec.stream_stdin": func(spec *v1.Spec) { spec.StreamStdin = true },
	} {
		request := arrayOf(1)
		spoil(request.GetSpec())
		if err := fmt.Sprint(CheckJob(request)); !strings.HasPrefix(err, field+":") || strings.Contains(err, "hunter2") {
			t.Errorf("%s: %s", field, err)
		}
	}
}
