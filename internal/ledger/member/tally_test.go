package member

import (
	"bytes"
	"testing"

	"sublet.example/sublet/container"
)

// Prometheus takes a counter that has fallen to have started from zero, so all of a backup's ends would pass for new.
func TestARestoredLedgerCountsEndsFromZero(t *testing.T) {
	old, dir := told(story()).ledger, t.TempDir()
	if contentOf(old).Head.Pools[0].Ended == (container.Tally{}) {
		t.Fatal("the story has no end")
	}
	must(Restore(dir, "a", []Peer{{Name: "a", Address: "a.test:7401"}}, old))
	var backup bytes.Buffer
	must(0, Salvage(dir, &backup))
	if ended := contentOf(must(ReadBackup(&backup))).Head.Pools[0].Ended; ended != (container.Tally{}) {
		t.Errorf("it starts from %v", ended)
	}
}
