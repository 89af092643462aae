package scheduler

import (
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// maxEntry bounds an entry that is written, before compression. It is many times a full change (pace.go). Reading has no
// such bound, since an entry is read only once it is committed, and release 0.2.0 could commit several GiB in one.
const maxEntry = grant.GiB

// These fail only on bad options.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2),
		zstd.WithWindowSize(1<<20))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// scratch holds buffers for entries before compression, which would be a third of a busy scheduler's garbage.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

func pack(m proto.Message) (_ []byte, err error) {
	if size := grant.Bytes(proto.Size(m)); size > maxEntry {
		return nil, fmt.Errorf("an entry of %v is past the limit of %v", size, maxEntry)
	}
	plain := scratch.Get().(*[]byte)
	defer scratch.Put(plain)
	*plain, err = proto.MarshalOptions{}.MarshalAppend((*plain)[:0], m)
	return compressor.EncodeAll(*plain, make([]byte, 0, len(*plain)/8)), err
}

func unpack(data []byte, m proto.Message) (err error) {
	plain := scratch.Get().(*[]byte)
	defer scratch.Put(plain)
	if *plain, err = decompressor.DecodeAll(data, (*plain)[:0]); err != nil {
		return err
	}
	return proto.Unmarshal(*plain, m)
}

// encodeSpec gives equal specs equal bytes.
func encodeSpec(spec *container.Spec) ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.Marshal(apipb.SpecTo(spec))
}

func decodeSpec(data []byte) (*container.Spec, error) {
	var m v1.Spec
	err := proto.Unmarshal(data, &m)
	return apipb.SpecFrom(&m), err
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
		SpecBytes: t.specSize, Keyed: t.keyed, Listed: t.Job.Listed, Retries: t.Retries, Counted: string(t.counted),
		Team: t.Job.Team, Named: t.named, Collecting: t.collecting, CountedBefore: t.countedBefore,
		NextBackoffMicros: t.nextBackoff.Microseconds(), Dropped: uint32(t.dropped), Signalled: uint32(t.signalled),
		CheckpointSaver: string(t.checkpoint.saver), Checkpointed: t.checkpoint.used,
	}
	if t.State.Final() {
		row.State = pb.TaskState(t.State)
	}
	if t.State.Final() || t.collecting {
		row.Node = t.Node
	}
	return proto.Marshal(row)
}

func decodeRow(data []byte) (Task, error) {
	var m pb.Row
	err := proto.Unmarshal(data, &m)
	request := grant.Resources{CPU: grant.MilliCPU(m.GetCpuMillis()), Memory: grant.Bytes(m.GetMemoryBytes())}
	return Task{
		ID: TaskID(m.GetId()), Job: Job{TaskID(m.GetJob()), m.GetOwner(), Time(m.GetSubmitted()), m.GetTeam(), m.GetListed()},
		Shape: placement.Shape{Request: request, Priority: m.GetPriority(), Kind: m.GetKind()},
		State: State(m.GetState()), Cancelling: m.GetCancelling(), Finished: Time(m.GetFinished()),
		Attempts: Attempts{
			Kills: m.GetKills(), Node: m.GetNode(), Last: container.ID(m.GetLastContainer()), Started: Time(m.GetStarted()),
			End: apipb.EndFrom(m.GetEnd()), Retries: m.GetRetries(), counted: container.ID(m.GetCounted()), countedBefore: m.GetCountedBefore(),
			checkpoint: checkpointState{container.ID(m.GetCheckpointSaver()), m.GetCheckpointed()},
			strikes: strikes{
				time.Duration(m.GetNextBackoffMicros()) * time.Microsecond,
				uint8(min(m.GetDropped(), maxDropped)), uint8(min(m.GetSignalled(), maxSignalled)),
			},
		},
		specSize: m.GetSpecBytes(), keyed: m.GetKeyed(), named: m.GetNamed(), collecting: m.GetCollecting(),
	}, err
}

func progressTo(mark Mark, age time.Duration) *pb.Progress {
	return &pb.Progress{
		NextTask: uint64(mark.Next), Submitted: mark.Submitted, ReadCursor: apipb.CursorToken(mark.Read), AgeMicros: age.Microseconds(),
		GapMicros: mark.gap.Microseconds(), Vouched: mark.vouched, Session: mark.lastSession,
	}
}

func markFrom(m *pb.Progress) (Mark, error) {
	read, err := apipb.ParseCursor("read_cursor", m.GetReadCursor())
	return Mark{Next: TaskID(m.GetNextTask()), Submitted: m.GetSubmitted(), Read: read, restores: restores{
		gap: time.Duration(m.GetGapMicros()) * time.Microsecond, vouched: m.GetVouched(), lastSession: m.GetSession(),
	}}, err
}

func timeTo(t Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMicro(int64(t)))
}

// TimeOf returns zero for nil.
func TimeOf(m *timestamppb.Timestamp) Time { return Time(m.AsTime().UnixMicro()) }

// Message returns the task as the API shows it.
func (t *Task) Message() *pb.Task {
	return &pb.Task{
		Id: uint64(t.ID), Key: t.Key, State: pb.TaskState(t.State), Cancelling: t.Cancelling, Kills: t.Kills,
		Container: string(t.Container), Node: t.Node, LastContainer: string(t.Last), End: endTo(t.End),
		Owner: t.Job.Owner, Job: uint64(t.Job.ID), Team: t.Job.Team, Retries: t.Retries,
		SubmittedAt: timeTo(t.Job.Submitted), StartedAt: timeTo(t.Started), FinishedAt: timeTo(t.Finished),
	}
}

// TaskFrom undoes [Task.Message].
func TaskFrom(m *pb.Task) Task {
	return Task{
		ID: TaskID(m.GetId()), Job: Job{ID: TaskID(m.GetJob()), Owner: m.GetOwner(), Team: m.GetTeam(), Submitted: TimeOf(m.GetSubmittedAt())},
		Key: m.GetKey(), State: State(m.GetState()), Cancelling: m.GetCancelling(), Finished: TimeOf(m.GetFinishedAt()),
		Attempts: Attempts{
			Kills: m.GetKills(), Retries: m.GetRetries(), Container: container.ID(m.GetContainer()), Node: m.GetNode(),
			Last: container.ID(m.GetLastContainer()), Started: TimeOf(m.GetStartedAt()), End: apipb.EndFrom(m.GetEnd()),
		},
	}
}
