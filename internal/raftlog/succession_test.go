package raftlog

import (
	"testing"
	"time"
)

const ms = time.Millisecond

// standings returns those of a, b and c, which follow in term 1 with equal logs, as changed by change.
func standings(change func(a, b, c *Standing)) map[string]Standing {
	seats := []Seat{{Peer{Name: "a"}, true}, {Peer{Name: "b"}, true}, {Peer{Name: "c"}, true}}
	var all [3]Standing
	for i, seat := range seats {
		all[i] = Standing{Name: seat.Peer.Name, Term: 1, Last: Position{1, 10}, Seats: seats, Phase: Following, Leader: "a", CommitTime: 20 * ms}
	}
	change(&all[0], &all[1], &all[2])
	return map[string]Standing{"a": all[0], "b": all[1], "c": all[2]}
}

func TestALeaderGivesWayOnlyToAMemberThatWouldDoBetter(t *testing.T) {
	for name, story := range map[string]struct {
		change func(a, b, c *Standing)
		want   string
	}{
		"all are well":          {func(a, b, _ *Standing) { a.CommitTime, b.CommitTime = 90*ms, ms }, ""},
		"it is slow":            {func(a, _, _ *Standing) { a.CommitTime = 200 * ms }, "b"},
		"all are slow":          {func(a, b, c *Standing) { a.CommitTime, b.CommitTime, c.CommitTime = 900*ms, 600*ms, 600*ms }, ""},
		"all were slow to lead": {func(a, b, c *Standing) { a.CommitTime, b.SyncAsLeader, c.SyncAsLeader = 500*ms, 500*ms, 500*ms }, ""},
		"and now it is late":    {func(a, b, c *Standing) { a.CommitTime, b.SyncAsLeader, c.SyncAsLeader = 700*ms, 700*ms, 700*ms }, "b"},
		"all are loading":       {func(a, b, c *Standing) { a.Readiness, b.Readiness, c.Readiness = Loading, Loading, Loading }, ""},
		"one has loaded":        {func(a, b, c *Standing) { a.Readiness, b.Readiness, c.Readiness = Loading, Loading, CutOff }, "c"},
		"the quick are unready": {func(a, b, c *Standing) { a.CommitTime, b.Readiness, c.Readiness = 5*time.Second, Loading, CutOff }, ""},
		"the quick one lags":    {func(a, _, c *Standing) { a.CommitTime, a.Applied, c.Applied = time.Second, 9999, 9999 }, "c"},
		"one link is cut":       {func(a, b, _ *Standing) { a.Unreached, b.Unreached = []string{"b"}, []string{"a"} }, "c"},
		"an older one is slower": {func(a, b, c *Standing) {
			a.CommitTime, b.CommitTime, b.SyncTime, c.CommitTime = 200*ms, 0, 300*ms, 200*ms
		}, ""},
	} {
		answers := standings(story.change)
		leader := answers["a"]
		delete(answers, "a")
		if to, _ := challenger(leader, answers); to.Name != story.want {
			t.Errorf("when %s, the lead goes to %q, want %q", name, to.Name, story.want)
		}
	}
}

func TestTheFittestMemberThatCanWinSucceedsADeadLeader(t *testing.T) {
	for name, story := range map[string]struct {
		change func(b, c *Standing)
		want   string
	}{
		"they are alike":                 {func(_, _ *Standing) {}, "b"},
		"one has a longer log":           {func(_, c *Standing) { c.Last.Index++ }, "c"},
		"one is loading":                 {func(b, _ *Standing) { b.Readiness = Loading }, "c"},
		"only the loading one could win": {func(b, _ *Standing) { b.Readiness, b.Last.Index = Loading, 11 }, "b"},
		"one still hears the leader":     {func(_, c *Standing) { c.Silence = 0 }, ""},
	} {
		all := standings(func(_, b, c *Standing) {
			b.Silence, c.Silence = time.Second, time.Second
			story.change(b, c)
		})
		for own, other := range map[string]string{"b": "c", "c": "b"} {
			if got := succeeds(all[own], map[string]Standing{other: all[other]}, askAfter); got != (own == story.want) {
				t.Errorf("when %s, %s campaigns: %v", name, own, got)
			}
		}
	}
}
