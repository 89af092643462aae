package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
)

// pipes is a listener in memory.
type pipes struct {
	net.Listener
	accepted chan net.Conn
}

func (p pipes) Accept() (net.Conn, error) {
	if c, open := <-p.accepted; open {
		return c, nil
	}
	return nil, net.ErrClosed
}

func (pipes) Close() error { return nil }

// lone is a broker's port and core in virtual time. The test plays its ledger and its backlog, under the server's lock.
type lone struct {
	*server
	ca      pkitest.CA
	pipes   pipes
	state   *ledger.Ledger // Nil while it can't be reached.
	backlog time.Duration
}

func newLone(t *testing.T, reachesMembers bool) *lone {
	l := &lone{ca: pkitest.New(t), pipes: pipes{accepted: make(chan net.Conn)}}
	l.server = newServer(t.Context(), Options{
		Credentials: l.ca.Credentials(pki.Broker, "b"), Listener: l.pipes, MaxLinks: 100, Logger: slog.New(slog.DiscardHandler), Wall: time.Now,
	}, nil)
	l.clock = func() mono.Time { return mono.Time(time.Hour + time.Since(l.began)) }
	l.prepareForOverload(func() time.Duration { return l.backlog }, func() bool { return reachesMembers })
	var proposed []*ledger.Batch
	l.core = broker.New(broker.Config{Self: api.Broker{Name: "b"}}, func(b *ledger.Batch) { proposed = append(proposed, b) })
	port := l.openPort()
	t.Cleanup(func() {
		_ = port.Close()
		close(l.pipes.accepted)
		time.Sleep(time.Minute)
	})
	go func() {
		for mono.Sleep(t.Context(), broker.StepEvery) == nil {
			l.with(func(now mono.Time) {
				l.observeLoadLocked(now)
				for l.core.Step(now, time.Now()); l.state != nil && len(proposed) > 0; l.core.Flush(now) {
					b := proposed[0]
					proposed = proposed[1:]
					l.core.Committed(now, b, &l.state.Apply(&ledger.Entry{Term: 1, Seed: 1, Elapsed: time.Millisecond, Batches: []ledger.Batch{*b}})[0])
					l.followRevocations(now)
				}
			})
		}
	}()
	return l
}

func (l *lone) findLedger() {
	l.with(func(mono.Time) { l.state = ledger.New(7, ledger.DefaultLimits) })
}

func (l *lone) fallBehind(by time.Duration) { l.with(func(mono.Time) { l.backlog = by }) }

func (l *lone) dial(ctx context.Context, config *tls.Config) (*tls.Conn, error) {
	near, far := net.Pipe()
	in, out := net.Pipe()
	go func() { // These give each direction a buffer, as a socket has.
		_, _ = io.Copy(far, in)
		_ = far.Close()
	}()
	go func() {
		_, _ = io.Copy(in, far)
		_ = in.Close()
	}()
	l.pipes.accepted <- out
	conn := tls.Client(wire.HeedDeferrals(ctx, near), config)
	err := conn.HandshakeContext(ctx)
	if err != nil {
		_ = near.Close()
	}
	return conn, err
}

// link returns the broker's refusal, or nil if it waits for a Hello.
func (l *lone) link(ctx context.Context, node *pki.Credentials) error {
	conn, err := l.dial(ctx, node.ResumingClientTLS(wire.Protocols()))
	if err != nil {
		return err
	}
	defer conn.NetConn().Close()
	_ = conn.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err = conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

func TestAStartingBrokerKeepsAnAgentWaitingForTheLedgerWithNoHandshake(t *testing.T) {
	const never, noLedger = time.Hour, "the broker can't reach the ledger; try it again in 500ms"
	for name, c := range map[string]struct {
		dialAt, informedAt, wantAt time.Duration
		revoked, reachesMembers    bool
		want                       string
	}{
		"it comes":        {informedAt: time.Second, wantAt: time.Second, want: "<nil>"},
		"it revokes":      {informedAt: time.Second, revoked: true, wantAt: time.Second, want: "bad certificate"},
		"it is late":      {informedAt: never, wantAt: holdFor, want: noLedger},
		"it is starting":  {informedAt: 2 * holdFor, reachesMembers: true, wantAt: 2 * holdFor, want: "<nil>"},
		"it never starts": {informedAt: never, reachesMembers: true, wantAt: longestInLine, want: "is overloaded"},
		"it never comes":  {dialAt: startingFor, informedAt: never, reachesMembers: true, wantAt: startingFor, want: noLedger},
		"it came":         {dialAt: time.Minute, wantAt: time.Minute, want: "<nil>"},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newLone(t, c.reachesMembers)
			node := l.ca.Credentials(pki.Node, "n")
			defer time.AfterFunc(c.informedAt, func() {
				if c.revoked {
					l.opts.Credentials.SetRevoked(pki.FromMember, []string{pki.Serial(node.Certificate())})
				}
				l.findLedger()
			}).Stop()
			time.Sleep(c.dialAt)
			err, slack := l.link(t.Context(), node), time.Duration(0)
			if c.informedAt != never {
				slack = broker.StepEvery + ledgerPoll + time.Millisecond // For the first tick, the line's next look, and link's read.
			}
			if late := time.Since(l.began) - c.wantAt; !strings.Contains(fmt.Sprint(err), c.want) || late < 0 || late > slack {
				t.Errorf("%s: got %v after %v", name, err, time.Since(l.began))
			}
		})
	}
}

func TestALinkDoesNotHoldItsCertificate(t *testing.T) {
	ca := pkitest.New(t)
	near, far := net.Pipe()
	node := ca.Credentials(pki.Node, "n")
	go func() { _ = tls.Client(far, node.ClientTLS()).Handshake() }()
	secured := tls.Server(near, ca.Credentials(pki.Broker, "b").ServerTLS())
	equal(t, "the handshake", secured.Handshake(), nil)
	equal(t, "the node", must(admitNode(secured)).Name, "n")
	equal(t, "the certificate that the link still holds", secured.ConnectionState().PeerCertificates[0], nil)
}

func TestAnOverloadedBrokerHoldsAgentsShedsStartsAndStillTakesAScheduler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLone(t, true)
		l.findLedger()
		l.fallBehind(4 * time.Second)
		time.Sleep(2 * time.Second)
		const agents = stormLine + 10
		linked := make(chan error, agents)
		for i := range agents {
			node := l.ca.Credentials(pki.Node, fmt.Sprint("n", i))
			go func() { linked <- l.link(t.Context(), node) }()
		}
		time.Sleep(5 * time.Second)
		equal(t, "agents in line", l.overload.line.Waiting(), agents)

		config, began := l.ca.Credentials(pki.Scheduler, "s", "default").ClientTLS(), time.Now()
		config.NextProtos = []string{"h2"}
		conn := must(l.dial(t.Context(), config))
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		equal(t, "the scheduler's wait", time.Since(began), 0)

		var told []time.Duration
		starts := make([]allocation, 100)
		for i := range starts {
			starts[i] = allocation{api.Request{ID: container.ID(fmt.Sprint(i))}, func(a api.Answer) {
				equal(t, "the outcome", a.Outcome, api.Unavailable)
				told = append(told, a.RetryAfter)
			}}
		}
		if taken := l.shedStarts("default", starts); len(taken) == 0 || len(taken)+len(told) != 100 || len(told) < 90 || told[0] == 0 {
			t.Errorf("it took %d starts, and told the others to wait %v", len(taken), told)
		}
		equal(t, "its status says so", l.ownStatus().GetBrokers()[0].GetShedding() != nil, true)

		l.fallBehind(0)
		for range agents {
			equal(t, "a link", <-linked, nil)
		}
	})
}

func TestAKnockOnASpareIsAnsweredOnlyWhenTheBrokerHasTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLone(t, true)
		l.findLedger()
		near, far := net.Pipe()
		spare, v := wire.NewConn(near), &visitor{agent: agent{conn: wire.NewConn(far)}, secured: tls.Server(far, nil), spare: true}
		defer spare.Close()
		answer := make(chan wire.Message, 1)
		go func() {
			m, _ := spare.Receive() // After an error it is empty.
			answer <- m
		}()
		l.fallBehind(4 * time.Second)
		time.Sleep(time.Second)
		equal(t, "it stays open", l.greet(v, wire.Message{Spare: &link.Spare{Knock: true}}), true)
		time.Sleep(5 * time.Second)
		equal(t, "answers while it is behind", len(answer), 0)
		l.fallBehind(0)
		equal(t, "the answer", *(<-answer).Warning, link.Warning{Invites: true})
	})
}
