package raftlog_test

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/ledger/raftlog"
)

// Until it does, the restarts that give the others its address leave no quorum.
func TestAMemberAtANewAddressCatchesUpBeforeTheOthersRestart(t *testing.T) {
	c, w := run(t)
	c.Kill("c")
	w.Write(1)
	written := max(c.Member("a").Standing().Last.Index, c.Member("b").Standing().Last.Index)
	c.Moved = map[string]string{"c": "elsewhere.test:7401"}
	c.Start("c")
	c.Await("it to pass its gate", func() bool { return c.Member("c").Standing().Phase != raftlog.Starting })
	time.Sleep(elections)
	var behind error
	if got := c.Member("c").Standing().Last.Index; got < written {
		behind = fmt.Errorf("it stays at entry %d of %d", got, written)
	}
	knownbug.Shows(t, "moved-member-pauses", "^it stays at", behind)
}
