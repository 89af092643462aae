package raftlog_test

import (
	"context"
	"strings"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/ledger"
)

func TestAMemberCatchesUpThoughOneMessageOutlastsTheUsualTimeout(t *testing.T) {
	for _, from := range []string{"the log", "a snapshot"} {
		t.Run(from, func(t *testing.T) {
			c, w := run(t)
			_, others := c.Settle()
			c.Kill(others[0])
			large := &ledger.SetPolicy{Policy: ledger.Policy{Version: 1, Source: strings.Repeat("x", 1<<20)}}
			_, err := w.Client.Commit(c.Context(), &ledger.Batch{SetPolicy: large})
			must(t, err)
			w.Write(1)
			leader, _ := c.Settle()
			if from == "a snapshot" {
				must(t, c.Member(leader).Log().Compact())
			}
			written := c.Member(leader).Standing().Last.Index
			c.Rate.Store(384 << 10)
			c.Start(others[0])
			c.Await("it to have the large entry", func() bool { return c.Member(others[0]).Standing().Last.Index >= written })
		})
	}
}

// Their pacts say that the third has no write that they lack. But a pact is not on their disks.
func TestTwoMembersWithAPactRestartTogetherWithoutTheThird(t *testing.T) {
	c, w := run(t)
	c.Kill("c")
	w.Write(1)
	awaitVouchers(c, "a", "b")
	c.Kill("a", "b")
	c.Start("a", "b")
	ctx, cancel := context.WithTimeout(t.Context(), elections)
	defer cancel()
	knownbug.Shows(t, "two-restarts", "the ledger is unavailable", w.Try(ctx, 1))
}
