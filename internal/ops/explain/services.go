package explain

import (
	"cmp"
	"fmt"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/service"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// Latency writes microseconds, or a dash for none.
func Latency(micros int64) string {
	if micros <= 0 {
		return "-"
	}
	return Span(time.Duration(micros) * time.Microsecond)
}

// ServiceTarget returns the target that is in force, or else the one that the policy has ready.
func ServiceTarget(s *pb.Service) int64 {
	return cmp.Or(s.GetTerms().GetTargetMicros(), s.GetPolicy().GetTargetMicros())
}

// ServiceState says in a word or two whether batch may run beside a service.
func ServiceState(s *pb.Service) string {
	switch p := s.GetPolicy(); {
	case p.GetPausedUntilUnix() != 0:
		return "paused"
	case p != nil && p.Lend != nil && !p.GetLend(), s.GetNodes() > 0 && s.GetClosedNodes() == s.GetNodes():
		return "refused"
	case s.GetClosedNodes() > 0:
		return "partly refused"
	}
	return "allowed"
}

// Service says where a service runs, what it asks, and how it fares, a sentence or two for each.
func Service(s *pb.Service) []string {
	if s.GetNodes() == 0 {
		return []string{s.GetName() + " runs on no linked node.", serviceLending(s)}
	}
	lines := []string{
		fmt.Sprintf("%s has %s on %s. They request %s, and use %s.", s.GetName(), Plural(s.GetReplicas(), "replica"), Plural(s.GetNodes(), "node"),
			Both(apipb.ResourcesFrom(s.GetRequested())), Both(apipb.ResourcesFrom(s.GetUsed()))),
		serviceLending(s), serviceTarget(s), serviceHealth(s), serviceSurge(s),
	}
	if s.GetTermsDiffer() {
		lines = append(lines, "Its terms are not the same on all of its nodes. Those above are from one of them.")
	}
	if s.GetProblem() != "" {
		lines = append(lines, "PROBLEM: "+s.GetProblem())
	}
	return lines
}

// setBy names the source of a term that is in force.
func setBy(inPolicy bool) string {
	if inPolicy {
		return "the policy"
	}
	return "its pods or its agents' rules"
}

func serviceLending(s *pb.Service) string {
	p := s.GetPolicy()
	shared := "Batch is on " + Count(s.GetSharedNodes()) + " of its nodes."
	heeded := fmt.Sprintf("%s of its nodes have closed. %s", Count(s.GetClosedNodes()), shared)
	switch state := ServiceState(s); {
	case state == "paused":
		return "Lending beside it is paused until " + time.Unix(p.GetPausedUntilUnix(), 0).UTC().Format(time.RFC3339) + ". " + heeded
	case state == "allowed":
		return "Batch may run beside it. " + shared
	case p != nil && p.Lend != nil:
		return "The policy allows no batch beside it. " + heeded
	}
	return "Its pods' annotations allow no batch beside them. " + heeded
}

func serviceTarget(s *pb.Service) string {
	t, p := s.GetTerms(), s.GetPolicy()
	if t.GetTargetMicros() == 0 {
		return "It has no target. Give it one in the policy or by annotation, so that its nodes need not guess."
	}
	text := "Its target for the p99 is " + Latency(t.GetTargetMicros()) + ", from " + setBy(p.GetTargetMicros() != 0) + "."
	if t.GetProbe() != "" {
		text += " Its probe is " + t.GetProbe() + ", from " + setBy(p.GetProbe() != "") + "."
	}
	return text
}

func serviceHealth(s *pb.Service) string {
	text := "No probe has a reading."
	if s.GetProbedNodes() > 0 {
		text = fmt.Sprintf("Probes have readings on %s, and the worst p99 is %s.", Plural(s.GetProbedNodes(), "node"), Latency(s.GetP99Micros()))
	}
	text += " Its worst replica waits for a CPU " + Percent(s.GetPressure(), 1) + " of the time."
	if s.GetSlowNodes() > 0 {
		text += " It is slow on " + Plural(s.GetSlowNodes(), "node") + ", though batch need not be the cause."
	}
	return text
}

func serviceSurge(s *pb.Service) string {
	t, record := s.GetTerms(), s.GetRecord()
	growth := func(bytes int64) string { return Memory(grant.Bytes(bytes)) + " a second for each core" }
	watched := time.Duration(record.GetWatchedMs()) * time.Millisecond
	text := fmt.Sprintf("In %s of watching, it has used up to %s of its CPU request, and taken memory at up to %s.",
		Span(watched), Percent(record.GetLoad(), 1), growth(record.GetGrowthBytes()))
	switch t.GetWorstSurge() {
	case pb.WorstSurge_WORST_SURGE_GIVEN:
		text += fmt.Sprintf(" Its worst surge is stated as %d%% of its CPU request, and %s.", t.GetSurgeCpuPercent(), growth(t.GetSurgeGrowthBytes()))
	case pb.WorstSurge_WORST_SURGE_LEARNED:
		if text += " Its worst surge is learned from that"; watched < service.LearnFor {
			text += ", and counts in " + Span(service.LearnFor-watched)
		}
		text += "."
	default:
	}
	if s.GetTrustingNodes() == 0 {
		return text + " All of its nodes are ready for any surge."
	}
	return text + " " + Count(s.GetTrustingNodes()) + " of its nodes plan for less than any surge."
}

// Silent says that some nodes list no services. It is empty if all do.
func Silent(nodes uint32) string {
	if nodes == 0 {
		return ""
	}
	return "this leaves out " + Plural(nodes, "node") + " with an agent from before 0.6.0, which heeds no service's terms and no pause"
}
