package server

import (
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// fromTheFuture gives a message a field that no release has.
func fromTheFuture[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1))
	return m
}

func TestAQueueTakesUpTheNewFormatOnceNoVoterIsOlderAndKeepsIt(t *testing.T) {
	mixed := func() string { return "s2" }
	if before, after := formatToWrite(store.Format2, mixed), formatToWrite(store.Format, mixed); before != store.Format2 || after != store.Format {
		t.Errorf("beside an older voter it writes %d before the change, and %d after", before, after)
	}
	s := alone(t, pkitest.New(t), copyOf(t, "testdata/0.3.0"), false)
	select {
	case <-s.term.Load().marked:
	case <-time.After(time.Minute):
		t.Fatal("its look at old cancels holds the format back for good")
	}
	s.add("", queuetest.JobSpec()(0))
	if format := s.replica.head.Load().GetFormat(); format <= store.Format2 {
		t.Errorf("its database and its snapshots have format %d, which older releases open", format)
	}
}

func TestOlderReleasesCanReadOnlyTheEntriesOfTheirOwnFormat(t *testing.T) {
	theirs := must(zstd.NewReader(nil))
	defer theirs.Close()
	for format, readable := range map[uint32]bool{store.Format2: true, store.Format: false} {
		packed := must(store.Pack(&pb.Entry{Sequence: 1, Format: format}))
		if _, err := theirs.DecodeAll(packed, nil); (err == nil) != readable || must(store.UnpackAfter(packed, 0)).GetFormat() != format {
			t.Errorf("format %d: %v", format, err)
		}
	}
}

func TestAReplicaStopsAtStoredDataThatItDoesNotKnow(t *testing.T) {
	for name, e := range map[string]*pb.Entry{
		"format": {Format: store.Format + 1, Change: new(pb.Change)},
		"change": {Change: fromTheFuture(new(pb.Change))},
		"job":    {Change: &pb.Change{Jobs: []*pb.JobRow{{Job: fromTheFuture(&pb.Job{Id: 1})}}}},
		"task":   {Change: &pb.Change{Rows: [][]byte{must(proto.Marshal(fromTheFuture(&pb.Row{Id: 1})))}}},
	} {
		r := openReplica(t)
		e.Term, e.Sequence = 1, 1
		if _, err := r.Apply(1, must(store.Pack(e))); !errors.Is(err, store.ErrFormat) || r.store.Head().GetSequence() != 0 {
			t.Errorf("a newer %s: %v", name, err)
		}
	}
	if _, err := queue.DecodeSpec(must(proto.Marshal(&v1.Spec{Files: []*v1.File{fromTheFuture(new(v1.File))}}))); !errors.Is(err, store.ErrFormat) {
		t.Errorf("a newer spec: %v", err)
	}
}

func TestARequestWithAFieldThatTheSchedulerDoesNotKnowIsRefused(t *testing.T) {
	ca := pkitest.New(t)
	s := alone(t, ca, t.TempDir(), false)
	remote, m := remoteAs(ca.Credentials(pki.Operator, "admin"), s.options.Listener.Addr().String()), queuetest.ArrayOf(1)
	fromTheFuture(m.GetSpec())
	_, err := client.Call(t.Context(), &remote.Servers, queueclient.API.SubmitJob, m)
	if connect.CodeOf(err) != connect.CodeInvalidArgument || s.Counts().Submitted != 0 {
		t.Errorf("%v, with %+v", err, s.Counts())
	}
}
