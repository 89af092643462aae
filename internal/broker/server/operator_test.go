package server

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func (u *user) names(t *testing.T, r *pb.ListNodesRequest) (names []string) {
	for {
		page := must(u.ListNodes(t.Context(), r))
		if size := int(r.GetPageSize()); size > 0 && len(page.GetNodes()) > size {
			t.Errorf("a page of %d has %d nodes", size, len(page.GetNodes()))
		}
		if names = append(names, apipb.Each(page.GetNodes(), (*pb.Node).GetName)...); page.GetNextPageToken() == "" {
			return names
		}
		r.PageToken = page.GetNextPageToken()
	}
}

func TestAnyBrokerShowsTheWholeFleet(t *testing.T) {
	c := newCluster(t, 3)
	var all []string
	for i := range 12 { // Unevenly, so that the brokers' pages end at different names.
		labels := map[string]string{"rack": fmt.Sprint(i % 2)}
		all = append(all, c.addNodes(1, labels, c.brokers[min(i%5, 2)])[0].name)
	}
	c.schedule(c.brokers[0]).grants(12)
	viewer, ctx := c.as(c.brokers[1], pki.Viewer), t.Context()

	for size := range uint32(14) {
		equal(t, fmt.Sprint("pages of ", size), fmt.Sprint(viewer.names(t, &pb.ListNodesRequest{PageSize: size})), fmt.Sprint(all))
	}
	for want, r := range map[string]*pb.ListNodesRequest{
		"[n0000 n0010]": {Broker: "b0", Labels: map[string]string{"rack": "0"}, PageSize: 1},
		"[n0010 n0011]": {NamePrefix: "n001", Bound: "idle", Pool: "default"},
		"[]":            {Cordoned: true},
	} {
		equal(t, r.String(), fmt.Sprint(viewer.names(t, r)), want)
	}
	n := must(viewer.GetNode(ctx, &pb.GetNodeRequest{Name: "n0002"})).GetNode()
	equal(t, "node", fmt.Sprintln(n.GetBroker(), n.GetServices().GetCpuMillis(), n.GetOffer().GetCpuMillis(), n.GetPolicyBound()), "b2 2000 4000 none\n")
	equal(t, "an unknown node", connect.CodeOf(errOf(viewer.GetNode(ctx, &pb.GetNodeRequest{Name: "x"}))), connect.CodeNotFound)

	heat := must(viewer.GetHeatMap(ctx, &pb.GetHeatMapRequest{}))
	equal(t, "the heat map's nodes", fmt.Sprint(heat.GetNodes()), fmt.Sprint(all))
	equal(t, "its cells", string(heat.GetCells()), strings.Repeat(string([]byte{25, 25, 0, 0, 50, 50, 0, 0}), 12))

	status := must(viewer.GetStatus(ctx, &pb.GetStatusRequest{}))
	equal(t, "links", fmt.Sprint(apipb.Each(status.GetBrokers(), (*pb.BrokerStatus).GetLinks)), "[3 3 6]")
	equal(t, "what binds the offers", fmt.Sprint(status.GetTotals().GetNodesByBound()), "map[idle:12]")
	equal(t, "the fleet's target", status.GetTotals().GetTarget().GetCpuMillis(), 12*4000)
	equal(t, "the ledger", fmt.Sprint(status.GetMembers()[0].GetPhase(), status.GetLedgerProblems()), "leading[]")

	equal(t, "a metric", c.brokers[2].metric(`pool_cpu_cores{part="target",pool="default"}`), 6*4)
	_, page := c.brokers[2].local("/metrics")
	equal(t, "what Prometheus would complain of", fmt.Sprint(must(promlint.New(strings.NewReader(page)).Lint())), "[]")
	equal(t, "a node's name is in the metrics", strings.Contains(page, "n0002"), false)
}

func TestAReadNamesTheBrokerThatItMissed(t *testing.T) {
	c := newCluster(t, 1)
	c.addBroker(func(o *Options) { o.Dial = dialOnly(c.members[0].Address) })
	c.addNodes(1, nil, c.brokers[0])
	c.schedule(c.brokers[0]).grants(1)
	viewer, ctx := c.as(c.brokers[1], pki.Viewer), t.Context()

	equal(t, "missing", fmt.Sprint(must(viewer.ListNodes(ctx, &pb.ListNodesRequest{})).GetMissingBrokers()), "[b0]")
	equal(t, "its node", connect.CodeOf(errOf(viewer.GetNode(ctx, &pb.GetNodeRequest{Name: "n0000"}))), connect.CodeUnavailable)
	equal(t, "its status", must(viewer.GetStatus(ctx, &pb.GetStatusRequest{})).GetBrokers()[0].GetProblem(), "it does not answer")
}

func TestPolicyIsPreviewedSetAndRolledBack(t *testing.T) {
	const capped = "# Half of what is offered.\npools: [{name: default, cap: {cpu: 2}}]\n"
	c := newCluster(t, 2)
	c.addNodes(1, nil, c.brokers[0])
	c.addNodes(1, nil, c.brokers[1])
	s, operator, ctx := c.schedule(c.brokers[0]), c.as(c.brokers[0], pki.Operator), t.Context()
	s.grants(2)
	feed := watch(t, s.user, false)

	impact := must(operator.PreviewPolicy(ctx, &pb.PreviewPolicyRequest{Source: capped})).GetImpacts()[0]
	equal(t, "impact", fmt.Sprint(impact.GetLowered(), impact.GetBefore().GetCpuMillis(), impact.GetAfter().GetCpuMillis()), "2 8000 4000")
	_, err := operator.SetPolicy(ctx, &pb.SetPolicyRequest{Source: "pools: [{name: default, kap: 1}]"})
	if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "kap") {
		t.Errorf("a misspelt key: %v", err)
	}

	set := must(operator.SetPolicy(ctx, &pb.SetPolicyRequest{Source: capped, Note: "why"})).GetPolicy()
	equal(t, "the new version", fmt.Sprintln(set.GetVersion(), set.GetAuthor(), set.GetNote()), "1 someone why\n")
	c.eventually("the cap holds on both brokers", feed.is("map[n0000:2000 n0001:2000]"))
	equal(t, "a blind overwrite", connect.CodeOf(errOf(operator.SetPolicy(ctx, &pb.SetPolicyRequest{}))), connect.CodeAborted)
	equal(t, "an edit that changes nothing", must(operator.SetStop(ctx, &pb.SetStopRequest{Stop: new(false)})).GetPolicy().GetSource(), capped)

	must(operator.RollBackPolicy(ctx, &pb.RollBackPolicyRequest{Version: 0, Replaces: 1}))
	c.eventually("the cap is gone", feed.is("map[n0000:4000 n0001:4000]"))
	other := c.as(c.brokers[1], pki.Viewer)
	equal(t, "history", fmt.Sprint(apipb.Each(must(other.ListPolicies(ctx, &pb.ListPoliciesRequest{})).GetPolicies(), (*pb.Policy).GetVersion)), "[2 1 0]")
	equal(t, "an old version", must(other.GetPolicy(ctx, &pb.GetPolicyRequest{Version: new(uint64(1))})).GetPolicy().GetSource(), capped)
}

func TestCordonDrainAndStop(t *testing.T) {
	c := newCluster(t, 1)
	c.addNodes(3, nil, c.brokers[0])
	s, operator, ctx := c.schedule(c.brokers[0]), c.as(c.brokers[0], pki.Operator), t.Context()
	for _, g := range s.grants(3) {
		equal(t, "outcome", s.allocate(on(g, "on-"+g.GetNode()))[0].GetOutcome(), acknowledged)
	}
	feed := watch(t, s.user, true)

	must(operator.Cordon(ctx, &pb.CordonRequest{Nodes: []string{"n0000"}, Reason: "new disk"}))
	must(operator.Drain(ctx, &pb.DrainRequest{Nodes: []string{"n0001"}, Within: durationpb.New(0)}))
	must(operator.Cordon(ctx, &pb.CordonRequest{Nodes: []string{"n0001"}}))
	equal(t, "a cordon keeps a drain", fmt.Sprint(c.closures(operator)), "[the cordon of n0000 the drain of n0001]")
	c.eventually("two nodes are closed", feed.is("map[n0000:0 n0001:0 n0002:4000]"))
	equal(t, "ends", fmt.Sprint(slices.Collect(maps.Keys(s.ends(1)))), "[on-n0001]")
	equal(t, "the reason", must(operator.GetNode(ctx, &pb.GetNodeRequest{Name: "n0000"})).GetNode().GetCordonReason(), "new disk")

	must(operator.Uncordon(ctx, &pb.UncordonRequest{Nodes: []string{"n0000", "n0001"}}))
	c.eventually("they are open", feed.is("map[n0000:4000 n0001:4000 n0002:4000]"))
	must(operator.SetStop(ctx, &pb.SetStopRequest{Stop: new(true)}))
	for id, r := range s.ends(3) {
		equal(t, id, r.GetEnd().GetReason(), pb.Reason_REASON_DRAINED)
	}
	for what, err := range map[string]error{
		"nodes":    errOf(operator.Cordon(ctx, &pb.CordonRequest{})),
		"nodes[0]": errOf(operator.Cordon(ctx, &pb.CordonRequest{Nodes: []string{"a b"}})),
		"pool":     errOf(operator.Cordon(ctx, &pb.CordonRequest{Nodes: []string{"a"}, Pool: "default"})),
		"within":   errOf(operator.Drain(ctx, &pb.DrainRequest{Nodes: []string{"a"}})),
		"stop":     errOf(operator.SetStop(ctx, &pb.SetStopRequest{})),
	} {
		equal(t, fmt.Sprint(err), strings.HasPrefix(fmt.Sprint(err), "invalid_argument: "+what+":"), true)
	}
}

func TestEditsThatRaceAreAllKept(t *testing.T) {
	c := newCluster(t, 2)
	operators := []*user{c.as(c.brokers[0], pki.Operator), c.as(c.brokers[1], pki.Operator)}
	var wg sync.WaitGroup
	for i := range 8 {
		wg.Go(func() {
			for r := (&pb.CordonRequest{Nodes: []string{fmt.Sprint("racer", i)}}); connect.CodeOf(errOf(operators[i%2].Cordon(t.Context(), r))) == connect.CodeUnavailable; {
				t.Log("trying again")
			}
		})
	}
	wg.Wait()
	equal(t, "cordons", len(c.closures(operators[0])), 8)
}

func TestEditsOnOneBrokerDoNotRaceInTheLedger(t *testing.T) {
	const count = 50
	c := newCluster(t, 1)
	operator, began, before := c.as(c.brokers[0], pki.Operator), time.Now(), c.member.Standing().Applied
	var wg sync.WaitGroup
	for i := range count {
		wg.Go(func() { _, _ = operator.Cordon(t.Context(), &pb.CordonRequest{Nodes: []string{fmt.Sprint("n", i)}}) })
	}
	wg.Wait()
	const othersEvery = 20 * time.Millisecond // Ticks, and the like.
	if entries := int(c.member.Standing().Applied - before); entries > 3*count+int(time.Since(began)/othersEvery) {
		t.Errorf("%d edits took %d entries in %v", count, entries, time.Since(began))
	}
	if version := must(operator.GetPolicy(t.Context(), &pb.GetPolicyRequest{})).GetPolicy().GetVersion(); version == 0 {
		t.Error("no edit was made")
	}
}

func TestABusyNodeIsNotTakenForOneThatHasLostTheOutput(t *testing.T) {
	c := newCluster(t, 2)
	n, s := c.addNodes(1, nil, c.brokers[0])[0], c.schedule(c.brokers[0])
	equal(t, "outcome", s.allocate(on(s.grants(1)[0], "busy"))[0].GetOutcome(), acknowledged)
	n.do(func() { n.Kill("busy", container.End{Reason: container.Exited}) })
	c.eventually("it has ended", func() bool {
		return must(s.GetContainer(t.Context(), &pb.GetContainerRequest{Id: "busy"})).GetContainer().GetState() == pb.State_STATE_ENDED
	})
	for _, b := range c.brokers {
		_, err := c.as(b, pki.Operator).ReadLogs(t.Context(), &pb.ReadLogsRequest{Id: "busy"})
		equal(t, "through "+b.Name, connect.CodeOf(err), connect.CodeResourceExhausted)
	}
}

func TestAReadOfLogsEndsWhenTheNodeLeavesABrokerThatDoesNotAnswer(t *testing.T) {
	c := newCluster(t, 1)
	owner := c.addBroker(func(*Options) {})
	asked := c.addBroker(func(o *Options) {
		o.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == owner.Address {
				<-t.Context().Done()
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	})
	n, s := c.addNodes(1, nil, owner)[0], c.schedule(owner)
	s.allocate(on(s.grants(1)[0], "a"))
	n.slowDial.Store(int64(logsTimeout)) // Or a slow read would find it on a broker that does answer.
	ctx, cancel := context.WithTimeout(t.Context(), logsTimeout-time.Second)
	defer cancel()
	time.AfterFunc(ownerPoll, owner.stop)
	_, err := c.as(asked, pki.Operator).ReadLogs(ctx, &pb.ReadLogsRequest{Id: "a"})
	equal(t, fmt.Sprint(err), connect.CodeOf(err), connect.CodeUnavailable)
}

func TestABrokerThatLeavesCleanlyIsNoProblem(t *testing.T) {
	c := newCluster(t, 1)
	leaver := c.addBroker(func(o *Options) { o.Grace = patience })
	viewer := c.as(c.brokers[0], pki.Viewer)
	var stopping sync.WaitGroup
	stopping.Go(leaver.stop)
	defer stopping.Wait()
	c.eventually("it has said that it is leaving, or has left", func() bool {
		brokers := must(viewer.GetStatus(t.Context(), &pb.GetStatusRequest{})).GetBrokers()
		return len(brokers) == 1 || brokers[1].GetLeaving()
	})
	stopping.Wait()
	ledger := must(member.NewClient(member.ClientOptions{Members: c.members, Credentials: c.ca.Credentials(pki.Broker, "test")}))
	defer ledger.Close()
	equal(t, "brokers that the ledger lists", len(must(ledger.Overview(t.Context())).Peers), 1)
}

func TestNodesThatLostTheirLinkAreCountedAndListed(t *testing.T) {
	c := newCluster(t, 2)
	c.addNodes(1, nil, c.brokers[0])
	frozen := c.addNodes(3, nil, c.brokers[1])
	c.schedule(c.brokers[0]).grants(4)
	for _, n := range frozen {
		n.Lock()
		defer n.Unlock()
	}
	viewer := c.as(c.brokers[0], pki.Viewer)
	c.eventually("three are missing", func() bool {
		return must(viewer.GetStatus(t.Context(), &pb.GetStatusRequest{})).GetMissingNodes() == 3
	})
	first := must(viewer.ListMissingNodes(t.Context(), &pb.ListMissingNodesRequest{PageSize: 2}))
	rest := must(viewer.ListMissingNodes(t.Context(), &pb.ListMissingNodesRequest{PageSize: 2, PageToken: first.GetNextPageToken()}))
	names := apipb.Each(append(first.GetNodes(), rest.GetNodes()...), (*pb.MissingNode).GetName)
	equal(t, "the pages", fmt.Sprint(names, rest.GetNextPageToken()), "[n0001 n0002 n0003]")

	must(c.as(c.brokers[0], pki.Operator).Cordon(t.Context(), &pb.CordonRequest{Nodes: []string{"n0002"}}))
	c.eventually("the cordoned one is set apart", func() bool {
		status := must(viewer.GetStatus(t.Context(), &pb.GetStatusRequest{}))
		return fmt.Sprint(status.GetMissingCordoned(), status.GetFirstMissing()) == "1 [n0001 n0003]"
	})
	equal(t, "the metric", c.brokers[0].metric(`missing_nodes{cordoned="false"}`), 2)
	_, err := viewer.GetNode(t.Context(), &pb.GetNodeRequest{Name: "n0001"})
	equal(t, fmt.Sprint(err, " says that it is missing"), strings.Contains(fmt.Sprint(err), "has been missing for"), true)
}

func TestAPageIsFullWhenOneBrokerHasMoreThanItsShare(t *testing.T) {
	const size, crowded = 3 * leastShare, 3*leastShare + 5
	c := newBusyCluster(t, 1)
	for _, most := range []int{1, 2} { // With room they would be sent nodes, and one that is moving is in no list.
		c.addBroker(func(o *Options) { o.MaxLinks = most })
	}
	c.nodes = crowded // Their names come last, but they link first, or one of the crowd could be sent to take their place.
	few, s := c.addNodes(2, nil, c.brokers[2]), c.schedule(c.brokers[0])
	s.grants(len(few))
	c.nodes = 0
	all := apipb.Each(append(c.addNodes(crowded, nil, c.brokers[0]), few...), func(n *node) string { return n.name })
	s.grants(len(all))
	viewer := c.as(c.brokers[1], pki.Viewer)
	equal(t, "the first page", len(must(viewer.ListNodes(t.Context(), &pb.ListNodesRequest{PageSize: size})).GetNodes()), size)
	equal(t, "all pages", fmt.Sprint(viewer.names(t, &pb.ListNodesRequest{PageSize: size})), fmt.Sprint(all))
}
