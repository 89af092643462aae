// Package upstream is what the scheduler and the adapter ask of the brokers beside their sessions.
package upstream

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// Session is a client.Client, or what holds one.
type Session interface {
	Do(f func(now mono.Time, core *session.Core))
}

// Present returns a function that gives any goroutine one API of the session's present brokers, which outlive those that o names.
func Present[API any](s Session, o *client.Options, dial func([]string, *tls.Config, client.DialFunc) API) func() API {
	var mu sync.Mutex
	var addresses []string
	var brokers API
	return func() API {
		var now []string
		if s.Do(func(_ mono.Time, core *session.Core) { now = core.Brokers() }); len(now) == 0 {
			now = withoutSession(o)
		}
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(now, addresses) {
			addresses, brokers = now, dial(now, o.TLS, o.Dial)
		}
		return brokers
	}
}

// withoutSession returns the brokers that o names, and then those that it has learned.
func withoutSession(o *client.Options) []string {
	if o.Learned == nil {
		return o.Brokers
	}
	named := func(address string) bool { return slices.Contains(o.Brokers, address) }
	return slices.Concat(o.Brokers, slices.DeleteFunc(slices.Clone(o.Learned()), named))
}

// Operators gives the present brokers' OperatorService.
type Operators = func() *client.Servers[rpc.OperatorServiceClient]

// AskEvery is about how long a revoked certificate still works.
const AskEvery = time.Second

// FollowRevoked keeps a list current until ctx ends, and calls heard after each answer of the broker that it follows.
// That may be the revoked one, which would never name itself, so each broker is also asked in turn.
func FollowRevoked(ctx context.Context, list *pki.KeptList, brokers Operators, heard func()) {
	var second sync.WaitGroup
	defer second.Wait()
	second.Go(func() {
		for turn := 0; mono.Sleep(ctx, AskEvery) == nil; turn++ {
			all, known := brokers().Clients, list.SecondVersion()
			asking, cancel := context.WithTimeout(ctx, client.CallTimeout)
			reply, err := all[turn%len(all)].ListRevoked(asking, &pb.ListRevokedRequest{KnownVersion: known})
			if cancel(); err == nil && reply.GetVersion() != known {
				list.SetSecond(reply.GetSerials())
			}
		}
	})
	for ctx.Err() == nil {
		known := list.Version()
		reply, err := client.Call(ctx, brokers(), rpc.OperatorServiceClient.ListRevoked, &pb.ListRevokedRequest{KnownVersion: known})
		if err == nil {
			if reply.GetVersion() != known {
				list.Set(reply.GetSerials())
			}
			heard()
		}
		_ = mono.Sleep(ctx, AskEvery) // The loop checks.
	}
}
