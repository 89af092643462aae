package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// Level is how much a Finding matters.
type Level uint8

// The levels, worst first.
const (
	Problem Level = iota // Something has failed.
	Warning              // Lending is off where somebody may expect it.
	Note                 // Lending is held back on purpose.
)

func (l Level) String() string { return [...]string{"problem", "warning", "note"}[l] }

// Finding is one thing that an operator should know of a cluster.
type Finding struct {
	Level Level
	Text  string
	Next  string // A command that helps, if there is one.
}

// crowded is the share of its links at which a broker deserves a word, as does a pool at that share of its total.
const crowded = 0.9

// Health returns the findings in a status, worst first. A healthy cluster has none.
func Health(s *pb.GetStatusResponse) []Finding {
	var all []Finding
	for _, problem := range s.GetLedgerProblems() {
		all = append(all, Finding{Problem, "ledger: " + problem, ""})
	}
	if len(all) > 0 {
		all[len(all)-1].Next = "sublet ledger status"
	}
	informed := false
	for _, b := range s.GetBrokers() {
		informed = informed || b.GetReady()
		switch {
		case b.GetLeaving():
			all = append(all, Finding{Note, "broker " + b.GetName() + " is shutting down", ""})
		case !b.GetReady():
			all = append(all, Finding{Problem, fmt.Sprintf("broker %s is not ready: %s", b.GetName(), b.GetProblem()), ""})
		case b.GetShedding() != nil:
			all = append(all, Finding{Warning, "broker " + b.GetName() + " has shed starts or new links in the last minute: " + whyItSheds(b.GetShedding()), ""})
		case float64(b.GetLinks()) >= crowded*float64(b.GetMaxLinks()):
			text := fmt.Sprintf("broker %s holds %s of its %s links: add a broker", b.GetName(), Count(b.GetLinks()), Count(b.GetMaxLinks()))
			all = append(all, Finding{Warning, text, ""})
		}
	}
	// Without the ledger every scheduler looks dead, and saying so would send the operator the wrong way.
	if informed {
		if s.MissingNodes == nil && len(s.GetLedgerProblems()) == 0 {
			all = append(all, Finding{Warning, "the ledger did not say in time whether any node is missing", MissingNodesCommand})
		}
		all = slices.Concat(all, cloneHealth(s), zoneHealth(s.GetBrokers()), quorumHealth(s.GetMembers()), missingHealth(s), faultHealth(s.GetTotals()))
		for _, p := range s.GetPools() {
			all = append(all, poolHealth(p)...)
		}
		if s.GetTotals().GetNodes() == 0 && s.GetMissingNodes() == 0 {
			all = append(all, Finding{Warning, "no node is linked: start the agent on each machine to lend", "sublet agent"})
		}
	}
	slices.SortStableFunc(all, func(a, b Finding) int { return cmp.Compare(a.Level, b.Level) })
	return all
}

func whyItSheds(s *pb.Shedding) string {
	if s.GetSlowLedger() {
		return "its commits were too slow, so look at its CPU, and at the CPU and disk of the ledger's leader"
	}
	return fmt.Sprintf("it got %.2f cores and needed at least %.2f, so give it more CPU or add a broker", s.GetCoresUsed(), s.GetCoresNeeded())
}

func poolHealth(p *pb.Pool) (all []Finding) {
	name, nodes := p.GetName(), p.GetTotals().GetNodes()
	add := func(level Level, text, next string) {
		all = append(all, Finding{level, "pool " + name + " " + text, next})
	}
	switch start := "sublet scheduler --pool " + name; {
	case p.GetSchedulerAlive() || nodes == 0:
	case p.GetSessionNumber() == 0:
		add(Warning, "has no scheduler yet, so it lends nothing of its "+Plural(nodes, "node"), start)
	default:
		add(Problem, "HAS NO SCHEDULER: the grants of its "+Plural(nodes, "node")+" run out, and the work on them is killed", start)
	}
	if p.GetBacklogged() {
		add(Problem, "takes no new work: its scheduler has not confirmed "+Plural(p.GetUnconfirmedEnds(), "end"), "")
	}
	switch {
	case p.GetStopped():
		add(Warning, "is stopped: it lends nothing until the switch is reset", "sublet policy history")
	case p.GetCordoned():
		add(Note, "is cordoned: it takes no new work", "sublet uncordon --pool "+name)
	case p.GetWindow() != nil:
		add(Note, "is capped: "+apipb.WindowFrom(p.GetWindow()).String(), "sublet policy get")
	case p.GetHalted():
		add(Note, "grows no grant for now: many of its nodes shrank together", "")
	case nearItsTotal(p):
		add(Note, "holds about the total that its policy allows: more work waits, however much is idle", "sublet policy get")
	}
	return all
}

func nearItsTotal(p *pb.Pool) bool {
	return !grant.Total(apipb.ResourcesFrom(p.GetTotal())).Admits(apipb.ResourcesFrom(p.GetTotals().GetAllocated()).Scale(1 / crowded))
}

// PoolState says in a word or two whether a pool lends.
func PoolState(p *pb.Pool) string {
	switch {
	case !p.GetInPolicy():
		return "removed"
	case p.GetStopped():
		return "stopped"
	case !p.GetSchedulerAlive():
		return "no scheduler"
	case p.GetBacklogged():
		return "ends unconfirmed"
	case p.GetCordoned():
		return "cordoned"
	case p.GetWindow() != nil:
		return "capped"
	case p.GetHalted():
		return "growth halted"
	default:
		return "lending"
	}
}

// BrokerState says whether a broker is ready, or why not.
func BrokerState(b *pb.BrokerStatus) string {
	switch {
	case !b.GetReady():
		return "not ready: " + b.GetProblem()
	case b.GetShedding() != nil:
		return "ready, but has shed lately"
	}
	return "ready"
}

// Doubtful reports whether a status comes from a broker that is not ready, which may take the rest for dead.
func Doubtful(s *pb.GetStatusResponse) bool {
	return !slices.ContainsFunc(s.GetBrokers(), func(b *pb.BrokerStatus) bool { return b.GetName() == s.GetAnsweredBy() && b.GetReady() })
}

// Missing says that a read left out some brokers' nodes. It is empty if none was.
func Missing(brokers []string) string {
	if len(brokers) == 0 {
		return ""
	}
	return "this leaves out the nodes of brokers that did not answer: " + strings.Join(brokers, ", ")
}

// Split is where some nodes' capacity goes. Its four parts add up to Capacity.
type Split struct {
	Capacity grant.Resources
	Services grant.Resources
	Batch    grant.Resources // Lent, and in use.
	Unused   grant.Resources // Lent, and not in use.
	Idle     grant.Resources // Not lent.
}

// SplitOf divides a total. Readings of different moments can overlap, so each part gets at most what is left.
func SplitOf(t *pb.Totals) Split {
	from := apipb.ResourcesFrom
	s := Split{Capacity: from(t.GetCapacity())}
	left := s.Capacity
	take := func(part grant.Resources) grant.Resources {
		part = part.Min(left)
		left = left.Sub(part)
		return part
	}
	s.Services = take(from(t.GetServices()))
	s.Batch = take(from(t.GetBatch()))
	// One node's figures say what it leaves unlent, and so may lack that sum. Those of several give only a lower bound.
	usage := link.Usage{Services: s.Services, Batch: s.Batch}
	s.Idle = take(usage.Unlent(s.Capacity, from(t.GetTarget())).Max(from(t.GetUnlent())))
	s.Unused = left
	return s
}

// Pressure returns the CPU pressure, in percent, that a share q of a total's nodes are at or under.
func Pressure(t *pb.Totals, q float64) int {
	var all, seen float64
	for _, n := range t.GetNodesByPressure() {
		all += float64(n)
	}
	for percent, n := range t.GetNodesByPressure() {
		if seen += float64(n); n > 0 && seen >= q*all {
			return percent
		}
	}
	return 0
}
