package scheduler

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

func TestATaskNamesItsLastSaverAndStaysOffOlderNodesAfterIt(t *testing.T) {
	for _, first := range []container.End{{Reason: container.Drained, SavesCheckpoint: true}, {Reason: container.NodeLost}} {
		w, spec := newWorld(t, 0), jobSpec()(0)
		spec.Checkpoint, spec.CheckpointAfter = "/saved", "the-submitters"
		w.settle()
		id := w.submit(spec)
		attempt := func(after container.ID, end container.End) container.ID {
			t.Helper()
			w.settleFor(10 * time.Minute)
			if len(w.running()) != 1 || w.lastSpec.CheckpointAfter != after {
				t.Fatalf("%v: %v run, after %q and not %q", first.Reason, w.running(), w.lastSpec.CheckpointAfter, after)
			}
			ran := w.running()[0]
			w.end(ran, end.Reason, 0)
			w.ends[len(w.ends)-1].End = end
			return ran
		}
		w.lend("n", 2, 1, true)
		attempt("", container.End{Reason: container.NodeLost}) // On an older node, whose save needs no naming.
		w.settleFor(10 * time.Minute)
		w.lend("n", 3, 1, false)
		saver := attempt("", first)
		attempt(saver, container.End{Reason: container.Drained}) // It was killed before its restore.
		w.lend("n", 4, 0, false)
		w.crash()
		w.settle()
		w.lend("old", 5, 1, true)
		w.settleFor(10 * time.Minute)
		w.want(id, Queued, 3)
		w.lend("old", 6, 1, false)
		attempt(saver, container.End{Reason: container.Exited})
	}
}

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

func TestTheCheckpointOfEachFinalTaskIsDeletedHoweverLongThatTakes(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	d := deleter{asked: make(chan []string, 1), answers: make(chan func([]string) ([]string, error))}
	start := func() lone {
		return alone(t, ca, dir, false, func(s *Scheduler) {
			s.outputs = func() *client.Brokers { return &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{d}} }
		})
	}
	s := start()
	ids, queue := make([]TaskID, 4), ""
	for i := range ids {
		ids[i] = s.add("", jobSpec()(0))
	}
	plain, failed, cancelled, waiting := ids[0], ids[1], ids[2], ids[3]
	term := s.term.Load()
	must(0, term.durably(t.Context(), func(now mono.Time) {
		queue = term.core.queue
		for id, reason := range map[TaskID]container.Reason{plain: container.Exited, failed: container.Exited, cancelled: container.Stopped, waiting: container.Drained} {
			end := container.End{Reason: reason, ExitCode: 1, SavesCheckpoint: id != plain}
			term.core.Ended(now, &container.Record{ID: container.ID(appendID(nil, queue, id, "1", 1)), State: container.Ended, End: end})
		}
	}))
	expect := func(err error, pending int, want ...TaskID) {
		t.Helper()
		d.answers <- func(keys []string) ([]string, error) { return keys[:pending], err }
		var keys []string
		for _, id := range want {
			keys = append(keys, checkpointKey(queue, id))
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
