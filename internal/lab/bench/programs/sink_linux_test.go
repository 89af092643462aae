package programs

import (
	"io"
	"net"
	"strconv"
	"testing"
)

func TestTheSinkAnswersWithTheBytesThatItGot(t *testing.T) {
	r := rig{opts: &Options{Batch: []string{"sender"}}}
	if err := r.openSink(); err != nil {
		t.Fatal(err)
	}
	defer r.sink.Close()
	conn, err := net.DialTCP("tcp", nil, r.sink.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const size = 20<<20 + 7
	if _, err := conn.Write(make([]byte, size)); err != nil || conn.CloseWrite() != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(conn); err != nil || string(got) != strconv.Itoa(size) {
		t.Errorf("got %q, %v", got, err)
	}
}
