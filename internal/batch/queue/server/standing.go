package server

import (
	"context"
	"fmt"
	"sync"
	"time"

	"sublet.example/sublet/internal/batch/upstream"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

// cutOffAfter is the silence of every broker after which a scheduler counts as cut off from them. It is past a sudden delay
// of 3 s, and leaves a successor time to open its session before the grants' hold ends.
const cutOffAfter = 5 * time.Second

// standing says how this replica is doing.
func (s *Scheduler) standing() *pb.GetReplicaResponse {
	heardAt := mono.Time(s.heardAt.Load())
	reply := &pb.GetReplicaResponse{
		Name: s.options.Name, Phase: string(raftlog.Starting), Problem: "another scheduler has its folder",
		Changes: s.replica.head.Load().GetSequence(), ReachesBrokers: heardAt != 0 && mono.Now().Sub(heardAt) < cutOffAfter,
	}
	log := s.log.Load()
	if log == nil {
		return reply
	}
	own := log.Standing()
	reply.Unreached = own.Unreached
	switch reply.Phase, reply.Problem = string(own.Phase), own.Waiting; {
	case own.Waiting != "":
	case s.replica.head.Load().GetGroup() == 0:
		reply.Problem = "it is copying the queue"
	case own.Stalled():
		reply.Problem = fmt.Sprintf("a write to its disk takes %v or more", own.SyncTime.Round(time.Second))
	case !own.InTouch():
		reply.Problem = "it hears no leader"
	}
	return reply
}

// yieldIfCutOff hands the lead on when this scheduler can't reach the brokers and another can. Raft alone would keep
// a leader whose peers hear it, while the pool's grants ran out.
func (s *Scheduler) yieldIfCutOff(ctx context.Context) {
	for mono.Sleep(ctx, upstream.AskEvery/2) == nil {
		if s.term.Load() == nil || s.standing().GetReachesBrokers() {
			continue
		}
		for _, peer := range s.peers() {
			asking, cancel := context.WithTimeout(ctx, upstream.AskEvery)
			reply, err := s.standingOf(asking, peer)
			if err == nil && reply.GetReachesBrokers() && reply.GetProblem() == "" {
				err = s.log.Load().HandOver(asking, peer)
				s.options.Logger.Warn("handing over the lead, as no broker answers this scheduler", "to", peer.Name, "error", err)
			}
			if cancel(); s.log.Load().Lead() == 0 {
				break
			}
		}
	}
}

func (s *Scheduler) standingOf(ctx context.Context, peer raftlog.Peer) (*pb.GetReplicaResponse, error) {
	return schedulerv1connect.NewQueueServiceClient(s.peerClient, "https://"+s.moves.Proven(peer.Address)).GetReplica(ctx, &pb.GetReplicaRequest{})
}

// resignIfHung ends the term of a leader whose disk hangs, once another leads. Raft is stuck in the write, so it would
// never hear of that, and the term could take the pool from its successor. While no other leads, it keeps the grants alive.
func (s *Scheduler) resignIfHung(ctx context.Context) {
	for mono.Sleep(ctx, upstream.AskEvery/2) == nil {
		t := s.term.Load()
		if t == nil || t.ctx.Err() != nil || !s.log.Load().Standing().Stalled() {
			continue
		}
		for _, peer := range s.peers() {
			asking, cancel := context.WithTimeout(ctx, upstream.AskEvery)
			reply, err := s.standingOf(asking, peer)
			if cancel(); err == nil && reply.GetPhase() == string(raftlog.Leading) && reply.GetProblem() == "" {
				t.end(fmt.Errorf("%w: %s took over while this disk hung", errDeposed, peer.Name))
			}
		}
	}
}

// rewarm follows a term. A long queue takes seconds to read, so if this scheduler is elected meanwhile, it passes the
// lead to one that is warm.
func (s *Scheduler) rewarm(ctx context.Context) error {
	ctx, done := context.WithCancel(ctx)
	var yielding sync.WaitGroup
	defer yielding.Wait()
	defer done()
	yielding.Go(func() {
		for mono.Sleep(ctx, 5*retryEvery) == nil {
			_ = s.log.Load().StepDown(ctx) // Most often it does not lead.
		}
	})
	return s.replica.takeBack()
}
