package history_test

import (
	"testing"

	"sublet.example/sublet/internal/lab/judge/history"
)

func TestNodeNamedUndoesNodeName(t *testing.T) {
	run := &history.Run{Groups: []history.Group{{Name: "a", Nodes: 12}, {Name: "a-1", Nodes: 3}}}
	for node := range run.Nodes() {
		if got := run.NodeNamed(run.NodeName(node)); got != node {
			t.Errorf("%s is node %d, not %d", run.NodeName(node), node, got)
		}
	}
	for _, name := range []string{"", "3", "a", "a-", "a-12", "a-01", "a-+1", "a-1-3", "b-0"} {
		if got := run.NodeNamed(name); got != history.NoNode {
			t.Errorf("%q is node %d", name, got)
		}
	}
}
