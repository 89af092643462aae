//go:build linux

// Package driver is the audit's scheduler. It is written on the generated API alone, misbehaves on purpose, and
// records all that it sends and gets back.
package driver

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/pki"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	pool = "default"
	// patience is how long a call may take.
	patience = 3 * time.Second
)

type broker struct {
	subletv1connect.SchedulerServiceClient
	name string
}

type brokers []broker

func newClient(certs string, server pki.Role) (*http.Client, error) {
	credentials, err := pki.Load(certs)
	if err != nil {
		return nil, err
	}
	return &http.Client{Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: time.Second}).DialContext,
		TLSClientConfig:     credentials.ClientTLSFor(server),
		TLSHandshakeTimeout: patience,
		ForceAttemptHTTP2:   true,
		// Long enough for a deaf scheduler's heartbeats to go on arriving after their stamp is too old.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 18 * time.Second},
	}}, nil
}

func dial(certs string, addresses map[string]string) (brokers, error) {
	client, err := newClient(certs, pki.Broker)
	if err != nil {
		return nil, err
	}
	var all brokers
	for name, address := range addresses {
		all = append(all, broker{subletv1connect.NewSchedulerServiceClient(client, "https://"+address, connect.WithGRPC()), name})
	}
	return all, nil
}

func (all brokers) any() broker { return all[rand.IntN(len(all))] }

// every calls f at once and then after each pause, until the context ends.
func every(ctx context.Context, pause time.Duration, f func()) {
	for ctx.Err() == nil {
		f()
		select {
		case <-ctx.Done():
		case <-time.After(pause):
		}
	}
}

// Observe lists the grants on every broker, five times a second, and notes each new session, until the context ends. It holds
// no session, and runs apart from the scheduler, so that it sees what happens while the scheduler is away.
func Observe(ctx context.Context, certs string, addresses map[string]string, records string) error {
	all, err := dial(certs, addresses)
	if err != nil {
		return err
	}
	log, err := record.Open(records, "observer")
	if err != nil {
		return err
	}
	for _, b := range all {
		var newest uint64
		go every(ctx, 200*time.Millisecond, func() {
			b.watch(ctx, func(news *v1.WatchGrantsResponse) {
				if number := news.GetSessionNumber(); number != newest {
					newest = number
					log.Add(record.Event{Session: &number})
				}
			})
		})
		go every(ctx, 200*time.Millisecond, func() {
			call, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			sent := log.Now()
			if reply, err := b.ListGrants(call, &v1.ListGrantsRequest{Pool: pool, PageSize: 10000}); err == nil {
				log.Add(record.Event{Grants: &record.Grants{Sent: sent, Broker: b.name, Grants: grantsOf(reply.GetGrants()...)}})
			}
		})
	}
	<-ctx.Done()
	return nil
}

// watch follows a broker's own grants, and ends after a while in case the feed has fallen silent.
func (b broker) watch(ctx context.Context, take func(*v1.WatchGrantsResponse)) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	feed, err := b.WatchGrants(ctx, &v1.WatchGrantsRequest{Pool: pool, Local: true})
	if err != nil {
		return
	}
	defer feed.Close()
	for feed.Receive() {
		take(feed.Msg())
	}
}

// Occupy gives another pool a scheduler that is alive and places nothing, until the context ends.
func Occupy(ctx context.Context, certs string, addresses map[string]string, other string) error {
	all, err := dial(certs, addresses)
	if err != nil {
		return err
	}
	opened, err := all.any().OpenSession(ctx, &v1.OpenSessionRequest{Pool: other})
	if err != nil {
		return err
	}
	stamp := opened.GetStamp()
	go every(ctx, 500*time.Millisecond, func() {
		call, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if reply, err := all.any().Heartbeat(call, &v1.HeartbeatRequest{Session: opened.GetSession(), Stamp: stamp}); err == nil {
			stamp = reply.GetStamp()
		}
	})
	return nil
}

func sizeOf(r *v1.Resources) record.Size {
	return record.Size{CPU: r.GetCpuMillis(), Memory: r.GetMemoryBytes()}
}

func grantsOf(grants ...*v1.Grant) []record.Grant {
	var out []record.Grant
	for _, g := range grants {
		out = append(out, record.Grant{
			Node: g.GetNode(), Version: g.GetVersion(), Cursor: g.GetCursor(),
			Target: sizeOf(g.GetTarget()), Amount: sizeOf(g.GetAmount()), Allocated: sizeOf(g.GetAllocated()),
			Hold: time.Duration(g.GetHoldMs()) * time.Millisecond, Expiry: time.Duration(g.GetExpiryMs()) * time.Millisecond,
		})
	}
	return out
}

func finalsOf(containers []*v1.Container) []record.Final {
	var out []record.Final
	for _, c := range containers {
		f := record.Final{ID: c.GetId(), Node: c.GetNode(), State: c.GetState().String()}
		if end := c.GetEnd(); end != nil {
			f.Reason, f.Code, f.Detail = end.GetReason().String(), int(end.GetExitCode()), end.GetDetail()
		} else if c.GetState() == v1.State_STATE_REFUSED {
			f.Reason = c.GetRefusal().String()
		}
		out = append(out, f)
	}
	return out
}
