package tlslisten

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

// echoing opens a port that echoes, and returns its address.
func echoing(t *testing.T, credentials *pki.Credentials, limit int) string {
	p := Open(listen(), Options{Credentials: credentials, TLS: credentials.ServerTLS(), Limit: limit})
	t.Cleanup(func() { p.Close() })
	go func() {
		for c, err := p.Accept(); err == nil; c, err = p.Accept() {
			go func() {
				defer c.Close()
				_, _ = io.Copy(c, c)
			}()
		}
	}()
	return p.Addr().String()
}

func echoes(c net.Conn) bool {
	_ = c.SetDeadline(time.Now().Add(time.Minute))
	_, err := c.Write([]byte{1})
	if err == nil {
		_, err = c.Read([]byte{0})
	}
	return err == nil
}

// connect returns nil if it is not let in.
func connect(t *testing.T, address string, credentials *pki.Credentials) net.Conn {
	c, err := tls.Dial("tcp", address, credentials.ClientTLS())
	if err != nil {
		return nil
	}
	t.Cleanup(func() { c.Close() })
	if !echoes(c) {
		return nil
	}
	return c
}

func TestSilentStrangersGiveWayAndHoldersDoNot(t *testing.T) {
	t.Parallel()
	const limit = 8
	ca := pkitest.New(t)
	address, node := echoing(t, ca.Credentials(pki.Broker, "b"), limit), ca.Credentials(pki.Node, "n")
	links := []net.Conn{connect(t, address, node)}
	for range 3 * limit {
		stranger := must(net.Dial("tcp", address))
		defer stranger.Close()
		_, _ = stranger.Write([]byte{22, 3, 1, 1}) // The start of a ClientHello.
	}
	time.Sleep(2 * stallAfter)
	for len(links) < limit {
		links = append(links, connect(t, address, node))
	}
	if connect(t, address, node) != nil {
		t.Error("the port went past its limit")
	}
	for i, link := range links {
		if link == nil || !echoes(link) {
			t.Errorf("link %d was refused or displaced", i)
		}
	}
}

type fakeConn struct {
	net.Conn
	from   string
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from)} }
func (c *fakeConn) Close() error         { c.closed = true; return nil }

func TestWhoIsDisplacedAtTheBound(t *testing.T) {
	for name, c := range map[string]struct {
		strangers []string
		newcomer  string
		displaced int // Or -1 if the newcomer is refused.
	}{
		"a flood from one address":      {[]string{"192.0.2.1", "192.0.2.9", "192.0.2.9"}, "192.0.2.2", 1},
		"a flood from one IPv6 network": {[]string{"2001:db8::1", "2001:db8::2", "2001:db8::3"}, "2001:db8:1::1", 0},
		"the flood's own newcomer":      {[]string{"192.0.2.1", "192.0.2.9", "192.0.2.9"}, "192.0.2.9", -1},
		"an honest storm":               {[]string{"192.0.2.1", "192.0.2.2", "192.0.2.3"}, "192.0.2.4", -1},
	} {
		synctest.Test(t, func(t *testing.T) {
			set := newSockets(len(c.strangers))
			var conns []*fakeConn
			for _, from := range c.strangers {
				conns = append(conns, &fakeConn{from: from})
				set.add(conns[len(conns)-1])
			}
			time.Sleep(3 * stallAfter) // They wait for the server, which is no fault of theirs.
			if admitted := set.add(&fakeConn{from: c.newcomer}) != nil; admitted != (c.displaced >= 0) {
				t.Errorf("%s: admitted is %v", name, admitted)
			}
			for i, conn := range conns {
				if conn.closed != (i == c.displaced) {
					t.Errorf("%s: closed is %v for stranger %d", name, conn.closed, i)
				}
			}
		})
	}
}

func TestOneCertificateCannotTakeEverySocket(t *testing.T) {
	t.Parallel()
	ca := pkitest.New(t)
	address, greedy := echoing(t, ca.Credentials(pki.Broker, "b"), 300), ca.Credentials(pki.Viewer, "v")
	held := 0
	for held < 300 && connect(t, address, greedy) != nil {
		held++
	}
	if held != 256 || connect(t, address, ca.Credentials(pki.Node, "n")) == nil {
		t.Errorf("one certificate holds %d sockets, or another was refused", held)
	}
}

func TestAConnectionEndsWithItsCertificate(t *testing.T) {
	t.Parallel()
	ca, old := pkitest.New(t), pkitest.New(t)
	own := ca.Bundle(pki.Broker, "b")
	both := own
	both.CA = append(ca.PEM(), old.PEM()...)
	server := must(both.Credentials())
	address := echoing(t, server, 100)

	retiring := old.Bundle(pki.Node, "retired")
	retiring.CA = both.CA
	brief := must(ca.Issue(pki.Request{Identity: pki.Identity{Role: pki.Node, Name: "brief"}, Lifetime: time.Hour}))
	stolen := ca.Credentials(pki.Node, "stolen")
	conns := map[string]net.Conn{"revoked": connect(t, address, stolen), "of a retired CA": connect(t, address, must(retiring.Credentials()))}
	kept := connect(t, address, ca.Credentials(pki.Node, "kept"))
	server.SkewClock(time.Until(must(brief.Credentials()).Certificate().NotAfter) - 3*time.Second)
	conns["expired"] = must(tls.Dial("tcp", address, must(brief.Credentials()).ClientTLS()))
	wary := ca.Credentials(pki.Node, "wary")
	conns["to a revoked server"] = must(wary.Dial(t.Context(), nil, address, "echo"))

	server.SetRevoked(pki.FromMember, []string{pki.Serial(stolen.Certificate())})
	server.SetRevoked(pki.FromBroker, nil) // One source can't undo another's.
	wary.SetRevoked(pki.FromBroker, []string{pki.Serial(server.Certificate())})
	if err := server.Replace(own); err != nil {
		t.Fatal(err)
	}
	for name, c := range conns {
		for began := time.Now(); echoes(c); time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("still open:", name)
			}
		}
	}
	if !echoes(kept) || connect(t, address, stolen) != nil {
		t.Error("a good connection was closed, or a revoked certificate came back")
	}
}
