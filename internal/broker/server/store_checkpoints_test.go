package server

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestABrokerHasAnAgentDeleteTheCheckpointsThatItStillFinds(t *testing.T) {
	c, dir := newCluster(t, 0), t.TempDir()
	shared := must(bucket.Flags{Store: dir}.Open())
	must(0, os.MkdirAll(filepath.Join(dir, "v1/checkpoints/left.saves"), 0o700))
	must(0, os.WriteFile(filepath.Join(dir, "v1/checkpoints/left.saves/1.a.tar"), nil, 0o600))
	b := c.addBroker(func(o *Options) { o.Store = shared })
	s := c.schedule(b)
	ask := func(keys ...string) (string, error) {
		reply, err := s.DeleteCheckpoints(t.Context(), &pb.DeleteCheckpointsRequest{Keys: keys})
		return strings.Join(reply.GetPending(), " "), err
	}
	c.eventually("a key that it does not find needs no agent", func() bool {
		pending, err := ask("gone")
		return err == nil && pending == ""
	})
	equal(t, "a path for a key", connect.CodeOf(errOf(ask("../output"))), connect.CodeInvalidArgument)
	equal(t, "too many keys", connect.CodeOf(errOf(ask(strings.Fields(strings.Repeat("k ", apipb.MaxCheckpointKeys+1))...))), connect.CodeInvalidArgument)

	// join returns once the node serves. It beats until the test ends, and passes on what it is told to delete.
	told := make(chan string, 1)
	join := func(node string) {
		conn := wire.NewConn(must(dialLink(t.Context(), c.ca.Credentials(pki.Node, node, pki.AnyPool), b.Address)))
		t.Cleanup(func() { conn.Close() })
		conn.Send(wire.Message{Hello: &link.Hello{Node: node, Machine: node, Incarnation: 1, Attempt: 1, Capacity: capacity, Level: grant.CurrentLevel}})
		go func() {
			for m, err := conn.Receive(); err == nil; m, err = conn.Receive() {
				switch {
				case m.Welcome != nil:
					go beat(t, conn, m.Welcome.Epoch)
				case m.DeleteCheckpoints != nil:
					told <- node + ": " + strings.Join(m.DeleteCheckpoints.Keys, " ")
				}
			}
		}()
		c.eventually(node+" serves", func() bool { return errOf(s.GetGrant(t.Context(), &pb.GetGrantRequest{Node: node})) == nil })
	}
	equal(t, "with no agent", connect.CodeOf(errOf(ask("gone", "left"))), connect.CodeUnavailable)
	join("new")
	equal(t, "pending", must(ask("gone", "left")), "left")
	equal(t, "the order", <-told, "new: left")
	must(0, shared.DeleteCheckpoint(t.Context(), "default", "left"))
	equal(t, "pending afterwards", must(ask("gone", "left")), "")
}

func TestAPoolsKeyDoesNotNameAnotherPoolsCheckpoint(t *testing.T) {
	c, dir := newCluster(t, 0), t.TempDir()
	shared := must(bucket.Flags{Store: dir}.Open())
	must(0, os.MkdirAll(filepath.Join(dir, "v1/checkpoints/left.saves"), 0o700))
	must(0, os.WriteFile(filepath.Join(dir, "v1/checkpoints/left.saves/1.a.tar"), nil, 0o600))
	b := c.addBroker(func(o *Options) { o.Store = shared })
	other := c.as(b, pki.Scheduler, "other")
	ask := func(key string) error {
		return errOf(other.DeleteCheckpoints(t.Context(), &pb.DeleteCheckpointsRequest{Keys: []string{key}}))
	}
	c.eventually("the store has been looked at", func() bool { return ask("gone") == nil })
	if err := ask("left"); err != nil { // If it found the checkpoint, it would lack an agent to delete it.
		t.Error(err)
	}
	naming := &pb.DeleteCheckpointsRequest{Pool: "default", Keys: []string{"left"}}
	equal(t, "naming the other pool", connect.CodeOf(errOf(other.DeleteCheckpoints(t.Context(), naming))), connect.CodePermissionDenied)
	both := c.as(b, pki.Scheduler, "other", "default")
	equal(t, "naming one of two", connect.CodeOf(errOf(both.DeleteCheckpoints(t.Context(), naming))), connect.CodeUnavailable)
	naming.Pool = ""
	equal(t, "naming neither", connect.CodeOf(errOf(both.DeleteCheckpoints(t.Context(), naming))), connect.CodeInvalidArgument)
}

func beat(t *testing.T, conn *wire.Conn, epoch grant.Epoch) {
	for whole := true; ; whole = false {
		conn.Send(wire.Message{Report: &link.Report{Epoch: epoch, Sent: mono.Now(), Whole: whole, Beat: true}})
		if mono.Sleep(t.Context(), 100*time.Millisecond) != nil {
			return
		}
	}
}
