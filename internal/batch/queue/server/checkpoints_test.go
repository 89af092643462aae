package server

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// deleter is a broker that hands each call's keys to the test, and answers as it is told.
type deleter struct {
	subletv1connect.SchedulerServiceClient
	asked   chan []string
	answers chan func(keys []string) ([]string, error)
}

func (d deleter) DeleteCheckpoints(ctx context.Context, r *v1.DeleteCheckpointsRequest) (*v1.DeleteCheckpointsResponse, error) {
	select {
	case answer := <-d.answers:
		pending, err := answer(r.GetKeys())
		d.asked <- r.GetKeys()
		return &v1.DeleteCheckpointsResponse{Pending: pending}, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestAWriteThatFollowsTheDeletionOfItsCheckpointIsDeletedToo(t *testing.T) {
	dir := t.TempDir()
	d := deleter{asked: make(chan []string, 1), answers: make(chan func([]string) ([]string, error), 1)}
	s := alone(t, pkitest.New(t), t.TempDir(), false, func(s *Scheduler) {
		s.options.Store = bucket.Flags{Store: dir}.Open
		s.outputs = func() *client.Brokers { return &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{d}} }
	})
	succeeded, waiting := s.add("", queuetest.JobSpec()(0)), s.add("", queuetest.JobSpec()(0))
	term := s.term.Load()
	name := term.core.Name()
	must(0, term.durably(t.Context(), func(now mono.Time) {
		id := container.ID(queue.AppendContainerID(nil, name, succeeded, "1", 1))
		term.core.Ended(now, &container.Record{ID: id, State: container.Ended, End: container.End{Reason: container.Exited}})
	}))
	late := queue.CheckpointKey(name, succeeded)
	for _, key := range []string{late, queue.CheckpointKey(name, waiting), queue.CheckpointKey(name, waiting+1), queue.CheckpointKey("other", succeeded)} {
		must(0, os.MkdirAll(filepath.Join(dir, "v1/checkpoints", key+".saves"), 0o700))
	}
	d.answers <- func(keys []string) ([]string, error) { return keys, nil }
	if must(0, term.deleteLateWrites()); len(d.asked) == 0 {
		t.Fatal("it asked for nothing")
	}
	if got := <-d.asked; !slices.Equal(got, []string{late}) {
		t.Errorf("it asked for %v, not %s", got, late)
	}
}

func TestTheCheckpointOfEachFinalTaskIsDeletedHoweverLongThatTakes(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	d := deleter{asked: make(chan []string, 1), answers: make(chan func([]string) ([]string, error))}
	start := func() lone {
		return alone(t, ca, dir, false, func(s *Scheduler) {
			s.outputs = func() *client.Brokers { return &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{d}} }
		})
	}
	s := start()
	ids, name := make([]queue.TaskID, 4), ""
	for i := range ids {
		ids[i] = s.add("", queuetest.JobSpec()(0))
	}
	plain, failed, cancelled, waiting := ids[0], ids[1], ids[2], ids[3]
	term := s.term.Load()
	must(0, term.durably(t.Context(), func(now mono.Time) {
		name = term.core.Name()
		for id, reason := range map[queue.TaskID]container.Reason{plain: container.Exited, failed: container.Exited, cancelled: container.Stopped, waiting: container.Drained} {
			end := container.End{Reason: reason, ExitCode: 1, SavesCheckpoint: id != plain}
			term.core.Ended(now, &container.Record{ID: container.ID(queue.AppendContainerID(nil, name, id, "1", 1)), State: container.Ended, End: end})
		}
	}))
	expect := func(err error, pending int, want ...queue.TaskID) {
		t.Helper()
		d.answers <- func(keys []string) ([]string, error) { return keys[:pending], err }
		var keys []string
		for _, id := range want {
			keys = append(keys, queue.CheckpointKey(name, id))
		}
		if got := <-d.asked; !slices.Equal(got, keys) {
			t.Fatalf("it asked for %v, not %v", got, keys)
		}
	}
	expect(connect.NewError(connect.CodeUnimplemented, errors.New("a broker of 0.3.0")), 0, failed, cancelled)
	s.stop()
	start()
	expect(nil, 1, failed, cancelled)
	expect(nil, 0, failed)
}
