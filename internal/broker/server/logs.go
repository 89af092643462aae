package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	// logsTimeout bounds a read of a container's output.
	logsTimeout = 10 * time.Second
	// ownerPoll is how often a read that another broker is slow to answer asks whether the node is still there.
	ownerPoll = 250 * time.Millisecond
)

func (s schedulerAPI) ReadLogs(ctx context.Context, r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	output := container.Output{Stderr: r.GetStderr(), File: r.GetFile()}
	switch {
	case r.GetOffset() < 0:
		return nil, invalid("offset", "must not be negative")
	case output.File != "" && output.Stderr:
		return nil, invalid("file", "can't go with stderr")
	case len(output.File) > apipb.MaxPath:
		return nil, invalid("file", "is too long for a path")
	}
	ctx, cancel := context.WithTimeout(ctx, logsTimeout)
	defer cancel()
	record, err := s.container(ctx, r.GetId())
	if errors.Is(err, errNoContainer) && s.opts.Store != nil {
		record, err = s.forgotten(ctx, container.ID(r.GetId()))
	}
	switch {
	case errors.Is(err, errNoContainer) && r.GetNode() != "":
		return s.readForgotten(ctx, output, r)
	case err != nil:
		return nil, err
	case record.State == container.Refused:
		return &pb.ReadLogsResponse{Done: true}, nil
	}
	var unstored error
	if s.opts.Store != nil && record.State == container.Ended { // First, since a node that is gone is slow to say so.
		chunk, err := s.opts.Store.ReadOutput(ctx, record.ID, output, r.GetOffset())
		switch err = s.doubtAbsence(err); {
		case err == nil:
			return chunkResponse(chunk.Offset, chunk.Data, chunk.Done), nil
		case errors.Is(err, store.ErrNotWritten):
			return nil, connect.NewError(connect.CodeNotFound, err)
		case !errors.Is(err, store.ErrNotStored):
			unstored = err
		}
	}
	response, err := s.readFromNode(ctx, record, output, r)
	if err != nil && unstored != nil {
		return nil, fmt.Errorf("the store failed (%w), and %s", unstored, err.Error())
	}
	return response, err
}

// forgotten stands in for the record of a container whose output has outlived it.
func (s *server) forgotten(ctx context.Context, id container.ID) (container.Record, error) {
	pool, err := s.opts.Store.PoolOf(ctx, id)
	if err = s.doubtAbsence(err); errors.Is(err, store.ErrNotStored) || err == nil && !maySee(ctx, pool) {
		err = errNoContainer
	}
	return container.Record{ID: id, Pool: pool, State: container.Ended}, err
}

// readForgotten takes the node's word for the pool, since it may have changed pools. What it can't vouch for is not there.
func (s *server) readForgotten(ctx context.Context, output container.Output, r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	response, err := s.readFromNode(ctx, container.Record{ID: container.ID(r.GetId()), Node: r.GetNode(), State: container.Ended}, output, r)
	switch {
	case connect.CodeOf(err) == connect.CodeResourceExhausted:
		return nil, err
	case err != nil || response.GetPool() == "" || !maySee(ctx, response.GetPool()):
		return nil, errNoContainer
	}
	return response, nil
}

func chunkResponse(offset int64, data []byte, done bool) *pb.ReadLogsResponse {
	return &pb.ReadLogsResponse{Data: data, Offset: offset, NextOffset: offset + int64(len(data)), Done: done}
}

func (s *server) readFromNode(ctx context.Context, record container.Record, output container.Output, r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	var view broker.NodeView
	s.with(func(mono.Time) { view, _ = s.core.Node(record.Node) })
	a, here := view.Conn.(*agent)
	if !here {
		return s.forwardLogs(ctx, record.Node, r)
	}
	chunk, err := s.logReads.read(ctx, a, link.LogQuery{ID: record.ID, Output: output, Offset: r.GetOffset()})
	switch {
	case err != nil:
		return nil, fmt.Errorf("node %s did not answer: %w", record.Node, err)
	case chunk.Error == link.LogsBusy:
		return nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("node %s: %s", record.Node, chunk.Error))
	case chunk.Error != "" && record.State == container.Ended:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("node %s: %q", record.Node, container.Clip(chunk.Error)))
	case chunk.Error != "":
		return nil, fmt.Errorf("node %s: %q", record.Node, container.Clip(chunk.Error))
	}
	response := chunkResponse(chunk.Offset, chunk.Data, chunk.Done)
	response.Written, response.Pool = chunk.Written, chunk.Pool
	return response, nil
}

func (s *server) forwardLogs(ctx context.Context, node string, r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	asking, done := s.whileQuorate(ctx, ledgerTimeout)
	defer done()
	owners, err := s.ledger.Owners(asking, []string{node})
	if err != nil {
		return nil, err
	}
	if owner := owners[0]; owner.Name == "" || owner.Name == s.opts.Name || callerOf(ctx).local {
		return nil, fmt.Errorf("node %s has no link at present", node)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		s.awaitMove(ctx, node, owners[0])
	}()
	response, err := s.peers.at(owners[0].Address).ReadLogs(ctx, r)
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("broker %s, which had node %s, did not answer", owners[0].Name, node)
	}
	if passed, ok := errors.AsType[*connect.Error](err); ok && (passed.Code() == connect.CodeNotFound || passed.Code() == connect.CodeResourceExhausted) {
		return nil, connect.NewError(passed.Code(), errors.New(passed.Message()))
	}
	return response, err
}

// awaitMove returns once a node has left its broker, as it does when that one is frozen, or ctx ends.
func (s *server) awaitMove(ctx context.Context, node string, from api.Broker) {
	for {
		if _, err := await(ctx, time.After(ownerPoll)); err != nil {
			return
		}
		if owners, err := s.ledger.Owners(ctx, []string{node}); err == nil && owners[0] != from {
			return
		}
	}
}

// logReads pairs queries with their chunks. The callers' allowances bound it.
type logReads struct {
	mu      sync.Mutex
	lastTag uint64
	waiting map[logRead]chan *link.LogChunk
}

// logRead includes the link, so that no other node can answer.
type logRead struct {
	from *agent
	tag  uint64
}

func (l *logReads) read(ctx context.Context, from *agent, q link.LogQuery) (*link.LogChunk, error) {
	reply := make(chan *link.LogChunk, 1)
	l.mu.Lock()
	l.lastTag++
	q.Tag = l.lastTag
	l.waiting[logRead{from, q.Tag}] = reply
	l.mu.Unlock()
	defer l.deliver(from, &link.LogChunk{Tag: q.Tag}) // Forgets the query, if the node has not answered.
	from.conn.Send(wire.Message{LogQuery: &q})
	return await(ctx, reply)
}

func (l *logReads) deliver(from *agent, chunk *link.LogChunk) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if reply, ok := l.waiting[logRead{from, chunk.Tag}]; ok {
		delete(l.waiting, logRead{from, chunk.Tag})
		reply <- chunk
	}
}
