package queue

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/unknownfields"
)

// ErrFormat marks a queue that this release can't read.
var ErrFormat = errors.New("another release wrote the queue")

// CheckKnown returns ErrFormat if a stored message has a field that this release would ignore.
func CheckKnown(m proto.Message) error {
	if err := unknownfields.Check(m); err != nil {
		return fmt.Errorf("%w: %w", ErrFormat, err)
	}
	return nil
}

// EncodeSpec gives equal specs equal bytes.
func EncodeSpec(spec *container.Spec) ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.Marshal(apipb.SpecTo(spec))
}

// DecodeSpec undoes [EncodeSpec].
func DecodeSpec(data []byte) (*container.Spec, error) {
	var m v1.Spec
	err := m.UnmarshalVT(data)
	return apipb.SpecFrom(&m), cmp.Or(err, CheckKnown(&m))
}

func digestOf(encodedSpec []byte) []byte {
	sum := sha256.Sum256(encodedSpec)
	return sum[:16]
}

func endTo(end container.End) *v1.End {
	if end == (container.End{}) {
		return nil
	}
	return apipb.EndTo(end)
}

func encodeRow(t *Task) ([]byte, error) {
	row := &pb.Row{
		Id: uint64(t.ID), Job: uint64(t.Job.ID), Owner: t.Job.Owner, State: pb.TaskState(Queued), Cancelling: t.Cancelling,
		Kills: t.Kills, LastContainer: string(t.Last), End: endTo(t.End),
		Submitted: int64(t.Job.Submitted), Started: int64(t.Started), Finished: int64(t.Finished),
		CpuMillis: int64(t.Shape.Request.CPU), MemoryBytes: int64(t.Shape.Request.Memory), Priority: t.Shape.Priority, Kind: t.Shape.Kind,
		SpecBytes: t.SpecSize, Keyed: t.Keyed, Listed: t.Job.Listed, Retries: t.Retries, Counted: string(t.counted),
		Team: t.Job.Team, Named: t.KeepsOutput, Collecting: t.collecting, CountedBefore: t.countedBefore,
		NextBackoffMicros: t.nextBackoff.Microseconds(), Dropped: uint32(t.dropped), Signalled: uint32(t.signalled),
		CheckpointSaver: string(t.checkpoint.saver), Checkpointed: t.checkpoint.used,
		RetryAt: int64(t.retryAt), Requests: t.requests, Revived: t.Revived, Dismissed: t.dismissed, Undecided: t.undecided,
		DeadlineSeconds: uint32(t.Deadline),
	}
	if t.State.Final() {
		row.State = pb.TaskState(t.State)
	}
	if t.State.Final() || t.collecting || t.undecided {
		row.Node = t.Node
	}
	return row.MarshalVT()
}

// DecodeRow reads one of the rows of [EncodeChange].
func DecodeRow(data []byte) (Task, error) {
	var m pb.Row
	err := m.UnmarshalVT(data)
	request := grant.Resources{CPU: grant.MilliCPU(m.GetCpuMillis()), Memory: grant.Bytes(m.GetMemoryBytes())}
	return Task{
		ID: TaskID(m.GetId()), Job: Job{TaskID(m.GetJob()), m.GetOwner(), Time(m.GetSubmitted()), m.GetTeam(), m.GetListed()},
		Shape: placement.Shape{Request: request, Priority: m.GetPriority(), Kind: m.GetKind()},
		State: State(m.GetState()), Cancelling: m.GetCancelling(), Finished: Time(m.GetFinished()),
		Attempts: Attempts{
			Kills: m.GetKills(), Node: m.GetNode(), Last: container.ID(m.GetLastContainer()), Started: Time(m.GetStarted()),
			End: apipb.EndFrom(m.GetEnd()), Retries: m.GetRetries(), counted: container.ID(m.GetCounted()), countedBefore: m.GetCountedBefore(),
			checkpoint: checkpointState{container.ID(m.GetCheckpointSaver()), m.GetCheckpointed()}, undecided: m.GetUndecided(),
			strikes: strikes{
				time.Duration(m.GetNextBackoffMicros()) * time.Microsecond, Time(m.GetRetryAt()),
				uint8(min(m.GetDropped(), maxDropped)), uint8(min(m.GetSignalled(), maxSignalled)),
			},
		},
		SpecSize: m.GetSpecBytes(), Keyed: m.GetKeyed(), KeepsOutput: m.GetNamed(), collecting: m.GetCollecting(),
		Revived: m.GetRevived(), requests: m.GetRequests(), dismissed: m.GetDismissed(), Deadline: Seconds(m.GetDeadlineSeconds()),
	}, cmp.Or(err, CheckKnown(&m))
}

func progressTo(mark Mark, age time.Duration) *pb.Progress {
	return &pb.Progress{
		NextTask: uint64(mark.Next), Submitted: mark.Submitted, ReadCursor: apipb.CursorToken(mark.Read), AgeMicros: age.Microseconds(),
		GapMicros: mark.gap.Microseconds(), Vouched: mark.vouched, Session: mark.lastSession,
	}
}

// DecodeMark reads the progress of [EncodeChange].
func DecodeMark(m *pb.Progress) (Mark, error) {
	read, err := apipb.ParseCursor("read_cursor", m.GetReadCursor())
	return Mark{Next: TaskID(m.GetNextTask()), Submitted: m.GetSubmitted(), Read: read, restores: restores{
		gap: time.Duration(m.GetGapMicros()) * time.Microsecond, vouched: m.GetVouched(), lastSession: m.GetSession(),
	}}, err
}

// EncodeChange encodes everything but the specs and the pieces of output. age is the queue's.
func EncodeChange(changes Changes, age time.Duration) (*pb.Change, error) {
	change := &pb.Change{Progress: progressTo(changes.Mark, age), Rows: make([][]byte, len(changes.Tasks))}
	change.Jobs, change.Usage, change.Teams, change.RecentUse = changes.Jobs, changes.Usage, changes.Teams, changes.RecentUse
	change.Secrets = changes.Secrets
	change.Outputs, change.DeletedCheckpoints = changes.Outputs, changes.DeletedCheckpoints
	change.Attempts, change.PeriodUsage = apipb.Each(changes.Attempts, Attempt.row), changes.PeriodUsage
	for i := range changes.Tasks {
		var err error
		if change.Rows[i], err = encodeRow(&changes.Tasks[i]); err != nil {
			return nil, err
		}
	}
	for _, a := range changes.Added {
		if a.Key != "" {
			change.Keys = append(change.Keys, &pb.KeyRow{Id: uint64(a.ID), Scope: a.Scope, Key: a.Key, Digest: a.Digest})
		}
	}
	return change, nil
}
