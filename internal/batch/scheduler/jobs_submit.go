package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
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

// errUnsettled means that a job to wait for has just become final, and the store does not show how yet.
var errUnsettled = errors.New("a job to wait for is being stored")

// newJob is a checked SubmitJobRequest.
type newJob struct {
	request *pb.SubmitJobRequest
	spec    *container.Spec
	partOf  func(index int) *container.Spec // Nil for an array. Parts are made as they are needed, since a million would fill the memory.
	tasks   int
	size    grant.Bytes // Of spec and parts.
}

// CheckJob says what is wrong with a request, if anything.
func CheckJob(m *pb.SubmitJobRequest) error {
	_, err := checkJob(m)
	return err
}

func tasksIn(m *pb.SubmitJobRequest) int {
	lines := strings.Count(strings.TrimSuffix(m.GetLines(), "\n"), "\n") + oneIf(m.GetLines() != "")
	return int(m.GetArray()) + len(m.GetTasks()) + lines
}

func checkJob(m *pb.SubmitJobRequest) (*newJob, error) {
	j := &newJob{request: m, spec: apipb.SpecFrom(m.GetSpec()), tasks: tasksIn(m)}
	switch {
	case oneIf(m.GetArray() > 0)+oneIf(len(m.GetTasks()) > 0)+oneIf(m.GetLines() != "") != 1:
		return nil, badField("array", "set one of array, tasks and lines")
	case j.tasks > MaxJobTasks:
		return nil, badField("array", "a job has at most %d tasks", MaxJobTasks)
	case m.GetRetries() > maxRetries:
		return nil, badField("retries", "must be at most %d", maxRetries)
	case len(m.GetAfter()) > maxAfter:
		return nil, badField("after", "must hold at most %d", maxAfter)
	case j.spec.StreamStdin:
		return nil, badField("spec.stream_stdin", "is only for a single task")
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
	longest.Env = withPlace(j.spec.Env, math.MaxUint64, MaxJobTasks, MaxJobTasks)
	added := len(longest.Env) - len(j.spec.Env)
	if err := checkWhole(&longest, added); err != nil {
		return nil, inField("spec.", err)
	}
	if err := apipb.CheckSubmission(j.spec); err != nil {
		return nil, inField("spec.", err)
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
			if err := checkWhole(withPart(&longest, part), added); err != nil {
				return nil, inField(fmt.Sprintf("tasks[%d].", i), err)
			}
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

// SubmitJob adds a listed job, and returns it once it is stored. After ErrStandby or the end of ctx it may have been added.
func (s *Scheduler) SubmitJob(ctx context.Context, who pki.Identity, m *pb.SubmitJobRequest) (*pb.Job, error) {
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	weight := int64(min(int(maxSubmitting), proto.Size(m)+min(tasksIn(m), sliceTasks)*rowWeight))
	if err := s.submitting.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer s.submitting.Release(weight)
	j, err := checkJob(m)
	if err != nil {
		return nil, err
	}
	row, err := j.row(who)
	if err != nil {
		return nil, err
	}
	release, err := t.keys.claim(ctx, []Submission{{Key: m.GetKey(), scope: row.GetKey().GetScope()}})
	if err != nil {
		return nil, err
	}
	defer release()
	for {
		// A caller that gives up must not free its share of the bound, or its key, early.
		id, err := t.addJob(context.WithoutCancel(ctx), who, j, row)
		if err == nil {
			return s.GetJob(ctx, who, id)
		} else if !errors.Is(err, errUnsettled) {
			return nil, err
		}
	}
}

func (j *newJob) row(who pki.Identity) (row *pb.JobRow, err error) {
	m := j.request
	row = &pb.JobRow{SpecBytes: int32(sizeOf(j.spec)), Job: &pb.Job{
		Name: m.GetName(), Owner: OwnerOf(who), Tasks: uint32(j.tasks), Retries: m.GetRetries(), Outputs: j.spec.Outputs,
	}}
	if row.Spec, err = encodeSpec(j.spec); err != nil || m.GetKey() == "" {
		return row, err
	}
	whole, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	row.Key = &pb.KeyRow{Scope: "job " + scopeOf(who), Key: m.GetKey(), Digest: digestOf(whole)}
	return row, err
}

// addJob gives the Core a job, unless its key names one. Even a refusal waits for a save, since only a leader's counts.
func (t *term) addJob(ctx context.Context, who pki.Identity, j *newJob, row *pb.JobRow) (id TaskID, _ error) {
	var after []*pb.Job
	refusal := t.replica.read(func(s *store) (err error) {
		if id, err = s.keyedJob(row); id == 0 && err == nil {
			after, err = s.jobsToWaitFor(who, j.request.GetAfter())
		}
		return err
	})
	if id == 0 && refusal == nil {
		refusal = t.checkDisk(j.size)
	}
	var busy bool
	err := t.withIDs(ctx, j.tasks*oneIf(id == 0 && refusal == nil), func(now mono.Time) {
		id, refusal = t.admitJob(now, who, j, row, after)
		busy = t.core.Busy(id)
	})
	for busy && err == nil {
		err = t.durably(ctx, func(mono.Time) { busy = t.core.Busy(id) })
	}
	return id, cmp.Or(err, refusal)
}

// keyedJob returns the job that a new row's key names, or zero.
func (s *store) keyedJob(row *pb.JobRow) (TaskID, error) {
	if row.GetKey() == nil {
		return 0, nil
	}
	known := new(pb.KeyRow)
	found, err := read(s.db, jobKey(row), func(data []byte) error { return proto.Unmarshal(data, known) })
	if err == nil && found && !slices.Equal(known.GetDigest(), row.GetKey().GetDigest()) {
		return 0, fmt.Errorf("key: %q: %w", row.GetKey().GetKey(), ErrJobKeyTaken)
	}
	return TaskID(known.GetId()), err
}

func (s *store) jobsToWaitFor(who pki.Identity, ids []uint64) (jobs []*pb.Job, _ error) {
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		job, err := s.jobFor(who, TaskID(id))
		if err != nil {
			return nil, fmt.Errorf("after: job %d: %w", id, err)
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}

func (t *term) admitJob(now mono.Time, who pki.Identity, j *newJob, row *pb.JobRow, after []*pb.Job) (TaskID, error) {
	team, err := t.core.actingTeam(who, j.request.GetTeam())
	if err := cmp.Or(err, t.core.checkPriority(OwnerOf(who), team, j.spec.Priority), t.core.Fits(j.tasks, j.size)); err != nil {
		return 0, err
	}
	var waits []uint64
	var failed TaskID
	for _, other := range after {
		switch id := TaskID(other.GetId()); {
		case t.core.open[id] != nil:
			waits = append(waits, other.GetId())
		case !JobIsFinal(other):
			return 0, errUnsettled
		case other.GetState() != pb.JobState_JOB_STATE_SUCCEEDED:
			failed = id
		}
	}
	row.Job.Team, row.Job.After = team, waits
	t.core.SubmitJob(now, row, placement.ShapeOf(j.spec), j.partOf)
	id := TaskID(row.GetJob().GetId())
	if failed != 0 {
		t.core.abandon(now, id, failed)
	}
	return id, nil
}

// actingTeam returns the team that a caller names, or its own if it names none.
func (s *teams) actingTeam(who pki.Identity, named string) (string, error) {
	own := s.teamOf(OwnerOf(who))
	if named != "" && named != own && scopeOf(who) != "" {
		return "", fmt.Errorf("team %s: %w: %s is in team %s", named, ErrNotAllowed, who.Name, own)
	}
	return cmp.Or(named, own), nil
}

func badField(field, format string, args ...any) error {
	return &apipb.FieldError{Field: field, Problem: fmt.Sprintf(format, args...)}
}

// inField puts a prefix before the field that an error names.
func inField(prefix string, err error) error {
	if bad, ok := errors.AsType[*apipb.FieldError](err); ok {
		return &apipb.FieldError{Field: prefix + bad.Field, Problem: bad.Problem}
	}
	return err
}
