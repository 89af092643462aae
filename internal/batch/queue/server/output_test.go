package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/collect"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// nodeOutput serves one container's output in pieces of an odd size, until it is gone.
type nodeOutput struct {
	subletv1connect.SchedulerServiceClient
	outputs map[container.Output][]byte
	gone    atomic.Bool
	cut     bool // No read ends well.
}

const droppedBytes = 1000 // Of standard error.

func (n *nodeOutput) ReadLogs(_ context.Context, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	data, written := n.outputs[container.Output{Stderr: r.GetStderr(), File: r.GetFile()}]
	if n.gone.Load() {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("the node no longer has it"))
	} else if !written {
		return nil, connect.NewError(connect.CodeNotFound, errors.New(container.NotWritten))
	}
	from := max(r.GetOffset(), int64(droppedBytes*oneIf(r.GetStderr())))
	to := min(from+50_001, int64(len(data)))
	if n.cut && from == to {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("the node has lost the rest"))
	}
	return &v1.ReadLogsResponse{Data: data[from:to], Offset: from, NextOffset: to, Done: to == int64(len(data)) && !n.cut}, nil
}

func (n *nodeOutput) serve(s *Scheduler) {
	s.outputs = func() *client.Brokers { return &client.Brokers{Clients: []subletv1connect.SchedulerServiceClient{n}} }
}

// exit has a task exit with 0 on a node with no store.
func (s lone) exit(id queue.TaskID) { s.end(id, container.Exited) }

func (s lone) end(id queue.TaskID, reason container.Reason) {
	name := container.ID(queue.AppendContainerID(nil, s.replica.head.Load().GetQueue(), id, "1", 1))
	s.withCore(func(now mono.Time, c *queue.Core) {
		c.Ended(now, &container.Record{ID: name, State: container.Ended, End: container.End{Reason: reason, OutputOnNode: true}})
	})
	s.term.Load().collector.Wake()
}

func TestOneTeamsOutputLeavesRoomForTheOthers(t *testing.T) {
	const each, room = 1000, 20
	node := &nodeOutput{outputs: map[container.Output][]byte{{}: make([]byte, each)}}
	var kept atomic.Int64
	ca, dir := pkitest.New(t), t.TempDir()
	spec := queuetest.JobSpec()(0)
	spec.Outputs = []string{"absent"}
	for _, c := range []struct {
		team string
		fit  int
	}{{"greedy", 10}, {"greedy", 0}, {"second", 5}, {"third", 3}} {
		s := alone(t, ca, dir, false, node.serve, func(s *Scheduler) { // A restart forgets nothing.
			s.diskSpace = func(string) (free, size grant.Bytes, _ error) {
				return collect.DiskReserve + grant.Bytes(room-kept.Load())*each, 100 * collect.DiskReserve, nil
			}
		})
		for fit := 0; ; fit++ {
			id := must(s.Submit(t.Context(), pki.Identity{Role: pki.Submitter, Name: c.team}, []queue.Submission{{Spec: spec}}))[0]
			s.exit(id)
			if task := must(s.Wait(t.Context(), anyone, id, time.Minute)); task.State != queue.Succeeded || fit > room {
				if fit != c.fit || task.End.Reason != container.BadOutput {
					t.Errorf("%d tasks of team %s succeeded, and then one ended as %+v; want %d", fit, c.team, task.End, c.fit)
				}
				break
			}
			kept.Add(1)
		}
		s.stop()
	}
}

func TestTheQueueGivesBackOutputThatItsNodeHasLost(t *testing.T) {
	large := make([]byte, 1<<20+17)
	for i := range large {
		large[i] = byte(i % 251)
	}
	node := &nodeOutput{outputs: map[container.Output][]byte{
		{}: []byte("out\n"), {Stderr: true}: large[:store.PieceSize+droppedBytes], {File: "large"}: large, {File: "empty"}: {},
	}}
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false, node.serve)
	spec := queuetest.JobSpec()(0)
	spec.SplitStderr, spec.Outputs = true, []string{"absent", "large", "empty"}
	exit := func() queue.TaskID {
		id := s.add("", spec)
		s.exit(id)
		return id
	}
	id := exit()
	if task := must(s.Wait(t.Context(), anyone, id, time.Minute)); task.State != queue.Succeeded {
		t.Fatalf("%+v", task)
	}
	node.gone.Store(true)
	unlucky := exit()
	for task := (queue.Task{}); task.State != queue.Queued; {
		if task = must(s.Wait(t.Context(), anyone, unlucky, time.Millisecond)); task.State.Final() {
			t.Fatalf("with no output, it is %+v", task)
		}
	}
	s.stop()

	const sample = "testdata/0.2.0-output"
	if *writeSample {
		must(0, errors.Join(os.RemoveAll(sample), os.CopyFS(sample, os.DirFS(dir))))
	}
	for _, dir := range []string{dir, copyOf(t, sample)} {
		wantOutput(t, ca, alone(t, ca, dir, false), node.outputs)
	}
}

func TestADetachedTasksLogOutlivesItsNode(t *testing.T) {
	if err := logOutlivesItsNode(t, (*queueclient.Remote).Detach); err != nil {
		t.Error(err)
	}
}

func TestABareSubmissionsLogOutlivesItsNode(t *testing.T) {
	err := logOutlivesItsNode(t, func(r *queueclient.Remote, ctx context.Context, spec *container.Spec) (queue.TaskID, error) {
		return queue.TaskID(must(r.Best().Submit(ctx, &pb.SubmitRequest{Tasks: []*pb.Submission{{Spec: apipb.SpecTo(spec)}}})).GetIds()[0]), nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestALogThatIsDiscardedIsNotCopied(t *testing.T) {
	if err := logOutlivesItsNode(t, (*queueclient.Remote).Submit); !strings.HasPrefix(fmt.Sprint(err), `it is succeeded, and its log is ""`) {
		t.Error(err)
	}
}

func TestAJobsOutputsAreCopiedByEachTasksIndex(t *testing.T) {
	node := &nodeOutput{outputs: map[container.Output][]byte{{}: {}, {File: "part-0.csv"}: []byte("1\n")}}
	ca, request := pkitest.New(t), queuetest.ArrayOf(1)
	s := alone(t, ca, t.TempDir(), false, node.serve)
	request.Spec.Outputs = []string{"part-{index}.csv"}
	id := queue.TaskID(must(s.SubmitJob(t.Context(), anyone, request)).GetId())
	s.exit(id)
	must(s.Wait(t.Context(), anyone, id, time.Minute))
	node.gone.Store(true)
	wantOutput(t, ca, s, node.outputs)
}

// logOutlivesItsNode reads a task's log once it has exited and its node has gone, with no store.
func logOutlivesItsNode(t *testing.T, submit func(*queueclient.Remote, context.Context, *container.Spec) (queue.TaskID, error)) error {
	node, ca := &nodeOutput{outputs: map[container.Output][]byte{{}: []byte("the answer\n")}}, pkitest.New(t)
	s, operator := alone(t, ca, t.TempDir(), false, node.serve), ca.Credentials(pki.Operator, "op")
	id := must(submit(remoteAs(operator, s.address), t.Context(), queuetest.JobSpec()(0)))
	s.exit(id)
	task := must(s.Wait(t.Context(), anyone, id, time.Minute))
	node.gone.Store(true)
	var got bytes.Buffer
	logs := client.Logs{Brokers: client.NewBrokers([]string{s.address}, operator.ClientTLSFor(pki.Scheduler), nil), ID: task.Last}
	if err := logs.Copy(t.Context(), &got, false); task.State != queue.Succeeded || err != nil || got.String() != "the answer\n" {
		return fmt.Errorf("it is %v, and its log is %q: %w", task.State, &got, err)
	}
	return nil
}

func TestTheQueueKeepsACutLogOnlyOfAFailureAndSaysThatItIsCut(t *testing.T) {
	log := bytes.Repeat([]byte("and so on\n"), 200_000)
	node, ca := &nodeOutput{outputs: map[container.Output][]byte{{}: log}, cut: true}, pkitest.New(t)
	s, operator := alone(t, ca, t.TempDir(), false, node.serve), ca.Credentials(pki.Operator, "op")
	detach := func() queue.TaskID {
		return must(remoteAs(operator, s.address).Detach(t.Context(), queuetest.JobSpec()(0)))
	}
	exited := detach()
	s.exit(exited)
	for task := (queue.Task{}); task.Kills == 0; {
		if task = must(s.Wait(t.Context(), anyone, exited, time.Millisecond)); task.State.Final() {
			t.Fatalf("with cut output, it is %+v", task)
		}
	}
	id := detach()
	s.end(id, container.BadOutput)
	task := must(s.Wait(t.Context(), anyone, id, time.Minute))
	node.gone.Store(true)
	var got bytes.Buffer
	logs := client.Logs{Brokers: client.NewBrokers([]string{s.address}, operator.ClientTLSFor(pki.Scheduler), nil), ID: task.Last}
	if err := logs.Copy(t.Context(), &got, true); task.State != queue.Failed || connect.CodeOf(err) != connect.CodeNotFound || !bytes.Equal(got.Bytes(), log) {
		t.Errorf("it is %v, and its log has %d bytes of %d: %v", task.State, got.Len(), len(log), err)
	}
}

// wantOutput checks that of a queue's first task.
func wantOutput(t *testing.T, ca pkitest.CA, s lone, outputs map[container.Output][]byte) {
	t.Helper()
	tasks, _, err := s.List(t.Context(), anyone, 0, 1, store.Filter{})
	name := must(tasks, err)[0].Last
	from := client.NewBrokers([]string{s.address}, ca.Credentials(pki.Operator, "op").ClientTLSFor(pki.Scheduler), nil)
	for output, want := range outputs {
		var got bytes.Buffer
		logs := client.Logs{Brokers: from, ID: name, Output: output}
		if err := logs.Copy(t.Context(), &got, true); err != nil || logs.Dropped != int64(droppedBytes*oneIf(output.Stderr)) || !bytes.Equal(got.Bytes(), want[logs.Dropped:]) {
			t.Errorf("%v: %d bytes of %d, %d dropped, %v", output, got.Len(), len(want), logs.Dropped, err)
		}
	}
	absent := client.Logs{Brokers: from, ID: name, Output: container.Output{File: "absent"}}
	if err := absent.Copy(t.Context(), new(bytes.Buffer), true); !strings.Contains(fmt.Sprint(err), container.NotWritten) {
		t.Errorf("a file that was not written: %v", err)
	}
}

// finishWith submits a job of one task, which exits with 0. It returns what reads that one's output through the API.
func finishWith(t *testing.T, ca pkitest.CA, s lone, m *pb.SubmitJobRequest) func(*v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	id := queue.TaskID(must(s.SubmitJob(t.Context(), anyone, m)).GetId())
	s.exit(id)
	task := must(s.Wait(t.Context(), anyone, id, time.Minute))
	return func(r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
		r.Id = string(task.Last)
		return client.Call(t.Context(), &remoteAs(ca.Credentials(pki.Operator, "admin"), s.address).Logs, subletv1connect.SchedulerServiceClient.ReadLogs, r)
	}
}

func TestAnIndexInAnOutputOfAJobOfTheThirdReleaseIsPlainText(t *testing.T) {
	const name = "part-{index}.csv"
	node := &nodeOutput{outputs: map[container.Output][]byte{{}: {}, {File: name}: []byte("rows")}}
	ca, request := pkitest.New(t), queuetest.ArrayOf(1)
	s := alone(t, ca, t.TempDir(), false, node.serve, func(s *Scheduler) { s.options.CountFromOne = true })
	s.withCore(func(_ mono.Time, c *queue.Core) { c.SkipTo(queue.TaskID((365 * 24 * time.Hour).Microseconds())) })
	request.Spec.Outputs = []string{name}
	read := finishWith(t, ca, s, request)
	for _, file := range []string{name, "part-0.csv"} {
		if reply, err := read(&v1.ReadLogsRequest{File: file}); string(reply.GetData()) != "rows" {
			t.Errorf("%s: %v, %v", file, reply, err)
		}
	}
}

func TestACommandOfTheThirdReleaseGetsNoOutputOfARange(t *testing.T) {
	node := &nodeOutput{outputs: map[container.Output][]byte{{}: []byte("shard 5")}}
	ca, request := pkitest.New(t), queuetest.ArrayOf(1)
	request.FirstIndex = 5
	read := finishWith(t, ca, alone(t, ca, t.TempDir(), false, node.serve), request)
	_, old := read(new(v1.ReadLogsRequest))
	if reply, err := read(&v1.ReadLogsRequest{Limit: 100}); connect.CodeOf(old) != connect.CodeFailedPrecondition || string(reply.GetData()) != "shard 5" {
		t.Errorf("the older one gets %v, and a newer one %v, %v", old, reply, err)
	}
}
