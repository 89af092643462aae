package server

import (
	"time"

	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// cutOffAfter is the silence of every broker after which a scheduler counts as cut off from them. It is past a sudden delay
// of 3 s, and leaves a successor time to open its session before the grants' hold ends.
const cutOffAfter = 5 * time.Second

// standing says how this replica is doing.
func (s *Scheduler) standing() *pb.GetReplicaResponse {
	reply := &pb.GetReplicaResponse{
		Name: s.options.Name, Zone: s.options.Zone, Phase: string(raftlog.Starting), Problem: "another scheduler has its folder",
		Changes: s.replica.head.Load().GetSequence(), ReachesBrokers: s.reachesBrokers(),
	}
	log := s.log.Load()
	if log == nil {
		return reply
	}
	own := log.Standing()
	reply.SecretsWarning = s.secretsWarning()
	reply.Unreached, reply.LosesLarge = own.Unreached, own.LosesLarge
	for _, p := range own.Voters() {
		reply.Voters = append(reply.Voters, p.Name)
	}
	slowness := own.Slowness(own.Name)
	switch reply.Phase, reply.Problem = string(own.Phase), own.Waiting; {
	case own.Waiting != "":
	case s.replica.head.Load().GetGroup() == 0:
		reply.Problem = "it is copying the queue"
	case own.Readiness == raftlog.Loading:
		reply.Problem = "it is reading the queue"
	case slowness != "":
		reply.Problem = slowness
	case !own.InTouch():
		reply.Problem = "it hears no leader"
	}
	return reply
}

func (s *Scheduler) reachesBrokers() bool {
	heardAt := s.contact.HeardAt()
	return heardAt != 0 && mono.Now().Sub(heardAt) < cutOffAfter
}

// readiness tells the log how well this scheduler would lead. Raft alone would keep a leader whose peers hear it, while
// it read a long queue or could reach no broker, and the pool's grants ran out.
func (s *Scheduler) readiness() raftlog.Readiness {
	switch {
	case !s.replica.loaded.Load():
		return raftlog.Loading
	case !s.reachesBrokers():
		return raftlog.CutOff
	}
	return raftlog.Ready
}

func (s *Scheduler) logStanding() raftlog.Standing {
	if log := s.log.Load(); log != nil {
		return log.Standing()
	}
	return raftlog.Standing{}
}
