package server

import (
	"fmt"
	"slices"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestAgentsMoveToABrokerInTheirOwnZone(t *testing.T) {
	c := newCluster(t, 0)
	east := c.addBroker(func(o *Options) { o.Zone = "east" })
	west := c.addBroker(func(o *Options) { o.Zone = "west" })
	home := map[string]string{"east": east.Name, "west": west.Name, "south": east.Name}
	for zone, first := range map[string]*testBroker{"east": west, "west": east, "south": east} {
		c.addNode(zone, c.ca.Credentials(pki.Node, zone, pki.AnyPool), map[string]string{grant.ZoneLabel: zone}, first)
	}
	viewer := c.as(east, pki.Viewer)
	c.eventually("each is at home", func() bool {
		nodes := must(viewer.ListNodes(t.Context(), &pb.ListNodesRequest{})).GetNodes()
		return len(nodes) == 3 && !slices.ContainsFunc(nodes, func(n *pb.Node) bool { return n.GetBroker() != home[n.GetName()] })
	})
}

func TestHomecomingsNeverCrowdABroker(t *testing.T) {
	for name, c := range map[string]struct{ perBroker, wantHome [3]int }{
		"even zones":      {[3]int{2000, 2000, 2000}, [3]int{6000, 6000, 6000}},
		"all in one zone": {[3]int{6000, 0, 0}, [3]int{6000, 0, 0}},
		"uneven zones":    {[3]int{4000, 1500, 500}, [3]int{6000, 3000, 1000}},
	} {
		held := [3][3]int{c.perBroker, c.perBroker, c.perBroker} // By broker, then by the nodes' zone.
		for range 200 {
			var fleet []load
			for i, h := range held {
				fleet = append(fleet, load{fmt.Sprint(i), sum(h[:]), 18_000, fmt.Sprint(i)})
			}
			for i, b := range fleet {
				if crowded(b.links, linksOf(fleet)) {
					t.Fatalf("%s: crowded at %v", name, held)
				}
				for _, m := range planHomecomings(b, slices.Delete(slices.Clone(fleet), i, i+1), balanceMoves) {
					zone := m.zone[0] - '0'
					n := min(m.count, held[i][zone])
					held[i][zone] -= n
					held[zone][zone] += n
				}
			}
		}
		for zone, want := range c.wantHome {
			if held[zone][zone] < want {
				t.Errorf("%s: they ended as %v", name, held)
			}
		}
	}
}
