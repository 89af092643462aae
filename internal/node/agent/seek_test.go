package agent

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/host/hosttest"
	"sublet.example/sublet/mono"
)

func TestASilentLinkGetsNoBeatsAndAdmitsNothingThatWasHeldUp(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	var told []bool
	s.core.cfg.Silent = func(silent bool) { told = append(told, silent) }
	s.silent = true
	s.run(link.Silence)
	last := s.last.Sent
	if s.run(3 * time.Second); s.hangups != 0 || len(told) != 1 || s.last.Sent != last || s.core.Status(s.host.Now).Linked {
		t.Fatalf("%d hangups, told %v, and a report %v later", s.hangups, told, s.last.Sent.Sub(last))
	}
	if got := s.start("held up", small); got != container.GrantClosed || len(told) != 2 {
		t.Errorf("it answered %v, and told %v", got, told)
	}
	s.silent = false
	s.run(2 * host.Step)
	s.fill(1, small)
}

// fleet is a running agent in virtual time, whose brokers the test plays.
type fleet struct {
	host  *hosttest.Host
	agent *Agent
	lock  sync.Mutex
	dials chan dialling
}

// dialling is a dial that waits for its connection.
type dialling struct {
	broker string
	answer chan net.Conn
}

func newFleet(t *testing.T, spareAfter time.Duration) *fleet {
	f := &fleet{host: hosttest.New(size(16, 64), size(8, 20)), dials: make(chan dialling, 100)}
	f.agent, _ = Start(t.Context(), Options{
		Node: "n", Machine: "m", Host: f.host, Lock: &f.lock, Now: func() mono.Time { return f.host.Now }, Brokers: []string{"a", "b", "c"}, SpareAfter: spareAfter,
		Dial: func(ctx context.Context, broker string) (net.Conn, error) {
			d := dialling{broker, make(chan net.Conn, 1)}
			f.dials <- d
			select {
			case raw := <-d.answer:
				conn := wire.HeedDeferrals(ctx, raw)
				defer context.AfterFunc(ctx, func() { _ = raw.Close() })()
				_, err := conn.Read(make([]byte, 3)) // In place of the handshake.
				return conn, err
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
	})
	t.Cleanup(f.agent.Close)
	return f
}

func (f *fleet) run(d time.Duration) {
	for range d / host.Step {
		time.Sleep(host.Step)
		f.lock.Lock()
		f.host.Advance()
		f.lock.Unlock()
		f.agent.Step()
		synctest.Wait()
	}
}

func (d dialling) say(bytes []byte) net.Conn {
	near, far := net.Pipe()
	d.answer <- near
	_, _ = far.Write(bytes)
	return far
}

// farEnd is a broker's end of a connection. Its messages are closed when the agent hangs up.
type farEnd struct {
	*wire.Conn
	messages chan wire.Message
}

func (d dialling) accept() farEnd {
	e := farEnd{wire.NewConn(d.say([]byte("tls"))), make(chan wire.Message, 1000)}
	go func() {
		defer close(e.messages)
		for m, err := e.Receive(); err == nil; m, err = e.Receive() {
			e.messages <- m
		}
	}()
	return e
}

// last returns the newest message, and whether the connection is open.
func (e farEnd) last() (m wire.Message, open bool) {
	for synctest.Wait(); ; {
		select {
		case next, open := <-e.messages:
			if !open {
				return m, false
			}
			m = next
		default:
			return m, true
		}
	}
}

func (f *fleet) link(o link.Order) farEnd {
	e := (<-f.dials).accept()
	e.Send(wire.Message{Welcome: &link.Welcome{Cluster: 1, Epoch: 1}})
	e.Send(wire.Message{Order: &o})
	synctest.Wait()
	return e
}

func TestASilentLinkIsKeptUntilAnotherBrokerAnswers(t *testing.T) {
	for _, speaks := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, time.Hour)
			old := f.link(link.Order{})
			f.run(link.Silence + time.Second)
			if _, open := old.last(); !open || len(f.dials) != 1 {
				t.Fatalf("open: %v, with %d dials", open, len(f.dials))
			}
			if speaks {
				old.Send(wire.Message{Order: &link.Order{}})
				f.run(link.Silence - time.Second)
				if m, open := old.last(); !open || m.Report == nil || len(f.dials) != 1 {
					t.Errorf("open: %v, with %+v and %d dials", open, m, len(f.dials))
				}
				return
			}
			m, _ := (<-f.dials).accept().last()
			if _, open := old.last(); open || m.Hello == nil {
				t.Errorf("the old link is open: %v, and the new has %+v", open, m)
			}
		})
	}
}

func TestAnAgentTakesItsSpareWhenInvitedAndWaitsLongerForABrokerThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, time.Millisecond)
		old := f.link(link.Order{Behind: time.Second})
		spare := (<-f.dials).accept()
		f.run(link.Silence + 2*time.Second)
		if m, _ := spare.last(); m.Spare.Knock {
			t.Fatal("it knocked early")
		}
		f.run(2 * time.Second)
		if m, _ := spare.last(); m.Spare == nil || !m.Spare.Knock || len(f.dials) > 0 {
			t.Fatalf("it sent %+v, and made %d dials", m, len(f.dials))
		}
		spare.Send(wire.Message{Warning: &link.Warning{Invites: true}})
		m, _ := spare.last()
		if _, open := old.last(); open || m.Hello == nil {
			t.Errorf("the old link is open: %v, and the spare has %+v", open, m)
		}
	})
}

func TestAnAgentDialsAsItIsTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, time.Hour)
		first := <-f.dials
		first.say(wire.Deferral{Cause: wire.Full, ReturnIn: 20 * time.Second}.Bytes())
		(<-f.dials).say(wire.Deferral{Cause: wire.InLine, ReturnIn: 8 * time.Second}.Bytes())
		if f.run(7 * time.Second); len(f.dials) > 0 {
			t.Fatal("it dialled another broker while it was in line")
		}
		returned := func(d time.Duration) (did bool) {
			for f.run(d); len(f.dials) > 0; {
				did = (<-f.dials).broker == first.broker || did
			}
			return did
		}
		if early := returned(12 * time.Second); early || !returned(time.Minute) {
			t.Errorf("it returned early (%v), or never", early)
		}
	})
}
