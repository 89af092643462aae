package tlslisten

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
)

const (
	stormSize   = 6700
	stormTarget = "SUBLET_TEST_STORM_TARGET"
	stormCerts  = "SUBLET_TEST_STORM_CERTS"
)

// BenchmarkStorm takes a dead broker's handshakes all at once, with the gate and without, and reports how long a link
// that is already up waits for its echoes meanwhile. The clients are another process. Run it with GOMAXPROCS=4 and -benchtime 1x.
func BenchmarkStorm(b *testing.B) {
	if target := os.Getenv(stormTarget); target != "" {
		storm(target, must(pki.Load(os.Getenv(stormCerts))).ClientTLS())
		os.Exit(0)
	}
	ca := pkitest.New(b)
	config, certs := ca.Credentials(pki.Broker, "b").ServerTLS(), ca.Folder(pki.Node, "n")
	gated := newGate(config, nil)
	for name, secure := range map[string]func(net.Conn) (*tls.Conn, error){
		"gated":   func(c net.Conn) (*tls.Conn, error) { return gated.handshake(context.Background(), c) },
		"ungated": func(c net.Conn) (*tls.Conn, error) { return tls.Server(c, config), nil },
	} {
		b.Run(name, func(b *testing.B) {
			l := listen()
			defer l.Close()
			go echo(l, secure)
			old := must(tls.Dial("tcp", l.Addr().String(), must(pki.Load(certs)).ClientTLS()))
			defer old.Close()
			for b.Loop() {
				clients := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=Storm")
				clients.Env = append(os.Environ(), stormTarget+"="+l.Addr().String(), stormCerts+"="+certs)
				done := make(chan error)
				go func() { done <- clients.Run() }()
				trips, err := echoesUntil(old, done)
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(trips[len(trips)*99/100].Seconds()*1000, "echo-p99-ms")
				b.ReportMetric(trips[len(trips)-1].Seconds()*1000, "echo-max-ms")
			}
		})
	}
}

func echo(l net.Listener, secure func(net.Conn) (*tls.Conn, error)) {
	for {
		raw, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer raw.Close()
			for c, err := secure(raw); err == nil; {
				var one [1]byte
				if _, err = c.Read(one[:]); err == nil {
					_, err = c.Write(one[:])
				}
			}
		}()
	}
}

func ping(c net.Conn) time.Duration {
	began := time.Now()
	must(c.Write([]byte{1}))
	must(c.Read([]byte{0}))
	return time.Since(began)
}

func storm(target string, config *tls.Config) {
	var dials sync.WaitGroup
	for range stormSize {
		dials.Go(func() { ping(must(tls.Dial("tcp", target, config))) })
	}
	dials.Wait()
}

// echoesUntil pings a link, and returns the sorted round trips.
func echoesUntil(c net.Conn, done <-chan error) (trips []time.Duration, err error) {
	for {
		select {
		case err := <-done:
			slices.Sort(trips)
			return trips, err
		case <-time.After(time.Millisecond):
			trips = append(trips, ping(c))
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }
