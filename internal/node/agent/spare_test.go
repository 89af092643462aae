package agent

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
)

func TestASpareIsRedialledWhenClosedAndWorksWhenTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ends := map[string]chan *wire.Conn{"b": make(chan *wire.Conn, 1), "c": make(chan *wire.Conn, 1)}
		s := standIn{revoked: noList{}, dial: func(_ context.Context, broker string) (net.Conn, error) {
			near, far := net.Pipe()
			ends[broker] <- wire.NewConn(far)
			return near, nil
		}}.keep([]string{"b", "c"}, time.Second)
		(<-ends["b"]).Close()
		c := <-ends["c"]
		defer c.Close()
		if m, err := c.Receive(); m.Spare == nil {
			t.Fatalf("the first message is %+v, %v", m, err)
		}
		d := s.take()
		if d.broker != "c" || d.conn == nil {
			t.Fatalf("took %+v", d)
		}
		c.Send(wire.Message{Move: &link.Move{To: "x"}})
		if m, err := wire.NewConn(d.conn).Receive(); m.Move == nil {
			t.Fatalf("the spare read %+v, %v", m, err)
		}
	})
}

func TestASpareThatWasClosedIsNotTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		s := standIn{revoked: noList{}, dial: func(context.Context, string) (net.Conn, error) { return near, nil }}.keep([]string{"b"}, time.Second)
		time.Sleep(3 * time.Second)
		_ = far.Close()
		synctest.Wait()
		if d := s.take(); d.conn != nil {
			t.Fatalf("took %+v", d)
		}
	})
}
