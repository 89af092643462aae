package server

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	// inputBody holds the largest chunk in JSON.
	inputBody = 2 * container.MaxInputChunk
	// maxInputUnanswered bounds the input on one link, since the orders that renew its lease queue behind that.
	maxInputUnanswered = 4 * container.MaxInputChunk
)

type inputAPI struct{ *server }

func (s inputAPI) WriteInput(ctx context.Context, r *pb.WriteInputRequest) (response *pb.WriteInputResponse, _ error) {
	switch {
	case r.GetOffset() < 0:
		return nil, invalid("offset", "must not be negative")
	case len(r.GetData()) > container.MaxInputChunk:
		return nil, invalid("data", fmt.Sprintf("must be at most %d bytes", container.MaxInputChunk))
	}
	ctx, cancel := context.WithTimeout(ctx, logsTimeout)
	defer cancel()
	record, err := s.routeTo(ctx, r.GetId())
	if err != nil {
		return nil, err
	}
	defer func() { s.noteRoute(record, int(response.GetNextOffset()-r.GetOffset())) }()
	if record.State.Final() {
		return &pb.WriteInputResponse{Closed: true}, nil
	}
	var view broker.NodeView
	s.with(func(mono.Time) { view, _ = s.core.Node(record.Node) })
	a, here := view.Conn.(*agent)
	if !here {
		return askOwner(ctx, s.server, record, func(ctx context.Context, p *peer) (*pb.WriteInputResponse, error) { return p.WriteInput(ctx, r) })
	}
	return s.writeToNode(ctx, a, record.Node, r)
}

func (s *server) writeToNode(ctx context.Context, a *agent, node string, r *pb.WriteInputRequest) (*pb.WriteInputResponse, error) {
	answered, err := a.reserveInput(node, len(r.GetData()))
	if err != nil {
		return nil, err
	}
	defer answered()
	ack, err := s.inputAcks.ask(ctx, a, func(tag uint64) wire.Message {
		return wire.Message{InputChunk: &link.InputChunk{Tag: tag, ID: container.ID(r.GetId()), Offset: r.GetOffset(), Data: r.GetData(), End: r.GetEnd()}}
	})
	if err != nil {
		return nil, fmt.Errorf("node %s did not answer: %w", node, err)
	}
	if err := nodesError(node, ack.Error, ack.Refused); err != nil {
		return nil, err
	}
	return &pb.WriteInputResponse{NextOffset: ack.NextOffset, Full: ack.Full, Closed: ack.Closed}, nil
}

// reserveInput counts some bytes against maxInputUnanswered.
func (a *agent) reserveInput(node string, size int) (answered func(), _ error) {
	answered = func() { a.inputUnanswered.Add(-int64(size)) }
	if a.inputUnanswered.Add(int64(size)) > maxInputUnanswered && size > 0 {
		answered()
		return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("too much input is on its way to node "+node))
	}
	return answered, nil
}

// nodesError returns nil for a reply that has none. One that is not refused may pass.
func nodesError(node, text string, refused bool) error {
	switch {
	case refused:
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("node %s: %q", node, text))
	case text != "":
		return fmt.Errorf("node %s: %q", node, text)
	}
	return nil
}
