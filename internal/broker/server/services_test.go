package server

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/service"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func (n *node) runs(p99 time.Duration, names ...string) {
	n.do(func() {
		for i, name := range names {
			n.services = append(n.services, host.Service{Instance: uint64(i), Workload: name, Request: capacity.Scale(0.125), P99: p99, P99Target: time.Second})
		}
	})
}

func TestAServiceIsSummedOverBrokersAndPagesLeaveNoneOut(t *testing.T) {
	c := newCluster(t, 2)
	c.addNodes(1, nil, c.brokers[0])[0].runs(0, "a", "b", "b", "d")
	c.addNodes(1, nil, c.brokers[1])[0].runs(2*time.Second, "b", "c", "e", "f")
	operator := c.as(c.brokers[0], pki.Operator)
	must(operator.SetPolicy(t.Context(), &pb.SetPolicyRequest{Source: "services: [{name: unseen, lend: false}]"}))
	for _, size := range []uint32{1, 2, 3, 100} {
		c.eventually(fmt.Sprint("pages of ", size, " have all"), func() bool {
			got := ""
			for request, more := (&pb.ListServicesRequest{PageSize: size}), true; more; more = request.GetPageToken() != "" {
				page, _ := operator.ListServices(t.Context(), request)
				for _, s := range page.GetServices() {
					got += fmt.Sprintf("%s:%d/%d ", s.GetName(), s.GetReplicas(), s.GetNodes())
				}
				request.PageToken = page.GetNextPageToken()
			}
			return got == "a:1/1 b:3/2 c:1/1 d:1/1 e:1/1 f:1/1 unseen:0/0 "
		})
	}
	c.eventually("the slow node comes first", func() bool {
		r, _ := operator.GetService(t.Context(), &pb.GetServiceRequest{Name: "b"})
		s := r.GetService()
		return s.GetSlowNodes() == 1 && s.GetRequested().GetCpuMillis() == 3000 && len(r.GetWorstNodes()) == 2 && r.GetWorstNodes()[0].GetNode() == "n0001"
	})
	c.eventually("the metrics have it", func() bool { return c.brokers[1].metric(`service_p99_seconds{service="b"}`) == 2 })
}

func TestAPauseClosesOnlyBesideItsServiceAndAnEndedOneIsTakenAway(t *testing.T) {
	c := newCluster(t, 2)
	c.addNodes(1, nil, c.brokers[1])[0].runs(0, "checkout")
	c.addNodes(1, nil, c.brokers[1])[0].runs(0, "search")
	s, operator := c.schedule(c.brokers[0]), c.as(c.brokers[0], pki.Operator)
	s.grants(2)
	bound := func(node string) string {
		reply, _ := operator.GetNode(t.Context(), &pb.GetNodeRequest{Name: node})
		return reply.GetNode().GetOfferBound()
	}
	pause := func(name string, length time.Duration) error {
		return errOf(operator.PauseService(t.Context(), &pb.PauseServiceRequest{Name: name, Length: durationpb.New(length)}))
	}
	equal(t, "no length", connect.CodeOf(pause("checkout", 0)), connect.CodeInvalidArgument)
	equal(t, "no name", connect.CodeOf(pause("", time.Hour)), connect.CodeInvalidArgument)
	equal(t, "a short pause", pause("elsewhere", time.Second), nil)
	equal(t, "a pause", pause("checkout", time.Hour), nil)
	c.eventually("only its node closes", func() bool { return bound("n0000") == "service" && bound("n0001") == "idle" })
	c.eventually("no pause is left", func() bool {
		must(operator.ResumeService(t.Context(), &pb.ResumeServiceRequest{Name: "checkout"}))
		return must(operator.ListClosures(t.Context(), new(pb.ListClosuresRequest))).GetTotal() == 0
	})
	c.eventually("its node opens", func() bool { return bound("n0000") == "idle" })
}

func TestBrokersShareWhatTheirReplicasHaveShown(t *testing.T) {
	c := newCluster(t, 2)
	growing := c.addNodes(1, nil, c.brokers[0])[0]
	growing.runs(0, "shop")
	c.addNodes(1, nil, c.brokers[1])[0].runs(0, "shop")
	other := c.as(c.brokers[1], pki.Operator)
	must(other.SetPolicy(t.Context(), &pb.SetPolicyRequest{Source: "services: [{name: shop, worst_surge: learned}]"}))
	c.eventually("the other broker has the growth", func() bool {
		growing.do(func() { // A new request makes it list its services soon.
			growing.services[0].Memory += grant.MiB
			growing.services[0].Request.Memory++
		})
		reply, _ := other.ListSurgeRecords(t.Context(), new(pb.ListSurgeRecordsRequest))
		return reply.GetRecords()["shop"].GetGrowthBytes() > 0
	})
}

func TestAPolicyMayNameServicesOnlyOnceNoOlderBrokerCanComeBack(t *testing.T) {
	s, h := &server{opts: Options{Wall: time.Now}}, policies{versions: []ledger.Policy{{}}, leaseLimit: time.Minute}
	for source, refused := range map[string]bool{"services: []": true, "services: [{name: a}]": true,
		"pools: [{name: default, worst_surge: learned}]": true, "pools: [{name: default, worst_surge: {cpu: 90%, memory_growth: 1Gi}}]": false,
	} {
		for _, h.upgraded = range []bool{false, true} {
			equal(t, fmt.Sprint(source, " is refused, upgraded ", h.upgraded), errors.Is(errOf(s.replace(h, 0, source)), errNotUpgraded), refused && !h.upgraded)
		}
	}
}

// BenchmarkSumServices is the work of a list or a scrape, outside the lock, for 60,000 replicas with one broker.
func BenchmarkSumServices(b *testing.B) {
	rosters := make([]broker.Roster, 20_000)
	for i := range rosters {
		for _, name := range []string{"checkout", fmt.Sprint("a-", i%1000), fmt.Sprint("b-", i%1000)} {
			rosters[i].Services = append(rosters[i].Services, link.Service{Name: name, Replicas: 1, Terms: service.Terms{Target: time.Second}})
		}
	}
	for b.Loop() {
		all := services{}
		eachService(rosters, "", func(on *broker.Roster, v *link.Service) { all.add(serviceOn(on, v)) })
	}
}
