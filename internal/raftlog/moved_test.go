package raftlog_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"

	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/raftlog"
)

// Otherwise the restarts that give the others its address leave no quorum.
func TestAMemberAtANewAddressServesBeforeTheOthersRestart(t *testing.T) {
	c, w := run(t)
	c.Kill("c")
	w.Write(1)
	written := max(c.Member("a").Standing().Last.Index, c.Member("b").Standing().Last.Index)
	c.Moved = map[string]string{"c": "elsewhere.test:7401"}
	c.Start("c")
	c.Await("it to catch up", func() bool { return c.Member("c").Standing().Last.Index >= written })
	c.Await("it to lead", func() bool {
		for _, name := range []string{"a", "b"} {
			_ = c.Member(name).Log().HandOver(c.Context(), membertest.Peer("c")) // At most one of them leads.
		}
		return c.Member("c").Standing().Phase == raftlog.Leading
	})
	w.Write(1) // Its client has the old address too.
	c.Kill("a")
	w.Write(1)
}

func TestAMemberIsReachedAgainThoughItsOwnAddressLeadsToAnother(t *testing.T) {
	c, w := run(t)
	c.Kill("c")
	c.AsLocalhost, c.Moved = true, map[string]string{"c": "out-of-reach.test:7401"}
	c.Start("c")
	c.Await("the others to give it up", func() bool {
		return len(c.Member("a").Standing().Unreached) > 0 && len(c.Member("b").Standing().Unreached) > 0
	})
	c.Kill("c")
	c.Moved = nil
	w.Write(1)
	c.Start("c")
	c.Settle()
}

func TestAMembersOwnAddressIsTriedOnlyUntilTheGivenOneAnswers(t *testing.T) {
	var moves raftlog.Moves
	var up, tried []string
	dial := moves.Through(func(_ context.Context, _, address string) (net.Conn, error) {
		if tried = append(tried, address); !slices.Contains(up, address) {
			return nil, errors.New("no route")
		}
		return new(net.TCPConn), nil
	})
	moves.Suggest("given", "own")
	for _, up = range [][]string{nil, {"own"}, {"own"}, {"given"}, {"given"}, {"own"}, {"own"}} {
		_, _ = dial(t.Context(), "tcp", "given")
	}
	if want := []string{"given", "own", "own", "own", "given", "given", "given"}; !slices.Equal(tried, want) {
		t.Errorf("it tried %v, want %v", tried, want)
	}
}
