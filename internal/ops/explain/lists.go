package explain

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/link"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// nodeFigures are what a list of nodes can be sorted by.
var nodeFigures = map[string]func(*pb.Node) float64{
	"cpu": func(n *pb.Node) float64 {
		return float64(n.GetServices().GetCpuMillis()) / float64(max(1, n.GetCapacity().GetCpuMillis()))
	},
	"memory": func(n *pb.Node) float64 {
		return float64(n.GetServices().GetMemoryBytes()) / float64(max(1, n.GetCapacity().GetMemoryBytes()))
	},
	"granted":    func(n *pb.Node) float64 { return float64(n.GetGrant().GetTarget().GetCpuMillis()) },
	"allocated":  func(n *pb.Node) float64 { return float64(n.GetGrant().GetAllocated().GetCpuMillis()) },
	"containers": func(n *pb.Node) float64 { return float64(n.GetContainers()) },
	"waiting":    func(n *pb.Node) float64 { return float64(n.GetWaiting()) },
	"pressure":   func(n *pb.Node) float64 { return float64(n.GetPressure()) },
}

// NodeOrders lists the names that NodeFigure takes.
func NodeOrders() []string { return slices.Sorted(maps.Keys(nodeFigures)) }

// NodeFigure returns the figure of that name to sort nodes by, or nil.
func NodeFigure(name string) func(*pb.Node) float64 { return nodeFigures[name] }

// CheckReady returns an error if the broker behind a status takes no links, so that its lists would be short or empty.
func CheckReady(s *pb.GetStatusResponse) error {
	if !Doubtful(s) {
		return nil
	}
	for _, f := range Health(s) {
		if f.Level == Problem {
			return fmt.Errorf("the nodes can't be listed: %s", f.Text)
		}
	}
	return nil
}

// CheckNames refuses a pool or a broker that the cluster does not have, which would otherwise look like an empty one.
// An empty name passes.
func CheckNames(s *pb.GetStatusResponse, pool, broker string) error {
	if Doubtful(s) { // It may not know them all.
		return nil
	}
	if err := checkName("pool", pool, s.GetPools()); err != nil {
		return err
	}
	return checkName("broker", broker, s.GetBrokers())
}

func checkName[T interface{ GetName() string }](kind, name string, all []T) error {
	var names []string
	for _, item := range all {
		names = append(names, item.GetName())
	}
	if name == "" || slices.Contains(names, name) {
		return nil
	}
	return fmt.Errorf("there is no %s %q; the %ss are %s", kind, name, kind, strings.Join(names, ", "))
}

// Fate says what became of a missing node's containers.
func Fate(n *pb.MissingNode) string {
	if n.GetLost() {
		return "reported lost"
	}
	return "may be running"
}

// MissingNodesCommand lists the nodes that a finding about missing nodes counts.
const MissingNodesCommand = "sublet nodes --missing"

// BoundNodesCommand, and the name of a limit, lists the nodes that it binds.
const BoundNodesCommand = "sublet nodes --bound "

// faultHealth finds the nodes that have a link, but that a fault keeps from lending. A late reading often passes by itself.
func faultHealth(t *pb.Totals) (all []Finding) {
	for _, fault := range []struct {
		bound fmt.Stringer
		level Level
		what  string
	}{
		{link.BoundCantStart, Problem, "can start no container"},
		{link.BoundUnenforced, Problem, "can't enforce batch's limits"},
		{policy.BoundCertificate, Problem, "can take no work until 'sublet pki allow' names the pool"},
		{link.BoundBlind, Warning, "can't read what the services use"},
	} {
		if n := t.GetNodesByBound()[fault.bound.String()]; n > 0 {
			all = append(all, Finding{fault.level, Plural(n, "node") + " " + fault.what, BoundNodesCommand + fault.bound.String()})
		}
	}
	return all
}

func missingHealth(s *pb.GetStatusResponse) (all []Finding) {
	are := func(n uint32) string {
		if n == 1 {
			return "1 node is"
		}
		return Count(n) + " nodes are"
	}
	if n, names := s.GetMissingNodes()-s.GetMissingCordoned(), s.GetFirstMissing(); n > 0 {
		text := are(n) + " missing"
		if len(names) > 0 {
			text += ": " + strings.Join(names, ", ")
			if rest := int(n) - len(names); rest > 0 {
				text += " and " + Count(rest) + " more"
			}
		}
		all = append(all, Finding{Problem, text, MissingNodesCommand})
	}
	if n := s.GetMissingCordoned(); n > 0 {
		all = append(all, Finding{Note, are(n) + " cordoned and away", MissingNodesCommand})
	}
	return all
}
