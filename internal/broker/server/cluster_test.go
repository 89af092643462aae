package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// patience bounds every wait for something that must happen. No test asserts how long anything takes.
const patience = 40 * time.Second

// cluster is one member of the ledger and some brokers, on loopback.
type cluster struct {
	t       *testing.T
	ca      pkitest.CA
	log     logBuffer
	dir     string
	member  *member.Member
	members []member.Peer
	brokers []*testBroker
	nodes   int
	// spareAfter is for the nodes that are added next. A test that counts dials exactly puts their spares off.
	spareAfter time.Duration
}

type testBroker struct {
	Options
	stop func()
}

type logBuffer struct {
	sync.Mutex
	bytes.Buffer
}

func (b *logBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.Buffer.Write(p)
}

func (b *logBuffer) text() string {
	b.Lock()
	defer b.Unlock()
	return b.String()
}

func isDebug(line string) bool { return strings.Contains(line, "level=DEBUG") }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func listen() net.Listener                 { return listenOn(must(reserve.Address())) }
func listenOn(address string) net.Listener { return must(net.Listen("tcp", address)) }

func newCluster(t *testing.T, brokers int) *cluster {
	t.Parallel()
	return newBusyCluster(t, brokers)
}

// newBusyCluster is for bulk work, which runs alone. Beside it, other tests' brokers would miss their own deadlines of under a second.
func newBusyCluster(t *testing.T, brokers int) *cluster {
	c, l := &cluster{t: t, ca: pkitest.New(t), dir: t.TempDir()}, listen()
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("%.4000s", strings.Join(slices.DeleteFunc(strings.Split(c.log.text(), "\n"), isDebug), "\n"))
		}
	})
	c.members = []member.Peer{{Name: "m", Address: l.Addr().String()}}
	must(member.Found(c.dir, "m", c.members, 0))
	c.startMember(l)
	for range brokers {
		c.addBroker(func(*Options) {})
	}
	return c
}

func (c *cluster) startMember(l net.Listener) {
	m := must(member.Start(l, member.Options{
		Name: "m", Dir: c.dir, Members: c.members, Credentials: c.ca.Credentials(pki.Broker, "m"), Logger: c.logger(),
	}))
	c.member = m
	c.t.Cleanup(func() { _ = m.Close() })
}

func (c *cluster) logger() *slog.Logger {
	return slog.New(slog.NewTextHandler(&c.log, &slog.HandlerOptions{Level: slog.LevelDebug}))
}

// addBroker returns once every running broker is ready, and knows of the new one.
func (c *cluster) addBroker(adjust func(*Options)) *testBroker {
	name := fmt.Sprint("b", len(c.brokers))
	o := Options{
		Name: name, Listener: listen(), Metrics: listen(), Credentials: c.ca.Credentials(pki.Broker, name),
		Members: c.members, Logger: c.logger().With("broker", name),
	}
	o.Address = o.Listener.Addr().String()
	adjust(&o)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- Run(ctx, o) }()
	b := &testBroker{o, sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			c.t.Errorf("%s: %v", name, err)
		}
	})}
	c.t.Cleanup(b.stop)
	c.brokers = append(c.brokers, b)
	for _, other := range c.brokers {
		viewer := c.as(other, pki.Viewer)
		c.eventually(name+" is ready", func() bool {
			status, err := viewer.GetStatus(c.t.Context(), &pb.GetStatusRequest{})
			stopped := err != nil && other != b
			return stopped || slices.ContainsFunc(status.GetBrokers(), func(s *pb.BrokerStatus) bool { return s.GetName() == name && s.GetReady() })
		})
	}
	return b
}

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatal("gave up waiting until", what)
		}
	}
}

// local fetches a page of the broker's loopback port.
func (b *testBroker) local(path string) (int, string) {
	return read(http.Get("http://" + b.Metrics.Addr().String() + path))
}

func read(reply *http.Response, err error) (int, string) {
	defer must(reply, err).Body.Close()
	return reply.StatusCode, string(must(io.ReadAll(reply.Body)))
}

func (b *testBroker) metric(series string) (v float64) {
	_, page := b.local("/metrics")
	if _, rest, ok := strings.Cut(page, "\n"+prefix+series+" "); ok {
		_, _ = fmt.Sscan(rest, &v)
	}
	return v
}

// user is one certificate's client of one broker.
type user struct {
	peer
	http *http.Client
	url  string
}

func (c *cluster) as(b *testBroker, role pki.Role, pools ...string) *user {
	return c.with(b, c.ca.Credentials(role, "someone", pools...).ClientTLS())
}

func (c *cluster) with(b *testBroker, config *tls.Config) *user {
	h, url := client.HTTPClient(config, nil), "https://"+b.Address
	c.t.Cleanup(h.CloseIdleConnections)
	return &user{peer{rpc.NewSchedulerServiceClient(h, url, connect.WithGRPC()), rpc.NewOperatorServiceClient(h, url, ticket.Option()), nil, nil}, h, url}
}

// post makes a call as curl would, and again if it is given a ticket.
func (u *user) post(procedure, body string) (int, string) {
	for held := ""; ; {
		request := must(http.NewRequestWithContext(context.Background(), http.MethodPost, u.url+procedure, strings.NewReader(body)))
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set(ticket.Header, held)
		reply, err := u.http.Do(request)
		status, text := read(reply, err)
		if status != http.StatusConflict || reply.Header.Get(ticket.Header) == "" {
			return status, text
		}
		held = reply.Header.Get(ticket.Header)
	}
}

// scheduler holds a session of the default pool, and beats until the test ends.
type scheduler struct {
	*user
	c       *cluster
	session string
	via     atomic.Pointer[user] // Where heartbeats go.
}

func (c *cluster) schedule(b *testBroker) *scheduler {
	s := &scheduler{user: c.as(b, pki.Scheduler, "default"), c: c}
	ctx := c.t.Context()
	var opened *pb.OpenSessionResponse
	c.eventually("a session opens", func() bool {
		opened, _ = s.OpenSession(ctx, &pb.OpenSessionRequest{Pool: "default"})
		return opened != nil
	})
	s.session = opened.GetSession()
	s.via.Store(s.user)
	go func() {
		for stamp := opened.GetStamp(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if reply, err := s.via.Load().Heartbeat(ctx, &pb.HeartbeatRequest{Session: s.session, Stamp: stamp}); err == nil {
				stamp = reply.GetStamp()
			}
		}
	}()
	return s
}

// grants waits until n nodes have room, and returns their grants.
func (s *scheduler) grants(n int) (grants []*pb.Grant) {
	s.c.t.Helper()
	s.c.eventually(fmt.Sprint(n, " nodes have room"), func() bool {
		reply, _ := s.via.Load().ListGrants(s.c.t.Context(), &pb.ListGrantsRequest{Pool: "default", Room: small().GetRequest(), PageSize: maxPage})
		grants = reply.GetGrants()
		return len(grants) == n
	})
	return grants
}

func small() *pb.Spec {
	return &pb.Spec{Command: []string{"work"}, Request: &pb.Resources{CpuMillis: 100, MemoryBytes: 1 << 20}}
}

func on(g *pb.Grant, id string) *pb.Allocation {
	return &pb.Allocation{Id: id, Node: g.GetNode(), Version: g.GetVersion(), Spec: small()}
}

// allocate asks again, as a scheduler must, until every outcome is known.
func (s *scheduler) allocate(allocations ...*pb.Allocation) (answers []*pb.Answer) {
	s.c.t.Helper()
	s.c.eventually("the outcomes are known", func() bool {
		reply, err := s.Allocate(s.c.t.Context(), &pb.AllocateRequest{Session: s.session, Allocations: allocations})
		if err != nil {
			s.c.t.Fatal(err)
		}
		answers = reply.GetAnswers()
		return !slices.ContainsFunc(answers, func(a *pb.Answer) bool {
			return a.GetOutcome() == pb.Outcome_OUTCOME_UNKNOWN || a.GetOutcome() == pb.Outcome_OUTCOME_UNAVAILABLE
		})
	})
	return answers
}

func equal[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}
