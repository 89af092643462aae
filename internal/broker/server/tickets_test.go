package server

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// proxy passes requests on, and keeps a copy of each.
type proxy struct {
	to     *http.Client
	copies []*http.Request
}

func (p *proxy) Do(r *http.Request) (*http.Response, error) {
	body := must(io.ReadAll(r.Body))
	r.Body = io.NopCloser(bytes.NewReader(body))
	again := must(http.NewRequestWithContext(r.Context(), r.Method, r.URL.String(), bytes.NewReader(body)))
	again.Header, p.copies = r.Header.Clone(), append(p.copies, again)
	return p.to.Do(r)
}

func TestNoCopyThatAProxyDeliversLateUndoesAStopOrACordon(t *testing.T) {
	c, ctx := newCluster(t, 1), t.Context()
	direct := c.as(c.brokers[0], pki.Operator)
	between := &proxy{to: direct.http}
	behind := rpc.NewOperatorServiceClient(between, direct.url, ticket.Option())
	must(behind.SetStop(ctx, &pb.SetStopRequest{Stop: new(false)}))
	must(behind.Uncordon(ctx, &pb.UncordonRequest{Nodes: []string{"n"}}))
	ticketless := rpc.NewOperatorServiceClient(between, direct.url)
	_, _ = ticketless.SetStop(ctx, &pb.SetStopRequest{Stop: new(false)})
	_, _ = ticketless.Uncordon(ctx, &pb.UncordonRequest{Nodes: []string{"n"}})
	must(direct.SetStop(ctx, &pb.SetStopRequest{Stop: new(true)}))
	must(direct.Cordon(ctx, &pb.CordonRequest{Nodes: []string{"n"}}))
	for _, late := range between.copies {
		read(c.as(c.brokers[0], pki.Operator).http.Do(late)) // On a new connection, whose caller waits.
		equal(t, "what is closed", len(c.closures(direct)), 2)
	}
}

func TestAStopTakesOneCallWithNoTicketHoweverOftenItIsResumed(t *testing.T) {
	c, ctx := newCluster(t, 2), t.Context()
	direct, other := c.as(c.brokers[0], pki.Operator), c.as(c.brokers[1], pki.Operator)
	ticketless := rpc.NewOperatorServiceClient(direct.http, direct.url)
	for range 3 {
		must(other.SetStop(ctx, &pb.SetStopRequest{Stop: new(false)}))
		must(ticketless.SetStop(ctx, &pb.SetStopRequest{Stop: new(true)}))
		equal(t, "what is closed", len(c.closures(direct)), 1)
	}
}
