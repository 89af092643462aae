package authority_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"testing"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/batch/queue/server"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func issue(s *authority.Store, role pki.Role, name string) *pki.Credentials {
	return must(must(s.Issue(pki.Request{Identity: pki.Identity{Role: role, Name: name}})).Credentials())
}

func publish(t *testing.T, s *authority.Store, c *benchtest.Cluster) {
	syncer := authority.Syncer{Store: s, Brokers: c.Brokers}
	c.Await("the file and the ledger agree", func() bool { return syncer.Sync(t.Context()) == nil })
}

func listed(t *testing.T, c *benchtest.Cluster) []string {
	operators := client.NewOperators(c.Brokers, c.TLS(pki.Operator, "o"), nil)
	return must(client.Call(t.Context(), operators, rpc.OperatorServiceClient.ListRevoked, &pb.ListRevokedRequest{})).GetSerials()
}

// revokeSerial does what an operator's command does, and waits until the broker knows.
func revokeSerial(t *testing.T, c *benchtest.Cluster, serial string) {
	operators := client.NewOperators(c.Brokers, c.TLS(pki.Operator, "o"), nil)
	must(client.Call(t.Context(), operators, rpc.OperatorServiceClient.Revoke, &pb.RevokeRequest{Serials: []string{serial}}))
	c.Await("the broker lists it", func() bool { return slices.Contains(listed(t, c), serial) })
}

func TestASerialRevokedThroughABrokerIsNotRenewed(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{})
	s := must(authority.Init(t.TempDir(), c.CA.CA))
	request := &pb.RevokeRequest{Serials: []string{pki.Serial(issue(s, pki.Node, "n").Certificate())}}
	must(client.Call(t.Context(), client.NewOperators(c.Brokers, c.TLS(pki.Operator, "o"), nil), rpc.OperatorServiceClient.Revoke, request))
	c.Await("the authority has it", func() bool {
		publish(t, s, c)
		return must(s.Holders())[0].State == authority.Revoked
	})
}

// serveQueue runs a scheduler until stop, and returns its API's address.
func serveQueue(t *testing.T, c *benchtest.Cluster, dir string, dial client.DialFunc) (address string, stop func()) {
	credentials, listener := c.CA.Credentials(pki.Scheduler, "s", "default"), must(net.Listen("tcp", "127.0.0.1:0"))
	s := must(server.New(server.Options{
		Dir: dir, Listener: listener, Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		Client: client.Options{Pool: "default", Brokers: c.Brokers, TLS: credentials.ClientTLS(), Dial: dial},
	}))
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- s.Run(ctx) }()
	return listener.Addr().String(), func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	}
}

func TestARevocationReachesTheSchedulersAPIAndOutlastsItsRestart(t *testing.T) {
	t.Parallel()
	c, dir := benchtest.Start(t, benchtest.Options{}), t.TempDir()
	s := must(authority.Init(t.TempDir(), c.CA.CA))
	leaver, stayer := issue(s, pki.Operator, "leaver"), issue(s, pki.Operator, "stayer")
	caller := func(address string, who *pki.Credentials) func() bool {
		remote := queueclient.NewRemote([]string{address}, who.ClientTLSFor(pki.Scheduler)) // It keeps its connection.
		remote.Patience = 0
		return func() bool { return remote.List(t.Context(), nil, func(queue.Task) {}) == nil }
	}
	address, stop := serveQueue(t, c, dir, nil)
	served := caller(address, leaver)
	c.Await("the leaver is served", served)
	must(s.Revoke(leaver.Identity()))
	publish(t, s, c)
	c.Await("the leaver is shut out", func() bool { return !served() })
	stop()

	address, stop = serveQueue(t, c, dir, func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no brokers") })
	defer stop()
	if !caller(address, stayer)() || caller(address, leaver)() {
		t.Error("after a restart with no broker, the wrong operator is served")
	}
}
