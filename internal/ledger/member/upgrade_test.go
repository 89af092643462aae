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
		_, err := service{m}.Commit(t.Context(), &pb.CommitRequest{Format: ledger.Format1, Reads: ledger.Format5})
		return err
	}
	for until := time.Now().Add(upgradeAfter + 4*time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if _ = asOldBroker(); m.state.format() > ledger.Format5 {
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

func TestAStopIsMadeAtOnceAndKeepsItsReasonOnAnOldDiskWhoseLeadersChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // For its goroutines' last timers.
		start := starterInAnOldFormat(t, ledger.Format)
		for _, id := range []container.ID{"first", "second", "third"} {
			m := start()
			for !m.Leads() {
				time.Sleep(100 * time.Millisecond)
			}
			commit := func(b ledger.Batch) *ledger.Result {
				return resultFrom(must(service{m}.Commit(t.Context(), commitRequest(&b))).GetResult())
			}
			joined := commit(ledger.Batch{Join: &api.Broker{Name: "b"}})
			pool := string(id)
			first := commit(ledger.Batch{
				Cluster: joined.Cluster, Broker: joined.Joined, Seq: 1, Attaches: []ledger.Attach{{Node: pool, Attempt: 1}}, Opens: []ledger.Open{{Pool: pool}},
			})
			session := api.Session{Cluster: joined.Cluster, Pool: pool, Number: first.Opens[0].Session}
			commit(ledger.Batch{
				Cluster: joined.Cluster, Broker: joined.Joined, Seq: 2, Allocates: []ledger.Allocate{{ID: id, Session: session, Node: pool, Epoch: first.Attaches[0].Epoch}},
			})
			commit(ledger.Batch{Cluster: joined.Cluster, Broker: joined.Joined, Seq: 3, Stops: []ledger.Stop{{ID: id, Session: session, Reason: container.StopJob}}})
			_ = m.Close()
			if r, _ := m.state.ledger.Get(id); !r.Stopping || r.StopReason != container.StopJob {
				t.Errorf("the ledger has %+v", r)
			}
		}
	})
}

func TestABrokerFromBeforeTheLastReleaseIsRefusedThoughTheDiskIsOlderStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, stop := aloneInAnOldFormat(t, ledger.Format)
		defer stop()
		for !m.Leads() {
			time.Sleep(100 * time.Millisecond)
		}
		_, err := service{m}.Commit(t.Context(), &pb.CommitRequest{Format: ledger.Format1, Reads: ledger.Format4})
		if !strings.Contains(fmt.Sprint(err), "upgrade it") {
			t.Errorf("it is told %v", err)
		}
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
