package server

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// localHeader marks a call that one broker passes to another, and names the first caller's role. The receiver answers
// for itself and passes nothing on, so two brokers with different views can't make a loop.
const localHeader = "Sublet-Local"

// payerHeader names the scheduler for which a call is passed on, so that it draws on no other's allowance.
const payerHeader = "Sublet-Payer"

// fanOutTimeout is how long a read waits for a peer before it reports that peer as missing.
const fanOutTimeout = 800 * time.Millisecond

// peer is another broker's API.
type peer struct {
	subletv1connect.SchedulerServiceClient
	subletv1connect.OperatorServiceClient
	subletv1connect.InputServiceClient
	subletv1connect.ExecServiceClient
}

// peers holds a client for each broker that has been called. They share one pool of connections.
type peers struct {
	transport *http.Transport

	mu      sync.Mutex
	clients map[string]*peer
}

func newPeers(opts *Options) *peers {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return &peers{clients: map[string]*peer{}, transport: &http.Transport{
		DialTLSContext: opts.Credentials.DialHTTP2(opts.Dial, link.Handshake),
		Protocols:      protocols, IdleConnTimeout: time.Minute, DisableCompression: true,
		// The small window makes a slow watcher's peers coalesce its feed, instead of this broker buffering it.
		HTTP2: &http.HTTP2Config{SendPingTimeout: link.Silence, PingTimeout: link.Silence, MaxReceiveBufferPerStream: 256 << 10, MaxReadFrameSize: 256 << 10},
	}}
}

// maxPeers bounds the cache, since brokers may come and go under new addresses.
const maxPeers = 1024

func (p *peers) at(address string) *peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c, ok := p.clients[address]; ok {
		return c
	}
	if len(p.clients) == maxPeers {
		clear(p.clients)
	}
	url, plain := "https://"+address, connect.WithAcceptCompression("gzip", nil, nil)
	c := &peer{
		subletv1connect.NewSchedulerServiceClient(p, url, plain), subletv1connect.NewOperatorServiceClient(p, url, plain),
		subletv1connect.NewInputServiceClient(p, url, plain), subletv1connect.NewExecServiceClient(p, url, plain),
	}
	p.clients[address] = c
	return c
}

// Do makes peers a connect.HTTPClient.
func (p *peers) Do(r *http.Request) (*http.Response, error) {
	who := callerOf(r.Context())
	r.Header.Set(localHeader, string(cmp.Or(who.charged, pki.Broker)))
	r.Header.Set(payerHeader, who.whose)
	return p.transport.RoundTrip(r)
}

// others returns the live brokers but this one, or none if the call came from one of them.
func (s *server) others(ctx context.Context) (list []api.Broker) {
	if callerOf(ctx).local {
		return nil
	}
	for _, b := range s.directory() {
		if b.Name != s.opts.Name {
			list = append(list, b)
		}
	}
	return list
}

// fanOut asks every other broker at once. It returns their replies, and the names of those that gave none.
func fanOut[R any](ctx context.Context, s *server, ask func(context.Context, *peer) (R, error)) (replies []R, missing []string) {
	return fanOutWithin(ctx, s, fanOutTimeout, ask)
}

func fanOutWithin[R any](
	ctx context.Context, s *server, timeout time.Duration, ask func(context.Context, *peer) (R, error),
) (replies []R, missing []string) {
	brokers := s.others(ctx)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	all, errs := make([]R, len(brokers)), make([]error, len(brokers))
	var wg sync.WaitGroup
	for i, b := range brokers {
		wg.Go(func() { all[i], errs[i] = ask(ctx, s.peers.at(b.Address)) })
	}
	wg.Wait()
	for i, b := range brokers {
		if errs[i] != nil {
			missing = append(missing, b.Name)
		} else {
			replies = append(replies, all[i])
		}
	}
	return replies, missing
}

// findOne asks every other broker at once, and returns the first that has the thing. So a broker that hangs delays
// only a search for what no other has.
func findOne[R any](ctx context.Context, s *server, ask func(context.Context, *peer) (R, error)) (found R, err error) {
	type reply struct {
		found R
		err   error
	}
	brokers := s.others(ctx)
	ctx, cancel := context.WithTimeout(ctx, fanOutTimeout)
	defer cancel()
	replies := make(chan reply, len(brokers))
	for _, b := range brokers {
		go func() {
			found, err := ask(ctx, s.peers.at(b.Address))
			replies <- reply{found, err}
		}()
	}
	err = errNoNode
	for range brokers {
		switch r := <-replies; {
		case r.err == nil:
			return r.found, nil
		case connect.CodeOf(r.err) != connect.CodeNotFound:
			err = errBrokerMissing
		}
	}
	return found, err
}
