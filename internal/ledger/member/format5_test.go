package member

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ledger"
)

func TestSavedSamplesOfFormat5Open(t *testing.T) {
	relink := ledger.Batch{Cluster: 7, Broker: 1, Seq: 3, Attaches: []ledger.Attach{{Node: "n1", Machine: "m1", Incarnation: 5, Attempt: 2}}}
	for from, l := range samplesOf(ledger.Format5, append(story(), entryAt(2, 1200*time.Millisecond, relink))) {
		checkStory(t, l)
		for i := range uint64(40) {
			l.Apply(&ledger.Entry{Term: 2, Elapsed: time.Second, Batches: []ledger.Batch{{Cluster: 7, Broker: 1, Seq: 4 + i, Tick: new(ledger.Tick)}}})
		}
		if r, _ := l.Get("runs"); r.End.Reason != container.NodeLost {
			t.Errorf("by %s, a container whose lease no link has renewed is %v", from, r.State)
		}
	}
}
