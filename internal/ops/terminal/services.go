package terminal

import (
	"io"

	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// Services prints a row for each service.
func Services(w io.Writer, services []*pb.Service) error {
	t := NewTable("SERVICE", "REPLICAS", "NODES", "SHARED", "SLOW", "REQUESTED", "USED", "TARGET", "P99", "PRESSURE", "BATCH")
	for _, s := range services {
		t.Row(s.GetName(), explain.Count(s.GetReplicas()), explain.Count(s.GetNodes()), explain.Count(s.GetSharedNodes()), explain.Count(s.GetSlowNodes()),
			pair(s.GetRequested()), pair(s.GetUsed()), explain.Latency(explain.ServiceTarget(s)), explain.Latency(s.GetP99Micros()),
			explain.Percent(s.GetPressure(), 1), explain.ServiceState(s))
	}
	return t.Print(w)
}

// Service prints what a service asks, how it fares, and its worst nodes.
func Service(w io.Writer, r *pb.GetServiceResponse) error {
	for _, line := range explain.Service(r.GetService()) {
		Line(w, "%s", line)
	}
	if len(r.GetWorstNodes()) == 0 {
		return nil
	}
	t := NewTable("WORST NODES", "POOL", "REPLICAS", "USED", "P99", "PRESSURE", "BATCH USES")
	for _, n := range r.GetWorstNodes() {
		s := n.GetService()
		t.Row(n.GetNode(), n.GetPool(), s.GetReplicas(), pair(s.GetUsed()), explain.Latency(s.GetP99Micros()), explain.Percent(s.GetPressure(), 1), pair(n.GetBatch()))
	}
	return Sections(w, t)
}
