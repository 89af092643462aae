package raftlog

import (
	"math"
	"sync"

	"github.com/hashicorp/raft"
)

// joiners are the members that this one has sent a snapshot, and that have yet to read the log behind it. If a
// compaction passed one, it would need the next snapshot, and a member whose install takes long would never catch up.
// So compactions wait for them, up to [Options.KeepForJoiner] bytes. Snapshots wait for nobody.
type joiners struct {
	mu  sync.Mutex
	all map[raft.ServerID]joiner
}

type joiner struct {
	index uint64 // The last entry that it has. The next append names it.
	bytes int64  // About what [disk.written] was then.
}

func (j *joiners) begin(id raft.ServerID, at joiner) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.all == nil {
		j.all = map[raft.ServerID]joiner{}
	}
	j.all[id] = at
}

func (j *joiners) advance(id raft.ServerID, index uint64, bytes int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if at, ok := j.all[id]; ok && index > at.index {
		j.all[id] = joiner{index, at.bytes + int64(bytes)}
	}
}

// limit returns how far a compaction may go. It forgets those who have caught up, and those who have less than least bytes.
func (j *joiners) limit(through uint64, least int64) uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	limit := through
	for id, at := range j.all {
		if at.index > through || at.bytes < least {
			delete(j.all, id)
		} else {
			limit = min(limit, at.index-1)
		}
	}
	return limit
}

// keptLog is the library's view of the log.
type keptLog struct {
	*disk
	log *Log
}

// DeleteRange holds only compactions back. The library's other deletions run to the end of the log.
func (k keptLog) DeleteRange(from, through uint64) error {
	last, err := k.LastIndex()
	if err != nil {
		return err
	}
	if keep := k.log.options.KeepForJoiner; keep != nil && through < last {
		least := int64(math.MaxInt64) // Nobody reads a follower's log.
		if written, _ := k.writtenBytes(); k.log.Lead() != 0 {
			least = written - keep()
		}
		// The snapshot's own entry stays for the next joiner, whose first append may come after a later snapshot.
		through = k.log.joiners.limit(min(through, k.snapshotIndex()-1), least)
	}
	return k.disk.DeleteRange(from, through)
}

// writtenBytes returns the size of all entries since the start, and what that was as the last snapshot began.
func (d *disk) writtenBytes() (now, atSnapshot int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.written, d.written - d.logged
}
