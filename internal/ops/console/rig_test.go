package console_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/ops/console/relay"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// hostile is in every field of the stub that a node or a user could choose.
const hostile = `"'><img src=x onerror=alert(1)><script>alert(1)</script>&amp;`

// stub is a fleet of 20,000 nodes, of which the first 6,000 can surge.
type stub struct {
	surging, down, unready atomic.Bool
	unlinked, overtaken    atomic.Bool // It has no nodes; another node is first in the list.
	pressure               atomic.Int32
}

var errDown = connect.NewError(connect.CodeUnavailable, errors.New("the ledger is away"))

func (s *stub) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	if s.down.Load() {
		return nil, errDown
	}
	totals := &pb.Totals{Nodes: 20_000}
	if s.unlinked.Load() {
		totals.Nodes = 0
	}
	return &pb.GetStatusResponse{
		Cluster: hostile, AnsweredBy: hostile, Totals: totals, MissingNodes: new(uint32(100)), FirstMissing: []string{hostile}, LedgerProblems: []string{hostile},
		Brokers: []*pb.BrokerStatus{{Name: hostile, Address: hostile, Ready: !s.unready.Load()}}, Pools: []*pb.Pool{{Name: hostile, Totals: totals}},
		Members: []*pb.MemberStatus{{Name: hostile, Address: hostile, Phase: hostile, Problem: hostile}},
	}, nil
}

func (s *stub) GetHeatMap(context.Context, *pb.GetHeatMapRequest) (*pb.GetHeatMapResponse, error) {
	m := new(pb.GetHeatMapResponse)
	for i := range 20_000 {
		group, load := "search", byte(45)
		if i < 6000 {
			if group = "checkout"; s.surging.Load() {
				load = 90
			}
		}
		m.Nodes, m.Cells = append(m.Nodes, fmt.Sprintf("%s-%d", group, i)), append(m.Cells, load, 0, 0, 0, 0, 0, 0, 0)
	}
	return m, nil
}

func hostileNode(name string) *pb.Node {
	return &pb.Node{
		Name: name, Pool: hostile, Broker: hostile, Machine: hostile, Labels: map[string]string{hostile: hostile}, Grant: &pb.Grant{},
		OfferBound: hostile, Cordoned: true, CordonReason: hostile,
	}
}

func hostileContainer() *pb.Container {
	return &pb.Container{
		Id: hostile, Pool: hostile, Node: hostile, State: pb.State_STATE_ENDED,
		End: &pb.End{Reason: pb.Reason_REASON_RECLAIMED_MEMORY, Detail: hostile}, EndedAt: &timestamppb.Timestamp{Seconds: 1_900_000_000},
	}
}

func (s *stub) ListNodes(context.Context, *pb.ListNodesRequest) (*pb.ListNodesResponse, error) {
	if s.unready.Load() {
		return &pb.ListNodesResponse{}, nil
	}
	n := hostileNode(hostile)
	n.Pressure = float32(s.pressure.Load()) / 100
	nodes := []*pb.Node{n}
	if s.overtaken.Load() {
		nodes = []*pb.Node{hostileNode("newcomer"), n}
	}
	return &pb.ListNodesResponse{Nodes: nodes, NextPageToken: hostile, MissingBrokers: []string{hostile}}, nil
}

func (*stub) ListMissingNodes(context.Context, *pb.ListMissingNodesRequest) (*pb.ListMissingNodesResponse, error) {
	return &pb.ListMissingNodesResponse{Nodes: []*pb.MissingNode{{Name: hostile, Machine: hostile, Lost: true}}}, nil
}

func (*stub) GetNode(_ context.Context, r *pb.GetNodeRequest) (*pb.GetNodeResponse, error) {
	return &pb.GetNodeResponse{Node: hostileNode(r.GetName())}, nil
}

func (s *stub) ListContainers(_ context.Context, r *pb.ListContainersRequest) (*pb.ListContainersResponse, error) {
	if s.down.Load() {
		return nil, errDown
	}
	return &pb.ListContainersResponse{Containers: []*pb.Container{hostileContainer()}, NextPageToken: r.GetPageToken() + "x"}, nil
}

func (*stub) GetContainer(_ context.Context, r *pb.GetContainerRequest) (*pb.GetContainerResponse, error) {
	if r.GetId() == "running" {
		return &pb.GetContainerResponse{Container: &pb.Container{Id: r.GetId(), State: pb.State_STATE_RUNNING}}, nil
	}
	return &pb.GetContainerResponse{Container: hostileContainer()}, nil
}

func same(err error) error { return err }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// startRelay does what 'sublet console' does, with an operator's certificate.
func startRelay(t *testing.T, c *benchtest.Cluster, schedulers ...string) *relay.Server {
	t.Helper()
	brokers := operator.New(c.Brokers, c.TLS(pki.Operator, "you"))
	c.Await("a broker to serve", func() bool { // It serves no page until it knows which certificates are revoked.
		_, err := brokers.Policy(t.Context())
		return err == nil
	})
	return serveRelay(t, relay.Cluster{Credentials: c.CA.Credentials(pki.Operator, "you"), Brokers: c.Brokers, Schedulers: schedulers})
}

func serveRelay(t *testing.T, cluster relay.Cluster) *relay.Server {
	s := must(relay.Listen("127.0.0.1:0", cluster, nil))
	done := make(chan error)
	go func() { done <- s.Serve(t.Context()) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return s
}

type page struct {
	code      int
	url, text string
	header    http.Header
}

// fetch takes pairs of a header and its value.
func fetch(t *testing.T, client *http.Client, method, url string, headers ...string) page {
	t.Helper()
	request := must(http.NewRequestWithContext(t.Context(), method, url, nil))
	for i := 0; i < len(headers); i += 2 {
		if request.Header.Set(headers[i], headers[i+1]); headers[i] == "Host" {
			request.Host = headers[i+1]
		}
	}
	reply, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	return page{reply.StatusCode, reply.Request.URL.String(), string(must(io.ReadAll(reply.Body))), reply.Header}
}

func withCookies() *http.Client { return &http.Client{Jar: must(cookiejar.New(nil))} }
