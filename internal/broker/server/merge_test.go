package server

import (
	"fmt"
	"testing"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

func TestAMovedNodeIsNotUndoneByItsOldBroker(t *testing.T) {
	granted := func(epoch grant.Epoch) api.Feed {
		return api.Feed{Grants: []grant.Grant{{Node: "n", Version: grant.Version{Cluster: 1, Epoch: epoch, Counter: 1}}}}
	}
	gone := func(epoch grant.Epoch) api.Feed { return api.Feed{Gone: []api.Gone{{Node: "n", Epoch: epoch}}} }
	m := merger{nodes: map[string]source{}}
	for i, step := range []struct {
		got  api.Feed
		want string
	}{
		{m.add("a", granted(1)), "1 []"},
		{m.add("b", granted(2)), "1 []"},
		{m.add("a", granted(1)), "0 []"},
		{m.add("a", gone(1)), "0 []"},
		{m.lose("a"), "0 []"},
		{m.lose("b"), "0 [{n 2}]"},
		{m.add("b", granted(2)), "1 []"},
		{m.add("a", gone(3)), "0 [{n 2}]"}, // A later link came and went unseen.
	} {
		equal(t, fmt.Sprint("step ", i), fmt.Sprint(len(step.got.Grants), step.got.Gone), step.want)
	}
}

func TestTheMergedStampAndSessionAreThoseOfTheLocalBrokersCluster(t *testing.T) {
	var m merger
	m.add("", api.Feed{Stamp: api.Stamp{Era: 2, At: 5}, Session: 3})
	got := m.add("b", api.Feed{Stamp: api.Stamp{Era: 1, At: 9}, Session: 2})
	equal(t, "beside a broker that lags", fmt.Sprint(got.Stamp, got.Session), "{2 5ns} 3")
	got = m.add("", api.Feed{Stamp: api.Stamp{Era: 1, At: 4}, Session: 1})
	equal(t, "after a restore", fmt.Sprint(got.Stamp, got.Session), "{1 4ns} 1")
	got = m.add("b", api.Feed{Stamp: api.Stamp{Era: 2, At: 6}, Session: 3})
	equal(t, "beside a broker of the old cluster", fmt.Sprint(got.Stamp, got.Session), "{1 4ns} 1")
}
