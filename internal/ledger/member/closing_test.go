package member_test

import (
	"testing"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
)

func TestAStopIsMadeOnceThoughOtherChangesGotInFirst(t *testing.T) {
	c := membertest.Run(t, "a")
	client, key := c.Client(pki.Broker), ledger.ClosureKey{Kind: ledger.FleetStop}
	c.Await("the newest format", func() bool {
		overview, _ := client.Overview(t.Context())
		return overview.Format == ledger.Format
	})
	other := func(version uint64, lift ...ledger.ClosureKey) {
		_, err := client.Commit(t.Context(), &ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: ledger.Policy{Version: version, Source: "newer"}, Lift: lift}})
		check(t, err)
	}
	stop := func(nonce uint64, want ledger.Verdict, wantClosures int) {
		t.Helper()
		verdict, p, err := client.CommitClosures(t.Context(), &ledger.SetPolicy{
			Policy: ledger.Policy{Version: 1, Source: "stale", Author: "me", Nonce: nonce}, Close: []ledger.Closure{{ClosureKey: key}},
		})
		check(t, err)
		_, closures, err := client.Closures(t.Context(), key, 1)
		check(t, err)
		if verdict != want || closures != wantClosures || p == nil || p.Version != 3 || p.Source != "newer" || p.Author != "me" {
			t.Fatalf("got %v, %d closures and %+v", verdict, closures, p)
		}
	}
	other(1)
	other(2)
	stop(7, ledger.Done, 1)
	stop(8, ledger.Unchanged, 1)
	other(4, key)
	stop(7, ledger.Done, 0) // A retry does not undo the resume.
}
