package server

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// openedChunk keeps a message of OpenSessionStream to a few hundred KiB.
const openedChunk = 4096

func (s schedulerAPI) OpenSession(ctx context.Context, r *pb.OpenSessionRequest) (*pb.OpenSessionResponse, error) {
	opened, err := s.open(ctx, r)
	if err != nil {
		return nil, err
	}
	return apipb.OpenedTo(opened), nil
}

func (s schedulerAPI) OpenSessionStream(ctx context.Context, r *pb.OpenSessionRequest, stream *connect.ServerStream[pb.OpenSessionResponse]) error {
	opened, err := s.open(ctx, r)
	if err != nil {
		return err
	}
	if len(opened.Unfinished) == 0 {
		return stream.Send(apipb.OpenedTo(opened))
	}
	w := newFeedWriter(ctx, stream)
	for chunk := range slices.Chunk(opened.Unfinished, openedChunk) {
		opened.Unfinished = chunk
		if err := w.send(apipb.OpenedTo(opened)); err != nil {
			return err
		}
	}
	return nil
}

func (s schedulerAPI) open(ctx context.Context, r *pb.OpenSessionRequest) (api.Opened, error) {
	if err := s.admitToPool(ctx, r.GetPool()); err != nil {
		return api.Opened{}, err
	}
	var session api.Session
	done := make(chan error, 1)
	s.with(func(now mono.Time) {
		s.core.Open(now, api.Open{Pool: r.GetPool(), Standby: r.GetStandby()}, func(opened api.Session, err error) {
			session = opened
			done <- err
		})
	})
	if refused, err := await(ctx, done); err != nil || refused != nil {
		return api.Opened{}, errors.Join(err, refused)
	}
	s.log.Info("session opened", "pool", session.Pool, "session", session.Number, "by", callerOf(ctx).Name)
	ctx, cancel := context.WithTimeout(ctx, stuckAfter)
	defer cancel()
	opened, err := s.ledger.Opened(ctx, session)
	opened.OpenedAt = s.opts.Wall().Unix()
	return opened, err
}

func (s schedulerAPI) Heartbeat(ctx context.Context, r *pb.HeartbeatRequest) (*pb.HeartbeatResponse, error) {
	h, err := apipb.HeartbeatFrom(r)
	if err != nil {
		return nil, err
	}
	if err := s.admitToPool(ctx, h.Session.Pool); err != nil {
		return nil, err
	}
	var status broker.Status
	s.with(func(now mono.Time) { err, status = s.core.Heartbeat(now, h), s.core.Status(now) })
	if err != nil {
		return nil, err
	}
	if status.NotReady != nil {
		return nil, status.NotReady // So that a client which knows one broker at a time moves on.
	}
	return &pb.HeartbeatResponse{Stamp: apipb.StampToken(status.Stamp)}, nil
}

func (s schedulerAPI) Stop(ctx context.Context, r *pb.StopRequest) (*pb.StopResponse, error) {
	session, ids, err := apipb.StopFrom(r)
	if err != nil {
		return nil, err
	}
	cursor, err := apipb.ParseCursor("cursor", r.GetCursor())
	if err != nil {
		return nil, err
	}
	why, err := apipb.ParseStopReason("reason", r.GetReason())
	if err != nil {
		return nil, err
	}
	if err := checkPool(ctx, session.Pool); err != nil {
		return nil, err
	}
	results := make(chan broker.Stopped, len(ids))
	s.inPoolsTurn(ctx, session.Pool, min(len(ids), allocateChunk), func(now mono.Time) {
		s.core.Stop(now, session, cursor, ids, why, func(_ int, result broker.Stopped) { results <- result })
		s.flushLocked(now)
	})
	response := &pb.StopResponse{}
	for range ids {
		switch result, err := await(ctx, results); {
		case err != nil:
			return nil, err
		case errors.Is(result.Err, ledger.ErrExpired):
			response.Expired = append(response.Expired, string(result.ID))
		case errors.Is(result.Err, broker.ErrOtherPool):
			response.Conflicts = append(response.Conflicts, string(result.ID))
		case result.Err != nil:
			return nil, result.Err
		}
	}
	return response, nil
}
