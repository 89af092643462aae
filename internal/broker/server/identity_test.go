package server

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestANodeJoinsOnlyAPoolThatItsCertificateNames(t *testing.T) {
	const pools = "pools: [{name: secret, match: {team: secret}}]"
	c := newCluster(t, 1)
	b, labels := c.brokers[0], map[string]string{"team": "secret"}
	operator, ctx := c.as(b, pki.Operator), t.Context()
	linked := func(want string) func() bool {
		return func() bool {
			var got []string
			for _, n := range must(operator.ListNodes(ctx, &pb.ListNodesRequest{})).GetNodes() {
				got = append(got, n.GetName()+":"+n.GetPool())
			}
			return strings.Join(got, " ") == want
		}
	}
	c.addNode("any", c.ca.Credentials(pki.Node, "any", pki.AnyPool), labels, b)
	c.addNode("named", c.ca.Credentials(pki.Node, "named", "default", "secret"), labels, b)
	c.addNode("plain", c.ca.Credentials(pki.Node, "plain"), labels, b)
	c.eventually("all are in the one pool", linked("any:default named:default plain:default"))
	equal(t, "barred", must(operator.PreviewPolicy(ctx, &pb.PreviewPolicyRequest{Source: pools})).GetImpacts()[0].GetBarred(), 1)

	must(operator.SetPolicy(ctx, &pb.SetPolicyRequest{Source: pools}))
	c.eventually("one is refused, and told why", func() bool { return strings.Contains(c.log.text(), "pool secret, which its certificate does not name") })
	c.eventually("the others have moved", linked("any:secret named:secret"))
}

// putBack stops the member and copies its folder. What it returns stops the member again, and starts it on the copy.
func (c *cluster) putBack() func() {
	saved := filepath.Join(c.t.TempDir(), "snapshot")
	restart := func(between func() error) {
		must(0, c.member.Close())
		must(0, between())
		c.startMember(listenOn(c.members[0].Address))
	}
	restart(func() error { return os.CopyFS(saved, os.DirFS(c.dir)) })
	return func() { restart(func() error { c.dir = saved; return nil }) }
}

// grantWithin returns the only node's grant, once that has room. Time counts only while the ledger commits promptly, so a stall of
// the machine or of its disk does not.
func (s *scheduler) grantWithin(most time.Duration) *pb.Grant {
	s.c.t.Helper()
	const step = 250 * time.Millisecond
	ctx := s.c.t.Context()
	for i := range most / step {
		due := time.After(step)
		s.c.eventually("the ledger commits", func() bool {
			return errOf(s.Stop(ctx, &pb.StopRequest{Session: s.session, Ids: []string{fmt.Sprint("unknown-", int(i))}})) == nil
		})
		if reply, _ := s.ListGrants(ctx, &pb.ListGrantsRequest{Pool: "default", Room: small().GetRequest()}); len(reply.GetGrants()) == 1 {
			return reply.GetGrants()[0]
		}
		<-due
	}
	s.c.t.Fatal("nothing was lent within", most)
	return nil
}

func TestALedgerPutBackFromASnapshotIsNoticed(t *testing.T) {
	for name, restartBroker := range map[string]bool{"by a broker": false, "by an agent or the scheduler": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			b, ctx := c.brokers[0], t.Context()
			n, s := c.addNodes(1, nil, b)[0], c.schedule(b)
			s.allocate(on(s.grants(1)[0], "before"))
			putBack := c.putBack()
			before := s.grants(1)[0]
			s.allocate(on(before, "after"))
			if restartBroker {
				b.stop()
			}
			if putBack(); restartBroker {
				b = c.addBroker(func(o *Options) {
					_ = o.Listener.Close()
					o.Listener, o.Address = listenOn(b.Address), b.Address
				})
			}
			c.eventually("the old session is over", func() bool {
				_, err := s.Heartbeat(ctx, &pb.HeartbeatRequest{Session: s.session, Stamp: apipb.StampToken(api.Stamp{Era: 1})})
				return connect.CodeOf(err) == connect.CodeFailedPrecondition
			})
			s = c.schedule(b)
			viewer := c.as(b, pki.Viewer)
			c.eventually("the status says why nothing is lent", func() bool {
				status, _ := viewer.GetStatus(ctx, &pb.GetStatusRequest{})
				return strings.Contains(strings.Join(status.GetLedgerProblems(), ""), "no work starts")
			})
			after := s.grantWithin(40 * time.Second) // The hold takes 36 of them.
			cluster := func(g *pb.Grant) string { return strings.Split(g.GetVersion(), ".")[0] }
			equal(t, "the same cluster id", cluster(after) == cluster(before), false)
			fresh := on(after, "fresh")
			fresh.Cursor = after.GetCursor()
			equal(t, "new work", s.allocate(fresh)[0].GetOutcome(), acknowledged)
			c.eventually("what the ledger has forgotten is stopped, and the rest runs on", func() (done bool) {
				n.do(func() {
					done = len(n.containers) == 2 && n.containers[0].ID == "before" && n.containers[1].ID == "fresh"
				})
				return done
			})
			problems := must(viewer.GetStatus(ctx, &pb.GetStatusRequest{})).GetLedgerProblems()
			equal(t, "the status still tells of the hold", strings.Contains(strings.Join(problems, ""), "no work starts"), false)
			equal(t, "the status says so", strings.Contains(strings.Join(problems, ""), "rolled back"), true)
		})
	}
}

func TestAPlainRestartOfTheLedgerKeepsItsSessions(t *testing.T) {
	c := newCluster(t, 1)
	c.addNodes(1, nil, c.brokers[0])
	s := c.schedule(c.brokers[0])
	s.allocate(on(s.grants(1)[0], "before"))
	c.putBack()
	equal(t, "new work", s.allocate(on(s.grants(1)[0], "after"))[0].GetOutcome(), acknowledged)
}

func TestOfTwoClonesTheFirstKeepsTheName(t *testing.T) {
	c := newCluster(t, 1)
	credentials := c.ca.Credentials(pki.Node, "n")
	greet := func(boot string, incarnation link.Incarnation) string {
		conn := wire.NewConn(must(dialLink(t.Context(), credentials, c.brokers[0].Address)))
		t.Cleanup(conn.Close)
		conn.Send(wire.Message{Hello: &link.Hello{Node: "n", Machine: "cloned", Incarnation: incarnation, Attempt: 1, Boot: boot, Level: grant.CurrentLevel}})
		return must(conn.Receive()).Welcome.Rejected
	}
	equal(t, "the first", greet("first", 1), "")
	equal(t, "the second", greet("second", 2), link.NameTaken)
	equal(t, "the first's next agent", greet("first", 3), "")
}

func TestStatusNamesANodeThatACloneKeepsClaiming(t *testing.T) {
	c := newCluster(t, 2)
	name, viewer := c.addNodes(1, nil, c.brokers[0])[0].name, c.as(c.brokers[1], pki.Viewer)
	c.schedule(c.brokers[0]).grants(1)
	credentials := c.ca.Credentials(pki.Node, name)
	c.eventually("it is named", func() bool {
		conn := wire.NewConn(must(dialLink(t.Context(), credentials, c.brokers[1].Address)))
		defer conn.Close()
		conn.Send(wire.Message{Hello: &link.Hello{Node: name, Machine: "another", Incarnation: 9, Attempt: 1, Level: grant.CurrentLevel}})
		_, _ = conn.Receive() // Its refusal.
		status, _ := viewer.GetStatus(t.Context(), &pb.GetStatusRequest{})
		return slices.ContainsFunc(explain.Health(status), func(f explain.Finding) bool {
			return f.Level == explain.Problem && strings.HasPrefix(f.Text, "a second machine claims the name of node "+name+",")
		})
	})
}

func TestASchedulerThatRepeatsWhenItsSessionOpenedCanShowAnUnknownCluster(t *testing.T) {
	c := newCluster(t, 1)
	s, viewer := c.as(c.brokers[0], pki.Scheduler, "default"), c.as(c.brokers[0], pki.Viewer)
	cluster := func() string { return must(viewer.GetStatus(t.Context(), &pb.GetStatusRequest{})).GetCluster() }
	open := func() (opened *pb.OpenSessionResponse) {
		c.eventually("a session opens", func() bool {
			opened, _ = s.OpenSession(t.Context(), &pb.OpenSessionRequest{Pool: "default"})
			return opened != nil
		})
		return opened
	}
	before := cluster()
	must(0, c.member.Close())
	c.startMember(listenOn(c.members[0].Address))
	beat := api.Heartbeat{Session: api.Session{Cluster: 5, Pool: "default", Number: 1}}
	beat.OpenedAt = must(apipb.OpenedFrom(open())).OpenedAt
	c.eventually("the cluster has a new id", func() bool {
		_, _ = s.Heartbeat(t.Context(), apipb.HeartbeatTo(beat))
		return cluster() != before
	})
}
