package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
)

const (
	// logsTimeout bounds a read of a container's output, and a write of its input.
	logsTimeout = 10 * time.Second
	// ownerPoll is how often such a call, while another broker is slow to answer it, asks whether the node is still there.
	ownerPoll = 250 * time.Millisecond
)

// nodeRefusals are the codes that another broker's answer keeps. Any other becomes unavailable.
var nodeRefusals = []connect.Code{connect.CodeNotFound, connect.CodeResourceExhausted, connect.CodeFailedPrecondition}

// route is what the ledger says of the way to a container. Each question costs it a commit.
type route struct {
	container.Record
	owner api.Broker // Zero until it is needed.
}

// routeTo answers from memory during a long transfer. A container's pool and node never change, and a call fails if the rest has.
func (s *server) routeTo(ctx context.Context, id string) (*route, error) {
	if known, ok := s.routes.Load(container.ID(id)); ok && maySee(ctx, known.Pool) {
		return &known, nil
	}
	record, err := s.container(ctx, id)
	return &route{Record: record}, err
}

// noteRoute takes how many bytes a call has moved. It keeps the route only while much moves.
func (s *server) noteRoute(to *route, moved int) {
	gctune.NoteMessage(moved)
	if moved >= link.UsualLogChunk {
		s.routes.Store(to.ID, *to)
	} else {
		s.routes.Delete(to.ID)
	}
}

// askOwner passes a call on to the broker that has a node's link.
func askOwner[Reply any](ctx context.Context, s *server, to *route, call func(context.Context, *peer) (*Reply, error)) (*Reply, error) {
	if to.owner.Name == "" {
		asking, done := s.whileQuorate(ctx, ledgerTimeout)
		defer done()
		owners, err := s.ledger.Owners(asking, []string{to.Node})
		if err != nil {
			return nil, err
		}
		to.owner = owners[0]
	}
	node, owner := to.Node, to.owner
	if owner.Name == "" || owner.Name == s.opts.Name || callerOf(ctx).local {
		return nil, fmt.Errorf("node %s has no link at present", node)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		s.awaitMove(ctx, node, owner)
	}()
	reply, err := call(ctx, s.peers.at(owner.Address))
	if err != nil && ctx.Err() != nil {
		return nil, fmt.Errorf("broker %s, which had node %s, did not answer", owner.Name, node)
	}
	if passed, ok := errors.AsType[*connect.Error](err); ok && slices.Contains(nodeRefusals, passed.Code()) {
		return nil, connect.NewError(passed.Code(), errors.New(passed.Message()))
	}
	return reply, err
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

var errLinkClosed = errors.New("its link has closed")

// nodeReplies pairs the questions sent on links with their replies. The callers' allowances bound it.
type nodeReplies[Reply any] struct {
	mu      sync.Mutex
	lastTag uint64
	waiting map[nodeQuestion]chan *Reply
}

// nodeQuestion includes the link, so that no other node can answer.
type nodeQuestion struct {
	to  *agent
	tag uint64
}

func (n *nodeReplies[Reply]) ask(ctx context.Context, to *agent, question func(tag uint64) wire.Message) (*Reply, error) {
	reply := make(chan *Reply, 1)
	n.mu.Lock()
	if n.waiting == nil {
		n.waiting = map[nodeQuestion]chan *Reply{}
	}
	n.lastTag++
	tag := n.lastTag
	n.waiting[nodeQuestion{to, tag}] = reply
	n.mu.Unlock()
	defer n.deliver(to, tag, nil) // Forgets the question, if the node has not answered.
	to.conn.Send(question(tag))
	select {
	case r := <-reply:
		return r, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-to.closed:
		if len(reply) > 0 { // It was the link's last word.
			return <-reply, nil
		}
		return nil, errLinkClosed
	}
}

func (n *nodeReplies[Reply]) deliver(from *agent, tag uint64, reply *Reply) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if waiter, ok := n.waiting[nodeQuestion{from, tag}]; ok {
		delete(n.waiting, nodeQuestion{from, tag})
		waiter <- reply
	}
}
