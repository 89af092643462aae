//go:build linux

package network

import (
	"bytes"
	"errors"
	"io/fs"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestANamespaceServesAgainOnlyIfNothingIsLeftInIt(t *testing.T) {
	send := func(to string) error {
		conn, err := net.Dial("udp", to)
		if err != nil {
			return err
		}
		defer conn.Close()
		_, err = conn.Write([]byte("secret"))
		return err
	}
	for name, c := range map[string]struct {
		use   func() error
		again bool
	}{
		"a packet that no gateway read": {func() error { return send("198.51.100.1:9") }, true},
		"a packet to itself":            {func() error { return send("127.0.0.1:9") }, false},
		"a socket that another process holds": {func() error {
			l, err := net.Listen("unix", "@name")
			if err == nil {
				t.Cleanup(func() { _ = l.Close() })
			}
			return err
		}, false},
	} {
		var s spares
		first, err := s.enter(func() error { return nil })
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
			t.Skip("this test needs root and /dev/net/tun")
		} else if err != nil {
			t.Fatal(err)
		}
		settle := func() {
			for began := time.Now(); !first.untouched(); time.Sleep(time.Millisecond) {
				if time.Since(began) > time.Minute {
					t.Fatalf("%s: it never counts as untouched", name)
				}
			}
		}
		settle()
		s.push(first)
		if second, err := s.enter(c.use); err != nil || second != first {
			t.Fatalf("%s: an unused namespace did not serve again: %v", name, err)
		}
		if c.again {
			settle()
		}
		s.push(first)
		third := s.take()
		if (third != nil) != c.again {
			t.Fatalf("%s: it serves again: %t", name, !c.again)
		}
		if third != nil {
			packet := make([]byte, 1500)
			for n := 1; n > 0; n, _ = unix.Read(third.tun, packet) {
				if bytes.Contains(packet, []byte("secret")) {
					t.Errorf("%s: the packet is still there", name)
				}
			}
			third.close()
		}
	}
}
