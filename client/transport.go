package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
	"sublet.example/sublet/proto/fastproto"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	// heartbeatTimeout is when a heartbeat's echo is too old to count.
	heartbeatTimeout = 10 * time.Second
	// connectWithin is how long a session waits for one broker to connect. A machine that is off refuses nothing.
	connectWithin = 500 * time.Millisecond
	// maxUnsent bounds the requests that wait for one broker to read. Past it they are dropped, and the core retries.
	maxUnsent = 1 << 18
	// maxReply bounds one message from a broker.
	maxReply = 256 << 20
)

type broker = subletv1connect.SchedulerServiceClient

// doFunc is Client.Do.
type doFunc = func(func(mono.Time, *session.Core))

// transport is session.Net on Connect. Each call has a goroutine, which decodes without the core's lock.
type transport struct {
	do       doFunc
	pool     string
	http     *http.Client
	log      *slog.Logger
	logLimit *rate.Limiter
	beatLog  rate.Sometimes // Apart, so that other failures can't hide a heartbeat's.

	ctx     context.Context // Of Run.
	giveUp  context.CancelCauseFunc
	running sync.WaitGroup

	// The core's lock guards the rest.
	read    func() grant.Cursor
	brokers map[string]broker
	calls   map[session.Tag]context.CancelFunc
	lines   map[session.Tag]*outbox
}

func newTransport(do doFunc, pool string, h *http.Client, log *slog.Logger) *transport {
	return &transport{
		do: do, pool: pool, http: h, log: log, logLimit: rate.NewLimiter(rate.Every(5*time.Second), 5), beatLog: rate.Sometimes{Interval: 5 * time.Second},
		brokers: map[string]broker{}, calls: map[session.Tag]context.CancelFunc{}, lines: map[session.Tag]*outbox{},
	}
}

func (t *transport) close() {
	t.giveUp(nil)
	t.running.Wait()
	t.http.CloseIdleConnections()
}

func (t *transport) broker(address string) broker {
	if t.brokers[address] == nil {
		t.brokers[address] = subletv1connect.NewSchedulerServiceClient(t.http, "https://"+address,
			connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxReply), connect.WithCodec(fastproto.Codec{}))
	}
	return t.brokers[address]
}

// start runs a call. Its end is always reported as a failure, which the core ignores if it has had the result.
func (t *transport) start(tag session.Tag, address, what string, call func(context.Context, broker) error) {
	ctx, cancel := context.WithCancel(t.ctx)
	t.calls[tag] = cancel
	b := t.broker(address)
	t.running.Go(func() {
		err := call(ctx, b)
		if err != nil && ctx.Err() == nil && t.logLimit.Allow() {
			t.log.Warn("call to a broker failed, and will be retried", "call", what, "broker", address, "error", err)
		}
		t.do(func(now mono.Time, core *session.Core) {
			t.Cancel(tag)
			if t.ctx.Err() == nil {
				core.Failed(now, tag)
			}
		})
	})
}

func (t *transport) Cancel(tag session.Tag) {
	if cancel := t.calls[tag]; cancel != nil {
		cancel()
	}
	delete(t.calls, tag)
	delete(t.lines, tag)
}

// checkFence passes on a broker's word that a session is over, and returns err.
func (t *transport) checkFence(s api.Session, err error) error {
	if err != nil && connect.CodeOf(err) == connect.CodeFailedPrecondition {
		t.do(func(now mono.Time, core *session.Core) { core.Fenced(now, s) })
	}
	return err
}

func (t *transport) Open(tag session.Tag, address string, open api.Open) {
	t.start(tag, address, "open", func(ctx context.Context, b broker) error {
		opened, err := openSession(ctx, b, open, func() { t.do(func(now mono.Time, core *session.Core) { core.Opening(now, tag) }) })
		switch code := connect.CodeOf(err); {
		case err == nil:
			t.log.Info("session opened", "pool", t.pool, "session", opened.Session.Number, "unfinished", len(opened.Unfinished))
			t.do(func(now mono.Time, core *session.Core) { core.Opened(now, tag, opened) })
		case code == connect.CodePermissionDenied || code == connect.CodeInvalidArgument:
			t.giveUp(fmt.Errorf("open a session for pool %s at %s: %w", t.pool, address, err))
		case code != connect.CodeFailedPrecondition: // That is a standby's normal lot.
			return err
		}
		return nil
	})
}

func openSession(ctx context.Context, b broker, open api.Open, progress func()) (*api.Opened, error) {
	// A call that has no connection has opened nothing, so the next broker may be asked. The dial goes on, for a later try.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	slow := time.AfterFunc(connectWithin, func() { cancel(errNoConnection) })
	defer slow.Stop()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { slow.Stop() }})
	stream, err := b.OpenSessionStream(ctx, apipb.OpenTo(open))
	if err != nil {
		return nil, err
	}
	var whole *api.Opened
	var parts [][]container.Record
	err = receive(stream, apipb.OpenedFrom, func(part *api.Opened) {
		progress()
		whole, parts = cmp.Or(whole, part), append(parts, part.Unfinished)
	})
	if err != nil {
		return nil, err
	}
	if whole == nil {
		return nil, io.ErrUnexpectedEOF
	}
	whole.Unfinished = slices.Concat(parts...)
	return whole, nil
}

// receive decodes each message of a stream until it ends, and closes it.
func receive[M, V any](stream *connect.ServerStreamForClient[M], decode func(*M) (V, error), use func(*V)) error {
	defer stream.Close()
	for stream.Receive() {
		v, err := decode(stream.Msg())
		if err != nil {
			return err
		}
		use(&v)
	}
	return stream.Err()
}

func (t *transport) Connect(tag session.Tag, address string, s api.Session) {
	t.ConnectThrough(tag, address, "", s)
}

// ConnectThrough takes an empty peer for the broker at address itself.
func (t *transport) ConnectThrough(tag session.Tag, address, peer string, s api.Session) {
	out := &outbox{ready: make(chan struct{}, 1)}
	t.lines[tag] = out
	t.start(tag, address, "watch and allocate", func(ctx context.Context, b broker) error {
		// Each part returns an error however it ends, which ends the others.
		g, ctx := errgroup.WithContext(ctx)
		g.Go(func() error { return t.watch(ctx, b, tag, peer) })
		g.Go(func() error { return t.checkFence(s, t.allocate(ctx, b, tag, s, out, peer == "")) })
		return g.Wait()
	})
}

var (
	errClosed       = errors.New("the broker closed the stream")
	errNoConnection = errors.New("the broker has not connected yet")
)

func (t *transport) watch(ctx context.Context, b broker, tag session.Tag, peer string) error {
	stream, err := b.WatchGrants(ctx, &pb.WatchGrantsRequest{Pool: t.pool, Local: true, Peer: peer})
	if err == nil {
		err = relay(t.do, new(feedBacklog),
			func(put func(*api.Feed)) error { return receive(stream, apipb.FeedFrom, put) },
			func(now mono.Time, core *session.Core, feed *api.Feed) { core.Feed(now, tag, feed) })
	}
	if err == nil {
		return errClosed
	}
	return err
}

func (t *transport) allocate(ctx context.Context, b broker, tag session.Tag, s api.Session, out *outbox, local bool) error {
	ctx, cancel := context.WithCancel(ctx)
	stream, err := b.AllocateStream(ctx)
	if err != nil {
		cancel()
		return err
	}
	var sending sync.WaitGroup
	sending.Go(func() {
		defer stream.CloseRequest() //nolint:errcheck // Receive reports how the stream ended.
		out.drain(ctx, func(requests []api.Request) error {
			m := apipb.AllocateTo(s, requests)
			m.Local = local
			return stream.Send(m)
		})
	})
	defer func() {
		cancel()
		sending.Wait()
		_ = stream.CloseResponse()
	}()
	read := func(put func(*[]api.Answer)) error {
		for {
			m, err := stream.Receive()
			if err != nil {
				return err
			}
			answers, err := apipb.AnswersFrom(m)
			if err != nil {
				return err
			}
			put(&answers)
		}
	}
	return relay(t.do, new(answersBacklog), read, func(now mono.Time, core *session.Core, answers *[]api.Answer) { core.Answers(now, tag, *answers) })
}

func (t *transport) Allocate(line session.Tag, requests []api.Request) {
	if out := t.lines[line]; out != nil {
		out.add(requests)
	}
}

func (t *transport) Follow(tag session.Tag, address string, from grant.Cursor) {
	t.start(tag, address, "follow ends", func(ctx context.Context, b broker) error {
		stream, err := b.FollowEnds(ctx, &pb.FollowEndsRequest{Pool: t.pool, Cursor: apipb.CursorToken(from)})
		if err == nil {
			err = relay(t.do, new(endsBacklog),
				func(put func(*api.Ends)) error { return receive(stream, apipb.EndsFrom, put) },
				func(now mono.Time, core *session.Core, ends *api.Ends) { core.Ends(now, tag, ends) })
		}
		if connect.CodeOf(err) == connect.CodeOutOfRange {
			t.do(func(now mono.Time, core *session.Core) { core.Forgotten(now, tag) })
		}
		return err
	})
}

func (t *transport) Stop(tag session.Tag, address string, s api.Session, ids []container.ID, why container.StopReason) {
	request := apipb.StopTo(s, ids)
	request.Cursor, request.Reason = apipb.CursorToken(t.read()), pb.StopReason(why)
	t.start(tag, address, "stop", func(ctx context.Context, b broker) error {
		_, err := b.Stop(ctx, request)
		if err == nil {
			t.do(func(_ mono.Time, core *session.Core) { core.Stopped(tag) })
		}
		return t.checkFence(s, err)
	})
}

func (t *transport) Heartbeat(address string, heartbeat api.Heartbeat) {
	b := t.broker(address)
	t.running.Go(func() {
		ctx, cancel := context.WithTimeout(t.ctx, heartbeatTimeout)
		defer cancel()
		_, err := b.Heartbeat(ctx, apipb.HeartbeatTo(heartbeat))
		if t.checkFence(heartbeat.Session, err) != nil && t.ctx.Err() == nil {
			t.beatLog.Do(func() {
				t.log.Warn("a heartbeat failed; the pool's work dies if no broker takes one within its lease", "broker", address, "error", err)
			})
		}
	})
}

// outbox holds the requests for one broker. Those that gather while a message is being sent go in the next.
type outbox struct {
	ready chan struct{}

	mu       sync.Mutex
	requests []api.Request
}

func (o *outbox) add(requests []api.Request) {
	o.mu.Lock()
	if len(o.requests) < maxUnsent {
		o.requests = append(o.requests, requests...)
	}
	o.mu.Unlock()
	raise(o.ready)
}

// drain sends batches until one fails or ctx ends.
func (o *outbox) drain(ctx context.Context, send func([]api.Request) error) {
	var taken []api.Request
	for {
		select {
		case <-ctx.Done():
			return
		case <-o.ready:
		}
		clear(taken)
		o.mu.Lock()
		taken, o.requests = o.requests, taken[:0]
		o.mu.Unlock()
		for _, batch := range apipb.Batches(taken) {
			if send(batch) != nil {
				return
			}
		}
	}
}
