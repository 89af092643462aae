package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	// checkpointLooks is how many of a call's keys are looked up at once, and checkpointLooksFor is how long all may take.
	// A key that has not been looked up by then counts as pending.
	checkpointLooks    = 64
	checkpointLooksFor = 5 * time.Second
	// deleterChoice is the nodes from which one is drawn. Drawing from all would take a scan under the server's lock.
	deleterChoice = 64
)

var errNoDeleter = connect.NewError(connect.CodeUnavailable, errors.New("only agents delete from the store, and this broker has none"))

// DeleteCheckpoints needs no session: whoever may set a key can already delete its checkpoint, with a container that exits with 0.
func (s schedulerAPI) DeleteCheckpoints(ctx context.Context, r *pb.DeleteCheckpointsRequest) (*pb.DeleteCheckpointsResponse, error) {
	if err := apipb.CheckCheckpointKeys(r.GetKeys()); err != nil {
		return nil, err
	}
	pool, err := poolOfKeys(ctx, r.GetPool())
	if err != nil {
		return nil, err
	}
	if s.opts.Store == nil {
		return new(pb.DeleteCheckpointsResponse), nil
	}
	if fault := s.storeFault.Load(); fault == nil { // A mount that has failed has no checkpoints either.
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("this broker has yet to look at the store"))
	} else if *fault != nil {
		return nil, connect.NewError(connect.CodeUnavailable, *fault)
	}
	order := s.storedCheckpoints(ctx, pool, r.GetKeys())
	pending := order.AllKeys()
	if len(pending) > 0 {
		node := s.anyDeleter()
		if node == nil {
			return nil, errNoDeleter
		}
		node.conn.Send(wire.Message{DeleteCheckpoints: order})
	}
	return &pb.DeleteCheckpointsResponse{Pending: pending}, nil
}

// poolOfKeys returns the pool that a call names, or else the only one that its certificate does.
func poolOfKeys(ctx context.Context, named string) (string, error) {
	if named != "" {
		return named, checkPool(ctx, named)
	}
	if own := callerOf(ctx).Pools; len(own) == 1 && own[0] != pki.AnyPool {
		return own[0], nil
	}
	return "", connect.NewError(connect.CodeInvalidArgument, errors.New("pool: must be set, since the certificate is for more than one"))
}

// storedCheckpoints leaves out the keys of which the store surely has nothing.
func (s *server) storedCheckpoints(ctx context.Context, pool string, keys []string) *link.DeleteCheckpoints {
	ctx, cancel := context.WithTimeout(ctx, checkpointLooksFor)
	defer cancel()
	gone, alone := make([]bool, len(keys)), make([]bool, len(keys))
	var looks errgroup.Group
	looks.SetLimit(checkpointLooks)
	for i, key := range keys {
		looks.Go(func() error {
			has, shared, err := s.opts.Store.HasCheckpoint(ctx, pool, key)
			gone[i], alone[i] = err == nil && !has, err == nil && !shared
			return nil
		})
	}
	_ = looks.Wait() // None fails.
	stored := &link.DeleteCheckpoints{Pool: pool}
	for i, key := range keys {
		switch {
		case gone[i]:
		case alone[i]:
			stored.Keys = append(stored.Keys, key)
		default:
			stored.SharedKeys = append(stored.SharedKeys, key)
		}
	}
	return stored
}

// anyDeleter draws at random, so that one node that can't reach the store holds nothing up for long.
func (s *server) anyDeleter() *agent {
	var able []*agent
	s.with(func(mono.Time) {
		for node := range s.core.Nodes() {
			if a, here := node.Conn.(*agent); here {
				able = append(able, a)
			}
			if len(able) == deleterChoice {
				return
			}
		}
	})
	if len(able) == 0 {
		return nil
	}
	return able[rand.N(len(able))]
}
