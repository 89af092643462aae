//go:build linux

package network

import (
	"errors"
	"io/fs"
	"net"
	"testing"
	"time"
)

func TestANamespaceServesAgainOnlyIfNothingIsLeftInIt(t *testing.T) {
	for name, use := range map[string]func() error{
		"a packet to itself": func() error {
			conn, err := net.Dial("udp", "127.0.0.1:9")
			if err != nil {
				return err
			}
			defer conn.Close()
			_, err = conn.Write([]byte("secret"))
			return err
		},
		"a socket that another process holds": func() error {
			l, err := net.Listen("unix", "@name")
			if err == nil {
				t.Cleanup(func() { _ = l.Close() })
			}
			return err
		},
	} {
		ns, err := new(Private).newNamespace()
		if errors.Is(err, fs.ErrPermission) {
			t.Skip("this test needs root")
		} else if err != nil {
			t.Fatal(err)
		}
		for began := time.Now(); !ns.untouched(); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("%s: it never counts as untouched", name)
			}
		}
		var s spares
		s.push(ns)
		if again, _ := s.take(); again != ns {
			t.Fatalf("%s: an unused namespace did not serve again", name)
		}
		if err := ns.enter(use); err != nil {
			t.Fatal(err)
		}
		s.push(ns)
		if again, unfit := s.take(); again != nil || len(unfit) != 1 {
			t.Errorf("%s: it serves again", name)
		}
		ns.close()
	}
}
