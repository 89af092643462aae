package member

import (
	"bytes"
	"os"
	"reflect"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
)

// These samples have the fields that 0.3.0 added to format 2.
func TestSavedMarksAndRestoresOpen(t *testing.T) {
	const entryFile, snapshotFile, mark = "testdata/entry-0.3.0.bin", "testdata/snapshot-0.3.0.bin", 31_415_926_535_897
	restored := func(entry []byte) *state {
		s := told(append(story(), entry))
		s.ledger.Restart(8, 0)
		return s
	}
	var loaded state
	must(0, loaded.Restore(bytes.NewReader(must(os.ReadFile(snapshotFile)))))
	for from, s := range map[string]*state{entryFile: restored(must(os.ReadFile(entryFile))), snapshotFile: &loaded} {
		h := contentOf(s.ledger).Head
		if h.Pools[0].Mark != mark || !reflect.DeepEqual(h.Earlier, []grant.ClusterID{7}) || h.StraysUntil < 35*time.Second || h.StraysLimit < ledger.MaxLease {
			t.Errorf("%s gives %+v", from, h)
		}
	}
}
