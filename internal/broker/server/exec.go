package server

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
	linkv1 "sublet.example/sublet/proto/sublet/link/v1"
	pb "sublet.example/sublet/proto/sublet/v1"
)

type execReplies = nodeReplies[linkv1.ExecReply]

type execAPI struct{ *server }

func (s execAPI) Exec(ctx context.Context, r *pb.ExecRequest) (*pb.ExecResponse, error) {
	if err := apipb.CheckExec(r); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, logsTimeout)
	defer cancel()
	if r.GetCreate() != nil {
		s.routes.Delete(container.ID(r.GetId())) // The container may have ended since.
	}
	to, err := s.routeTo(ctx, r.GetId())
	if err != nil {
		return nil, err
	}
	ended := connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("container %s has ended", to.ID))
	switch {
	case r.GetCreate() == nil: // The rest of its output can be read after the container's end.
	case to.State.Final():
		return nil, ended
	case to.State != container.Running:
		return nil, fmt.Errorf("container %s has yet to start", to.ID)
	}
	response, err := s.passExec(ctx, to, r)
	if who := callerOf(ctx); err == nil && r.GetCreate() != nil && !who.local {
		s.log.Info("exec", "container", to.ID, "node", to.Node, "by", who.Identity)
	}
	if err == nil && r.GetClose() == nil {
		s.routes.Store(to.ID, *to) // Or else each key that is typed would cost the ledger two commits.
	} else {
		s.routes.Delete(to.ID)
	}
	if err != nil && to.State.Final() && to.End.Reason == container.NodeLost {
		return nil, ended
	}
	return response, err
}

func (s *server) passExec(ctx context.Context, to *route, r *pb.ExecRequest) (*pb.ExecResponse, error) {
	var view broker.NodeView
	s.with(func(mono.Time) { view, _ = s.core.Node(to.Node) })
	a, here := view.Conn.(*agent)
	if !here {
		return askOwner(ctx, s, to, func(ctx context.Context, p *peer) (*pb.ExecResponse, error) { return p.Exec(ctx, r) })
	}
	answered, err := a.reserveInput(to.Node, len(r.GetWrite().GetData())+r.GetCreate().SizeVT())
	if err != nil {
		return nil, err
	}
	defer answered()
	reply, err := s.execReplies.ask(ctx, a, func(tag uint64) wire.Message { return wire.Message{ExecCall: &linkv1.ExecCall{Tag: tag, Request: r}} })
	if err != nil {
		return nil, fmt.Errorf("node %s did not answer: %w", to.Node, err)
	}
	if err := nodesError(to.Node, container.Clip(reply.GetError()), reply.GetRefused()); err != nil {
		return nil, err
	}
	return cmp.Or(reply.GetResponse(), new(pb.ExecResponse)), nil
}
