package raftlog_test

import (
	"bytes"
	"runtime/debug"
	"testing"
)

func TestAMemberThatIsSavingItsVoteInvitesNoRival(t *testing.T) {
	c, _ := run(t)
	leader, others := c.Settle()
	saving, saved := make(chan string, len(others)), make(chan struct{})
	defer close(saved)
	for _, name := range others {
		c.Await(name+" to hear rivals", c.Member(name).Log().HearsRival)
	}
	for _, name := range others {
		c.OnSync(name, func() {
			if bytes.Contains(debug.Stack(), []byte("raftlog.votes.")) {
				select {
				case saving <- name:
				case <-saved:
				}
				<-saved
			}
		})
	}
	c.Kill(leader)
	c.Await("a vote", func() bool { return len(saving) > 0 })
	if c.Member(<-saving).Log().HearsRival() {
		t.Error("it would offer a rival the vote that it has spent on itself")
	}
}
