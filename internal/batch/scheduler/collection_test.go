package scheduler

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

func (w *world) exitWithNoStore(id container.ID, code int32) {
	w.end(id, container.Exited, code)
	w.ends[len(w.ends)-1].End.OutputOnNode = true
}

func (w *world) nextExit() Exit {
	w.t.Helper()
	e, ok := w.NextExit(w.now)
	if !ok {
		w.t.Fatal("there is no output to read")
	}
	return e
}

func TestATaskSucceedsOnlyOnceTheQueueHasItsOutput(t *testing.T) {
	for seed := range uint64(100) {
		w, random := newWorld(t, 3), rand.New(rand.NewPCG(seed, 0))
		job := w.submitJob(&pb.Job{Tasks: 6})
		w.save()
		lost, kept := map[container.ID]bool{}, map[TaskID]container.ID{}
		for !JobIsFinal(w.storedJob(job)) {
			w.step()
			w.deliver()
			if running := w.running(); len(running) > 0 && random.IntN(3) == 0 {
				w.exitWithNoStore(running[random.IntN(len(running))], 0)
			}
			w.hear()
			switch e, ok := w.NextExit(w.now); {
			case !ok:
			case lost[e.Container] || random.IntN(4) == 0:
				lost[e.Container] = true
				w.OutputLost(w.now, e, errAway)
			case random.IntN(3) == 0:
				w.Unreachable(w.now, e, errAway)
			default:
				kept[e.Task] = e.Container
				w.Collected(w.now, e, []*pb.OutputPart{{}})
			}
			if random.IntN(20) == 0 {
				w.crash()
			}
		}
		for id := job; id < job+6; id++ {
			if task := w.task(id); task.State != Succeeded || task.Last != kept[id] {
				t.Fatalf("seed %d: %+v, and the queue has the output of %q", seed, task, kept[id])
			}
		}
		ran := 0
		for _, r := range w.ends {
			ran += oneIf(r.State == container.Ended)
		}
		if ran != 6+len(lost) {
			t.Fatalf("seed %d: %d containers ran for 6 tasks and %d lost outputs", seed, ran, len(lost))
		}
	}
}

func TestOutputThatStaysOutOfReachOrHasNoRoomIsNoSuccess(t *testing.T) {
	w := newWorld(t, 4)
	job, plain := w.submitJob(&pb.Job{Tasks: 3}), w.Submit(w.now, "", Submission{Spec: jobSpec()(0), DiscardOutput: true})
	w.settle()
	for _, id := range w.running() {
		_, task := TaskOf(id)
		w.exitWithNoStore(id, int32(oneIf(task == job+2)))
	}
	w.hear()
	w.want(plain, Succeeded, 0)
	exits := map[TaskID]Exit{}
	for range 3 {
		e := w.nextExit()
		exits[e.Task] = e
	}
	w.NoRoom(w.now, exits[job+1], ErrFull)
	w.OutputLost(w.now, exits[job+2], errAway)
	w.want(job+1, Failed, 0)
	w.want(job+2, Failed, 0)

	began := w.now
	for w.Unreachable(w.now, exits[job], errAway); w.task(job).Kills == 0; w.hear() {
		if e, ok := w.NextExit(w.now); ok {
			w.Unreachable(w.now, e, errAway)
		}
		w.step()
	}
	if waited := w.now.Sub(began); waited < collectPatience || waited > collectPatience+2*collectRetry {
		t.Errorf("it waited %v for the node", waited)
	}
	w.settle()
	w.want(job, Running, 1)
}

func TestATaskWhoseOutputIsAlwaysDroppedFailsInTheEnd(t *testing.T) {
	w := newWorld(t, 1)
	job := w.submitJob(&pb.Job{Tasks: 1})
	for range maxDropped {
		w.settle()
		w.exitWithNoStore(w.running()[0], 0)
		w.hear()
		w.Dropped(w.now, w.nextExit(), errAway)
	}
	w.want(job, Failed, maxDropped-1)
}

func TestPlacementWaitsWhileOutputPilesUp(t *testing.T) {
	w := newWorld(t, 1)
	w.submitJob(&pb.Job{Tasks: 3})
	w.settle()
	w.exitWithNoStore(w.running()[0], 0)
	for began := w.now; w.now.Sub(began) <= collectLag; {
		w.settle()
	}
	w.exitWithNoStore(w.running()[0], 0)
	if w.settle(); len(w.running()) != 0 {
		t.Fatal("another task started")
	}
	w.nextExit()
	w.nextExit()
	if w.settle(); len(w.running()) != 1 {
		t.Fatal("placement did not go on")
	}
}

// nodeOutput serves one container's output in pieces of an odd size, until it is gone.
type nodeOutput struct {
	subletv1connect.SchedulerServiceClient
	outputs map[container.Output][]byte
	gone    atomic.Bool
	cut     bool // No read ends well.
	// If awayEvery is set, one in so many reads fails.
	awayEvery int32
	reads     atomic.Int32
}

const droppedBytes = 1000 // Of standard error.

func (n *nodeOutput) ReadLogs(_ context.Context, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	data, written := n.outputs[container.Output{Stderr: r.GetStderr(), File: r.GetFile()}]
	if n.awayEvery > 0 && n.reads.Add(1)%n.awayEvery == 0 {
		return nil, errAway
	}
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
func (s lone) exit(id TaskID) { s.end(id, container.Exited) }

func (s lone) end(id TaskID, reason container.Reason) {
	name := container.ID(appendID(nil, s.replica.head.Load().GetQueue(), id, "1", 1))
	s.withCore(func(now mono.Time, c *Core) {
		c.Ended(now, &container.Record{ID: name, State: container.Ended, End: container.End{Reason: reason, OutputOnNode: true}})
	})
	signal(s.term.Load().exited)
}

func TestOneTeamsOutputLeavesRoomForTheOthers(t *testing.T) {
	const each, room = 1000, 20
	node := &nodeOutput{outputs: map[container.Output][]byte{{}: make([]byte, each)}}
	var kept atomic.Int64
	ca, dir := pkitest.New(t), t.TempDir()
	spec := jobSpec()(0)
	spec.Outputs = []string{"absent"}
	for _, c := range []struct {
		team string
		fit  int
	}{{"greedy", 10}, {"greedy", 0}, {"second", 5}, {"third", 3}} {
		s := alone(t, ca, dir, false, node.serve, func(s *Scheduler) { // A restart forgets nothing.
			s.diskSpace = func(string) (free, size grant.Bytes, _ error) {
				return outputReserve + grant.Bytes(room-kept.Load())*each, 100 * outputReserve, nil
			}
		})
		for fit := 0; ; fit++ {
			id := must(s.Submit(t.Context(), pki.Identity{Role: pki.Submitter, Name: c.team}, []Submission{{Spec: spec}}))[0]
			s.exit(id)
			if task := must(s.Wait(t.Context(), anyone, id, time.Minute)); task.State != Succeeded || fit > room {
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

func TestATeamGetsItsRoomBackAsItsOutputIsForgotten(t *testing.T) {
	s := must(openStore(t.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	output := func(task, with uint64, size int64) *pb.KeptOutput {
		return &pb.KeptOutput{Task: task, KeptWith: with, Team: "a", Parts: []*pb.OutputPart{{Size: size}}}
	}
	ended := must(changeTo(Changes{
		Jobs:    []*pb.JobRow{{Job: &pb.Job{Id: 1, Tasks: 2, State: pb.JobState_JOB_STATE_SUCCEEDED}}},
		Tasks:   []Task{{ID: 3, Job: Job{ID: 3}, State: Succeeded, named: true}},
		Outputs: []*pb.KeptOutput{output(1, 1, 100), output(2, 1, 20), output(3, 3, 3)},
	}, 0))
	for _, step := range []struct {
		change *pb.Change
		held   int64
	}{{ended, 123}, {must(changeTo(Changes{}, KeepFinal+time.Minute)), 120}, {must(changeTo(Changes{}, KeepJobs+time.Minute)), 0}} {
		must(s.apply(&pb.Entry{Change: step.change}))
		if held := must(s.outputHeld(teamHeldKey("a"))).GetBytes(); held != step.held {
			t.Errorf("the team holds %d bytes; want %d", held, step.held)
		}
	}
}

func TestTheQueueGivesBackOutputThatItsNodeHasLost(t *testing.T) {
	large := make([]byte, 1<<20+17)
	for i := range large {
		large[i] = byte(i % 251)
	}
	node := &nodeOutput{outputs: map[container.Output][]byte{
		{}: []byte("out\n"), {Stderr: true}: large[:pieceSize+droppedBytes], {File: "large"}: large, {File: "empty"}: {},
	}}
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false, node.serve)
	spec := jobSpec()(0)
	spec.SplitStderr, spec.Outputs = true, []string{"absent", "large", "empty"}
	exit := func() TaskID {
		id := s.add("", spec)
		s.exit(id)
		return id
	}
	id := exit()
	if task := must(s.Wait(t.Context(), anyone, id, time.Minute)); task.State != Succeeded {
		t.Fatalf("%+v", task)
	}
	node.gone.Store(true)
	unlucky := exit()
	for task := (Task{}); task.State != Queued; {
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
	if err := logOutlivesItsNode(t, (*Remote).Detach); err != nil {
		t.Error(err)
	}
}

func TestABareSubmissionsLogOutlivesItsNode(t *testing.T) {
	err := logOutlivesItsNode(t, func(r *Remote, ctx context.Context, spec *container.Spec) (TaskID, error) {
		return TaskID(must(r.Best().Submit(ctx, &pb.SubmitRequest{Tasks: []*pb.Submission{{Spec: apipb.SpecTo(spec)}}})).GetIds()[0]), nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestALogThatIsDiscardedIsNotCopied(t *testing.T) {
	if err := logOutlivesItsNode(t, (*Remote).Submit); !strings.HasPrefix(fmt.Sprint(err), `it is succeeded, and its log is ""`) {
		t.Error(err)
	}
}

func TestAJobsOutputsAreNamedByEachTasksIndex(t *testing.T) {
	w := newWorld(t, 2)
	w.specs[w.submitJob(&pb.Job{Tasks: 2})].Outputs = []string{"{index}/part-{index}.csv", "model"}
	if w.settle(); !slices.Equal(w.lastSpec.Outputs, []string{"1/part-1.csv", "model"}) {
		t.Errorf("the second task's node is told of %q", w.lastSpec.Outputs)
	}

	node := &nodeOutput{outputs: map[container.Output][]byte{{}: {}, {File: "part-0.csv"}: []byte("1\n")}}
	ca, request := pkitest.New(t), arrayOf(1)
	s := alone(t, ca, t.TempDir(), false, node.serve)
	request.Spec.Outputs = []string{"part-{index}.csv"}
	id := TaskID(must(s.SubmitJob(t.Context(), anyone, request)).GetId())
	s.exit(id)
	must(s.Wait(t.Context(), anyone, id, time.Minute))
	node.gone.Store(true)
	wantOutput(t, ca, s, node.outputs)
}

func TestACopyGoesOnWhereItStopped(t *testing.T) {
	data := make([]byte, 600_000)
	for i := range data {
		data[i] = byte(i % 251)
	}
	node := &nodeOutput{outputs: map[container.Output][]byte{{}: data, {File: "f"}: data[7:]}, awayEvery: 10}
	ca, spec := pkitest.New(t), jobSpec()(0)
	s := alone(t, ca, t.TempDir(), false, node.serve)
	spec.Outputs = []string{"f"}
	id := s.add("", spec)
	s.exit(id)
	if task := must(s.Wait(t.Context(), anyone, id, 30*time.Second)); task.State != Succeeded {
		t.Fatalf("%+v", task)
	}
	node.gone.Store(true)
	wantOutput(t, ca, s, node.outputs)
}

func TestOutputIsNotLostWhileItsCopyAdvances(t *testing.T) {
	w := newWorld(t, 1)
	job := w.submitJob(&pb.Job{Tasks: 1})
	w.settle()
	w.exitWithNoStore(w.running()[0], 0)
	for _, advanced := range []bool{false, true, false, true, false} {
		w.settleFor(collectPatience * 2 / 3)
		e := w.nextExit()
		e.advanced = advanced
		w.Unreachable(w.now, e, errAway)
		w.want(job, Running, 0)
	}
}

// logOutlivesItsNode reads a task's log once it has exited and its node has gone, with no store.
func logOutlivesItsNode(t *testing.T, submit func(*Remote, context.Context, *container.Spec) (TaskID, error)) error {
	node, ca := &nodeOutput{outputs: map[container.Output][]byte{{}: []byte("the answer\n")}}, pkitest.New(t)
	s, operator := alone(t, ca, t.TempDir(), false, node.serve), ca.Credentials(pki.Operator, "op")
	id := must(submit(remoteAs(operator, s.address), t.Context(), jobSpec()(0)))
	s.exit(id)
	task := must(s.Wait(t.Context(), anyone, id, time.Minute))
	node.gone.Store(true)
	var got bytes.Buffer
	logs := client.Logs{Brokers: client.NewBrokers([]string{s.address}, operator.ClientTLSFor(pki.Scheduler), nil), ID: task.Last}
	if err := logs.Copy(t.Context(), &got, false); task.State != Succeeded || err != nil || got.String() != "the answer\n" {
		return fmt.Errorf("it is %v, and its log is %q: %w", task.State, &got, err)
	}
	return nil
}

func TestTheQueueKeepsACutLogOnlyOfAFailureAndSaysThatItIsCut(t *testing.T) {
	log := bytes.Repeat([]byte("and so on\n"), 200_000)
	node, ca := &nodeOutput{outputs: map[container.Output][]byte{{}: log}, cut: true}, pkitest.New(t)
	s, operator := alone(t, ca, t.TempDir(), false, node.serve), ca.Credentials(pki.Operator, "op")
	detach := func() TaskID { return must(remoteAs(operator, s.address).Detach(t.Context(), jobSpec()(0))) }
	exited := detach()
	s.exit(exited)
	for task := (Task{}); task.Kills == 0; {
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
	if err := logs.Copy(t.Context(), &got, true); task.State != Failed || connect.CodeOf(err) != connect.CodeNotFound || !bytes.Equal(got.Bytes(), log) {
		t.Errorf("it is %v, and its log has %d bytes of %d: %v", task.State, got.Len(), len(log), err)
	}
}

// wantOutput checks that of a queue's first task.
func wantOutput(t *testing.T, ca pkitest.CA, s lone, outputs map[container.Output][]byte) {
	t.Helper()
	tasks, _, err := s.List(t.Context(), anyone, 0, 1, Filter{})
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

func TestOutputThatIsOutOfReachLeavesCollectorsForTheRest(t *testing.T) {
	w := newWorld(t, collectors)
	w.submitJob(&pb.Job{Tasks: collectors})
	w.settle()
	for _, id := range w.running() {
		w.exitWithNoStore(id, 0)
	}
	w.settle()
	for range collectors {
		w.Unreachable(w.now, w.nextExit(), errAway)
	}
	w.settleFor(collectRetry)
	var again []Exit
	for e, ok := w.NextExit(w.now); ok; e, ok = w.NextExit(w.now) {
		again = append(again, e)
	}
	if len(again) != collectors/2 {
		t.Fatalf("%d of %d collectors try again", len(again), collectors)
	}
	w.Collected(w.now, again[0], []*pb.OutputPart{{}})
	w.Unreachable(w.now, again[1], errAway)
	w.nextExit()
	w.nextExit()
}

func TestOneFrozenNodesOutputDelaysNoStartOrCopyElsewhere(t *testing.T) {
	w := newWorld(t, 2*collectors)
	w.submitJob(&pb.Job{Tasks: 2 * collectors})
	w.settle()
	for _, id := range w.running() {
		w.exitWithNoStore(id, 0)
	}
	w.settleFor(2 * collectLag)
	var hung []Exit
	for e, ok := w.NextExit(w.now); ok && len(hung) < collectors; e, ok = w.NextExit(w.now) {
		hung = append(hung, e)
	}
	job := w.submitJob(&pb.Job{Tasks: 2})
	w.settle()
	if _, why := w.Explain(w.now, job); !strings.Contains(why, "has been copied from them") {
		t.Errorf("it is said to wait because %s", why)
	}

	w.addWillingNode(cores(1))
	if w.settle(); w.task(job).Node != "willing" || w.task(job+1).State != Queued {
		t.Fatalf("beside an idle node, %+v and %+v", w.task(job), w.task(job+1))
	}
	w.exitWithNoStore(w.task(job).Container, 0)
	w.hear()
	if e := w.nextExit(); e.Task != job || len(hung) == collectors {
		t.Fatalf("%d collectors hang, and the next takes %+v", len(hung), e)
	}

	for _, e := range hung {
		w.Collected(w.now, e, []*pb.OutputPart{{}})
	}
	for e, ok := w.NextExit(w.now); ok; e, ok = w.NextExit(w.now) {
		w.Collected(w.now, e, []*pb.OutputPart{{}})
	}
	w.settle()
	large := w.submitJob(&pb.Job{Tasks: 2})
	if w.settle(); w.task(large).Node != "n" || w.task(large+1).Node != "n" {
		t.Errorf("once its output is copied, %+v and %+v", w.task(large), w.task(large+1))
	}
}
