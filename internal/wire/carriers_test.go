//go:build linux

package wire

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	linkv1 "sublet.example/sublet/proto/sublet/link/v1"
)

const (
	fleetSize = 15_000
	method    = "/sublet.link.v1.Link/Link"
	roleEnv   = "SUBLET_TEST_AGENTS" // Carrier, address and certificates.
)

// carrier is one way to carry a link. Dial returns a function that sends a Report and reads its Order.
type carrier struct {
	serve func(l net.Listener, config *tls.Config, answer func(Message) Message)
	dial  func(address string, config *tls.Config) func(Message)
}

var carriers = map[string]carrier{"framed": {serveFramed, dialFramed}, "connect": {serveConnect, dialConnect}, "grpc": {serveGRPC, dialGRPC}}

// BenchmarkCarriers holds 15,000 links, each with a beat every link.ReportEvery, and reports what they cost the
// broker's end. Run one carrier in each process, with -benchtime 1x.
func BenchmarkCarriers(b *testing.B) {
	if role := strings.Fields(os.Getenv(roleEnv)); len(role) > 0 {
		agents(carriers[role[0]], role[1], must(pki.Load(role[2])).ClientTLS())
	}
	for name, c := range carriers {
		b.Run(name, func(b *testing.B) {
			ca, l := pkitest.New(b), must(net.Listen("tcp", "127.0.0.1:0"))
			var links, reports atomic.Int64
			order := Message{Order: &link.Order{Terms: samples()[3].Order.Terms}}
			go c.serve(l, ca.Credentials(pki.Broker, "b").ServerTLS(), func(m Message) Message {
				if reports.Add(1); m.Report.Whole {
					links.Add(1)
				}
				return order
			})
			fleet := exec.CommandContext(b.Context(), os.Args[0], "-test.run=^$", "-test.bench=Carriers")
			fleet.Env, fleet.Stderr = append(os.Environ(), fmt.Sprint(roleEnv, "=", name, " ", l.Addr(), " ", ca.Folder(pki.Node, "n"))), os.Stderr
			if err := fleet.Start(); err != nil {
				b.Fatal(err)
			}
			for links.Load() < fleetSize {
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(2 * link.ReportEvery)
			cpu, count := cpuTime(), reports.Load()
			for b.Loop() {
				time.Sleep(15 * time.Second)
			}
			b.ReportMetric(float64((cpuTime()-cpu).Microseconds())/float64(reports.Load()-count), "cpu-µs/beat")
			debug.FreeOSMemory()
			var m runtime.MemStats
			runtime.ReadMemStats(&m)
			b.ReportMetric(float64(m.HeapAlloc+m.StackInuse)/1024/fleetSize, "KiB/link")
			b.ReportMetric(float64(runtime.NumGoroutine())/fleetSize, "goroutines/link")
		})
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func agents(c carrier, address string, config *tls.Config) {
	report, dialling := *samples()[2].Report, make(chan struct{}, 64)
	report.Held, report.Answers, report.Ends = nil, nil, nil
	for range fleetSize {
		go func() {
			dialling <- struct{}{}
			r, exchange := report, c.dial(address, config.Clone())
			exchange(Message{Report: &r})
			<-dialling
			time.Sleep(rand.N(link.ReportEvery))
			r.Whole = false
			for range time.Tick(link.ReportEvery) {
				exchange(Message{Report: &r})
			}
		}()
	}
	select {}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func serveFramed(l net.Listener, config *tls.Config, answer func(Message) Message) {
	for {
		c := NewConn(tls.Server(must(l.Accept()), config))
		go func() {
			for m, err := c.Receive(); err == nil; m, err = c.Receive() {
				c.Reply(func() { c.Send(answer(m)) })
			}
		}()
	}
}

func dialFramed(address string, config *tls.Config) func(Message) {
	c := NewConn(must(tls.Dial("tcp", address, config)))
	return func(m Message) {
		c.Send(m)
		must(c.Receive())
	}
}

func serveConnect(l net.Listener, config *tls.Config, answer func(Message) Message) {
	handler := connect.NewBidiStreamHandler(method, func(_ context.Context, s *connect.BidiStream[linkv1.Frame, linkv1.Frame]) error {
		for {
			f, err := s.Receive()
			if err == nil {
				err = s.Send(encode(answer(must(decode(f)))))
			}
			if err != nil {
				return err
			}
		}
	}, connect.WithCompression("gzip", nil, nil))
	_ = (&http.Server{Handler: handler, TLSConfig: config, ReadHeaderTimeout: link.Handshake}).ServeTLS(l, "", "")
}

func dialConnect(address string, config *tls.Config) func(Message) {
	h2 := &http.Client{Transport: &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true}}
	client := connect.NewClient[linkv1.Frame, linkv1.Frame](h2, "https://"+address+method, connect.WithAcceptCompression("gzip", nil, nil))
	s := client.CallBidiStream(context.Background())
	return func(m Message) {
		must(0, s.Send(encode(m)))
		must(decode(must(s.Receive())))
	}
}

// serveGRPC has the library's settings for many quiet connections.
func serveGRPC(l net.Listener, config *tls.Config, answer func(Message) Message) {
	handler := grpc.UnknownServiceHandler(func(_ any, s grpc.ServerStream) error {
		for {
			f := new(linkv1.Frame)
			err := s.RecvMsg(f)
			if err == nil {
				err = s.SendMsg(encode(answer(must(decode(f)))))
			}
			if err != nil {
				return err
			}
		}
	})
	_ = grpc.NewServer(handler, grpc.Creds(credentials.NewTLS(config)), grpc.ReadBufferSize(readBuffer),
		grpc.WriteBufferSize(4096), grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(1<<20)).Serve(l)
}

func dialGRPC(address string, config *tls.Config) func(Message) {
	c := must(grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(1<<20)))
	s := must(c.NewStream(context.Background(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method))
	return func(m Message) {
		f := new(linkv1.Frame)
		must(0, s.SendMsg(encode(m)))
		must(0, s.RecvMsg(f))
		must(decode(f))
	}
}
