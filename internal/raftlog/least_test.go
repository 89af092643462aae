package raftlog

import (
	"fmt"
	"strings"
	"testing"
)

func TestAMemberDoesNotStartBesideOneThatReadsTooLittle(t *testing.T) {
	for reads, refused := range map[uint32]bool{0: true, 1: false} {
		l := &Log{options: Options{Name: "a", Reads: 3, LeastReads: 1}, gate: newGate("a", []Peer{{"a", "a:1"}, {"b", "b:1"}, {"c", "c:1"}})}
		l.gate.hear(map[string]Standing{"b": {Name: "b", Cluster: 7, Reads: 3, Phase: Following}, "c": {Name: "c", Cluster: 7, Reads: reads, Phase: Following}})
		if _, _, err := l.passUnlessOld(Standing{Name: "a"}); (err != nil) != refused || refused && !strings.HasPrefix(fmt.Sprint(err), "c is of a release") {
			t.Errorf("beside one that reads %d: %v", reads, err)
		}
	}
}
