package server

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	acknowledged = pb.Outcome_OUTCOME_ACKNOWLEDGED
)

// ends reads until it has n final records.
func (s *scheduler) ends(n int) map[string]*pb.Container {
	s.c.t.Helper()
	ends, cursor := map[string]*pb.Container{}, ""
	s.c.eventually(fmt.Sprint(n, " ends have come"), func() bool {
		reply, err := s.ReadEnds(s.c.t.Context(), &pb.ReadEndsRequest{Pool: "default", Cursor: cursor, PageSize: 2, Wait: durationpb.New(time.Second)})
		for _, r := range reply.GetContainers() {
			if ends[r.GetId()] != nil {
				s.c.t.Errorf("the end of %s came twice", r.GetId())
			}
			ends[r.GetId()] = r
		}
		if err == nil {
			cursor = reply.GetCursor()
		}
		return len(ends) >= n
	})
	return ends
}

func TestUnaryCallsToOneBrokerRunWorkOnAnothersNodes(t *testing.T) {
	c := newCluster(t, 2)
	near, far := c.addNodes(1, nil, c.brokers[0])[0], c.addNodes(1, nil, c.brokers[1])[0]
	s, ctx := c.schedule(c.brokers[0]), t.Context()
	grants := s.grants(2)

	stale, big, nowhere := on(grants[1], "stale"), on(grants[1], "big"), on(grants[1], "nowhere")
	stale.Version, big.Spec.Request.CpuMillis, nowhere.Node = stale.GetVersion()+"9", 5000, "unknown"
	answers := s.allocate(on(grants[1], "far"), stale, on(grants[0], "near"), big, nowhere)
	for i, want := range []string{"far ACKNOWLEDGED UNSPECIFIED", "stale REFUSED STALE_VERSION", "near ACKNOWLEDGED UNSPECIFIED", "big REFUSED NO_ROOM", "nowhere REFUSED NO_LINK"} {
		got := fmt.Sprint(answers[i].GetId(), " ", answers[i].GetOutcome(), " ", answers[i].GetRefusal())
		equal(t, "answer", strings.NewReplacer("OUTCOME_", "", "REFUSAL_", "").Replace(got), want)
	}
	equal(t, "the refusal's grant", answers[1].GetGrant().GetVersion(), grants[1].GetVersion())

	other := on(grants[1], "near")
	other.Spec.Args = []string{"other"}
	again := s.allocate(on(grants[0], "far"), other)
	equal(t, "a retry aimed elsewhere", again[0].GetOutcome().String()+again[0].GetNode(), acknowledged.String()+far.name)
	equal(t, "another spec", again[1].GetOutcome(), pb.Outcome_OUTCOME_CONFLICT)

	logs := must(s.ReadLogs(ctx, &pb.ReadLogsRequest{Id: "far", Offset: 7}))
	equal(t, "logs", fmt.Sprint(string(logs.GetData()), logs.GetNextOffset()), "of far13")
	equal(t, "allocated", must(s.GetGrant(ctx, &pb.GetGrantRequest{Node: far.name})).GetGrant().GetAllocated().GetCpuMillis(), 100)

	near.do(func() { near.Kill("near", container.End{Reason: container.Exited, ExitCode: 3}) })
	_, err := s.Stop(ctx, &pb.StopRequest{Session: s.session, Ids: []string{"far"}, Reason: 99})
	equal(t, "a stop for an unknown reason", connect.CodeOf(err), connect.CodeInvalidArgument)
	must(s.Stop(ctx, &pb.StopRequest{Session: s.session, Ids: []string{"far", "unused"}, Reason: pb.StopReason_STOP_REASON_TASK}))
	ends := s.ends(6)
	equal(t, "exit code", ends["near"].GetEnd().GetExitCode(), 3)
	equal(t, "stop", ends["far"].GetEnd().GetReason(), pb.Reason_REASON_STOPPED)
	equal(t, "its reason", ends["far"].GetStopReason(), pb.StopReason_STOP_REASON_TASK)
	equal(t, "stop of an unknown id", ends["unused"].GetRefusal(), pb.Refusal_REFUSAL_WITHDRAWN)
	near.do(func() { equal(t, "starts on "+near.name, fmt.Sprint(near.started), "map[near:1]") })
	far.do(func() { equal(t, "starts on "+far.name, fmt.Sprint(far.started), "map[far:1]") })

	list := &pb.ListContainersRequest{Pool: "default", States: []pb.State{pb.State_STATE_REFUSED}, PageSize: 3}
	first := must(s.ListContainers(ctx, list))
	list.PageToken = first.GetNextPageToken()
	ids := apipb.Each(slices.Concat(first.GetContainers(), must(s.ListContainers(ctx, list)).GetContainers()), (*pb.Container).GetId)
	equal(t, "refused", fmt.Sprint(ids), "[big nowhere stale unused]")
}

func TestANewSessionGetsUnfinishedWorkAndFencesTheOld(t *testing.T) {
	c := newCluster(t, 1)
	c.addNodes(1, nil, c.brokers[0])
	s, ctx := c.schedule(c.brokers[0]), t.Context()
	g := s.grants(1)[0]
	s.allocate(on(g, "running"))

	_, err := s.OpenSession(ctx, &pb.OpenSessionRequest{Pool: "default", Standby: true})
	equal(t, "a standby", connect.CodeOf(err), connect.CodeFailedPrecondition)
	stream := must(s.OpenSessionStream(ctx, &pb.OpenSessionRequest{Pool: "default"}))
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	equal(t, "unfinished", fmt.Sprint(apipb.Each(stream.Msg().GetUnfinished(), (*pb.Container).GetId)), "[running]")

	_, err = s.Heartbeat(ctx, &pb.HeartbeatRequest{Session: s.session})
	equal(t, "the old heartbeat", connect.CodeOf(err), connect.CodeFailedPrecondition)
	_, err = s.Stop(ctx, &pb.StopRequest{Session: s.session, Ids: []string{"running"}})
	equal(t, "the old stop", connect.CodeOf(err), connect.CodeFailedPrecondition)
	equal(t, "the old allocation", s.allocate(on(g, "late"))[0].GetRefusal(), pb.Refusal_REFUSAL_STALE_SESSION)
}

func TestAFrozenNodeDelaysNoOtherAnswer(t *testing.T) {
	c := newCluster(t, 2)
	nodes := c.addNodes(2, nil, c.brokers[1])
	s := c.schedule(c.brokers[0])
	var stream *connect.BidiStreamForClientSimple[pb.AllocateRequest, pb.AllocateResponse]
	var slow string
	round, answered := 0, false
	// A busy machine can hold a commit up for so long that both are turned away. That says nothing about nodes.
	c.eventually("the ledger takes both requests in time", func() bool {
		round++
		grants, quick := s.grants(2), fmt.Sprint("quick-", round)
		slow, stream = fmt.Sprint("slow-", round), must(s.AllocateStream(t.Context()))
		nodes[0].do(func() {
			_ = stream.Send(&pb.AllocateRequest{Session: s.session, Allocations: []*pb.Allocation{on(grants[0], slow), on(grants[1], quick)}})
			first := must(stream.Receive()).GetAnswers()
			if first[0].GetOutcome() == pb.Outcome_OUTCOME_UNAVAILABLE {
				_ = stream.CloseRequest()
				return
			}
			equal(t, "the first answers", fmt.Sprint(apipb.Each(first, (*pb.Answer).GetId)), "["+quick+"]")
			equal(t, "the quick one", first[0].GetOutcome(), pb.Outcome_OUTCOME_ACKNOWLEDGED)
			_ = stream.Send(&pb.AllocateRequest{Session: s.session, Allocations: []*pb.Allocation{on(grants[1], "bad id")}})
			answered = true
		})
		return answered
	})
	equal(t, "the answer owed before the bad message", must(stream.Receive()).GetAnswers()[0].GetId(), slow)
	_, err := stream.Receive()
	equal(t, "the bad message", connect.CodeOf(err), connect.CodeInvalidArgument)
}

func TestWithoutTheLedgerWorkIsTurnedAwayAndStatusSaysWhy(t *testing.T) {
	c := newCluster(t, 2)
	nodes := slices.Concat(c.addNodes(1, nil, c.brokers[0]), c.addNodes(1, nil, c.brokers[1]))
	s := c.schedule(c.brokers[0])
	grants := s.grants(2)
	_ = c.member.Close()

	reply := must(s.Allocate(t.Context(), &pb.AllocateRequest{Session: s.session, Allocations: []*pb.Allocation{on(grants[0], "a"), on(grants[1], "b")}}))
	for i, a := range reply.GetAnswers() {
		equal(t, a.GetId(), a.GetOutcome(), pb.Outcome_OUTCOME_UNAVAILABLE)
		nodes[i].do(func() { equal(t, "starts", len(nodes[i].started), 0) })
	}
	c.eventually("the broker is not ready", func() bool {
		code, _ := c.brokers[0].local("/readyz")
		return code == http.StatusServiceUnavailable
	})
	code, _ := c.brokers[0].local("/healthz")
	equal(t, "health", code, http.StatusOK)
	_, err := s.ReadEnds(t.Context(), &pb.ReadEndsRequest{Pool: "default"})
	equal(t, "reading ends", connect.CodeOf(err), connect.CodeUnavailable)
	status := must(c.as(c.brokers[0], pki.Viewer).GetStatus(t.Context(), &pb.GetStatusRequest{}))
	equal(t, "the member", status.GetMembers()[0].GetPhase(), "unreachable")
	if len(status.GetLedgerProblems()) == 0 || status.GetBrokers()[0].GetProblem() == "" {
		t.Errorf("the status shows no problem: %v", status)
	}
}

// view is a watcher's picture of the pool: each node's target, in thousandths of a core.
type view struct {
	sync.Mutex
	targets map[string]int64
}

func watch(t *testing.T, u *user, local bool) *view {
	v := &view{targets: map[string]int64{}}
	stream := must(u.WatchGrants(t.Context(), &pb.WatchGrantsRequest{Pool: "default", Local: local}))
	go func() {
		for stream.Receive() {
			v.Lock()
			for _, g := range stream.Msg().GetGrants() {
				v.targets[g.GetNode()] = g.GetTarget().GetCpuMillis()
			}
			for _, gone := range stream.Msg().GetGone() {
				delete(v.targets, gone.GetNode())
			}
			v.Unlock()
		}
	}()
	return v
}

func (v *view) is(want string) func() bool {
	return func() bool {
		v.Lock()
		defer v.Unlock()
		return fmt.Sprint(v.targets) == want
	}
}

func TestTheMergedFeedFollowsBrokersAsTheyComeAndGo(t *testing.T) {
	c := newCluster(t, 1)
	s := c.schedule(c.brokers[0])
	c.addNodes(1, nil, c.brokers[0])
	fleet, own := watch(t, s.user, false), watch(t, s.user, true)
	second := c.addBroker(func(*Options) {})
	far := c.addNodes(1, nil, second)[0]
	c.eventually("the feed has both brokers' nodes", fleet.is("map[n0000:4000 n0001:4000]"))
	c.eventually("the local feed has one", own.is("map[n0000:4000]"))

	far.do(func() { far.offer.CPU = grant.Core })
	c.eventually("the shrink is seen", fleet.is("map[n0000:4000 n0001:1000]"))

	far.do(func() {
		second.stop()
		c.eventually("the dead broker's grant is closed", fleet.is("map[n0000:4000]"))
	})
	c.eventually("the node is back, on the broker that it learned of", own.is("map[n0000:4000 n0001:1000]"))
	c.eventually("the merged feed has it too", fleet.is("map[n0000:4000 n0001:1000]"))
}

func TestFollowEndsBeatsAndResumes(t *testing.T) {
	c := newCluster(t, 1)
	s, ctx := c.schedule(c.brokers[0]), t.Context()
	stream := must(s.FollowEnds(ctx, &pb.FollowEndsRequest{Pool: "default"}))
	if !stream.Receive() || len(stream.Msg().GetContainers()) > 0 {
		t.Fatalf("want a beat, got %v, %v", stream.Msg(), stream.Err())
	}
	must(s.Stop(ctx, &pb.StopRequest{Session: s.session, Ids: []string{"one"}}))
	for stream.Receive() && len(stream.Msg().GetContainers()) == 0 {
		t.Log("a beat")
	}
	must(s.Stop(ctx, &pb.StopRequest{Session: s.session, Ids: []string{"two"}}))
	rest := must(s.ReadEnds(ctx, &pb.ReadEndsRequest{Pool: "default", Cursor: stream.Msg().GetCursor()}))
	equal(t, "after the cursor", fmt.Sprint(apipb.Each(rest.GetContainers(), (*pb.Container).GetId)), "[two]")

	_, err := s.ReadEnds(ctx, &pb.ReadEndsRequest{Pool: "default", Cursor: "1.0"})
	equal(t, "another cluster's cursor", connect.CodeOf(err), connect.CodeOutOfRange)
}

func TestBadJSONNamesTheFieldAndChangesNothing(t *testing.T) {
	c := newCluster(t, 1)
	c.addNodes(1, nil, c.brokers[0])
	s := c.schedule(c.brokers[0])
	g := s.grants(1)[0]
	body := func(spec string) string {
		return fmt.Sprintf(`{"session":%q, "templates":[{"command":["x"], "request":{"cpu_millis":1, "memory_bytes":1}}], "allocations":[
			{"id":"good", "node":%[2]q, "version":%[3]q, "template":0},
			{"id":"odd", "node":%[2]q, "version":%[3]q, "template":0, "spec":%s}]}`, s.session, g.GetNode(), g.GetVersion(), spec)
	}
	for spec, field := range map[string]string{
		`{"dedline":"1s"}`:               "allocations[1].spec.dedline",
		`{"deadline":5}`:                 "allocations[1].spec.deadline",
		`{"request":{"cpu_millis":500}}`: "allocations[1].spec.request.memory_bytes",
	} {
		if code, reply := s.post(rpc.SchedulerServiceAllocateProcedure, body(spec)); code != http.StatusBadRequest || !strings.Contains(reply, field+":") {
			t.Errorf("%s: got %d %s", spec, code, reply)
		}
	}
	_, reply := s.post(rpc.SchedulerServiceGetGrantProcedure, `{"node":"`+strings.Repeat("n", smallBody)+`"}`)
	equal(t, "too large a body: "+reply, strings.Contains(reply, "resource_exhausted"), true)
	_, err := s.GetContainer(t.Context(), &pb.GetContainerRequest{Id: "good"})
	equal(t, "the good half of the bad requests", connect.CodeOf(err), connect.CodeNotFound)

	_, reply = s.post(rpc.SchedulerServiceAllocateProcedure, body(`{"deadline":"60s"}`))
	equal(t, "acknowledgements in "+reply, strings.Count(reply, acknowledged.String()), 2)
}

func TestClosingTheRequestsEndsTheStream(t *testing.T) {
	c := newCluster(t, 1)
	stream := must(c.schedule(c.brokers[0]).AllocateStream(t.Context()))
	_ = stream.CloseRequest()
	if _, err := stream.Receive(); !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}

func TestFollowEndsGivesABacklogOnceAndInOrder(t *testing.T) {
	c := newBusyCluster(t, 1)
	s, ctx := c.schedule(c.brokers[0]), t.Context()
	end := func(from, to int) {
		for ; from < to; from += endsChunk / 2 {
			var ids []string
			for i := from; i < min(to, from+endsChunk/2); i++ {
				ids = append(ids, fmt.Sprint("id-", i))
			}
			c.eventually("the ledger has taken the stops", func() bool {
				_, err := s.Stop(ctx, &pb.StopRequest{Session: s.session, Ids: ids})
				return connect.CodeOf(err) != connect.CodeUnavailable && must(true, err)
			})
		}
	}
	// The backlog ends exactly with a chunk, so the reads beyond it find only what comes later.
	const backlog, all = 3 * endsChunk, 5*endsChunk + 7
	end(0, backlog)
	stream := must(s.FollowEnds(ctx, &pb.FollowEndsRequest{Pool: "default"}))
	for read := 0; read < all; {
		if !stream.Receive() {
			t.Fatal(stream.Err())
		}
		ends := must(apipb.EndsFrom(stream.Msg()))
		for _, r := range ends.Records {
			equal(t, "the next end", string(r.ID), fmt.Sprint("id-", read))
			if read++; read == backlog {
				end(backlog, all)
			}
		}
		equal(t, "the cursor", ends.Cursor.Seq, uint64(read))
	}
}
