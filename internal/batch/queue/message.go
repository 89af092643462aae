package queue

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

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

// Outcome describes a task for people, in one line that is safe for a terminal.
func (t *Task) Outcome() string {
	switch {
	case t.Cancelling:
		return "is being cancelled"
	case !t.State.Final():
		return "is " + t.State.String()
	case t.State == Cancelled:
		return "was cancelled"
	case t.End.Reason == container.Exited:
		return fmt.Sprintf("exited with code %d", t.End.ExitCode)
	}
	return fmt.Sprintf("failed (%s): %q", t.End.Reason, t.End.Detail)
}
