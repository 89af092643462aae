package member

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api"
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
			tick := ledger.Batch{Cluster: 7, Broker: 1, Seq: 4 + i, Tick: new(ledger.Tick)}
			l.Apply(&ledger.Entry{Format: ledger.Format5, Term: 3, Elapsed: time.Second, Batches: []ledger.Batch{tick}})
		}
		if r, _ := l.Get("runs"); r.End.Reason != container.NodeLost {
			t.Errorf("by %s, a container whose lease no link has renewed is %v", from, r.State)
		}
	}
}

func TestOnlyFormat5KeepsTheLeaseOfARetiredPool(t *testing.T) {
	for format, want := range map[uint32]int{ledger.Format4: 0, ledger.Format5: 1} {
		change := &ledger.SetPolicy{Policy: ledger.Policy{Version: 1, Retired: []ledger.RetiredPool{{Pool: "gone"}}}}
		if p := told([][]byte{entryIn(format, 2, time.Second, ledger.Batch{SetPolicy: change})}).ledger.Policy(); p.Version != 1 || len(p.Retired) != want {
			t.Errorf("format %d keeps %+v", format, p)
		}
	}
}

func TestOnlyFormat5KeepsAStopsReasonAndARefusalsPart(t *testing.T) {
	session := api.Session{Cluster: 7, Pool: "default", Number: 1}
	intent := func(id container.ID) ledger.Allocate {
		return ledger.Allocate{ID: id, Session: session, Node: "n1", Epoch: 2, Digest: 9}
	}
	stop := func(why container.StopReason) []ledger.Stop {
		return []ledger.Stop{{ID: "stopped", Session: session, Reason: why}}
	}
	for format, want := range map[uint32]container.Record{
		ledger.Format4: {},
		ledger.Format5: {StopReason: container.StopTask, Disallowed: container.ItsMount},
	} {
		s := told([][]byte{entryIn(format, 2, time.Second, ledger.Batch{Join: &api.Broker{Name: "b1"}})})
		for i, b := range []ledger.Batch{
			{Attaches: []ledger.Attach{{Node: "n1", Attempt: 1}}, Opens: []ledger.Open{{Pool: "default"}}},
			{Allocates: []ledger.Allocate{intent("stopped"), intent("refused")}},
			{Stops: stop(container.StopAttempt)},
			{Stops: stop(container.StopTask)},
			{Stops: stop(container.StopAttempt)},
			{Changes: []ledger.Change{
				{Epoch: 2, ID: "stopped", State: container.Ended, End: container.End{Reason: container.ReclaimedCPU, Detail: "in its notice"}},
				{Epoch: 2, ID: "refused", State: container.Refused, Refusal: container.NotAllowed, Disallowed: container.ItsMount},
			}},
			{Stops: stop(container.StopJob)},
		} {
			b.Cluster, b.Broker, b.Seq = 7, 1, uint64(i+1)
			must(s.Apply(2, entryIn(format, 2, time.Second, b)))
		}
		var loaded state
		must(0, loaded.Restore(bytes.NewReader(saved(s))))
		for _, l := range []*ledger.Ledger{s.ledger, loaded.ledger} {
			stopped, _ := l.Get("stopped")
			refused, _ := l.Get("refused")
			if stopped.State != container.Ended || stopped.StopReason != want.StopReason || refused.Refusal != container.NotAllowed || refused.Disallowed != want.Disallowed {
				t.Errorf("format %d keeps %+v and %+v", format, stopped, refused)
			}
		}
	}
}
