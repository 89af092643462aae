package member

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

func TestSavedSamplesOfFormat5Open(t *testing.T) {
	relink := ledger.Batch{Cluster: 7, Broker: 1, Seq: 3, Attaches: []ledger.Attach{{Node: "n1", Machine: "m1", Incarnation: 5, Attempt: 2}}}
	coldStart := must(proto.Marshal(&pb.Entry{Format: ledger.Format5, Clock: clockTo(clock{3, 1}), Cold: true}))
	for from, l := range samplesOf(ledger.Format5, append(story(), entryAt(2, 1200*time.Millisecond, relink), coldStart)) {
		checkStory(t, l)
		if leaps := contentOf(l).Head.Leaps; len(leaps) != 1 || leaps[0].ToEra != l.Now().Era || leaps[0].From.At != l.Now().At-1 {
			t.Errorf("%s gives the leaps %+v, at %+v", from, leaps, l.Now())
		}
		for i := range uint64(40) {
			l.Apply(&ledger.Entry{Term: 3, Elapsed: time.Second, Batches: []ledger.Batch{{Cluster: 7, Broker: 1, Seq: 4 + i, Tick: new(ledger.Tick)}}})
		}
		if r, _ := l.Get("runs"); r.End.Reason != container.NodeLost {
			t.Errorf("by %s, a container whose lease no link has renewed is %v", from, r.State)
		}
	}
}
