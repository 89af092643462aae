package raftlog

import (
	"errors"

	"github.com/hashicorp/raft"
)

// Compact takes a snapshot now, and drops the log behind it.
func (l *Log) Compact() error { return l.snapshot(l.engine.Load(), 1) }

// CompactKeeping is Compact for a log that keeps some bytes for a joiner. It returns the first entry that is left.
func (l *Log) CompactKeeping(bytes int64) (first uint64, _ error) {
	l.options.KeepForJoiner = func() int64 { return bytes }
	if err := l.snapshot(l.engine.Load(), 1); err != nil {
		return 0, err
	}
	return l.disk.FirstIndex()
}

// SnapshotIndex returns where the newest snapshot ends.
func (l *Log) SnapshotIndex() uint64 { return l.disk.snapshotIndex() }

// BreakDisk makes every later write fail.
func (l *Log) BreakDisk() error { return l.disk.close() }

// SendSnapshot sends this member's newest snapshot to a peer, as a leader does, and reports whether it was taken.
func (l *Log) SendSnapshot(to Peer) (bool, error) {
	all, err := l.disk.List()
	if err != nil {
		return false, err
	}
	meta, content, err := l.disk.Open(all[0].ID)
	if err != nil {
		return false, err
	}
	defer content.Close()
	name, response := []byte(l.options.Name), new(raft.InstallSnapshotResponse)
	err = l.engine.Load().transport.InstallSnapshot(raft.ServerID(to.Name), raft.ServerAddress(to.Address), &raft.InstallSnapshotRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: name, Addr: name}, SnapshotVersion: meta.Version,
		Term: l.Lead(), LastLogIndex: meta.Index, LastLogTerm: meta.Term, Size: meta.Size,
		Configuration: raft.EncodeConfiguration(meta.Configuration), ConfigurationIndex: meta.ConfigurationIndex,
	}, response, content)
	return response.Success, err
}

// RepeatFirstAppend sends a peer the entry after this member's snapshot again, and reports whether it was taken.
func (l *Log) RepeatFirstAppend(to Peer) (bool, error) {
	all, err := l.disk.List()
	if err != nil {
		return false, err
	}
	first, name, response := new(raft.Log), []byte(l.options.Name), new(raft.AppendEntriesResponse)
	if err := l.disk.GetLog(all[0].Index+1, first); err != nil {
		return false, err
	}
	err = l.engine.Load().transport.AppendEntries(raft.ServerID(to.Name), raft.ServerAddress(to.Address), &raft.AppendEntriesRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: name, Addr: name},
		Term:      l.Lead(), PrevLogEntry: all[0].Index, PrevLogTerm: all[0].Term, Entries: []*raft.Log{first},
	}, response)
	return response.Success, err
}

// AppendAsLeaderOf sends a peer an empty append in some term, and reports whether it was taken.
func (l *Log) AppendAsLeaderOf(term uint64, to Peer) (bool, error) {
	name, response := []byte(l.options.Name), new(raft.AppendEntriesResponse)
	err := l.engine.Load().transport.AppendEntries(raft.ServerID(to.Name), raft.ServerAddress(to.Address), &raft.AppendEntriesRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: name, Addr: name}, Term: term, PrevLogEntry: 1, PrevLogTerm: 1,
	}, response)
	return response.Success, err
}

// WouldVote asks a peer whether it would vote in a term for this member, if that had the better log.
func (l *Log) WouldVote(peer Peer, term uint64) bool {
	own, response := l.Standing(), new(raft.RequestPreVoteResponse)
	err := l.engine.Load().transport.ballots.RequestPreVote(raft.ServerID(peer.Name), raft.ServerAddress(peer.String()), &raft.RequestPreVoteRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(own.Name), Addr: []byte(own.Name)},
		Term:      term, LastLogIndex: own.Last.Index + 1, LastLogTerm: term,
	}, response)
	return err == nil && response.Granted
}

// HearsRival reports whether a pre-vote for the next term, from a better log, would now reach the library.
func (l *Log) HearsRival() bool {
	own := l.Standing()
	return l.engine.Load().transport.allowed(&raft.RequestPreVoteRequest{Term: own.Term + 1, LastLogIndex: own.Last.Index + 1, LastLogTerm: own.Last.Term})
}

func editFolder(dir string, edit func(*disk) error) error {
	d, err := openDisk(dir, func() {}, func(error) {})
	if err != nil {
		return err
	}
	return errors.Join(edit(d), d.close())
}

// SkipTerms leaves a stopped member's folder as elections do that nobody wins.
func SkipTerms(dir string, terms uint64) error {
	return editFolder(dir, func(d *disk) error { return d.setTerm(d.term + terms) })
}

// ForgetCommits leaves a member's folder as if it had stopped before its label noted any.
func ForgetCommits(dir string) error {
	return editFolder(dir, func(d *disk) error { return d.relabel(func(l *label) { l.Committed = 0 }) })
}
