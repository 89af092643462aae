package server

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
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
		return askOwner(ctx, s, record.Node, func(ctx context.Context, p *peer) (*pb.ReadLogsResponse, error) { return p.ReadLogs(ctx, r) })
	}
	chunk, err := s.logChunks.ask(ctx, a, func(tag uint64) wire.Message {
		return wire.Message{LogQuery: &link.LogQuery{Tag: tag, ID: record.ID, Output: output, Offset: r.GetOffset()}}
	})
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
