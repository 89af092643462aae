package server

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestAnUpdateIsItsOwnersOrAnOperatorsAndOutlastsARestart(t *testing.T) {
	ca, ctx, dir := pkitest.New(t), t.Context(), t.TempDir()
	s := alone(t, ca, dir, false)
	id := must(remoteAs(ca.Credentials(pki.Submitter, "owner"), s.address).Best().SubmitJob(ctx, queuetest.ArrayOf(1))).GetJob().GetId()
	update := func(role pki.Role, name string, m *pb.UpdateJobRequest) error {
		m.Id = id
		_, err := remoteAs(ca.Credentials(role, name), s.address).Best().UpdateJob(ctx, m)
		return err
	}
	must(0, update(pki.Operator, "op", &pb.UpdateJobRequest{Priority: new(int32(5))}))
	must(0, update(pki.Submitter, "owner", &pb.UpdateJobRequest{Deadline: durationpb.New(time.Minute)}))
	for what, c := range map[string][2]connect.Code{
		"another's job": {connect.CodeOf(update(pki.Submitter, "other", &pb.UpdateJobRequest{Priority: new(int32(-1))})), connect.CodeNotFound},
		"by a viewer":   {connect.CodeOf(update(pki.Viewer, "v", &pb.UpdateJobRequest{Priority: new(int32(-1))})), connect.CodePermissionDenied},
		"too high":      {connect.CodeOf(update(pki.Submitter, "owner", &pb.UpdateJobRequest{Priority: new(int32(6))})), connect.CodePermissionDenied},
		"no change":     {connect.CodeOf(update(pki.Submitter, "owner", new(pb.UpdateJobRequest))), connect.CodeInvalidArgument},
	} {
		if c[0] != c[1] {
			t.Errorf("%s: %v, want %v", what, c[0], c[1])
		}
	}
	s.stop()
	s = alone(t, ca, dir, false)
	if spec := must(s.DescribeTask(ctx, anyone, queue.TaskID(id))).GetSpec().GetFields(); spec.GetPriority() != 5 || spec.GetDeadline().AsDuration() != time.Minute {
		t.Error(spec)
	}
}

func TestAQueueOfTheOlderFormatGetsNoDeadlineAndNoUpdate(t *testing.T) {
	older := new(replica)
	older.head.Store(&pb.Head{Format: store.Format3})
	tasks := []queue.Task{{Deadline: 60}}
	older.leaveOutDeadlines(tasks)
	row := new(pb.Row)
	must(0, proto.Unmarshal(must(queue.EncodeChange(queue.Changes{Tasks: tasks}, 0)).GetRows()[0], row))
	if err := older.checkUpdatable(); row.GetDeadlineSeconds() != 0 || !errors.Is(err, queue.ErrNoUpdate) {
		t.Errorf("%v, and an update gets %v", row, err)
	}
}
