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
	conn := &watched{socket, socket, new(arrivals)}
	for _, starved := range []time.Duration{300 * time.Millisecond, 0} {
		sent := time.Now()
		_, err = broker.Write([]byte{1})
		check(err)
		time.Sleep(starved)
		_, err = conn.Read(make([]byte, 1))
		check(err)
		if unread, age := conn.arrivals.unreadAt(mono.Now()), time.Since(sent); unread < starved/2 || unread > age {
			t.Errorf("a message that was left for %v, and is %v old, counts as unread for %v", starved, age, unread)
		}
	}
}
