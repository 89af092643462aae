package member_test

import (
	"math/rand/v2"
	"testing"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
)

func newestLedger(t *testing.T) *member.Client {
	c := membertest.Run(t, "a")
	client := c.Client(pki.Broker)
	c.Await("the newest format", func() bool {
		overview, _ := client.Overview(t.Context())
		return overview.Format == ledger.Format
	})
	return client
}

func TestAStopIsMadeOnceThoughOtherChangesGotInFirst(t *testing.T) {
	client, key := newestLedger(t), ledger.ClosureKey{Kind: ledger.FleetStop}
	planned, err := client.Overview(t.Context())
	check(t, err)
	other := func(version uint64, lift ...ledger.ClosureKey) {
		_, err := client.Commit(t.Context(), &ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: ledger.Policy{Version: version, Source: "newer"}, Lift: lift}})
		check(t, err)
	}
	stop := func(nonce uint64, want ledger.Verdict, wantClosures int) {
		t.Helper()
		verdict, p, err := client.CommitClosures(t.Context(), &ledger.SetPolicy{
			Policy: ledger.Policy{Version: 1, Source: "stale", Author: "me", Nonce: nonce}, Close: []ledger.Closure{{ClosureKey: key}},
		}, planned.Now)
		check(t, err)
		_, closures, err := client.Closures(t.Context(), key, 1)
		check(t, err)
		if verdict != want || closures != wantClosures || p.Version != 3 || p.Source != "newer" || p.Author != "me" {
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

func TestACommandThatIsHeldUpUndoesNoLaterOne(t *testing.T) {
	type commands = []ledger.SetPolicy
	set := func(key ledger.ClosureKey, drainBy int64) ledger.SetPolicy {
		return ledger.SetPolicy{Close: []ledger.Closure{{ClosureKey: key, DrainBy: drainBy}}}
	}
	lift := func(keys ...ledger.ClosureKey) ledger.SetPolicy { return ledger.SetPolicy{Lift: keys} }
	fleet, n, m := ledger.ClosureKey{Kind: ledger.FleetStop}, ledger.ClosureKey{Kind: ledger.NodeCordon, Name: "n"}, ledger.ClosureKey{Kind: ledger.NodeCordon, Name: "m"}
	stop, resume, newSource := set(fleet, 0), lift(fleet), ledger.SetPolicy{Policy: ledger.Policy{Source: "stop: true"}}
	client := newestLedger(t)
	// plan returns the sending of a command.
	plan := func(change ledger.SetPolicy) func() ledger.Verdict {
		overview, err := client.Overview(t.Context())
		check(t, err)
		inForce := overview.Policies[len(overview.Policies)-1]
		change.Policy.Version, change.Policy.Nonce = inForce.Version+1, rand.Uint64()|1
		return func() ledger.Verdict {
			if change.Policy.Source != "" {
				change.Policy.Source += inForce.Source
				result, err := client.Commit(t.Context(), &ledger.Batch{SetPolicy: &change})
				check(t, err)
				return result.SetPolicy
			}
			change.Policy.Source = inForce.Source
			verdict, _, err := client.CommitClosures(t.Context(), &change, overview.Now)
			check(t, err)
			return verdict
		}
	}
	for name, story := range map[string]struct {
		before    commands
		late      ledger.SetPolicy
		meanwhile commands
		want      ledger.Verdict
	}{
		"a stop that was repeated, and resumed":     {nil, stop, commands{stop, resume}, ledger.Raced},
		"a second stop, and a resume":               {commands{stop}, stop, commands{resume}, ledger.Raced},
		"a stop, and a resume that found none":      {nil, stop, commands{resume}, ledger.Raced},
		"a resume, and a stop that found one":       {commands{stop}, resume, commands{stop}, ledger.Raced},
		"a resume, and a source that stops":         {commands{stop}, resume, commands{newSource}, ledger.Raced},
		"a cordon, and an uncordon":                 {nil, set(n, 0), commands{set(n, 0), lift(n)}, ledger.Raced},
		"a drain, and another deadline":             {nil, set(n, 5), commands{set(n, 9)}, ledger.Raced},
		"a stop beside other changes":               {nil, stop, commands{set(n, 0), lift(n), newSource}, ledger.Done},
		"a stop beside another":                     {nil, stop, commands{stop}, ledger.Unchanged},
		"a resume beside other commands":            {commands{stop}, resume, commands{set(n, 0), lift(n)}, ledger.Done},
		"a drain beside the commands for another":   {nil, set(n, 5), commands{set(m, 9), lift(m)}, ledger.Done},
		"an uncordon beside the cordons of another": {commands{set(n, 0)}, lift(n), commands{set(m, 0)}, ledger.Done},
	} {
		plan(lift(fleet, n, m))()
		for _, change := range story.before {
			plan(change)()
		}
		late := plan(story.late)
		for _, change := range story.meanwhile {
			if verdict := plan(change)(); verdict == ledger.Raced {
				t.Fatalf("%s: a command that was on time lost", name)
			}
		}
		if got := late(); got != story.want {
			t.Errorf("%s: got %v, want %v", name, got, story.want)
		}
	}
}
