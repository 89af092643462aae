package raftlog

import "testing"

func TestANewerEntryTakesAQuorumThatReadsItAndNoMemberThatDoesNot(t *testing.T) {
	newer, older := Standing{Reads: 3}, Standing{Reads: 2}
	for _, c := range []struct {
		answers map[string]Standing
		want    bool
	}{
		{map[string]Standing{"a": newer, "b": newer, "c": newer}, true},
		{map[string]Standing{"a": newer, "b": newer}, true},
		{map[string]Standing{"a": newer, "b": newer, "c": older}, false},
		{map[string]Standing{"a": newer}, false},
		{map[string]Standing{"a": newer, "joiner": newer}, false},
	} {
		if got := quorumReads(3, []Peer{{Name: "a"}, {Name: "b"}, {Name: "c"}}, c.answers); got != c.want {
			t.Errorf("%+v gives %v", c.answers, got)
		}
	}
}
