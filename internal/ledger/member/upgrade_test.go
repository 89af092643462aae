package member

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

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

func formatRises(t *testing.T) {
	listener, dir := bufconn.Listen(1), t.TempDir() // A lone member calls nobody.
	peers := []Peer{{Name: "m", Address: "m.test:7401"}}
	must(raftlog.Found(dir, "m", peers, func(_ grant.ClusterID, w io.Writer) error {
		_, err := w.Write(unpacked("first-snapshot.gz"))
		return err
	}))
	m := must(Start(listener, Options{Name: "m", Dir: dir, Members: peers, Credentials: pkitest.New(t).Credentials(pki.Broker, "m")}))
	defer time.Sleep(time.Minute) // For its goroutines' last timers.
	defer m.Close()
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
