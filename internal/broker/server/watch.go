package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	// feedChunk bounds the nodes in one message, and so how long a shrink waits behind one.
	feedChunk = 512
	// feedGap is the pause after a message that emptied the feed. Changes that come meanwhile share the next.
	feedGap = 5 * time.Millisecond
	// feedSilence is how long a peer's feed may be silent before its grants are closed.
	feedSilence = 3 * time.Second
	// rewatchAfter is the pause before a peer's feed is asked for again.
	rewatchAfter = 250 * time.Millisecond
)

func (s schedulerAPI) WatchGrants(ctx context.Context, r *pb.WatchGrantsRequest, stream *connect.ServerStream[pb.WatchGrantsResponse]) error {
	if err := s.admitToPool(ctx, r.GetPool()); err != nil {
		return err
	}
	watchers := s.allowance(ctx).watchers
	if !watchers.TryAcquire(1) {
		return broker.ErrTooManyWatchers
	}
	defer watchers.Release(1)
	w := newFeedWriter(ctx, stream)
	send := func(feed api.Feed) error { return w.send(apipb.FeedTo(feed)) }
	if r.GetPeer() != "" {
		return s.watchPeer(ctx, r.GetPeer(), r.GetPool(), w.send)
	}
	if r.GetLocal() || callerOf(ctx).local {
		return s.watchHere(ctx, r.GetPool(), send)
	}
	return s.watchFleet(ctx, r.GetPool(), send)
}

// watchHere takes a message from the core only when the last has been written. Meanwhile the core notes which nodes
// have changed, so a slow reader costs bounded memory and delays nobody.
func (s *server) watchHere(ctx context.Context, pool string, send func(api.Feed) error) (err error) {
	var w *broker.Watcher
	changed := newSignal()
	if s.with(func(mono.Time) { w, err = s.core.Watch(pool, changed.fire) }); err != nil {
		return err
	}
	defer s.with(func(mono.Time) { s.core.Unwatch(w) })
	for more := false; ; {
		if !more {
			if _, err := await(ctx, changed); err != nil {
				return err
			}
		}
		var feed api.Feed
		if s.with(func(mono.Time) { feed, more, err = s.core.Next(w, feedChunk) }); err != nil {
			return err
		}
		if err := send(feed); err != nil {
			return err
		}
		if !more {
			time.Sleep(feedGap)
		}
	}
}

// news is a message of one broker's feed, or word that the feed has broken.
type news struct {
	from api.Broker
	feed api.Feed
	lost bool
}

// watchFleet merges every broker's feed. It has no queue: while its reader is slow, each broker coalesces its own.
func (s *server) watchFleet(ctx context.Context, pool string, send func(api.Feed) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	inbox := make(chan news)
	go func() {
		end(s.watchHere(ctx, pool, func(feed api.Feed) error { return post(ctx, inbox, news{feed: feed}) }))
	}()
	merged := merger{nodes: map[string]source{}}
	following := map[api.Broker]context.CancelFunc{}
	for {
		n, err := await(ctx, inbox)
		if err != nil {
			return context.Cause(ctx)
		}
		var out []api.Feed
		switch local := n.from == (api.Broker{}); {
		case local:
			if n.feed.Brokers != nil {
				for _, gone := range s.refollow(ctx, pool, following, n.feed.Brokers, inbox) {
					out = append(out, merged.lose(gone.Address))
				}
			}
			feed := merged.add("", n.feed)
			feed.Brokers, feed.Calendar = n.feed.Brokers, n.feed.Calendar
			out = append(out, feed)
		case following[n.from] == nil:
		case n.lost:
			out = append(out, merged.lose(n.from.Address))
		case len(n.feed.Grants)+len(n.feed.Gone) > 0: // This broker's own feed gives the beat.
			out = append(out, merged.add(n.from.Address, n.feed))
		}
		for _, feed := range out {
			if err := send(feed); err != nil {
				return err
			}
		}
	}
}

// refollow brings the set of followed feeds into line with a new list of brokers, and returns those that it dropped.
func (s *server) refollow(ctx context.Context, pool string, following map[api.Broker]context.CancelFunc, list []api.Broker, inbox chan<- news) (dropped []api.Broker) {
	for b, stop := range following {
		if !slices.Contains(list, b) {
			stop()
			delete(following, b)
			dropped = append(dropped, b)
		}
	}
	for _, b := range list {
		if b.Name != s.opts.Name && following[b] == nil {
			ctx, stop := context.WithCancel(ctx)
			following[b] = stop
			go s.follow(ctx, b, pool, inbox)
		}
	}
	return dropped
}

// follow posts a peer's feed until ctx ends.
func (s *server) follow(ctx context.Context, b api.Broker, pool string, inbox chan<- news) {
	for ctx.Err() == nil {
		if s.followOnce(ctx, b, pool, inbox) {
			_ = post(ctx, inbox, news{from: b, lost: true})
		}
		_, _ = await(ctx, time.After(rewatchAfter))
	}
}

// followOnce reports whether it posted anything.
func (s *server) followOnce(ctx context.Context, b api.Broker, pool string, inbox chan<- news) (posted bool) {
	_ = s.readFeed(ctx, b, pool, func(m *pb.WatchGrantsResponse) error { // However it ends, the caller asks again.
		feed, err := apipb.FeedFrom(m)
		if err == nil {
			err = post(ctx, inbox, news{from: b, feed: feed})
		}
		posted = posted || err == nil
		return err
	})
	return posted
}

// watchPeer passes on the feed of a broker that the caller can't reach. It dials only a broker that the ledger lists.
func (s *server) watchPeer(ctx context.Context, address, pool string, send func(*pb.WatchGrantsResponse) error) error {
	for _, b := range s.others(ctx) {
		if b.Address == address {
			return connect.NewError(connect.CodeUnavailable, fmt.Errorf("watch broker %s: %w", b.Name, s.readFeed(ctx, b, pool, send)))
		}
	}
	return connect.NewError(connect.CodeNotFound, errors.New("peer: no other live broker has that address"))
}

// readFeed gives each message of a peer's feed to use, and returns why that stopped.
func (s *server) readFeed(ctx context.Context, b api.Broker, pool string, use func(*pb.WatchGrantsResponse) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(forwardTimeout, cancel)
	defer silence.Stop()
	stream, err := s.peers.at(b.Address).WatchGrants(ctx, &pb.WatchGrantsRequest{Pool: pool})
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	for stream.Receive() {
		silence.Stop() // Waiting for a slow reader is no silence of the peer's.
		if err := use(stream.Msg()); err != nil {
			return err
		}
		silence.Reset(feedSilence)
	}
	if err := stream.Err(); err != nil {
		return err
	}
	return io.ErrUnexpectedEOF
}

func post(ctx context.Context, inbox chan<- news, n news) error {
	select {
	case inbox <- n:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
