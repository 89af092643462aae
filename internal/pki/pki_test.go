package pki_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

// handshake connects two configs, and returns who the server saw.
func handshake(server, client *tls.Config) (pki.Identity, error) {
	serverEnd, clientEnd := net.Pipe()
	clientErr := make(chan error)
	go func() {
		conn := tls.Client(clientEnd, client)
		err := conn.Handshake()
		if err == nil {
			_, _ = io.Copy(io.Discard, conn) // Take the server's alert, if it sends one.
		}
		clientEnd.Close()
		clientErr <- err
	}()
	// A pipe has no buffer, so an alert that crosses the peer's flight waits for this deadline.
	_ = serverEnd.SetDeadline(time.Now().Add(time.Minute))
	conn := tls.Server(serverEnd, server)
	err := conn.Handshake()
	serverEnd.Close()
	if err := errors.Join(err, <-clientErr); err != nil {
		return pki.Identity{}, err
	}
	state := conn.ConnectionState()
	return pki.Peer(&state)
}

func wantError(t *testing.T, err error, part string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), part) {
		t.Errorf("got error %v, want one with %q", err, part)
	}
}

func TestServerAdmitsOnlyItsRoles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := pkitest.New(t)
		server := ca.Credentials(pki.Broker, "b").ServerTLS(pki.Scheduler)
		for _, role := range []pki.Role{pki.Node, pki.Broker, pki.Operator, pki.Viewer} {
			_, err := handshake(server, ca.Credentials(role, "x").ClientTLS())
			wantError(t, err, "its role must be")
		}
		got, err := handshake(server, ca.Credentials(pki.Scheduler, "s", "blue", "green").ClientTLS())
		slices.Sort(got.Pools)
		if want := (pki.Identity{Role: pki.Scheduler, Name: "s", Pools: []string{"blue", "green"}}); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
		if !got.HasPool("blue") || got.HasPool("red") {
			t.Errorf("%v has the wrong pools", got)
		}
	})
}

func TestStrangersAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca, other := pkitest.New(t), pkitest.New(t)
		broker, node := ca.Credentials(pki.Broker, "b"), ca.Credentials(pki.Node, "n")
		foreign := other.Bundle(pki.Broker, "b")
		foreign.CA = ca.PEM()
		stranger, err := foreign.Credentials()
		if err != nil {
			t.Fatal(err)
		}
		_, err = handshake(broker.ServerTLS(), stranger.ClientTLS())
		wantError(t, err, "unknown authority")
		_, err = handshake(stranger.ServerTLS(), node.ClientTLS())
		wantError(t, err, "unknown authority")
		_, err = handshake(node.ServerTLS(), broker.ClientTLS())
		wantError(t, err, "its role must be one of [broker]")
		_, err = handshake(ca.Credentials(pki.Operator, "o").ServerTLS(), broker.ClientTLS())
		wantError(t, err, "incompatible key usage")
		_, err = handshake(broker.ServerTLS(), &tls.Config{InsecureSkipVerify: true})
		wantError(t, err, "certificate")
	})
}

func TestRevokedAndExpiredAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := pkitest.New(t)
		broker, node := ca.Credentials(pki.Broker, "b"), ca.Credentials(pki.Node, "n")
		server := broker.ServerTLS()
		broker.SetRevoked(pki.FromBroker, []string{pki.Serial(node.Certificate())})
		_, err := handshake(server, node.ClientTLS())
		wantError(t, err, "revoked")

		time.Sleep(pki.DefaultLifetime + time.Second)
		_, err = handshake(ca.Credentials(pki.Broker, "b").ServerTLS(), node.ClientTLS())
		wantError(t, err, "expired")
	})
}

func TestRotationNeedsNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, next := pkitest.New(t), pkitest.New(t)
		dir := old.Folder(pki.Broker, "b")
		broker, err := pki.Load(dir)
		if err != nil {
			t.Fatal(err)
		}
		server, bundle := broker.ServerTLS(), next.Bundle(pki.Broker, "b")

		if err := os.WriteFile(filepath.Join(dir, pki.KeyFile), bundle.Key, 0o600); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if _, err := handshake(server, old.Credentials(pki.Node, "n").ClientTLS()); err != nil {
			t.Errorf("half-way through a rotation: %v", err)
		}

		if err := bundle.Write(dir); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		if _, err := handshake(server, next.Credentials(pki.Node, "n").ClientTLS()); err != nil {
			t.Errorf("after the rotation: %v", err)
		}
		_, err = handshake(server, old.Credentials(pki.Node, "n").ClientTLS())
		wantError(t, err, "unknown authority")
	})
}

func TestACrashWhileWritingLeavesAWholeIdentity(t *testing.T) {
	ca := pkitest.New(t)
	dir, next := ca.Folder(pki.Node, "old"), ca.Bundle(pki.Node, "new")
	cert := filepath.Join(dir, pki.CertFile)
	if err := errors.Join(os.Remove(cert), os.Mkdir(cert, 0o700)); err != nil { // So that the write stops after the key.
		t.Fatal(err)
	}
	if err := next.Write(dir); err == nil {
		t.Fatal("the write went through")
	}
	if c, err := pki.Load(dir); err != nil || c.Identity().Name != "new" {
		t.Errorf("got %v", err)
	}
}

func TestSavedCAIssuesForOrdinaryClients(t *testing.T) {
	dir, ca := t.TempDir(), pkitest.New(t)
	if err := ca.Save(dir); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(filepath.Join(dir, "ca.key")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the CA's key: %v, %v", info, err)
	}
	loaded, err := pki.LoadCA(dir)
	if err != nil {
		t.Fatal(err)
	}
	bundle, err := loaded.Issue(pki.Request{Identity: pki.Identity{Role: pki.Viewer, Name: "v"}})
	if err != nil {
		t.Fatal(err)
	}
	pair, err := tls.X509KeyPair(bundle.Cert, bundle.Key)
	if err != nil {
		t.Fatal(err)
	}
	client := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	client.RootCAs.AppendCertsFromPEM(bundle.CA)
	if got, err := handshake(ca.Credentials(pki.Broker, "b").ServerTLS(), client); err != nil || got.Role != pki.Viewer {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestBadIdentitiesAreNotIssued(t *testing.T) {
	ca := pkitest.New(t)
	for want, id := range map[string]pki.Identity{
		`role "root"`:       {Role: "root", Name: "x"},
		"name is empty":     {Role: pki.Node},
		"at least one pool": {Role: pki.Scheduler, Name: "x"},
		"has no pools":      {Role: pki.Viewer, Name: "x", Pools: []string{"p"}},
	} {
		_, err := ca.Issue(pki.Request{Identity: id})
		wantError(t, err, want)
	}
}

// BenchmarkHandshake times both ends of one handshake, as they are and with Go's default key exchange.
func BenchmarkHandshake(b *testing.B) {
	ca := pkitest.New(b)
	for _, name := range []string{"ours", "hybrid"} {
		server, client := ca.Credentials(pki.Broker, "b").ServerTLS(), ca.Credentials(pki.Node, "n").ClientTLS()
		if name == "hybrid" {
			server.CurvePreferences, client.CurvePreferences = nil, nil
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := handshake(server, client); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
