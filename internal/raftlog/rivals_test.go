package raftlog_test

import (
	"bytes"
	"runtime/debug"
	"testing"
	"time"
)

func TestAMemberThatIsSavingItsVoteInvitesNoRival(t *testing.T) {
	c, _ := run(t)
	leader, others := c.Settle()
	saving, saved := make(chan int, len(others)), make(chan struct{})
	for i, name := range others {
		log := c.Member(name).Log()
		c.OnSync(name, func() {
			if log.Electing() && bytes.Contains(debug.Stack(), []byte("raftlog.votes.")) { // Not a sync of its label beside that.
				select {
				case saving <- i:
				case <-saved:
				}
				<-saved
			}
		})
	}
	c.Kill(leader)
	first := <-saving
	rival := c.Member(others[1-first]).Log()
	candidate, _ := rival.Standing().Seat(others[first])
	slow := time.AfterFunc(10*time.Second, func() { close(saved) })
	if rival.WouldVote(candidate.Peer) {
		t.Error("it offered a rival the vote that it had spent on itself")
	}
	if slow.Stop() {
		close(saved)
	}
}
