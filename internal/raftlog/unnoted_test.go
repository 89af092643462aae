package raftlog_test

import (
	"fmt"
	"testing"

	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
)

// The two histories share no term since they parted, so only a commit tells the present one from a tail that Raft may drop.
func TestAnOldDiskUndoesNoWriteThoughNoLabelHasNotedItsCommit(t *testing.T) {
	for _, ofLeader := range []bool{true, false} {
		t.Run(fmt.Sprint("it is the leader's: ", ofLeader), func(t *testing.T) {
			c, _ := run(t)
			c.Settle()
			c.Kill(c.Names...)
			early, late := map[string]func(){}, map[string]func(){}
			for _, name := range c.Names {
				early[name] = c.Copy(name)
				must(t, raftlog.SkipTerms(c.Dir(name), 1000))
			}
			c.Start(c.Names...)
			membertest.NewWriter(t, c.Client(pki.Broker)).Write(1)
			c.Settle()
			c.Kill(c.Names...)
			for _, name := range c.Names {
				late[name] = c.Copy(name)
				early[name]()
			}
			c.Start(c.Names...)
			w := membertest.NewWriter(t, c.Client(pki.Broker))
			w.Write(2) // The first has the same id in both histories.
			old, followers := c.Settle()
			c.Kill(c.Names...)
			for _, name := range c.Names {
				must(t, raftlog.ForgetCommits(c.Dir(name)))
			}
			if !ofLeader {
				old = followers[0]
			}
			late[old]()
			c.Start(c.Names...)
			w.Check()
		})
	}
}
