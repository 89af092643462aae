package member

import (
	"bytes"
	"os"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/ledger"
)

// A leader of 0.3.0 keeps the field in its entries of format 2, and its followers ignore it.
func TestTheLongestLeaseCountsOnlyInAnEntryOfTheThirdFormat(t *testing.T) {
	rolledBack := func(lease time.Duration) *state {
		s := released030()
		must(s.Apply(2, entryIn(ledger.Format2, 2, 1200*time.Millisecond, ledger.Batch{Cluster: 7, Seen: api.Stamp{At: time.Hour}, MaxLease: lease})))
		return s
	}
	s := rolledBack(ledger.MaxLease)
	if !bytes.Equal(saved(s), saved(rolledBack(0))) {
		t.Error("it changed the ledger in format 2")
	}
	must(s.Apply(2, must(os.ReadFile("testdata/entry-v3-0.bin"))))
	var loaded state
	must(0, loaded.Restore(bytes.NewReader(saved(s))))
	if n, _ := loaded.ledger.Node("n1"); n.LostAt < ledger.MaxLease || loaded.format() != ledger.Format2 {
		t.Errorf("format 3 leaves %+v, in a ledger of format %d", n, loaded.format())
	}
}

// released030 returns the story's ledger in the format that 0.3.0 keeps.
func released030() *state {
	s := new(state)
	must(0, s.Restore(bytes.NewReader(must(os.ReadFile("testdata/snapshot-v2.bin")))))
	return s
}
