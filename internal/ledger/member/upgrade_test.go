package member

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/internal/raftlog"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

func TestTheFormatRisesOnlyOnceNoOlderBrokerIsLeft(t *testing.T) {
	synctest.Test(t, formatRises)
}

// aloneInAnOldFormat starts a member that says it reads up to a format, and returns what stops it.
func aloneInAnOldFormat(t *testing.T, reads uint32) (m *Member, stop func()) {
	m = starterInAnOldFormat(t, reads)()
	return m, func() {
		_ = m.Close()
		time.Sleep(time.Minute) // For its goroutines' last timers.
	}
}

// starterInAnOldFormat returns what starts that member, each time on the same folder.
func starterInAnOldFormat(t *testing.T, reads uint32) func() *Member {
	dir, peers := t.TempDir(), []Peer{{Name: "m", Address: "m.test:7401"}}
	must(raftlog.Found(dir, "m", peers, func(_ grant.ClusterID, w io.Writer) error {
		_, err := w.Write(unpacked("first-snapshot.gz"))
		return err
	}))
	options := Options{Name: "m", Dir: dir, Members: peers, Reads: reads, Credentials: pkitest.New(t).Credentials(pki.Broker, "m")}
	return func() *Member { return must(Start(bufconn.Listen(1), options)) } // A lone member calls nobody.
}

func formatRises(t *testing.T) {
	m, stop := aloneInAnOldFormat(t, ledger.Format)
	defer stop()
	asOldBroker := func() error {
		_, err := service{m}.Commit(t.Context(), &pb.CommitRequest{Format: ledger.Format1, Reads: ledger.Format2})
		return err
	}
	for until := time.Now().Add(upgradeAfter + 4*time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if _ = asOldBroker(); m.state.format() > ledger.Format2 {
			t.Fatal("it rose beside an older broker")
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for ; m.state.format() != ledger.Format; time.Sleep(100 * time.Millisecond) {
		must(0, ctx.Err())
	}
	if err := asOldBroker(); err == nil || !strings.Contains(err.Error(), "upgrade it") {
		t.Errorf("an older broker that comes back: %v", err)
	}
}

func TestAStopWaitsForItsReasonToBeKeptOnlyWhileTheUpgradeIsNear(t *testing.T) {
	for name, c := range map[string]struct {
		memberReads   uint32
		oldBrokerRuns bool
		reason, kept  container.StopReason
		within        time.Duration
	}{
		"all are upgraded":     {ledger.Format, false, container.StopJob, container.StopJob, upgradeAfter + time.Second},
		"it has no reason":     {ledger.Format, false, 0, 0, 0},
		"a broker is older":    {ledger.Format, true, container.StopJob, 0, 0},
		"a member holds it up": {ledger.Format4, false, container.StopJob, 0, upgradeAfter + time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			m, stop := aloneInAnOldFormat(t, c.memberReads)
			defer stop()
			for !m.Leads() {
				time.Sleep(100 * time.Millisecond)
			}
			asOldBroker := func() {
				must(service{m}.Commit(t.Context(), &pb.CommitRequest{Format: ledger.Format1, Reads: ledger.Format4}))
			}
			commit := func(b ledger.Batch) *ledger.Result {
				return resultFrom(must(service{m}.Commit(t.Context(), commitRequest(&b))).GetResult())
			}
			asOldBroker()
			joined, seq := commit(ledger.Batch{Join: &api.Broker{Name: "b"}}), uint64(0)
			tickWith := func(b ledger.Batch) *ledger.Result {
				seq++
				b.Cluster, b.Broker, b.Seq, b.Tick = joined.Cluster, joined.Joined, seq, new(ledger.Tick)
				return commit(b)
			}
			first := tickWith(ledger.Batch{Attaches: []ledger.Attach{{Node: "n", Attempt: 1}}, Opens: []ledger.Open{{Pool: "p"}}})
			session := api.Session{Cluster: joined.Cluster, Pool: "p", Number: first.Opens[0].Session}
			tickWith(ledger.Batch{Allocates: []ledger.Allocate{{ID: "member", Session: session, Node: "n", Epoch: first.Attaches[0].Epoch}}})
			if time.Sleep(oldBrokerGone); c.oldBrokerRuns {
				asOldBroker()
			}
			stops := ledger.Batch{Stops: []ledger.Stop{{ID: "member", Session: session, Reason: c.reason}}}
			for began := time.Now(); tickWith(stops).Stops[0].Verdict == ledger.Deferred; time.Sleep(100 * time.Millisecond) {
				if time.Since(began) >= c.within {
					t.Fatalf("%s, and the stop is still deferred after %v", name, c.within)
				}
			}
			if r, _ := m.state.ledger.Get("member"); !r.Stopping || r.StopReason != c.kept {
				t.Errorf("%s, and the ledger has %+v", name, r)
			}
		})
	}
}

func TestStopsWaitForTheUpgradeOnlyOnceThoughItsLeadersChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // For its goroutines' last timers.
		start := starterInAnOldFormat(t, ledger.Format)
		deferredAfterAShortLead := func() bool {
			m := start()
			defer m.Close()
			for !m.Leads() {
				time.Sleep(100 * time.Millisecond)
			}
			commit := func(b ledger.Batch) *ledger.Result {
				return resultFrom(must(service{m}.Commit(t.Context(), commitRequest(&b))).GetResult())
			}
			time.Sleep(upgradeAfter / 2)
			joined := commit(ledger.Batch{Join: &api.Broker{Name: "b"}})
			stops := []ledger.Stop{{ID: "member", Reason: container.StopJob}}
			result := commit(ledger.Batch{Cluster: joined.Cluster, Broker: joined.Joined, Seq: 1, Tick: new(ledger.Tick), Stops: stops})
			return result.Stops[0].Verdict == ledger.Deferred
		}
		var broken error
		for began := time.Now(); broken == nil && deferredAfterAShortLead(); {
			if waited := time.Since(began); waited > 3*upgradeAfter {
				broken = fmt.Errorf("a stop is still deferred after %v", waited)
			}
		}
		knownbug.Shows(t, "stops-wait-with-each-leader", "still deferred", broken)
	})
}

// An older leader keeps the fields that it does not know in the entries that it writes.
func TestAnEntryOfTheFirstFormatMeansWhatItDoesToAnOlderMember(t *testing.T) {
	var with, without state
	for s, batch := range map[*state]ledger.Batch{
		&with: {SetPolicy: &ledger.SetPolicy{
			Policy: ledger.Policy{Version: 1, CheckPools: true, Migrated: true, Nonce: 5}, Close: make([]ledger.Closure, 1),
		}},
		&without: {SetPolicy: &ledger.SetPolicy{Policy: ledger.Policy{Version: 1}}},
	} {
		must(0, s.Restore(bytes.NewReader(unpacked("first-snapshot.gz"))))
		must(s.Apply(2, must(proto.Marshal(&pb.Entry{Format: ledger.Format1, Clock: clockTo(clock{2, 5}), Batch: batchTo(&batch), Cold: s == &with}))))
	}
	if !bytes.Equal(saved(&with), saved(&without)) {
		t.Error("the newer fields changed the ledger")
	}
}
