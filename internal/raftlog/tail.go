package raftlog

import (
	"errors"
	"math"

	"github.com/hashicorp/raft"
)

// A deposed leader's log may end in a long tail that was never committed. The library needs help on both sides to replace it.

// skipBack has a leader go back by a whole append when the follower has another entry in the place before it. The library
// would go back by one entry for each round trip. Each append is thus twice the last, up to its limit.
func skipBack(request *raft.AppendEntriesRequest, refusal *raft.AppendEntriesResponse) {
	if refusal.LastLog >= request.PrevLogEntry {
		refusal.LastLog = request.PrevLogEntry - min(request.PrevLogEntry, uint64(len(request.Entries)))
	}
}

// GetLog stands in for a tail that was dropped when a snapshot was installed. The library still counts on that tail, and
// would refuse every append for which it can't be read. The stand-in's term matches no entry's, so the library replaces it.
// Its type is none that could be applied.
func (k keptLog) GetLog(index uint64, e *raft.Log) error {
	err := k.disk.GetLog(index, e)
	if !errors.Is(err, raft.ErrLogNotFound) {
		return err
	}
	if _, last := k.entries.Bounds(); last != 0 || index <= k.snapshotIndex() {
		return err
	}
	*e = raft.Log{Index: index, Type: math.MaxUint8}
	return nil
}
