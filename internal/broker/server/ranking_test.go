package server

import (
	"fmt"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestNodesAreSortedAcrossBrokersAndFilteredByWhatTheyShow(t *testing.T) {
	c := newCluster(t, 2)
	var nodes []*node
	for i := range 5 {
		nodes = append(nodes, c.addNodes(1, nil, c.brokers[i%2])...)
	}
	s, operator := c.schedule(c.brokers[0]), c.as(c.brokers[1], pki.Operator)
	grants := s.grants(5)
	big := on(grants[3], "big")
	big.Spec.Request.CpuMillis = 3000
	s.allocate(big)
	for i, cores := range []grant.MilliCPU{2, 4, 3, 1, 3} {
		nodes[i].do(func() { nodes[i].offer.CPU = cores * grant.Core })
	}
	lists := func(want string, r func() *pb.ListNodesRequest) {
		t.Helper()
		c.eventually(r().String()+" gives "+want, func() bool { return fmt.Sprint(operator.names(t, r())) == want })
	}
	for size := range uint32(6) {
		lists("[n0001 n0002 n0004 n0000 n0003]", func() *pb.ListNodesRequest { return &pb.ListNodesRequest{OrderBy: "granted", PageSize: size} })
	}
	lists("[n0003 n0000 n0002 n0004 n0001]", func() *pb.ListNodesRequest {
		return &pb.ListNodesRequest{OrderBy: "granted", Ascending: true, PageSize: 2}
	})
	lists("[n0003]", func() *pb.ListNodesRequest { return &pb.ListNodesRequest{Shrinking: true} })

	must(operator.Cordon(t.Context(), &pb.CordonRequest{Nodes: []string{"n0001"}}))
	lists("[n0001]", func() *pb.ListNodesRequest { return &pb.ListNodesRequest{Bound: "cordon"} })
	lists("[n0000 n0002 n0003 n0004]", func() *pb.ListNodesRequest { return &pb.ListNodesRequest{Bound: "idle"} })
}
