package server

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	// allocateChunk is how many requests the core takes in one hold of the lock, so that a flood of them delays a
	// shrink or an end by well under a millisecond.
	allocateChunk = 64
	// maxSpecBytes bounds the specs of all unanswered requests. Past it, those of a pool that has many are turned away.
	maxSpecBytes = 256 << 20
	// maxUnsentAnswers bounds a stream's requests from when they are read until their answers are written.
	maxUnsentAnswers = 16 * apipb.MaxBatch
)

// allocation is one request, and where its answer goes. Answer must be called once, and never blocks.
type allocation struct {
	api.Request
	answer func(api.Answer)
}

func (a allocation) fail(outcome api.Outcome) { a.answer(api.Answer{ID: a.ID, Outcome: outcome}) }

func (s schedulerAPI) Allocate(ctx context.Context, r *pb.AllocateRequest) (*pb.AllocateResponse, error) {
	session, requests, err := readAllocate(ctx, r)
	if err != nil {
		return nil, err
	}
	answers, done := make([]api.Answer, len(requests)), make(chan struct{}, len(requests))
	s.allocate(ctx, session, requests, r.GetLocal(), func(i int, a api.Answer) {
		answers[i] = a
		done <- struct{}{}
	})
	for range requests {
		if _, err := await(ctx, done); err != nil {
			return nil, err
		}
	}
	return apipb.AnswersTo(answers), nil
}

func readAllocate(ctx context.Context, r *pb.AllocateRequest) (api.Session, []api.Request, error) {
	session, requests, err := apipb.AllocateFrom(r)
	if err != nil {
		return api.Session{}, nil, err
	}
	return session, requests, checkPool(ctx, session.Pool)
}

type allocateStream = connect.BidiStream[pb.AllocateRequest, pb.AllocateResponse]

func (s schedulerAPI) AllocateStream(ctx context.Context, stream *allocateStream) error {
	if err := stream.Send(nil); err != nil { // The headers tell the client that its line is up.
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	out := &outbox{room: semaphore.NewWeighted(maxUnsentAnswers), filled: newSignal()}
	var sender sync.WaitGroup
	sender.Go(func() {
		defer cancel()
		out.drain(ctx, stream)
	})
	err := s.readAllocations(ctx, stream, out)
	_ = out.room.Acquire(ctx, maxUnsentAnswers) // What was read is answered, even if a later message was bad.
	cancel()
	sender.Wait()
	return err
}

func (s schedulerAPI) readAllocations(ctx context.Context, stream *allocateStream, out *outbox) error {
	for {
		r, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		session, requests, err := readAllocate(ctx, r)
		if err != nil {
			return err
		}
		if err := out.room.Acquire(ctx, int64(len(requests))); err != nil {
			return err
		}
		s.allocate(ctx, session, requests, r.GetLocal(), out.put)
	}
}

// outbox holds a stream's answers. Those that come during one write go together in the next.
type outbox struct {
	room   *semaphore.Weighted
	filled signal

	mu      sync.Mutex
	answers []api.Answer
}

func (o *outbox) put(_ int, a api.Answer) {
	o.mu.Lock()
	o.answers = append(o.answers, a)
	o.mu.Unlock()
	o.filled.fire()
}

func (o *outbox) drain(ctx context.Context, stream *allocateStream) {
	var batch []api.Answer
	for {
		if _, err := await(ctx, o.filled); err != nil {
			return
		}
		o.mu.Lock()
		batch, o.answers = o.answers, batch[:0]
		o.mu.Unlock()
		for chunk := range slices.Chunk(batch, apipb.MaxBatch) {
			if stream.Send(apipb.AnswersTo(chunk)) != nil {
				return
			}
		}
		o.room.Release(int64(len(batch)))
	}
}

// allocate gives each request to the broker that holds its node, and calls reply once for each. It waits only for the pool's turn.
func (s *server) allocate(ctx context.Context, session api.Session, requests []api.Request, local bool, reply func(int, api.Answer)) {
	began := time.Now()
	all := make([]allocation, 0, len(requests))
	for i, r := range requests {
		size := int64(apipb.SpecSize(r.Spec))
		if !s.specBytes.TryTake(session.Pool, size) {
			reply(i, api.Answer{ID: r.ID, Outcome: api.Unavailable})
			continue
		}
		all = append(all, allocation{r, func(a api.Answer) {
			s.specBytes.Release(session.Pool, size)
			s.metrics.placeSeconds.Observe(time.Since(began).Seconds())
			reply(i, a)
		}})
	}
	if !local && !callerOf(ctx).local {
		var elsewhere []allocation
		if all, elsewhere = s.splitByHolder(all); len(elsewhere) > 0 {
			go s.route(ctx, session, elsewhere)
		}
	}
	s.allocateHere(ctx, session, all)
}

func (s *server) splitByHolder(all []allocation) (here, elsewhere []allocation) {
	s.with(func(mono.Time) {
		for _, a := range all {
			if _, held := s.core.Grant(a.Node); held {
				here = append(here, a)
			} else {
				elsewhere = append(elsewhere, a)
			}
		}
	})
	return here, elsewhere
}

// allocateHere flushes only at the end. A batch that took the first chunk alone would make the rest wait for the next.
func (s *server) allocateHere(ctx context.Context, session api.Session, all []allocation) {
	defer s.with(func(mono.Time) {})
	for chunk := range slices.Chunk(s.shedStarts(session.Pool, all), allocateChunk) {
		// The core keeps its reply function until the slowest node answers. That must not keep the specs.
		answers := apipb.Each(chunk, func(a allocation) func(api.Answer) { return a.answer })
		requests := requestsOf(chunk)
		s.inPoolsTurn(ctx, session.Pool, len(chunk), func(now mono.Time) {
			s.core.Allocate(now, session, requests, func(i int, a api.Answer) { answers[i](a) })
		})
	}
}

func requestsOf(all []allocation) []api.Request {
	return apipb.Each(all, func(a allocation) api.Request { return a.Request })
}
