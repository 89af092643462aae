package server

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	realagent "sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

func answerByExecID(_ context.Context, r *pb.ExecRequest) (*pb.ExecResponse, error) {
	return &pb.ExecResponse{Stdout: r.GetWrite().GetData()}, map[string]error{"early": host.ErrNotReady, "lost": errors.New("no such exec \xff")}[r.GetExecId()]
}

func TestAnExecReachesItsNodeThroughAnyBrokerAndOnlyFromItsPoolsSchedulerOrAnOperator(t *testing.T) {
	c := newCluster(t, 2)
	n := &node{offer: capacity, started: map[container.ID]int{}, specs: map[container.ID]*container.Spec{}}
	credentials := c.ca.Credentials(pki.Node, "n", pki.AnyPool)
	go must(realagent.Start(t.Context(), realagent.Options{
		Node: "n", Machine: "n", Host: n, Exec: answerByExecID, Lock: n, Policy: func([]byte) planner.Policy { return n }, Brokers: []string{c.brokers[1].Address},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return dialLink(ctx, credentials, address)
		},
	})).Run(t.Context(), nil)
	s := c.schedule(c.brokers[0])
	s.allocate(on(s.grants(1)[0], "a"))
	ask := func(who *pki.Credentials, r *pb.ExecRequest) (*pb.ExecResponse, error) {
		return client.NewExecs([]string{c.brokers[0].Address}, who.ClientTLS(), nil).Best().Exec(t.Context(), r)
	}
	write := func(execID string, size int) *pb.ExecRequest {
		return &pb.ExecRequest{Id: "a", ExecId: execID, Step: &pb.ExecRequest_Write{Write: &pb.ExecWrite{Data: make([]byte, size)}}}
	}
	code := func(_ *pb.ExecResponse, err error) connect.Code { return connect.CodeOf(err) }

	operator := c.ca.Credentials(pki.Operator, "op")
	for _, who := range []*pki.Credentials{operator, c.ca.Credentials(pki.Scheduler, "own", "default")} {
		equal(t, "what came back", len(must(ask(who, write("x", container.MaxInputChunk))).GetStdout()), container.MaxInputChunk)
	}
	for _, role := range []pki.Role{pki.Viewer, pki.Submitter, pki.Node} {
		equal(t, string(role), code(ask(c.ca.Credentials(role, "you"), write("x", 0))), connect.CodePermissionDenied)
	}
	equal(t, "another pool", code(ask(c.ca.Credentials(pki.Scheduler, "other", "other"), write("x", 0))), connect.CodeNotFound)
	equal(t, "too early", code(ask(operator, write("early", 0))), connect.CodeUnavailable)
	equal(t, "refused", code(ask(operator, write("lost", 0))), connect.CodeFailedPrecondition)

	create := func(c *pb.ExecCreate) *pb.ExecRequest {
		return &pb.ExecRequest{Id: "a", Step: &pb.ExecRequest_Create{Create: c}}
	}
	for field, bad := range map[string]*pb.ExecRequest{
		"step: ": {Id: "a"}, "exec_id: ": write("", 0), "write.data: ": write("x", container.MaxInputChunk+1),
		"create.command: is required": create(new(pb.ExecCreate)),
		"create.command: must be":     create(&pb.ExecCreate{Command: []string{strings.Repeat("x", apipb.MaxExecCommand+1)}}),
		"create.command[1]: ":         create(&pb.ExecCreate{Command: []string{"echo", "\x00"}}),
		"create.terminal: ":           create(&pb.ExecCreate{Command: []string{"sh"}, Terminal: &pb.TerminalSize{Rows: 1 << 16}}),
	} {
		if _, err := ask(operator, bad); connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), field) {
			t.Errorf("for a bad %sgot %v", field, err)
		}
	}
}

func TestACallToANodeEndsWithItsLink(t *testing.T) {
	c, links := newCluster(t, 1), make(chan net.Conn, 100)
	n := &node{offer: capacity, started: map[container.ID]int{}, specs: map[container.ID]*container.Spec{}}
	credentials := c.ca.Credentials(pki.Node, "n", pki.AnyPool)
	go must(realagent.Start(t.Context(), realagent.Options{
		Node: "n", Machine: "n", Host: n, Lock: n, Policy: func([]byte) planner.Policy { return n }, Brokers: []string{c.brokers[0].Address},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := dialLink(ctx, credentials, address)
			if err == nil {
				links <- conn
			}
			return conn, err
		},
		Exec: func(context.Context, *pb.ExecRequest) (*pb.ExecResponse, error) {
			for len(links) > 0 {
				_ = (<-links).Close()
			}
			return new(pb.ExecResponse), nil
		},
	})).Run(t.Context(), nil)
	s := c.schedule(c.brokers[0])
	s.allocate(on(s.grants(1)[0], "a"))
	write := &pb.ExecRequest{Id: "a", ExecId: "x", Step: &pb.ExecRequest_Write{Write: new(pb.ExecWrite)}}
	_, err := rpc.NewExecServiceClient(s.http, s.url).Exec(t.Context(), write)
	if connect.CodeOf(err) != connect.CodeUnavailable || !strings.Contains(err.Error(), "its link has closed") {
		t.Errorf("got %v", err)
	}
}
