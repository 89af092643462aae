package member

import (
	"bytes"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

// A leader of 0.2.0 keeps the field in the entries that it writes, and its followers ignore it.
func TestTheLongestLeaseCountsOnlyInAnEntryOfTheThirdFormat(t *testing.T) {
	const file, at = "testdata/entry-v3-0.bin", 1200 * time.Millisecond
	if *writeSamples {
		entry := &pb.Entry{Format: ledger.EntryFormat, Clock: clockTo(clock{2, 1}), Batch: batchTo(&ledger.Batch{MaxLease: ledger.MaxLease})}
		must(0, os.WriteFile(file, must(proto.Marshal(entry)), 0o600))
	}
	rolledBack := func(lease time.Duration) *state {
		return told(append(story(), entryAt(2, at, ledger.Batch{Cluster: 7, Seen: api.Stamp{At: time.Hour}, MaxLease: lease})))
	}
	s := rolledBack(ledger.MaxLease)
	if !bytes.Equal(saved(s), saved(rolledBack(0))) {
		t.Error("it changed the ledger in format 2")
	}
	must(s.Apply(2, must(os.ReadFile(file))))
	var loaded state
	must(0, loaded.Restore(bytes.NewReader(saved(s))))
	if n, _ := loaded.ledger.Node("n1"); n.LostAt < ledger.MaxLease || loaded.ledger.MustWaitOut(ledger.MaxLease) || loaded.format() != ledger.Format {
		t.Errorf("format 3 leaves %+v, in a ledger of format %d", n, loaded.format())
	}
}
