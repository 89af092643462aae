package server

import (
	"context"
	"net"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestABrokerThatIsCutOffFromTheLedgerBorrowsItsListAndLendsNone(t *testing.T) {
	c := newCluster(t, 1)
	linked, cut := context.WithCancel(t.Context())
	defer cut()
	alone := c.addBroker(func(o *Options) {
		o.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != c.members[0].Address {
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			conn, err := new(net.Dialer).DialContext(linked, network, address)
			if err == nil {
				context.AfterFunc(linked, func() { _ = conn.Close() })
			}
			return conn, err
		}
	})
	ctx, leaver := t.Context(), c.ca.Credentials(pki.Viewer, "leaver")
	revoked, other := c.with(alone, leaver.ClientTLS()), c.as(alone, pki.Viewer)
	must(revoked.ListNodes(ctx, &pb.ListNodesRequest{}))
	cut()
	c.eventually("it stops giving out its list", func() bool {
		return connect.CodeOf(errOf(other.ListRevoked(ctx, &pb.ListRevokedRequest{}))) == connect.CodeUnavailable
	})
	must(c.as(c.brokers[0], pki.Operator).Revoke(ctx, &pb.RevokeRequest{Serials: []string{pki.Serial(leaver.Certificate())}}))
	c.eventually("it refuses the revoked viewer", func() bool { return errOf(revoked.ListNodes(ctx, &pb.ListNodesRequest{})) != nil })
	must(other.ListNodes(ctx, &pb.ListNodesRequest{}))
}
