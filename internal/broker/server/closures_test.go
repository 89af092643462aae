package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func (c *cluster) closures(u *user) (all []string) {
	for r, more := (&pb.ListClosuresRequest{PageSize: 7000}), true; more; more = r.GetPageToken() != "" {
		page := must(u.ListClosures(c.t.Context(), r))
		all, r.PageToken = append(all, apipb.Each(page.GetClosures(), (*pb.Closure).GetWhat)...), page.GetNextPageToken()
	}
	return all
}

func TestTheStopSwitchWorksWithAFullPolicyAnd20000DrainedNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector, decoding so large a policy takes most of quorumWithin")
	}
	c := newBusyCluster(t, 1)
	c.addNodes(1, nil, c.brokers[0])
	s, operator, ctx := c.schedule(c.brokers[0]), c.as(c.brokers[0], pki.Operator), t.Context()
	s.allocate(on(s.grants(1)[0], "work"))
	names := make([]string, 20_000)
	for i := range names {
		names[i] = fmt.Sprintf("web-%05d.eu-west.example.com", i)
	}
	for some := range slices.Chunk(names, apipb.MaxBatch) {
		must(operator.Drain(ctx, &pb.DrainRequest{Nodes: some, Within: durationpb.New(time.Hour), Reason: "a new kernel"}))
	}
	must(operator.SetPolicy(ctx, &pb.SetPolicyRequest{Source: strings.Repeat("#", policy.MaxSource), Replaces: 5}))
	must(operator.SetStop(ctx, &pb.SetStopRequest{Stop: new(true)}))
	equal(t, "the end", s.ends(1)["work"].GetEnd().GetReason(), pb.Reason_REASON_DRAINED)
	must(operator.RollBackPolicy(ctx, &pb.RollBackPolicyRequest{Version: 0, Replaces: 7}))
	all := c.closures(operator)
	equal(t, "closures after a rollback", fmt.Sprint(len(all), all[:2]), "20001 [the fleet's stop switch the drain of "+names[0]+"]")
}

const releasedSource = `# Ours.
stop: true
pools:
  - {name: default, cordon: true, cap: {cpu: 2}}
nodes:
  - {name: a, reason: disk}
  - {name: b, drain_by: "2030-01-07T12:00:00Z"}
`

func TestACommandLiftsAClosureThatIsWrittenInThePolicy(t *testing.T) {
	c := newCluster(t, 1)
	operator, ctx := c.as(c.brokers[0], pki.Operator), t.Context()
	must(operator.SetPolicy(ctx, &pb.SetPolicyRequest{Source: releasedSource}))
	source := must(operator.Uncordon(ctx, &pb.UncordonRequest{Nodes: []string{"a"}})).GetPolicy().GetSource()
	equal(t, "the source", source, strings.Replace(releasedSource, "  - {name: a, reason: disk}\n", "", 1))
	equal(t, "an unknown pool", connect.CodeOf(errOf(operator.Uncordon(ctx, &pb.UncordonRequest{Pool: "none"}))), connect.CodeNotFound)
}

func TestTheStopSwitchOfAPoolThatHasLeftThePolicyIsAccepted(t *testing.T) {
	c := newCluster(t, 1)
	operator, trial, ctx := c.as(c.brokers[0], pki.Operator), c.as(c.brokers[0], pki.Scheduler, "trial"), t.Context()
	c.schedule(c.brokers[0])
	must(operator.SetPolicy(ctx, &pb.SetPolicyRequest{Source: "pools: [{name: trial, match: {team: trial}}]"}))
	c.eventually("a session opens", func() bool { return errOf(trial.OpenSession(ctx, &pb.OpenSessionRequest{Pool: "trial"})) == nil })
	must(operator.RollBackPolicy(ctx, &pb.RollBackPolicyRequest{Version: 0, Replaces: 1}))
	must(operator.SetStop(ctx, &pb.SetStopRequest{Pool: "trial", Stop: new(true)}))
	equal(t, "a typo is refused", errOf(operator.SetStop(ctx, &pb.SetStopRequest{Pool: "trail", Stop: new(true)})) != nil, true)
	equal(t, "closures", fmt.Sprint(c.closures(operator)), "[the stop switch of pool trial]")
}

func TestTheCordonOfAPoolThatHasLeftThePolicyCanBeLifted(t *testing.T) {
	c := newCluster(t, 1)
	operator, ctx := c.as(c.brokers[0], pki.Operator), t.Context()
	must(operator.SetPolicy(ctx, &pb.SetPolicyRequest{Source: "pools: [{name: trial, match: {team: trial}}]"}))
	must(operator.Cordon(ctx, &pb.CordonRequest{Pool: "trial"}))
	must(operator.RollBackPolicy(ctx, &pb.RollBackPolicyRequest{Version: 0, Replaces: 2}))
	equal(t, "a typo", connect.CodeOf(errOf(operator.Uncordon(ctx, &pb.UncordonRequest{Pool: "trail"}))), connect.CodeNotFound)
	must(operator.Uncordon(ctx, &pb.UncordonRequest{Pool: "trial"}))
	equal(t, "closures", len(c.closures(operator)), 0)
}

func TestNoWorkStartsOnANodeOnceItsCordonHasReturned(t *testing.T) {
	c := newCluster(t, 2)
	c.addNodes(6, nil, c.brokers[0])
	s := c.schedule(c.brokers[0])
	for i, g := range s.grants(6) {
		must(c.as(c.brokers[i%2], pki.Operator).Cordon(t.Context(), &pb.CordonRequest{Nodes: []string{g.GetNode()}}))
		equal(t, g.GetNode(), s.allocate(on(g, "on-"+g.GetNode()))[0].GetOutcome(), pb.Outcome_OUTCOME_REFUSED)
	}
}
