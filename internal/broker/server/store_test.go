package server

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestABrokerTellsAnAgentWhichStoreItReads(t *testing.T) {
	c, shared := newCluster(t, 0), must(bucket.Flags{Store: t.TempDir()}.Open())
	b := c.addBroker(func(o *Options) { o.Store = shared })
	c.schedule(b)
	conn := wire.NewConn(must(dialLink(t.Context(), c.ca.Credentials(pki.Node, "n"), b.Address)))
	defer conn.Close()
	conn.Send(wire.Message{Hello: &link.Hello{Node: "n", Machine: "m", Incarnation: 1, Attempt: 1, Capacity: capacity, Level: grant.CurrentLevel}})
	equal(t, "ahead of the welcome", *must(conn.Receive()).StoreSeen, link.StoreSeen{})
	report := link.Report{Epoch: must(conn.Receive()).Welcome.Epoch, Whole: true, Beat: true}
	must(0, shared.Check(t.Context()))
	for ; ; time.Sleep(100 * time.Millisecond) {
		report.Sent++
		conn.Send(wire.Message{Report: &report})
		if report.Whole = false; report.Sent > 600 {
			t.Fatal("the agent was not told of the id")
		}
		if seen := must(conn.Receive()).StoreSeen; seen != nil {
			equal(t, "once an agent has used it", seen.ID, must(shared.ID(t.Context())))
			return
		}
	}
}

type unreadable struct{ store.Bucket }

func (unreadable) Get(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return nil, os.ErrPermission
}

func TestABrokerThatStartsWithItsMountFailedNamesTheLedgersStore(t *testing.T) {
	c, path := newCluster(t, 0), filepath.Join(t.TempDir(), "store")
	// start returns a broker of a new folder at the path, and the id that an agent gave that.
	start := func() (*testBroker, string) {
		must(0, os.Mkdir(path, 0o700))
		s := must(bucket.Flags{Store: path}.Open())
		must(0, s.Check(t.Context()))
		return c.addBroker(func(o *Options) { o.Store = s }), must(s.ID(t.Context()))
	}
	names := func(b *testBroker) (id string) {
		c.eventually("it names a store", func() bool {
			conn := wire.NewConn(must(dialLink(t.Context(), c.ca.Credentials(pki.Node, "n"), b.Address)))
			defer conn.Close()
			conn.Send(wire.Message{Hello: &link.Hello{Node: "n", Machine: "m", Incarnation: 1, Attempt: 1, Capacity: capacity, Level: grant.CurrentLevel}})
			id = must(conn.Receive()).StoreSeen.ID
			return id != ""
		})
		return id
	}
	first, want := start()
	equal(t, "the first broker's", names(first), want)
	equal(t, "that of one which can't read it", names(c.addBroker(func(o *Options) { o.Store = store.NewMounted(unreadable{}, path) })), want)
	elsewhere := must(bucket.Flags{Store: t.TempDir()}.Open())
	must(0, elsewhere.Check(t.Context()))
	equal(t, "that of one with a path of its own", names(c.addBroker(func(o *Options) { o.Store = elsewhere })), want)
	must(0, os.Rename(path, path+".away"))
	second, _ := start()
	equal(t, "the second broker's", names(second), want)
	_, err := c.schedule(second).ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: "forgotten"})
	if err == nil || !strings.Contains(err.Error(), "has a mount failed?") {
		t.Errorf("output that it can't find gives %v", err)
	}
}

// The node here has output for every id, so one that the ledger never had stands for one that it has forgotten.
func TestOutputThatANodeStillHasOutlivesItsRecordAndStaysItsPools(t *testing.T) {
	c := newCluster(t, 0)
	near, far := c.addBroker(func(*Options) {}), c.addBroker(func(*Options) {})
	c.addNodes(1, nil, near)
	for _, b := range []*testBroker{near, far} {
		s := c.schedule(b)
		node := s.grants(1)[0].GetNode()
		read := func(id string) (*pb.ReadLogsResponse, error) {
			return s.ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: id, Node: node})
		}
		equal(t, "its own pool's", string(must(read("forgotten")).GetData()), "output of forgotten")
		for _, id := range []string{"of-other", "of-no-pool"} {
			equal(t, id, connect.CodeOf(errOf(read(id))), connect.CodeNotFound)
		}
	}
}
