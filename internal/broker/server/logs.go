package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/inflight"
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
	case r.GetLimit() < 0:
		return nil, invalid("limit", "must not be negative")
	}
	leave, err := s.allowance(ctx).admitRead(r)
	if err != nil {
		return nil, err
	}
	defer leave()
	return s.readOutput(ctx, output, r)
}

const (
	// Reads that may wait for output have small replies, so many more of them can be under way.
	maxOutputReads, maxOutputWaits = 256, 2048
	// A node's reports queue behind its output, for about this long.
	outputQueueing = 30 * time.Millisecond
)

// admitRead counts a read, and lowers its limit and its wait to what it gets.
func (a *allowance) admitRead(r *pb.ReadLogsRequest) (leave func(), _ error) {
	r.Limit = min(cmp.Or(r.GetLimit(), link.MaxLogChunk), link.MaxLogChunk)
	if waits := a.watchers; r.GetWait() {
		r.Limit, r.Wait = min(r.GetLimit(), link.UsualLogChunk), waits.TryAcquire(1)
		if r.GetWait() {
			return func() { waits.Release(1) }, nil
		}
	}
	if a.outputReads.Add(1) > maxOutputReads {
		a.outputReads.Add(-1)
		return nil, connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("too many %s", outputReads.name))
	}
	return func() { a.outputReads.Add(-1) }, nil
}

func (s *server) readOutput(ctx context.Context, output container.Output, r *pb.ReadLogsRequest) (response *pb.ReadLogsResponse, _ error) {
	ctx, cancel := context.WithTimeout(ctx, logsTimeout)
	defer cancel()
	record, err := s.routeTo(ctx, r.GetId())
	defer func() { s.noteRoute(record, len(response.GetData())) }()
	if errors.Is(err, errNoContainer) && s.opts.Store != nil {
		record.Record, err = s.forgotten(ctx, container.ID(r.GetId()))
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
		chunk, err := s.opts.Store.ReadOutput(ctx, queryOf(output, r))
		switch err = s.doubtAbsence(err); {
		case err == nil:
			return chunkResponse(&chunk), nil
		case errors.Is(err, store.ErrNotWritten):
			return nil, connect.NewError(connect.CodeNotFound, err)
		case !errors.Is(err, store.ErrNotStored):
			unstored = err
		case wasStored(&record.End):
			unstored = s.confirmAbsence(ctx)
		}
	}
	response, err = s.readFromNode(ctx, record, output, r)
	if err == nil || unstored == nil || mayStillServe(err) {
		return response, err
	}
	return nil, unserved(unstored, err, time.Since(time.Unix(record.EndedAt, 0)))
}

// mayStillServe reports whether a node that refused a read was only busy, or has the output and knows that it lacks that file.
func mayStillServe(fromNode error) bool {
	code := connect.CodeOf(fromNode)
	return code == connect.CodeResourceExhausted || code == connect.CodeNotFound && strings.Contains(fromNode.Error(), container.NotWritten)
}

// wasStored reports whether an end is one that a node gives only once the store has the output. A kubelet's pod, which has no
// code here, leaves its logs with the kubelet.
func wasStored(end *container.End) bool {
	return end.Reason == container.Exited && end.ExitCode >= 0 && !end.OutputOnNode
}

// expiresAfter is the least age at which output is taken to expire. No lifecycle rule of S3 has a lower one.
const expiresAfter = 24 * time.Hour

// unserved is the error for output of some age that neither the store nor the node gave.
func unserved(fromStore, fromNode error, age time.Duration) error {
	gone := errors.Is(fromStore, store.ErrNotStored)
	switch {
	case gone && age >= expiresAfter:
		return connect.NewError(connect.CodeNotFound, fmt.Errorf("the store no longer has its output, which may have expired, and %s", fromNode.Error()))
	case gone:
		return connect.NewError(connect.CodeDataLoss, fmt.Errorf("its output was stored %v ago and is gone from the store, and %s", age.Round(time.Second), fromNode.Error()))
	}
	err := fmt.Errorf("the store failed (%w), and %s", fromStore, fromNode.Error())
	if errors.Is(fromStore, store.ErrDamaged) {
		return connect.NewError(connect.CodeDataLoss, err)
	}
	return err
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
	response, err := s.readFromNode(ctx, &route{Record: container.Record{ID: container.ID(r.GetId()), Node: r.GetNode(), State: container.Ended}}, output, r)
	switch {
	case connect.CodeOf(err) == connect.CodeResourceExhausted:
		return nil, err
	case err != nil || response.GetPool() == "" || !maySee(ctx, response.GetPool()):
		return nil, errNoContainer
	}
	return response, nil
}

func queryOf(output container.Output, r *pb.ReadLogsRequest) link.LogQuery {
	return link.LogQuery{ID: container.ID(r.GetId()), Output: output, Offset: r.GetOffset(), Limit: int(r.GetLimit()), Wait: r.GetWait()}
}

func chunkResponse(c *link.LogChunk) *pb.ReadLogsResponse {
	return &pb.ReadLogsResponse{
		Data: c.Data, Offset: c.Offset, NextOffset: c.Offset + int64(len(c.Data)), Done: c.Done, Written: c.Written, Size: c.Size, Pool: c.Pool,
	}
}

func (s *server) readFromNode(ctx context.Context, record *route, output container.Output, r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	var view broker.NodeView
	s.with(func(mono.Time) { view, _ = s.core.Node(record.Node) })
	a, here := view.Conn.(*agent)
	if !here {
		return askOwner(ctx, s, record, func(ctx context.Context, p *peer) (*pb.ReadLogsResponse, error) { return p.ReadLogs(ctx, r) })
	}
	chunk, err := s.askForOutput(ctx, a, queryOf(output, r))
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
	return chunkResponse(chunk), nil
}

// askForOutput has large reads take turns in the link's window. Small ones go ahead of them.
func (s *server) askForOutput(ctx context.Context, a *agent, q link.LogQuery) (chunk *link.LogChunk, err error) {
	question := func(tag uint64) wire.Message {
		q.Tag = tag
		return wire.Message{LogQuery: &q}
	}
	if q.Limit <= link.UsualLogChunk {
		return s.logChunks.ask(ctx, a, question)
	}
	if a.output.Load() == nil {
		a.output.CompareAndSwap(nil, inflight.New(2*link.UsualLogChunk, 4*link.MaxLogChunk, outputQueueing))
	}
	err = a.output.Load().Use(ctx, q.Limit, func(allowed int) (_ int, err error) {
		q.Limit = allowed
		chunk, err = s.logChunks.ask(ctx, a, question)
		if err != nil {
			return 0, err
		}
		return len(chunk.Data), nil
	})
	return chunk, err
}
