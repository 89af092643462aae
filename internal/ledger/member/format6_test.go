package member

import (
	"bytes"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

func TestSavedSamplesOfFormat6Open(t *testing.T) {
	longer := ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: ledger.Policy{Version: 1, LongestLease: time.Minute}}}
	coldStart := must(proto.Marshal(&pb.Entry{Format: ledger.Format6, Clock: clockTo(clock{3, 1}), Cold: true}))
	entries := append([][]byte{entryIn(ledger.Format5, 2, time.Second, longer)}, story()[:3]...)
	drained := ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: ledger.Policy{Version: 2}, Close: []ledger.Closure{drain}}}
	for from, l := range samplesOf(ledger.Format6, append(entries, entryAt(2, 1200*time.Millisecond, drained), coldStart)) {
		h := contentOf(l).Head
		if h.Format != ledger.Format6 || l.LeaseLimit() != time.Minute || h.ColdUntil < h.ColdAt+time.Minute {
			t.Errorf("%s gives %+v", from, h)
		}
		if nodes, records := l.Size(); nodes != 1 || records != 3 {
			t.Errorf("%s gives %d nodes and %d records", from, nodes, records)
		}
	}
}

func TestTheBackupOfEachOlderFormatGetsABoundAndWaitsOutAnyLeaseOnce(t *testing.T) {
	for _, file := range []string{"0.1.0/backup.gz", "backup-v2.gz", "backup-v4.gz", "backup-v5.gz"} {
		l := must(ReadBackup(bytes.NewReader(must(os.ReadFile("testdata/" + file)))))
		_, records := l.Size()
		l.Restart(8, ledger.MaxLease)
		s := &state{ledger: l}
		must(s.Apply(2, entryAt(2, time.Second, ledger.Batch{})))
		var loaded state
		must(0, loaded.Restore(bytes.NewReader(saved(s))))
		h := contentOf(loaded.ledger).Head
		if h.Limits.Lease != ledger.LeaseLimitFor(l.Policy()) || min(h.ColdUntil, h.StraysUntil) < h.Now.At+ledger.MaxLease {
			t.Errorf("%s gives %+v", file, h)
		}
		if _, after := loaded.ledger.Size(); after != records {
			t.Errorf("%s has %d records, and then %d", file, records, after)
		}
	}
}
