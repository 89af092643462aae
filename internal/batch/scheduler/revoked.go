package scheduler

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// askRevokedEvery is about how long a revoked certificate still works on the scheduler's API.
const askRevokedEvery = time.Second

// brokers outlives those that the settings name.
func (s *Scheduler) brokers() (addresses []string) {
	s.Do(func(_ mono.Time, core *session.Core) { addresses = core.Brokers() })
	if len(addresses) == 0 {
		return s.options.Client.Brokers
	}
	return addresses
}

func (s *Scheduler) operators() func() *client.Servers[rpc.OperatorServiceClient] {
	return presentBrokers(s, client.NewOperators)
}

// presentBrokers returns a function that gives one API of the present brokers, to any goroutine.
func presentBrokers[API any](s *Scheduler, dial func([]string, *tls.Config, client.DialFunc) API) func() API {
	var mu sync.Mutex
	var addresses []string
	var brokers API
	return func() API {
		now := s.brokers()
		mu.Lock()
		defer mu.Unlock()
		if !slices.Equal(now, addresses) {
			addresses, brokers = now, dial(now, s.options.Client.TLS, s.options.Client.Dial)
		}
		return brokers
	}
}

// followRevoked runs until ctx ends. The client logs it when brokers can't be reached.
func (s *Scheduler) followRevoked(ctx context.Context) {
	operators := s.operators()
	for ctx.Err() == nil {
		known := s.revoked.Version()
		reply, err := client.Call(ctx, operators(), rpc.OperatorServiceClient.ListRevoked, &pb.ListRevokedRequest{KnownVersion: known})
		if err == nil {
			s.heardAt.Store(int64(mono.Now()))
		}
		if err == nil && reply.GetVersion() != known {
			s.revoked.Set(reply.GetSerials())
		}
		if err := s.revoked.Save(); err != nil {
			s.options.Logger.Warn("can't save the revoked certificates", "cause", err)
		}
		_ = mono.Sleep(ctx, askRevokedEvery) // The loop checks.
	}
}
