package fleet

import (
	"net"
	"testing"
	"time"

	"sublet.example/sublet/mono"
)

func TestAMessageIsDatedByItsArrivalAndNeverBeforeItWasSent(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	check(err)
	defer socket.Close()
	broker, err := listener.Accept()
	check(err)
	defer broker.Close()
	conn := &watched{Conn: socket, socket: socket, arrivals: new(arrivals)}
	send := func(from net.Conn, text string) time.Time {
		sent := time.Now()
		_, err := from.Write([]byte(text))
		check(err)
		return sent
	}
	expect := func(want string, sent time.Time, least time.Duration) {
		t.Helper()
		got := make([]byte, 100)
		n, err := conn.Read(got)
		check(err)
		if unread, age := conn.arrivals.unreadAt(mono.Now()), time.Since(sent); string(got[:n]) != want || unread < least || unread > age {
			t.Errorf("got %q, unread for %v; want %q, unread for %v to %v", got[:n], unread, want, least, age)
		}
	}
	const starved = 300 * time.Millisecond
	renewed := send(broker, "renewal")
	time.Sleep(starved)
	send(conn, "report")
	replied := send(broker, "reply")
	expect("renewal", renewed, starved/2)
	expect("reply", replied, 0)
}
