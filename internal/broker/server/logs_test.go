package server

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestAnEndedContainersOutputComesFromTheStoreAndItsUsageFromTheLedger(t *testing.T) {
	c, shared := newCluster(t, 0), must(bucket.Flags{Store: t.TempDir()}.Open())
	b := c.addBroker(func(o *Options) { o.Store = shared })
	n, s := c.addNodes(1, nil, b)[0], c.schedule(b)
	grant := s.grants(1)[0]
	s.allocate(on(grant, "stored"), on(grant, "unstored"))
	if err := shared.PutOutput(t.Context(), "stored", "default", []link.LogPart{{Output: container.Output{File: "f"}, Size: 2, Data: strings.NewReader("42")}}); err != nil {
		t.Fatal(err)
	}
	n.do(func() {
		n.Kill("stored", container.End{Reason: container.Exited, Usage: container.Usage{Started: 1, Ended: 2, CPU: 3, Memory: 4}})
		n.Kill("unstored", container.End{Reason: container.Exited})
	})
	u := s.ends(2)["stored"].GetEnd().GetUsage()
	equal(t, "usage", [...]int64{u.GetStartedUnixMs(), u.GetEndedUnixMs(), u.GetCpuNanos(), u.GetMemoryByteSeconds()}, [...]int64{1, 2, 3, 4})
	equal(t, "the file", string(must(s.ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: "stored", File: "f"})).GetData()), "42")
	equal(t, "from the node", string(must(s.ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: "unstored"})).GetData()), "output of unstored")
	_, err := s.ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: "stored", File: "other"})
	equal(t, "a file that was not written", connect.CodeOf(err), connect.CodeNotFound)
}

func TestOutputThatTheStoreHasDamagedIsNoOutageToWaitOut(t *testing.T) {
	c, dir := newCluster(t, 0), t.TempDir()
	shared := must(bucket.Flags{Store: dir}.Open())
	s := c.schedule(c.addBroker(func(o *Options) { o.Store = shared }))
	must(0, shared.PutOutput(t.Context(), "a", "default", []link.LogPart{{Size: 2, Data: strings.NewReader("42")}}))
	for _, damaged := range []string{"43", "4", ""} {
		must(0, os.WriteFile(dir+"/v1/output/a/stdout", []byte(damaged), 0o600))
		equal(t, "a read of "+damaged, connect.CodeOf(errOf(s.ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: "a"}))), connect.CodeDataLoss)
	}
}

func TestOutputThatIsGoneWithItsIndexIsLostOnlyIfItWasStored(t *testing.T) {
	c, shared := newCluster(t, 0), must(bucket.Flags{Store: t.TempDir()}.Open())
	b := c.addBroker(func(o *Options) { o.Store = shared })
	n, s := c.addNodes(1, nil, b)[0], c.schedule(b)
	grant := s.grants(1)[0]
	stories := map[string]struct {
		end  container.End
		want connect.Code
	}{
		"dropped-exit":    {container.End{Reason: container.Exited}, connect.CodeDataLoss},
		"dropped-on-node": {container.End{Reason: container.Exited, OutputOnNode: true}, connect.CodeNotFound},
		"dropped-pod":     {container.End{Reason: container.Exited, ExitCode: -1}, connect.CodeNotFound},
		"dropped-kill":    {container.End{Reason: container.NodeFault}, connect.CodeNotFound},
		"unwritten":       {container.End{Reason: container.Exited}, connect.CodeNotFound},
		"busy":            {container.End{Reason: container.Exited}, connect.CodeResourceExhausted},
	}
	for id, story := range stories {
		s.allocate(on(grant, id))
		n.do(func() { n.Kill(container.ID(id), story.end) })
	}
	s.ends(len(stories))
	read := func(id string) connect.Code {
		return connect.CodeOf(errOf(s.ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: id})))
	}
	c.eventually("the broker has looked at the store, and tells of the loss", func() bool { return read("dropped-exit") == connect.CodeDataLoss })
	for id, story := range stories {
		equal(t, id, read(id), story.want)
	}
}

func TestOutputThatMayHaveExpiredIsNotCalledLost(t *testing.T) {
	for age, want := range map[time.Duration]connect.Code{23 * time.Hour: connect.CodeDataLoss, 24 * time.Hour: connect.CodeNotFound} {
		equal(t, age.String(), connect.CodeOf(unserved(store.ErrNotStored, errLinkClosed, age)), want)
	}
}

func TestAMountThatHasJustFailedHasLostNoOutput(t *testing.T) {
	dir := t.TempDir()
	shared := must(bucket.Flags{Store: dir}.Open())
	must(0, shared.Check(t.Context()))
	s := &server{opts: Options{Store: shared}}
	s.store.Store(&link.StoreSeen{ID: must(shared.ID(t.Context()))})
	s.storeFault.Store(new(error))
	equal(t, "absent from the known store", errors.Is(s.confirmAbsence(t.Context()), store.ErrNotStored), true)
	must(0, os.Rename(dir+"/v1", dir+"/unmounted"))
	equal(t, "absent from a bare folder", errors.Is(s.confirmAbsence(t.Context()), store.ErrNotStored), false)
}

func TestStoredOutputOutlivesItsRecordAndStaysItsPools(t *testing.T) {
	c, shared := newCluster(t, 0), must(bucket.Flags{Store: t.TempDir()}.Open())
	b := c.addBroker(func(o *Options) { o.Store = shared })
	for _, pool := range []string{"default", "other"} {
		must(0, shared.PutOutput(t.Context(), container.ID("of-"+pool), pool, []link.LogPart{{Size: 2, Data: strings.NewReader("42")}}))
	}
	s := c.schedule(b)
	equal(t, "its own pool's", string(must(s.ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: "of-default"})).GetData()), "42")
	for _, id := range []string{"of-other", "none"} {
		_, err := s.ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: id})
		equal(t, id, connect.CodeOf(err), connect.CodeNotFound)
	}
}

func TestReadsThatWaitLeaveRoomForThoseThatDoNot(t *testing.T) {
	s := new(allowances).of(payer{kind: outputReads})
	for i := range maxOutputWaits + maxOutputReads {
		r := &pb.ReadLogsRequest{Wait: true}
		if _, err := s.admitRead(r); err != nil || r.GetWait() != (i < maxOutputWaits) || r.GetLimit() != link.UsualLogChunk {
			t.Fatalf("read %d became %v: %v", i, r, err)
		}
	}
	_, err := s.admitRead(new(pb.ReadLogsRequest))
	equal(t, "one more", connect.CodeOf(err), connect.CodeResourceExhausted)
}

func TestARouteThatIsRememberedOpensNoOtherPoolsOutput(t *testing.T) {
	c, shared := newCluster(t, 0), must(bucket.Flags{Store: t.TempDir()}.Open())
	b := c.addBroker(func(o *Options) { o.Store = shared })
	const size = 2 * link.MaxLogChunk
	must(0, shared.PutOutput(t.Context(), "long", "other", []link.LogPart{{Size: size, Data: strings.NewReader(strings.Repeat("x", size))}}))
	own, foreign := c.as(b, pki.Scheduler, "other"), c.schedule(b)
	first := must(own.ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: "long"}))
	equal(t, "the first piece, and the size", [...]int64{first.GetNextOffset(), first.GetSize()}, [...]int64{link.MaxLogChunk, size})
	_, err := foreign.ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: "long"})
	equal(t, "another pool's read", connect.CodeOf(err), connect.CodeNotFound)
}
