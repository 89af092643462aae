package queue

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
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
	request := queuetest.ArrayOf(0)
	request.Spec.Env, request.Tasks = variables(0, 4000), slices.Repeat([]*pb.JobTask{{Env: variables(0, 1)}}, tasks)
	large := testing.AllocsPerRun(1, func() { must(CheckJob(request)) })
	request.Spec.Env = variables(0, 1)
	if small := testing.AllocsPerRun(1, func() { must(CheckJob(request)) }); large > small+tasks {
		t.Errorf("%v allocations with a large spec, and %v with a small one", large, small)
	}
}

func TestAPartFitsExactlyWhenItsWholeSpecIsGood(t *testing.T) {
	random, fits := rand.New(rand.NewPCG(1, 0)), 0
	for i := range 400 {
		shared := queuetest.JobSpec()(0)
		shared.Env, shared.Args = variables(0, apipb.MaxEntries-random.IntN(6)), make([]string, apipb.MaxEntries-random.IntN(6))
		shared.Stdin = make([]byte, 20)
		shared.Files = []container.File{{Path: "f", Content: make([]byte, apipb.MaxSpecBytes-int(sizeOf(shared))-17-random.IntN(80))}}
		part := &container.Spec{Env: variables(apipb.MaxEntries-8, random.IntN(8)), Stdin: make([]byte, random.IntN(2)*random.IntN(40))}
		part.Args = []string{"a", "b", "\x00"}[:random.IntN(4)]
		want := apipb.CheckSpec(WithPart(shared, part))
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
	spec := queuetest.JobSpec()(0)
	spec.Checkpoint = "saved"
	spec.Stdin = make([]byte, apipb.MaxSpecBytes-int(sizeOf(spec)))
	if _, err := CheckSubmissions([]Submission{{Spec: spec}}); !strings.Contains(fmt.Sprint(err), "past its limit") {
		t.Errorf("with no room for a checkpoint's key: %v", err)
	}
	request := queuetest.ArrayOf(1)
	request.Spec.Env = variables(0, apipb.MaxEntries-2)
	if _, err := CheckJob(request); !strings.Contains(fmt.Sprint(err), "has 4094 entries, and a job's limit is 4093") {
		t.Error(err)
	}
}

func TestAJobThatCanNeverRunIsRefusedByItsField(t *testing.T) {
	for field, spoil := range map[string]func(*v1.Spec){
		"spec.image":        func(spec *v1.Spec) { spec.Image = "ci:hunter2@r/app" },
		"spec.stream_stdin": func(spec *v1.Spec) { spec.StreamStdin = true },
	} {
		request := queuetest.ArrayOf(1)
		spoil(request.GetSpec())
		_, refusal := CheckJob(request)
		if err := fmt.Sprint(refusal); !strings.HasPrefix(err, field+":") || strings.Contains(err, "hunter2") {
			t.Errorf("%s: %s", field, err)
		}
	}
}

func TestWhatSubletWouldReplaceOrLeaveUnfilledIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		spec    *v1.Spec
		part    *pb.JobTask
		field   string
		jobOnly bool
	}{
		"a file and a secret":      {spec: &v1.Spec{Files: []*v1.File{{Path: "./conf"}}, Secrets: []*v1.SecretRef{{Name: "a", File: "conf"}}}, field: "spec.files"},
		"a task's file":            {spec: &v1.Spec{Secrets: []*v1.SecretRef{{Name: "a", File: "conf"}}}, part: &pb.JobTask{Files: []*v1.File{{Path: "conf"}}}, field: "tasks[0].files", jobOnly: true},
		"a port's variable":        {spec: &v1.Spec{Ports: []string{"http"}, Env: map[string]string{"SUBLET_PORT_HTTP": "80"}}, field: "spec.env"},
		"the index":                {spec: &v1.Spec{Env: map[string]string{container.IndexVar: "7"}}, field: "spec.env", jobOnly: true},
		"a secret as the index":    {spec: &v1.Spec{Secrets: []*v1.SecretRef{{Name: "a", Env: container.IndexVar}}}, field: "spec.secrets", jobOnly: true},
		"an index in a checkpoint": {spec: &v1.Spec{Checkpoint: "ck{index}"}, field: "spec.checkpoint", jobOnly: true},
	} {
		request := queuetest.ArrayOf(1)
		if proto.Merge(request.GetSpec(), c.spec); c.part != nil {
			request.Array, request.Tasks = 0, []*pb.JobTask{c.part}
		}
		_, job := CheckJob(request)
		_, single := CheckSubmissions([]Submission{{Spec: apipb.SpecFrom(request.GetSpec())}})
		if !strings.HasPrefix(fmt.Sprint(job), c.field+":") || (single == nil) != c.jobOnly {
			t.Errorf("%s: as a job, %v; as a single task, %v", name, job, single)
		}
	}
}
