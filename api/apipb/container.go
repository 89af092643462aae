package apipb

import (
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// SpecTo builds the message for s. The two share their lists and maps.
func SpecTo(s *container.Spec) *pb.Spec {
	m := &pb.Spec{
		Image: s.Image, Command: s.Command, Args: s.Args, Env: s.WholeEnv(), Dir: s.Dir, User: s.User, Mounts: Each(s.Mounts, mountTo),
		Priority: s.Priority, Notice: durationTo(s.Notice), Deadline: durationTo(s.Deadline), Labels: s.Labels, Team: s.Team,
		Stdin: s.Stdin, SplitStderr: s.SplitStderr, Outputs: s.Outputs, Checkpoint: s.Checkpoint, CheckpointKey: s.CheckpointKey,
		NodeSelector: s.NodeSelector, SpreadZones: s.SpreadZones, Ports: s.Ports,
		StreamStdin: s.StreamStdin, CheckpointAfter: string(s.CheckpointAfter), PodUid: s.PodUID, HugePages: s.HugePages,
		Patience: durationTo(s.Patience),

		Files: Each(s.Files, FileTo), Secrets: Each(s.Secrets, secretRefTo), PackOutputs: s.PackOutputs,
	}
	if !s.Request.IsZero() {
		m.Request = ResourcesTo(s.Request)
	}
	if s.Login != nil {
		m.Login = &pb.Login{User: s.Login.User, Password: s.Login.Password}
	}
	return m
}

// SpecFrom reads m, which may be nil, without checking it: see [CheckSpec]. The two share their lists and maps.
func SpecFrom(m *pb.Spec) *container.Spec {
	s := &container.Spec{
		Image: m.GetImage(), Command: m.GetCommand(), Args: m.GetArgs(), Env: m.GetEnv(), Dir: m.GetDir(), User: m.GetUser(),
		Mounts:  Each(m.GetMounts(), mountFrom),
		Request: ResourcesFrom(m.GetRequest()), Priority: m.GetPriority(), Labels: m.GetLabels(),
		Notice: m.GetNotice().AsDuration(), Deadline: m.GetDeadline().AsDuration(), Patience: m.GetPatience().AsDuration(),
		Stdin: m.GetStdin(), SplitStderr: m.GetSplitStderr(), Outputs: m.GetOutputs(),
		Checkpoint: m.GetCheckpoint(), CheckpointKey: m.GetCheckpointKey(), Team: m.GetTeam(), HugePages: m.GetHugePages(),
		NodeSelector: m.GetNodeSelector(), SpreadZones: m.GetSpreadZones(), Ports: m.GetPorts(),
		StreamStdin: m.GetStreamStdin(), CheckpointAfter: container.ID(m.GetCheckpointAfter()), PodUID: m.GetPodUid(),

		Files: Each(m.GetFiles(), fileFrom), Secrets: Each(m.GetSecrets(), secretRefFrom), PackOutputs: m.GetPackOutputs(),
	}
	if l := m.GetLogin(); l != nil {
		s.Login = &container.Login{User: l.GetUser(), Password: l.GetPassword()}
	}
	return s
}

func durationTo(d time.Duration) *durationpb.Duration {
	if d == 0 {
		return nil
	}
	return durationpb.New(d)
}

// EndTo builds the message for e.
func EndTo(e container.End) *pb.End {
	// A detail may have been cut in the middle of a character, and Protobuf won't send bad UTF-8.
	detail := strings.ToValidUTF8(e.Detail, "?")
	m := &pb.End{
		Reason: pb.Reason(e.Reason), Cause: pb.Cause(e.Cause), ExitCode: e.ExitCode, Detail: detail, Disrupted: e.Reason.Disrupted(),
		OutputOnNode: e.OutputOnNode, LeftMessage: e.LeftMessage, SavesCheckpoint: e.SavesCheckpoint, SmallPagesBytes: int64(e.SmallPages),
	}
	if u := e.Usage; u != (container.Usage{}) {
		m.Usage = &pb.ContainerUsage{
			StartedUnixMs: int64(u.Started), EndedUnixMs: int64(u.Ended), CpuNanos: int64(u.CPU), MemoryByteSeconds: int64(u.Memory),
			PeakMemoryBytes: int64(u.PeakMemory), SqueezedMs: u.Squeezed.Milliseconds(),
		}
	}
	return m
}

// EndFrom reads m, which may be nil.
func EndFrom(m *pb.End) container.End {
	u := m.GetUsage()
	return container.End{
		Reason: enum[container.Reason](m.GetReason()), Cause: enum[container.Cause](m.GetCause()), ExitCode: m.GetExitCode(), Detail: m.GetDetail(),
		OutputOnNode: m.GetOutputOnNode(), LeftMessage: m.GetLeftMessage(), SavesCheckpoint: m.GetSavesCheckpoint(),
		SmallPages: grant.Bytes(m.GetSmallPagesBytes()),
		Usage: container.Usage{
			Started: container.UnixMilli(u.GetStartedUnixMs()), Ended: container.UnixMilli(u.GetEndedUnixMs()),
			CPU: time.Duration(u.GetCpuNanos()), Memory: container.ByteSeconds(u.GetMemoryByteSeconds()),
			PeakMemory: grant.Bytes(u.GetPeakMemoryBytes()), Squeezed: time.Duration(u.GetSqueezedMs()) * time.Millisecond,
		},
	}.Typed()
}

// RecordTo builds the message for r.
func RecordTo(r container.Record) *pb.Container {
	m := &pb.Container{
		Id: string(r.ID), Pool: r.Pool, Node: r.Node, Request: ResourcesTo(r.Request),
		State: pb.State(r.State), Stopping: r.Stopping, StopReason: pb.StopReason(r.StopReason),
		Refusal: pb.Refusal(r.Refusal), Disallowed: pb.Disallowed(r.Disallowed),
	}
	if r.State == container.Ended {
		m.End = EndTo(r.End)
	}
	if r.EndedAt != 0 {
		m.EndedAt = timestamppb.New(time.Unix(r.EndedAt, 0))
	}
	return m
}

// RecordFrom reads m.
func RecordFrom(m *pb.Container) container.Record {
	return container.Record{
		ID: container.ID(m.GetId()), Pool: m.GetPool(), Node: m.GetNode(), Request: ResourcesFrom(m.GetRequest()),
		State: enum[container.State](m.GetState()), Stopping: m.GetStopping(), StopReason: enum[container.StopReason](m.GetStopReason()), End: EndFrom(m.GetEnd()),
		Refusal: enum[container.Refusal](m.GetRefusal()), Disallowed: enum[container.Disallowed](m.GetDisallowed()), EndedAt: m.GetEndedAt().GetSeconds(),
	}
}

// RecordsTo builds the messages for records.
func RecordsTo(records []container.Record) []*pb.Container { return Each(records, RecordTo) }

// RecordsFrom reads m.
func RecordsFrom(m []*pb.Container) []container.Record { return Each(m, RecordFrom) }

// EndsTo builds the message for e.
func EndsTo(e api.Ends) *pb.ReadEndsResponse {
	return &pb.ReadEndsResponse{Containers: RecordsTo(e.Records), Cursor: CursorToken(e.Cursor)}
}

// EndsFrom reads m.
func EndsFrom(m *pb.ReadEndsResponse) (api.Ends, error) {
	cursor, err := ParseCursor("cursor", m.GetCursor())
	return api.Ends{Records: RecordsFrom(m.GetContainers()), Cursor: cursor}, err
}

// enum narrows a number from the wire. One that doesn't fit stays unknown, and never wraps around to a known one.
func enum[To ~uint8, From ~int32](n From) To {
	if n < 0 || n > math.MaxUint8 {
		return math.MaxUint8
	}
	return To(n)
}
