package server

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	authoritypb "sublet.example/sublet/proto/sublet/authority/v1"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// procedures yields every call that the .proto files define, by its short name.
func procedures(yield func(name, path string) bool) {
	for _, file := range []protoreflect.FileDescriptor{
		pb.File_sublet_v1_scheduler_proto, pb.File_sublet_v1_operator_proto, authoritypb.File_sublet_authority_v1_registry_proto,
	} {
		service := file.Services().Get(0)
		for i := range service.Methods().Len() {
			name := string(service.Methods().Get(i).Name())
			if !yield(name, fmt.Sprintf("/%s/%s", service.FullName(), name)) {
				return
			}
		}
	}
}

// callEmpty sends one empty message. In gRPC, every kind of call looks like a client's stream.
func (u *user) callEmpty(ctx context.Context, path string) error {
	stream := connect.NewClient[emptypb.Empty, emptypb.Empty](u.http, u.url+path, connect.WithGRPC()).CallClientStream(ctx)
	_ = stream.Send(&emptypb.Empty{})
	_, err := stream.CloseAndReceive()
	return err
}

func TestEveryRoleAgainstEveryCall(t *testing.T) {
	const (
		places  = " OpenSession OpenSessionStream Heartbeat Allocate AllocateStream Stop DeleteCheckpoints "
		reads   = " ListGrants GetGrant WatchGrants ReadEnds FollowEnds GetContainer ListContainers "
		looks   = " GetStatus ListNodes ListMissingNodes GetNode GetHeatMap GetPolicy ListPolicies ListClosures PreviewPolicy ListRevoked GetTeams ListLiveUsage ListServices GetService ListSurgeRecords "
		changes = " SetPolicy RollBackPolicy Cordon Drain Uncordon SetStop Revoke PauseService ResumeService "
		logs    = " ReadLogs "
	)
	allowed := map[pki.Role]string{
		pki.Viewer: reads + looks, pki.Operator: reads + looks + changes + logs, pki.Scheduler: places + reads + logs + " ListRevoked GetTeams ListLiveUsage ",
		pki.Broker: places + reads + looks + changes + logs, pki.Authority: " Sync ",
	}
	c := newCluster(t, 0)
	b := c.addBroker(func(o *Options) { o.Pages = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}) })
	for _, role := range pki.Roles() {
		var pools []string
		if role == pki.Scheduler {
			pools = []string{pki.AnyPool}
		}
		u := c.as(b, role, pools...)
		for name, path := range procedures {
			if _, listed := rules[path]; !listed {
				t.Errorf("%s has no rule", name)
			}
			err := u.callEmpty(t.Context(), path)
			equal(t, fmt.Sprintf("%s may call %s (%v)", role, name, err),
				connect.CodeOf(err) != connect.CodePermissionDenied, strings.Contains(allowed[role], " "+name+" "))
		}
		code, _ := u.post("/a-page", "")
		equal(t, string(role)+" may see pages", code == http.StatusOK, strings.Contains(allowed[role], looks))
	}
	stranger := pkitest.New(t).Credentials(pki.Operator, "stranger").ClientTLS()
	stranger.VerifyConnection = nil
	if _, err := c.with(b, stranger).GetStatus(t.Context(), &pb.GetStatusRequest{}); err == nil {
		t.Error("another CA's operator was served")
	}
}

func errOf[T any](_ T, err error) error { return err }

func streamErr[M any](stream *connect.ServerStreamForClient[M], err error) error {
	if err == nil && !stream.Receive() {
		return stream.Err()
	}
	return err
}

func TestASchedulerIsHeldToItsPools(t *testing.T) {
	c := newCluster(t, 2)
	c.addNodes(1, nil, c.brokers[1])
	owner, ctx := c.schedule(c.brokers[0]), t.Context()
	g := owner.grants(1)[0]
	owner.allocate(on(g, "theirs"))

	u, allocate := c.as(c.brokers[0], pki.Scheduler, "other"), &pb.AllocateRequest{Session: owner.session, Allocations: []*pb.Allocation{on(g, "mine")}}
	stream := must(u.AllocateStream(ctx))
	_ = stream.Send(allocate)
	for call, err := range map[string]error{
		"OpenSession":       errOf(u.OpenSession(ctx, &pb.OpenSessionRequest{Pool: "default"})),
		"OpenSessionStream": streamErr(u.OpenSessionStream(ctx, &pb.OpenSessionRequest{Pool: "default"})),
		"Heartbeat":         errOf(u.Heartbeat(ctx, &pb.HeartbeatRequest{Session: owner.session})),
		"Allocate":          errOf(u.Allocate(ctx, allocate)),
		"AllocateStream":    errOf(stream.Receive()),
		"Stop":              errOf(u.Stop(ctx, &pb.StopRequest{Session: owner.session, Ids: []string{"theirs"}})),
		"ListGrants":        errOf(u.ListGrants(ctx, &pb.ListGrantsRequest{Pool: "default"})),
		"WatchGrants":       streamErr(u.WatchGrants(ctx, &pb.WatchGrantsRequest{Pool: "default"})),
		"ReadEnds":          errOf(u.ReadEnds(ctx, &pb.ReadEndsRequest{Pool: "default"})),
		"FollowEnds":        streamErr(u.FollowEnds(ctx, &pb.FollowEndsRequest{Pool: "default"})),
		"ListContainers":    errOf(u.ListContainers(ctx, &pb.ListContainersRequest{Pool: "default"})),
	} {
		equal(t, call, connect.CodeOf(err), connect.CodePermissionDenied)
	}
	for call, err := range map[string]error{
		"GetGrant":     errOf(u.GetGrant(ctx, &pb.GetGrantRequest{Node: g.GetNode()})),
		"GetContainer": errOf(u.GetContainer(ctx, &pb.GetContainerRequest{Id: "theirs"})),
		"ReadLogs":     errOf(u.ReadLogs(ctx, &pb.ReadLogsRequest{Id: "theirs"})),
	} {
		equal(t, call, connect.CodeOf(err), connect.CodeNotFound)
	}
	equal(t, "a list of every pool", connect.CodeOf(errOf(u.ListContainers(ctx, &pb.ListContainersRequest{}))), connect.CodeInvalidArgument)
}

func (c *cluster) hello(b *testBroker, credentials *pki.Credentials, node string) (*link.Welcome, error) {
	raw, err := dialLink(c.t.Context(), credentials, b.Address)
	if err != nil {
		return nil, err
	}
	conn := wire.NewConn(raw)
	defer conn.Close()
	conn.Send(wire.Message{Hello: &link.Hello{Node: node, Machine: "m", Incarnation: 1, Attempt: 1, Capacity: capacity, Level: grant.CurrentLevel}})
	m, err := conn.Receive()
	return m.Welcome, err
}

func TestANodeSpeaksOnlyForItself(t *testing.T) {
	c := newCluster(t, 1)
	for _, who := range []*pki.Credentials{c.ca.Credentials(pki.Node, "n2"), c.ca.Credentials(pki.Operator, "n1"), c.ca.Credentials(pki.Broker, "n1")} {
		if w, err := c.hello(c.brokers[0], who, "n1"); err == nil && !strings.Contains(w.Rejected, "certificate") {
			t.Errorf("%v linked as n1: %+v", who.Identity(), w)
		}
	}
	equal(t, "n1's own rejection", must(c.hello(c.brokers[0], c.ca.Credentials(pki.Node, "n1"), "n1")).Rejected, "")
}

func TestRevokingClosesOpenConnectionsOnEveryBroker(t *testing.T) {
	c := newCluster(t, 2)
	ctx, operator := t.Context(), c.as(c.brokers[0], pki.Operator)
	stolenNode, stolenViewer := c.ca.Credentials(pki.Node, "stolen"), c.ca.Credentials(pki.Viewer, "stolen")
	c.addNode("stolen", stolenNode, nil, c.brokers[1])
	c.addNodes(1, nil, c.brokers[1])
	s := c.schedule(c.brokers[0])
	s.grants(2)
	feed := must(c.with(c.brokers[1], stolenViewer.ClientTLS()).WatchGrants(ctx, &pb.WatchGrantsRequest{Pool: "default"}))

	asOpenSSL := func(who *pki.Credentials) string { return fmt.Sprintf("00%X", who.Certificate().SerialNumber.Bytes()) }
	must(operator.Revoke(ctx, &pb.RevokeRequest{Serials: []string{asOpenSSL(stolenNode), asOpenSSL(stolenViewer)}}))
	c.eventually("the open feed ends", func() bool { return !feed.Receive() })
	equal(t, "the node that is left", s.grants(1)[0].GetNode(), "n0000")
	for _, b := range []*testBroker{c.brokers[1], c.addBroker(func(*Options) {})} {
		if w, err := c.hello(b, stolenNode, "stolen"); err == nil {
			t.Errorf("%s answered a revoked node: %+v", b.Name, w)
		}
		if _, err := c.with(b, stolenViewer.ClientTLS()).GetStatus(ctx, &pb.GetStatusRequest{}); err == nil {
			t.Errorf("%s served a revoked viewer", b.Name)
		}
	}
	for _, bad := range []string{"", "xyz", "-1", asOpenSSL(c.brokers[0].Credentials)} {
		equal(t, "revoking "+bad, connect.CodeOf(errOf(operator.Revoke(ctx, &pb.RevokeRequest{Serials: []string{bad}}))), connect.CodeInvalidArgument)
	}
}

func TestSecretsReachOnlyTheNode(t *testing.T) {
	const secret = "hunter2"
	c := newCluster(t, 2)
	n := c.addNodes(1, nil, c.brokers[1])[0]
	s := c.schedule(c.brokers[0])
	a := on(s.grants(1)[0], "job")
	a.Spec.Env, a.Spec.Args = map[string]string{"KEY": secret}, []string{secret}
	a.Spec.Login, a.Spec.Files = &pb.Login{Password: secret}, []*pb.File{{Path: "key", Content: []byte(secret)}}
	equal(t, "outcome", s.allocate(a)[0].GetOutcome(), acknowledged)
	n.do(func() { equal(t, "on the node", n.specs["job"].Env["KEY"], secret) })

	seen := map[string]string{}
	_, seen["an error"] = s.post(rpc.SchedulerServiceAllocateProcedure, `{"templates":[{"env":"`+secret+`"}]}`)
	viewer := c.as(c.brokers[0], pki.Viewer)
	for name, path := range procedures {
		for _, body := range []string{`{}`, `{"pool":"default"}`, `{"id":"job"}`, `{"name":"n0000"}`, `{"node":"n0000"}`} {
			_, reply := viewer.post(path, body)
			seen[name] += reply
		}
	}
	equal(t, "the viewer sees the container", strings.Contains(seen["GetContainer"], "STATE_"), true)
	for _, b := range c.brokers {
		_, seen[b.Name+"'s metrics"] = b.local("/metrics")
	}
	var backup strings.Builder
	operator := must(member.NewClient(member.ClientOptions{Members: c.members, Credentials: c.ca.Credentials(pki.Operator, "o")}))
	defer operator.Close()
	if err := operator.Backup(t.Context(), &backup); err != nil {
		t.Fatal(err)
	}
	seen["the ledger"], seen["the log"] = backup.String(), c.log.text()
	for where, text := range seen {
		if strings.Contains(text, secret) || strings.Contains(text, "aHVudGVyMg") {
			t.Errorf("the secret is in %s", where)
		}
	}
}

func TestReadersOfOutputCannotCrowdOutAnOperator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // Time stands still, so no allowance refills.
		s := &server{log: slog.New(slog.DiscardHandler), metrics: newInstruments(), informed: make(chan struct{})}
		close(s.informed)
		guard := s.guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		ctx := context.WithValue(t.Context(), callerKey{}, caller{Identity: pki.Identity{Role: pki.Operator}, charged: pki.Operator})
		call := func(path string) int {
			reply := httptest.NewRecorder()
			guard.ServeHTTP(reply, httptest.NewRequestWithContext(ctx, http.MethodPost, path, nil))
			return reply.Code
		}
		for range 10_000 {
			call(rpc.SchedulerServiceReadLogsProcedure)
		}
		equal(t, "one more read", call(rpc.SchedulerServiceReadLogsProcedure), http.StatusTooManyRequests)
		equal(t, "the stop switch", call(rpc.OperatorServiceSetStopProcedure), http.StatusOK)
	})
}

func TestViewersCannotCrowdOutTheScheduler(t *testing.T) {
	c := newBusyCluster(t, 2)
	ctx, watchers := t.Context(), 0
	for _, b := range c.brokers {
		for viewer := c.as(b, pki.Viewer); streamErr(viewer.WatchGrants(ctx, &pb.WatchGrantsRequest{Pool: "default"})) == nil; {
			watchers++
		}
	}
	viewer := c.as(c.brokers[0], pki.Viewer)
	c.eventually("the viewer's rate is refused", func() bool {
		var refused atomic.Bool
		var calls sync.WaitGroup
		for range 100 { // At once, since in turn they may come no faster than is allowed.
			calls.Go(func() {
				if connect.CodeOf(errOf(viewer.ListRevoked(ctx, &pb.ListRevokedRequest{}))) == connect.CodeResourceExhausted {
					refused.Store(true)
				}
			})
		}
		calls.Wait()
		return refused.Load()
	})
	c.addNodes(1, nil, c.brokers[1])
	c.eventually(fmt.Sprint("the scheduler's feed works beside ", watchers, " viewers"), watch(t, c.schedule(c.brokers[0]).user, false).is("map[n0000:4000]"))
	must(c.as(c.brokers[0], pki.Operator).SetStop(ctx, &pb.SetStopRequest{Stop: new(true)}))
}
