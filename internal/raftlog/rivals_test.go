package raftlog_test

import (
	"bytes"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/raftlog"
)

// election is the two members that are left after their leader's death. Each save of a term or a vote hangs, so neither can win.
type election struct {
	*membertest.Cluster
	term             uint64
	candidate, rival *raftlog.Log
	peer             raftlog.Peer // The candidate.
	save             func()       // Lets the candidate's saves go on.
}

// stallElection returns once the candidate is saving.
func stallElection(t *testing.T) election {
	c, _ := run(t)
	leader, others := c.Settle()
	for _, name := range others {
		c.Await(name+" to hear rivals", c.Member(name).Log().HearsRival)
	}
	e := election{Cluster: c, term: c.Member(leader).Standing().Term + 1}
	saving, saves := make(chan int, len(others)), make([]func(), len(others))
	for i, name := range others {
		saved := make(chan struct{})
		saves[i] = sync.OnceFunc(func() { close(saved) })
		t.Cleanup(saves[i])
		c.OnSync(name, func() {
			if bytes.Contains(debug.Stack(), []byte("raftlog.votes.")) {
				select {
				case saving <- i:
				case <-saved:
				}
				<-saved
			}
		})
	}
	c.Kill(leader)
	c.Await("a vote", func() bool { return len(saving) > 0 })
	first := <-saving
	e.candidate, e.rival, e.save = c.Member(others[first]).Log(), c.Member(others[1-first]).Log(), saves[first]
	seat, _ := e.rival.Standing().Seat(others[first])
	e.peer = seat.Peer
	return e
}

// wouldVote has the rival ask for a pre-vote. The candidate's saves go on if that has waited for so long.
func (e election) wouldVote(stall time.Duration) bool {
	defer time.AfterFunc(stall, e.save).Stop()
	return e.rival.WouldVote(e.peer, e.term)
}

func TestAMemberThatIsSavingItsVoteInvitesNoRival(t *testing.T) {
	e := stallElection(t)
	if e.candidate.HearsRival() {
		t.Error("it would leave a rival's request to the library")
	}
	if e.wouldVote(10 * time.Second) {
		t.Error("it offered a rival the vote that it had spent on itself")
	}
}

func TestAPreVoteThatWaitedWhileAVoteWasSavedInvitesNoRival(t *testing.T) {
	e := stallElection(t)
	_, _ = e.rival.AppendAsLeaderOf(1, e.peer) // It times out, and stays ahead in the queue.
	if e.wouldVote(2 * time.Second) {
		t.Error("it offered a rival the vote that it had spent on itself")
	}
}

func TestAMemberThatMissedAnElectionMayStandOnceThatIsOver(t *testing.T) {
	e := stallElection(t)
	e.save()
	e.Await("a yes for the term of its own vote", func() bool {
		term := e.candidate.Standing().Term
		return term >= e.term && e.rival.WouldVote(e.peer, term)
	})
}
