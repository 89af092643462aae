package member_test

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
)

func TestALeaderWaitsOutItsLongestLeaseAfterARollbackThoughAMemberIsDown(t *testing.T) {
	t.Parallel()
	c := membertest.New(t, "a", "b", "c")
	if _, err := member.Found(c.Dir("a"), "a", c.Peers(), ledger.MaxLease); err != nil {
		t.Fatal(err)
	}
	c.Start(c.Names...)
	c.Settle()
	client, ctx := c.Client(pki.Broker), c.Context()
	c.Kill("c")
	until := func(what string, done func() bool) {
		t.Helper()
		for ; !done(); time.Sleep(20 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatal("it never " + what)
			}
		}
	}
	w := membertest.NewWriter(t, client)
	until("took the node", func() bool {
		r, err := w.Commit(ctx, ledger.Batch{Attaches: []ledger.Attach{{Node: "n", Machine: "m", Attempt: 1}}})
		return err == nil && r.Verdict == ledger.Done
	})
	until("waits", func() bool {
		if _, err := w.Commit(ctx, ledger.Batch{Seen: api.Stamp{At: time.Hour}}); err != nil {
			return false
		}
		if _, err := client.Commit(ctx, &ledger.Batch{Join: &api.Broker{Name: "b"}}); err != nil {
			return false
		}
		missing, _, _, err := client.ListMissing(ctx, "", "", 1)
		return err == nil && len(missing) == 1 && missing[0].LostAt > ledger.MaxLease
	})
}
