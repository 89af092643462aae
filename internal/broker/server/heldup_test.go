package server

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// heldConn is a client's connection whose writes can be held up. Its closing is held up for good.
type heldConn struct {
	net.Conn
	mu      sync.Mutex
	holding bool
	held    []byte
}

func (c *heldConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.holding {
		return c.Conn.Write(p)
	}
	c.held = append(c.held, p...)
	return len(p), nil
}

func (c *heldConn) Close() error { return nil }

func (c *heldConn) hold() (sent []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holding = true
	return c.held
}

// call is a procedure and its body in JSON.
type call [2]string

// operatorOver returns an operator who speaks one version of HTTP.
func (c *cluster) operatorOver(b *testBroker, protocol string, wrap func(net.Conn) net.Conn) *user {
	config := c.ca.Credentials(pki.Operator, "someone").ClientTLS()
	config.ServerName, _, _ = net.SplitHostPort(b.Address)
	config.NextProtos = []string{protocol}
	transport := &http.Transport{ForceAttemptHTTP2: true, DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn := tls.Client(wrap(must(net.Dial(network, address))), config)
		return conn, conn.HandshakeContext(ctx)
	}}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &user{http: &http.Client{Transport: transport}, url: "https://" + b.Address}
}

// holdUp sends a call that gets no further than the network, and gives it up. It returns what delivers it, and waits for its end.
func (c *cluster) holdUp(b *testBroker, protocol string, late call, header string) (deliver func()) {
	conn, dialled := new(heldConn), make(chan struct{})
	u := c.operatorOver(b, protocol, func(raw net.Conn) net.Conn {
		conn.Conn = raw
		c.t.Cleanup(func() { _ = raw.Close() })
		return conn
	})
	ctx, giveUp := context.WithCancel(c.t.Context())
	defer giveUp()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		conn.hold()
		close(dialled)
	}})
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, u.url+late[0], strings.NewReader(late[1])))
	request.Header.Set("Content-Type", "application/json")
	if header != "" {
		request.Header.Set(ticket.Header, header)
	}
	go u.http.Do(request) //nolint:errcheck // It gets no answer.
	<-dialled
	var sent []byte
	c.eventually("the request has left", func() bool {
		before := sent
		sent = conn.hold()
		return len(before) > 0 && len(sent) == len(before)
	})
	return func() {
		must(0, conn.SetWriteDeadline(time.Time{})) // TLS sets one as it closes.
		ended := func() float64 {
			series := `calls_total{code=%q,procedure=%q}`
			return b.metric(fmt.Sprintf(series, "ok", late[0])) + b.metric(fmt.Sprintf(series, "aborted", late[0]))
		}
		before := ended()
		must(conn.Conn.Write(sent))
		c.eventually("the late call has ended", func() bool { return ended() > before })
	}
}

func TestARequestThatWasHeldUpUndoesNoLaterCommand(t *testing.T) {
	stop, resume := call{rpc.OperatorServiceSetStopProcedure, `{"stop": true}`}, call{rpc.OperatorServiceSetStopProcedure, `{"stop": false}`}
	cordon, uncordon := call{rpc.OperatorServiceCordonProcedure, `{"nodes": ["n"]}`}, call{rpc.OperatorServiceUncordonProcedure, `{"nodes": ["n"]}`}
	drain := func(within string) call {
		return call{rpc.OperatorServiceDrainProcedure, `{"nodes": ["n"], "within": "` + within + `"}`}
	}
	set := func(source string) call {
		return call{rpc.OperatorServiceSetPolicyProcedure, `{"source": "` + source + `"}`}
	}
	for name, story := range map[string]struct {
		late      call
		header    string // None, if it is empty.
		meanwhile []call
	}{
		"a resume, and a stop":                   {resume, "", []call{resume, stop}},
		"a stop, and a resume":                   {stop, ticket.Wanted, []call{stop, resume}},
		"an uncordon, and a drain":               {uncordon, "", []call{drain("60s")}},
		"a cordon, and an uncordon":              {cordon, "", []call{uncordon}},
		"a drain, and a later deadline":          {drain("0s"), "", []call{drain("3600s")}},
		"a resume, and a policy that stops":      {resume, "", []call{set("stop: true")}},
		"a policy that stops, and a resume":      {set("stop: true"), "", []call{resume}},
		"a policy, and the one that is in force": {set("stop: true"), "", []call{set("")}},
	} {
		for _, protocol := range []string{"h2", "http/1.1"} {
			t.Run(name+" over "+protocol, func(t *testing.T) {
				c := newCluster(t, 2)
				deliver, operator := c.holdUp(c.brokers[0], protocol, story.late, story.header), c.as(c.brokers[1], pki.Operator)
				for _, next := range story.meanwhile {
					status, _ := operator.post(next[0], next[1])
					equal(t, "the later command", status, http.StatusOK)
				}
				version := func() uint64 {
					return must(operator.GetPolicy(t.Context(), &pb.GetPolicyRequest{})).GetPolicy().GetVersion()
				}
				before := version()
				deliver()
				equal(t, "the version", version(), before)
			})
		}
	}
}

func TestAStopThatWasHeldUpIsMadeIfItUndoesNothing(t *testing.T) {
	c := newCluster(t, 1)
	deliver, operator := c.holdUp(c.brokers[0], "h2", call{rpc.OperatorServiceSetStopProcedure, `{"stop": true}`}, ""), c.as(c.brokers[0], pki.Operator)
	must(operator.Cordon(t.Context(), &pb.CordonRequest{Nodes: []string{"n"}}))
	deliver()
	c.eventually("the fleet is stopped", func() bool { return len(c.closures(operator)) == 2 })
}

func TestCallersWhoKeepTheirConnectionsMayUndoEachOthersCommands(t *testing.T) {
	c := newCluster(t, 2)
	plain := func(raw net.Conn) net.Conn { return raw }
	callers := []*user{c.operatorOver(c.brokers[0], "h2", plain), c.operatorOver(c.brokers[1], "http/1.1", plain)}
	for i := range 6 {
		status, reply := callers[i%2].post(rpc.OperatorServiceSetStopProcedure, fmt.Sprintf(`{"stop": %v}`, i%2 == 0))
		equal(t, reply, status == http.StatusOK && strings.Contains(reply, fmt.Sprintf(`"%d"`, i+1)), true)
	}
}
