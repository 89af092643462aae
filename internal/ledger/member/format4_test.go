package member

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki/registry"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

var writeSamples = flag.Bool("write-samples", false, "save samples of the current format; never replace those of a release")

var firedOperator = registry.Revocation{Subject: registry.Subject{Role: "operator", Name: "fired"}, Before: 5, Expires: 9}

// storyOfFormat4 adds to the story what that format can hold. Its last entry is the first after a cold start.
func storyOfFormat4() [][]byte {
	const at = 1200 * time.Millisecond
	attach := func(part string) ledger.Attach {
		return ledger.Attach{Node: "n2", Machine: "m2", Attempt: 1, Boot: "b", Part: part}
	}
	return append(story(),
		entryAt(2, at, ledger.Batch{Registry: &registry.Request{Rows: []registry.Row{{Revocation: &firedOperator}}}}),
		entryAt(2, at, ledger.Batch{
			Cluster: 7, Broker: 1, Seq: 3, Attaches: []ledger.Attach{attach("original"), attach("clone")}, Tick: &ledger.Tick{}, MaxLease: time.Minute,
		}),
		must(proto.Marshal(&pb.Entry{Format: ledger.Format4, Clock: clockTo(clock{3, 1}), Cold: true})),
	)
}

func toldInTheirTerms(entries [][]byte) *state {
	head := contentOf(newState().ledger).Head
	head.Format, head.Limits.Lease = ledger.Format4, 0 // Later entries raise it.
	s := &state{ledger: must(must(ledger.Load(head)).Ledger())}
	for _, data := range entries {
		var entry pb.Entry
		must(0, proto.Unmarshal(data, &entry))
		must(s.Apply(entry.GetClock().GetTerm(), data))
	}
	return s
}

// samplesOf returns the ledger that each kind of sample of a format gives.
func samplesOf(format uint32, entries [][]byte) map[string]*ledger.Ledger {
	v := fmt.Sprint("v", format)
	entryFile, snapshotFile, backupFile := "testdata/entry-"+v+"-%d.bin", "testdata/snapshot-"+v+".bin", "testdata/backup-"+v+".gz"
	if *writeSamples && format == ledger.Format {
		for i, entry := range entries {
			must(0, os.WriteFile(fmt.Sprintf(entryFile, i), entry, 0o600))
		}
		var backup bytes.Buffer
		frozen, _ := toldInTheirTerms(entries).freeze()
		must(0, writeBackup(&backup, frozen))
		must(0, os.WriteFile(backupFile, backup.Bytes(), 0o600))
		must(0, os.WriteFile(snapshotFile, saved(toldInTheirTerms(entries)), 0o600))
	}
	for i := range entries {
		entries[i] = must(os.ReadFile(fmt.Sprintf(entryFile, i)))
	}
	var loaded state
	must(0, loaded.Restore(bytes.NewReader(must(os.ReadFile(snapshotFile)))))
	backup := must(ReadBackup(bytes.NewReader(must(os.ReadFile(backupFile)))))
	return map[string]*ledger.Ledger{"the entries": toldInTheirTerms(entries).ledger, "the snapshot": loaded.ledger, "the backup": backup}
}

func TestSavedSamplesOfFormat4Open(t *testing.T) {
	for from, l := range samplesOf(ledger.Format4, storyOfFormat4()) {
		checkStory(t, l)
		h := contentOf(l).Head
		n, _ := l.Node("n2")
		if b := h.Brokers[0]; h.Format != ledger.Format4 || h.ColdAt == 0 || b.MaxLease != time.Minute || len(b.Mail) != 1 || !b.Mail[0].Twin || n.Part != "original" {
			t.Errorf("%s gives %+v and %+v", from, h, n)
		}
		if !slices.Contains(l.Revoked().Serials, firedOperator.Entry()) {
			t.Errorf("%s gives the revocations %q", from, l.Revoked().Serials)
		}
	}
}

func TestAnEntryOfAnOlderFormatLeavesNothingThatAnOlderMemberLacks(t *testing.T) {
	s, attach := released030(), ledger.Attach{Node: "n2", Machine: "m2", Attempt: 1, Part: "original"}
	clone := attach
	clone.Machine = "another"
	must(s.Apply(2, entryIn(ledger.Format3, 2, 1200*time.Millisecond, ledger.Batch{
		Cluster: 7, Broker: 1, Seq: 3, Attaches: []ledger.Attach{attach, clone}, Tick: &ledger.Tick{}, MaxLease: time.Minute,
	})))
	n, known := s.ledger.Node("n2")
	if b := contentOf(s.ledger).Head.Brokers[0]; !known || n.Part != "" || len(b.Mail) > 0 || b.MaxLease != 0 {
		t.Errorf("it leaves %+v and %+v", n, b)
	}
}
