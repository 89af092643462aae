package queue

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// The bounds of a job.
const (
	MaxJobTasks = 1_000_000
	maxRetries  = 100
	maxAfter    = 100
	maxJobName  = 200
)

// CheckedJob is a checked SubmitJobRequest.
type CheckedJob struct {
	request *pb.SubmitJobRequest
	spec    *container.Spec
	partOf  func(index int) *container.Spec // Nil for an array. Parts are made as they are needed, since a million would fill the memory.
	tasks   int
	size    grant.Bytes // Of spec and parts.
}

// Spec returns what the job's tasks share.
func (j *CheckedJob) Spec() *container.Spec { return j.spec }

func tasksIn(m *pb.SubmitJobRequest) int {
	lines := strings.Count(strings.TrimSuffix(m.GetLines(), "\n"), "\n") + oneIf(m.GetLines() != "")
	return int(m.GetArray()) + len(m.GetTasks()) + lines
}

// CheckJob says what is wrong with a request, if anything.
func CheckJob(m *pb.SubmitJobRequest) (*CheckedJob, error) {
	j := &CheckedJob{request: m, spec: apipb.SpecFrom(m.GetSpec()), tasks: tasksIn(m)}
	switch {
	case oneIf(m.GetArray() > 0)+oneIf(len(m.GetTasks()) > 0)+oneIf(m.GetLines() != "") != 1:
		return nil, badField("array", "set one of array, tasks and lines")
	case j.tasks > MaxJobTasks:
		return nil, badField("array", "a job has at most %d tasks", MaxJobTasks)
	case m.GetRetries() > maxRetries:
		return nil, badField("retries", "must be at most %d", maxRetries)
	case len(m.GetAfter())+len(m.GetAfterAny()) > maxAfter:
		return nil, badField("after", "must hold at most %d, with those of after_any", maxAfter)
	case j.spec.StreamStdin:
		return nil, badField("spec.stream_stdin", "is only for a single task")
	case strings.Contains(j.spec.Checkpoint, indexMark):
		return nil, badField("spec.checkpoint", "can't hold %s, and needs none: each task has its own folder at that path", indexMark)
	case len(m.GetName()) > maxJobName:
		return nil, badField("name", "must be at most %d bytes", maxJobName)
	}
	if err := apipb.CheckID("key", container.ID(cmp.Or(m.GetKey(), "none"))); err != nil {
		return nil, err
	}
	if err := apipb.CheckName("team", cmp.Or(m.GetTeam(), DefaultTeam)); err != nil {
		return nil, err
	}
	longest := *withLongestKey(j.spec)
	last := container.Spec{Env: j.spec.Env, Place: container.Place{Job: math.MaxUint64, Index: MaxJobTasks, Count: MaxJobTasks}}
	longest.Env = last.WholeEnv()
	added := len(longest.Env) - len(j.spec.Env)
	if err := checkWhole(&longest, added); err != nil {
		return nil, inField("spec.", err)
	}
	if err := apipb.CheckSubmission(j.spec); err != nil {
		return nil, inField("spec.", err)
	}
	given, err := suppliedTo(j.spec, true)
	if err != nil {
		return nil, inField("spec.", err)
	}
	if err := j.checkOptions(); err != nil {
		return nil, err
	}
	for i, task := range m.GetTasks() {
		if task.GetEmptyStdin() && len(task.GetStdin()) > 0 {
			return nil, badField(fmt.Sprintf("tasks[%d].empty_stdin", i), "can't be set with stdin")
		}
	}
	j.size, j.partOf = sizeOf(j.spec), partsIn(m)
	for i, size := 0, sizeOf(&longest); i < j.tasks && j.partOf != nil; i++ {
		part := j.partOf(i)
		if !partFits(&longest, size, part) {
			err = checkWhole(WithPart(&longest, part), added)
		}
		if err := cmp.Or(err, given.check(part)); err != nil {
			return nil, inField(fmt.Sprintf("tasks[%d].", i), err)
		}
		j.size += partSize(part)
	}
	return j, nil
}

// checkWhole checks a task's spec, which has some variables that its submitter did not give.
func checkWhole(spec *container.Spec, added int) error {
	if given := len(spec.Env) - added; len(spec.Env) > apipb.MaxEntries {
		return badField("env", "has %d entries, and a job's limit is %d, since each task gets %d more", given, apipb.MaxEntries-added, added)
	}
	return apipb.CheckSpec(spec)
}

// partFits reports whether a good spec of some size stays good with a part. It takes no longer for a large spec, which
// a million parts may share.
func partFits(shared *container.Spec, size grant.Bytes, part *container.Spec) bool {
	replaced := container.Spec{Env: map[string]string{}}
	if replacesStdin(part) {
		replaced.Stdin = shared.Stdin
	}
	for name := range part.Env {
		if value, ok := shared.Env[name]; ok {
			replaced.Env[name] = value
		}
	}
	alone := *part
	alone.Labels = nil
	size += sizeOf(&alone) - sizeOf(&replaced)
	alone.Image, alone.Request = "i", shared.Request
	return size <= apipb.MaxSpecBytes && apipb.CheckSpec(&alone) == nil &&
		max(len(shared.Args)+len(part.Args), len(shared.Files)+len(part.Files), len(shared.Env)+len(part.Env)-len(replaced.Env)) <= apipb.MaxEntries
}

func partsIn(m *pb.SubmitJobRequest) func(int) *container.Spec {
	if m.GetArray() > 0 {
		return nil
	}
	if m.GetLines() != "" {
		lines := strings.Split(m.GetLines(), "\n")
		return func(i int) *container.Spec { return &container.Spec{Args: lines[i : i+1 : i+1]} }
	}
	return func(i int) *container.Spec {
		task := m.GetTasks()[i]
		part := apipb.SpecFrom(&v1.Spec{Args: task.GetArgs(), Env: task.GetEnv(), Files: task.GetFiles(), Stdin: task.GetStdin()})
		if task.GetEmptyStdin() {
			part.Labels = map[string]string{emptyStdin: ""}
		}
		return part
	}
}

// Tasks returns how many tasks the job has.
func (j *CheckedJob) Tasks() int { return j.tasks }

// Size returns that of all its specs.
func (j *CheckedJob) Size() grant.Bytes { return j.size }

// After returns the jobs that it waits for, in order and each once.
func (j *CheckedJob) After() []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(j.request.GetAfter(), j.request.GetAfterAny()))))
}

// WeightOf returns about the memory that a request takes on its way to the store.
func WeightOf(m *pb.SubmitJobRequest) grant.Bytes {
	return grant.Bytes(proto.Size(m) + min(tasksIn(m), SliceTasks)*rowWeight)
}

// Row returns the job's first row, which has no id or team yet.
func (j *CheckedJob) Row(owner string) (row *pb.JobRow, err error) {
	m := j.request
	row = &pb.JobRow{SpecBytes: int32(sizeOf(j.spec)), KeepsSpecs: true, Awaited: j.After(), Job: &pb.Job{
		Name: m.GetName(), Owner: owner, Tasks: uint32(j.tasks), Retries: m.GetRetries(), Outputs: j.spec.Outputs, PackOutputs: j.spec.PackOutputs,
	}}
	j.copyOptions(row.GetJob())
	if row.Spec, err = EncodeSpec(j.spec); err != nil || m.GetKey() == "" {
		return row, err
	}
	whole, err := keyedPart(m)
	row.Key = &pb.KeyRow{Scope: "job " + ScopeOf(owner), Key: m.GetKey(), Digest: digestOf(whole)}
	return row, err
}
