package raftlog

import (
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
)

const (
	// Each lane gives a message four times as long as the one before. The last moves the largest entry at 32 KiB/s.
	laneCount = 5
	// bulky is the size from which an append may have timed out only because its link is slow.
	bulky = 32 << 10
)

// lanes carries bulky messages. The library's timeout is fixed, so a message that outlasts it would be sent again for
// ever, and a long one for all would keep the leader waiting on connections that a cut has left dead.
type lanes struct {
	all [laneCount]*raft.NetworkTransport

	mu   sync.Mutex
	next map[cargo]int
}

// cargo is one kind of message to one peer.
type cargo struct {
	to       raft.ServerID
	snapshot bool
}

func laneTimeout(lane int) time.Duration { return rpcTimeout << (2 * lane) }

// newLanes puts the slower ones after first. They keep no connection, so each use begins with a greeting that the peer answers.
func newLanes(first *raft.NetworkTransport, l *Log, logger hclog.Logger) *lanes {
	s := &lanes{next: map[cargo]int{}}
	s.all[0] = first
	for lane := 1; lane < laneCount; lane++ {
		s.all[lane] = raft.NewNetworkTransportWithLogger(streams{Log: l}, 0, laneTimeout(lane), logger)
		s.all[lane].TimeoutScale = first.TimeoutScale
	}
	return s
}

// send moves to a slower lane after a timeout, and back once a quicker one would have done.
func (s *lanes) send(c cargo, call func(*raft.NetworkTransport) error) error {
	s.mu.Lock()
	lane := s.next[c]
	s.mu.Unlock()
	began := time.Now()
	err := call(s.all[lane])
	took := time.Since(began)
	if err != nil && took >= laneTimeout(lane) {
		lane = min(lane+1, laneCount-1)
	}
	for err == nil && lane > 0 && took < laneTimeout(lane-1)/2 {
		lane--
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.next[c] = lane
	return err
}

func (s *lanes) close() {
	for _, lane := range s.all {
		_ = lane.Close() // It only ever returns nil.
	}
}
