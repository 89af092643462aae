package policy

import (
	"strings"
	"testing"

	"sublet.example/sublet/internal/ledger"
)

const annotated = `# Owned by the platform team.
nodes: # One entry for each ticket.
  # Waiting for a disk.
  - {name: web-17, reason: 'disk'}
pools:
  # Checkout comes first.
  - name: checkout
    cap:
      cpu: 50% # Agreed in March.
    match: {team: checkout}
    calendar:
      - {from: "08:45", until: "10:00", zone: UTC, cap: {cpu: 4}} # The rush.
      - {from: "17:00", until: "18:00", zone: UTC, cap: {cpu: 8}}
    stop: false # Throw this first.
# The end.
`

func cordon(node string) []ledger.Closure {
	return []ledger.Closure{{ClosureKey: ledger.ClosureKey{Kind: ledger.NodeCordon, Name: node}}}
}

func edited(t *testing.T, source string, edit func(*Document)) string {
	t.Helper()
	d, err := Decode(source)
	if err != nil {
		t.Fatal(err)
	}
	edit(d)
	return d.Over(source)
}

func TestAnEditChangesOnlyItsOwnLines(t *testing.T) {
	with := func(old, next string) string { return strings.Replace(annotated, old, next, 1) }
	for _, c := range []struct {
		do, undo func(*Document)
		want     string
	}{
		{
			func(d *Document) { d.Nodes = append(d.Nodes, NodeDoc{Name: "n1", Reason: "true"}) }, func(d *Document) { d.Lift(cordon("n1")) },
			with("pools:", "  - name: n1\n    reason: \"true\"\npools:"),
		},
		{
			func(d *Document) { d.Pool("checkout").Stop = true }, func(d *Document) { d.Pool("checkout").Stop = false },
			with("stop: false", "stop: true"),
		},
		{
			func(d *Document) { d.Pool("checkout").Cordon = true }, func(d *Document) { d.Pool("checkout").Cordon = false },
			with("# The end.", "    cordon: true\n# The end."),
		},
	} {
		got := edited(t, annotated, c.do)
		equal(t, "after the edit", got, c.want)
		equal(t, "after it is undone", edited(t, got, c.undo), annotated)
	}
}

func TestCommentsOutliveWhatTheyStoodOn(t *testing.T) {
	emptied := edited(t, annotated, func(d *Document) { d.Lift(cordon("web-17")) })
	equal(t, "the heading", strings.HasPrefix(emptied, "# Owned by the platform team.\nnodes: [] # One entry for each ticket.\npools:"), true)
	refilled := edited(t, emptied, func(d *Document) { d.Nodes = []NodeDoc{{Name: "n1"}} })
	equal(t, "the list again", strings.HasPrefix(refilled, "# Owned by the platform team.\nnodes: # One entry for each ticket.\n  - name: n1\npools:"), true)
	stop := func(d *Document) { d.Stop = true }
	equal(t, "only a comment", edited(t, "# Nothing yet.", stop), "# Nothing yet.\nstop: true\n")
	equal(t, "nothing", edited(t, "", stop), "stop: true\n")
}
