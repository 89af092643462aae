package pki_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// visit returns what a server makes of a client's handshake. The client keeps any ticket.
func visit(l net.Listener, server, client *pki.Credentials) (tls.ConnectionState, error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		raw := must(net.Dial("tcp", l.Addr().String()))
		defer raw.Close()
		_, _ = tls.Client(raw, client.ResumingClientTLS([]string{"p"})).Read(make([]byte, 1))
	}()
	conn := tls.Server(must(l.Accept()), server.ResumingServerTLS("p"))
	err := conn.Handshake()
	if err == nil {
		_, err = conn.Write([]byte{1})
	}
	<-done
	_ = conn.Close()
	return conn.ConnectionState(), err
}

func TestASessionResumesOnlyWhileItsCertificateIsGood(t *testing.T) {
	ca := pkitest.New(t)
	broker := ca.Bundle(pki.Broker, "b")
	for name, c := range map[string]struct {
		change  func(restarted, node *pki.Credentials) error
		resumes bool
		want    string
	}{
		"after a restart": {func(_, _ *pki.Credentials) error { return nil }, true, "<nil>"},
		"revoked": {func(b, n *pki.Credentials) error {
			b.SetRevoked(pki.FromBroker, []string{pki.Serial(n.Certificate())})
			return nil
		}, true, "is revoked"},
		"expired": {func(b, n *pki.Credentials) error {
			b.SkewClock(time.Until(n.Certificate().NotAfter) + time.Hour)
			return nil
		}, true, "expired"},
		"its CA is no longer trusted": {func(b, _ *pki.Credentials) error {
			changed := broker
			changed.CA = pkitest.New(t).Bundle(pki.Broker, "b").CA
			return b.Replace(changed)
		}, false, "unknown authority"},
		"the node has a new certificate": {func(_, n *pki.Credentials) error { return n.Replace(ca.Bundle(pki.Node, "n")) }, false, "<nil>"},
		"the broker has a new key":       {func(b, _ *pki.Credentials) error { return b.Replace(ca.Bundle(pki.Broker, "b")) }, false, "<nil>"},
	} {
		l, node := must(net.Listen("tcp", "127.0.0.1:0")), ca.Credentials(pki.Node, "n")
		must(visit(l, must(broker.Credentials()), node))
		restarted := must(broker.Credentials())
		if err := c.change(restarted, node); err != nil {
			t.Fatal(err)
		}
		state, err := visit(l, restarted, node)
		if _ = l.Close(); state.DidResume != c.resumes || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: resumed %v, with %v", name, state.DidResume, err)
		}
		if err == nil && !state.PeerCertificates[0].Equal(node.Certificate()) {
			t.Errorf("%s: the server sees another certificate", name)
		}
	}
}
