package raftlog

import (
	"errors"
	"slices"
	"testing"
)

func TestAMemberThatHasYetToNoteACommitStillOutvotesAnOldDisk(t *testing.T) {
	peers := []Peer{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	member := func(name string, last Reign, committed uint64) Standing {
		end := Position{last.Term, 20}
		return Standing{
			Name: name, Cluster: 1, Phase: Starting, Last: end, Seats: seatsOf(configurationOf(peers)),
			History: &History{Reigns: []Reign{{Position{2, 2}, 10}, last}, Last: end, Committed: committed},
		}
	}
	present, givenUp := Reign{Position{3, 5}, 11}, Reign{Position{4, 5}, 12}
	all := map[string]Standing{"a": member("a", present, 5), "b": member("b", givenUp, 5), "c": member("c", present, 2)}
	for name, own := range all {
		g := newGate(name, peers)
		g.answers = all
		outvoted, err := g.outvotedLocked(own)
		if name == "b" && !errors.Is(err, errForked) || name != "b" && !slices.Equal(outvoted, []string{"b"}) {
			t.Errorf("%s finds %v outvoted: %v", name, outvoted, err)
		}
	}
}
