package raftlog

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"sublet.example/sublet/internal/base/patience"
	"sublet.example/sublet/mono"
)

const (
	rpcTimeout = 2 * time.Second
	// voteTimeout is long, because a vote takes three writes and nothing waits for a late one.
	voteTimeout = 20 * time.Second
	// longestElection is the most that the library waits for votes before it stands again.
	longestElection = 2 * electionTimeout
	// installRate is the least speed, in bytes a second, at which a snapshot may arrive before it is sent again, on a slower lane.
	// An append carries what that speed moves in a second.
	installRate = 2 << 20
	idlePerPeer = 2
	retryEvery  = 50 * time.Millisecond
	// stallLimit is how long a leader's disk may hang before it lets the others elect a new one.
	stallLimit = 1500 * time.Millisecond
)

var errStalled = errors.New("this member's disk is not answering")

// transport is the library's network transport behind the gate. The members' names stand for their addresses.
type transport struct {
	log     *Log
	network *raft.NetworkTransport
	lanes   *lanes // The first is network.
	// ballots asks for votes, each on a new connection. An idle one may have died long ago, and would cost an election.
	ballots  *raft.NetworkTransport
	inbox    chan raft.RPC // To the library's main loop.
	lastBeat chan raft.RPC // A heartbeat, already answered, that the main loop has yet to see.

	mu       sync.Mutex
	leader   string
	term     uint64 // Of that leader.
	heardAt  time.Time
	patience patience.Patience // With a leader.
}

var _ raft.WithPreVote = (*transport)(nil) // Without it the library would turn pre-voting off.

func newTransport(l *Log, logger hclog.Logger) *transport {
	network := raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: streams{l, l.accepted}, Logger: logger, MaxPool: idlePerPeer, Timeout: rpcTimeout,
		MaxRPCsInFlight: maxInFlight,
	})
	network.TimeoutScale = installRate * int(rpcTimeout/time.Second)
	t := &transport{
		log: l, network: network, lanes: newLanes(network, l, logger), inbox: make(chan raft.RPC), lastBeat: make(chan raft.RPC, 1),
		ballots: raft.NewNetworkTransportWithLogger(streams{Log: l}, 0, voteTimeout, logger),
		term:    l.disk.standing().Term, heardAt: time.Now(),
		patience: patience.Patience{Least: leastSuspicion, Most: mostSuspicion},
	}
	network.SetHeartbeatHandler(t.receiveHeartbeat)
	return t
}

// run passes incoming messages on until the member stops.
func (t *transport) run() {
	for {
		select {
		case rpc := <-t.network.Consumer():
			switch snapshot, _ := rpc.Command.(*raft.InstallSnapshotRequest); {
			case snapshot != nil && t.log.disk.holds(Position{snapshot.LastLogTerm, snapshot.LastLogIndex}):
				go t.skipSnapshot(rpc, snapshot)
			case t.refuseIfFenced(rpc):
			case t.allowed(rpc.Command):
				t.deliver(t.withholdSpentVote(rpc))
			default:
				rpc.Respond(nil, errBehind)
			}
		case rpc := <-t.lastBeat:
			t.deliver(rpc)
		case <-t.log.ctx.Done():
			return
		}
	}
}

// skipSnapshot answers for a snapshot of what this member already has. The library would install it, and drop the
// entries after it that this member has acknowledged.
func (t *transport) skipSnapshot(rpc raft.RPC, request *raft.InstallSnapshotRequest) {
	_, err := io.Copy(io.Discard, rpc.Reader)
	term := t.log.disk.standing().Term
	rpc.Respond(&raft.InstallSnapshotResponse{Term: term, Success: request.Term >= term}, err)
}

func (t *transport) allowed(command any) bool {
	caughtUp := t.log.caughtUp()
	switch c := command.(type) {
	case *raft.RequestVoteRequest:
		t.seatCandidate(&c.RPCHeader, Position{c.LastLogTerm, c.LastLogIndex})
		return t.log.gate.mayVote(c.Term, Position{c.LastLogTerm, c.LastLogIndex})
	case *raft.RequestPreVoteRequest:
		t.seatCandidate(&c.RPCHeader, Position{c.LastLogTerm, c.LastLogIndex})
		// The library would answer once its vote is saved, and invite a rival to stand in the term for which that vote is spent.
		return !t.log.disk.electing.Load() && t.log.gate.mayVote(c.Term, Position{c.LastLogTerm, c.LastLogIndex})
	case *raft.TimeoutNowRequest:
		return caughtUp && t.log.options.Readiness() != Loading
	case *raft.AppendEntriesRequest:
		t.heard(c)
		trimToSnapshot(c, t.log.disk.snapshotIndex())
		// The library stops storing entries, and voting, once its queue for the Machine is full. A later append has the index again.
		if t.log.applier.busyFor() > commitEvery {
			c.LeaderCommitIndex = 0
		}
	}
	return true
}

// withholdSpentVote has the library's yes to a pre-vote turned into a no, while an election in that term may still be on. The
// request may have waited behind another for all the time that the vote was being saved. Later the yes must stand: a member with
// the better log may have missed that election, and can learn of its term only by standing.
func (t *transport) withholdSpentVote(rpc raft.RPC) raft.RPC {
	request, ok := rpc.Command.(*raft.RequestPreVoteRequest)
	if !ok {
		return rpc
	}
	inner := make(chan raft.RPCResponse, 1)
	go func() {
		select {
		case answer := <-inner:
			recent := mono.Now().Sub(mono.Time(t.log.disk.electedAt.Load())) < longestElection
			if response, ok := answer.Response.(*raft.RequestPreVoteResponse); ok && recent && request.Term <= t.log.disk.standing().Term {
				response.Granted = false
			}
			rpc.Respond(answer.Response, answer.Error)
		case <-t.log.ctx.Done():
		}
	}()
	return raft.RPC{Command: request, RespChan: inner}
}

// seatCandidate lets a candidate with a better log have a vote, though this member's log is from before that one joined. The
// library would refuse it, and only a leader could bring the news. It looks the ID up and nothing more: the vote goes to Addr.
func (t *transport) seatCandidate(candidate *raft.RPCHeader, last Position) {
	own := t.log.Standing()
	if voters := own.Voters(); len(voters) > 0 && !own.Votes(string(candidate.ID)) && last.compare(own.Last) > 0 {
		candidate.ID = []byte(voters[0].Name)
	}
}

// trimToSnapshot takes off an append whatever lies within the snapshot. That is committed, so it matches. The library
// would look for it in the log, and refuse the append for as long as the leader sent it.
func trimToSnapshot(request *raft.AppendEntriesRequest, snapshot uint64) {
	if request.PrevLogEntry <= snapshot {
		request.PrevLogEntry, request.PrevLogTerm = 0, 0
		request.Entries = slices.DeleteFunc(request.Entries, func(e *raft.Log) bool { return e.Index <= snapshot })
	}
}

func (t *transport) deliver(rpc raft.RPC) {
	select {
	case t.inbox <- rpc:
	case <-t.log.ctx.Done():
	}
}

func unanswered(command any) raft.RPC {
	return raft.RPC{Command: command, RespChan: make(chan raft.RPCResponse, 1)}
}

// receiveHeartbeat answers at once, so that a follower's slow disk doesn't depose the leader. The library's own
// handler would too, but it changes the term and the role beside the main loop, with no lock: a leader that wakes
// from a pause could then append entries in its successor's term.
func (t *transport) receiveHeartbeat(rpc raft.RPC) {
	beat, ok := rpc.Command.(*raft.AppendEntriesRequest)
	if !ok || beat.Term != t.log.disk.standing().Term {
		t.deliver(rpc)
		return
	}
	t.heard(beat)
	rpc.Respond(&raft.AppendEntriesResponse{Term: beat.Term, Success: true}, nil)
	select {
	case t.lastBeat <- unanswered(beat):
	default:
	}
}

func (t *transport) heard(from *raft.AppendEntriesRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if from.Term >= t.term && t.leader != "" { // One that ended in an election counts too, or a bad network would cause one after another.
		t.patience.Observe(mono.Now(), time.Since(t.heardAt))
	}
	if from.Term >= t.term {
		t.leader, t.term, t.heardAt = string(from.ID), from.Term, time.Now()
	}
}

// led notes that this member leads, so that its silence counts from when it stops.
func (t *transport) led(term uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if term > t.term || t.leader == "" {
		t.leader, t.term, t.heardAt = "", term, time.Now()
	}
}

// suspicion returns the silence after which a leader that may only be slow is replaced.
func (t *transport) suspicion() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.patience.Limit(mono.Now())
}

// lastLeader returns who last spoke as leader, in which term, and how long ago.
func (t *transport) lastLeader() (string, uint64, time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.leader, t.term, time.Since(t.heardAt)
}

func route(id raft.ServerID, address raft.ServerAddress) raft.ServerAddress {
	return raft.ServerAddress(Peer{string(id), string(address)}.String())
}

// AppendEntries holds an append until its peer takes it, for as long as this member leads. On each failure the
// library would double a back-off that nothing cuts short, so a peer that had been away could sit idle for 10 s.
func (t *transport) AppendEntries(id raft.ServerID, address raft.ServerAddress,
	request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse,
) error {
	size := trimAppend(request)
	heartbeat := request.PrevLogEntry == 0 && len(request.Entries) == 0
	send := func(n *raft.NetworkTransport) error {
		return n.AppendEntries(id, route(id, address), request, response)
	}
	for {
		err := t.maySpeak(request.Term)
		switch {
		case err != nil:
		case size < bulky:
			err = send(t.network)
		default:
			err = t.lanes.send(cargo{to: id}, send)
		}
		if err == nil && response.Success {
			return t.acknowledged(id, request)
		}
		if err == nil {
			skipBack(request, response)
			return nil
		}
		if heartbeat || !t.log.sleep(retryEvery) || !t.stillReplicating(id, request.Term) {
			return err
		}
	}
}

// trimAppend makes an append fit for sending, and returns its bytes.
func trimAppend(request *raft.AppendEntriesRequest) int {
	count, size := fitting(request.Entries)
	request.Entries = request.Entries[:count] // The library goes on from the last that was sent.
	// The library's follower would commit up to its own last entry, which may lie past what this append has matched.
	request.LeaderCommitIndex = min(request.LeaderCommitIndex, request.PrevLogEntry+uint64(count))
	return size
}

// acknowledged returns once the library may count an append that a peer has taken.
func (t *transport) acknowledged(id raft.ServerID, request *raft.AppendEntriesRequest) error {
	if count, size := fitting(request.Entries); count > 0 {
		t.log.joiners.advance(id, request.Entries[count-1].Index, size)
	}
	return t.log.disk.awaitSync(t.log.ctx, request)
}

// maySpeak returns an error while a leader must be silent, so that the others elect another.
func (t *transport) maySpeak(term uint64) error {
	if e := t.log.engine.Load(); e != nil && e.resigned.Load() == term {
		return ErrNotLeader
	}
	if t.log.disk.stalled() {
		return errStalled
	}
	return nil
}

// fitting returns how many entries one append may carry, and their bytes. The library bounds only their number.
func fitting(entries []*raft.Log) (count, size int) {
	for i, e := range entries {
		if size+len(e.Data) > installRate && i > 0 {
			return i, size
		}
		size += len(e.Data)
	}
	return len(entries), size
}

func (t *transport) stillReplicating(id raft.ServerID, term uint64) bool {
	own := t.log.Standing()
	_, seated := own.Seat(string(id))
	return own.Phase == Leading && own.Term == term && seated && !slices.Contains(own.Removed, string(id))
}

// InstallSnapshot sends a small snapshot again while its peer is there. That one may be fetching the state which the
// snapshot only names, and the library would send a later one, for which it must start over. A large one can't be held,
// as it uses its reader up. After a failure it waits for the peer before it says so.
func (t *transport) InstallSnapshot(id raft.ServerID, address raft.ServerAddress,
	request *raft.InstallSnapshotRequest, response *raft.InstallSnapshotResponse, data io.Reader,
) error {
	_, written := t.log.disk.writtenBytes()
	t.log.joiners.begin(id, joiner{request.LastLogIndex, written})
	start, err := io.ReadAll(io.LimitReader(data, bulky))
	if err != nil {
		return err
	}
	for {
		err := t.lanes.send(cargo{id, true}, func(n *raft.NetworkTransport) error {
			return n.InstallSnapshot(id, route(id, address), request, response, io.MultiReader(bytes.NewReader(start), data))
		})
		if err == nil || !t.awaitPeer(id, address, request.Term) || request.Size > bulky {
			return err
		}
	}
}

// awaitPeer returns once a peer answers, or this member no longer replicates to it. It reports whether it answered at once.
func (t *transport) awaitPeer(id raft.ServerID, address raft.ServerAddress, term uint64) bool {
	for first := true; t.log.sleep(retryEvery) && t.stillReplicating(id, term); first = false {
		if conn, absent := (streams{Log: t.log}).Dial(route(id, address), 0); absent == nil {
			_ = conn.Close()
			return first
		}
	}
	return false
}

func (t *transport) RequestPreVote(id raft.ServerID, address raft.ServerAddress,
	request *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse,
) error {
	if t.log.holdsBack() {
		return errOutdone
	}
	return t.canvass(func() error { return t.ballots.RequestPreVote(id, route(id, address), request, response) })
}

func (t *transport) RequestVote(id raft.ServerID, address raft.ServerAddress,
	request *raft.RequestVoteRequest, response *raft.RequestVoteResponse,
) error {
	return t.canvass(func() error { return t.ballots.RequestVote(id, route(id, address), request, response) })
}

func (t *transport) canvass(ask func() error) error {
	if !t.log.caughtUp() {
		return errBehind
	}
	return ask()
}

func (t *transport) TimeoutNow(id raft.ServerID, address raft.ServerAddress,
	request *raft.TimeoutNowRequest, response *raft.TimeoutNowResponse,
) error {
	return t.network.TimeoutNow(id, route(id, address), request, response)
}

func (t *transport) Close() error {
	t.lanes.close()
	return t.ballots.Close()
}

func (t *transport) Consumer() <-chan raft.RPC                              { return t.inbox }
func (t *transport) LocalAddr() raft.ServerAddress                          { return raft.ServerAddress(t.log.options.Name) }
func (*transport) EncodePeer(id raft.ServerID, _ raft.ServerAddress) []byte { return []byte(id) }
func (*transport) DecodePeer(name []byte) raft.ServerAddress                { return raft.ServerAddress(name) }
func (*transport) SetHeartbeatHandler(func(raft.RPC))                       {}
