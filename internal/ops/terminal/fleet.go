package terminal

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// pair is CPU and memory in one cell, with no space, so that a row splits into fields.
func pair(m *pb.Resources) string {
	r := apipb.ResourcesFrom(m)
	return explain.Cores(r.CPU) + "/" + explain.Memory(r.Memory)
}

// Status prints a cluster's findings, and then its capacity and its parts.
func Status(w io.Writer, s *pb.GetStatusResponse) error {
	findings := explain.Health(s)
	if len(findings) == 0 {
		shout(w, green, "All is well.")
	}
	for _, f := range findings {
		shout(w, [...]string{red, yellow, bold}[f.Level], strings.ToUpper(f.Level.String())+": "+f.Text)
		if f.Next != "" {
			Line(w, "  try: %s", f.Next)
		}
	}
	fmt.Fprintln(w)
	Line(w, "Cluster %s, as %s sees it: %s, policy version %d.",
		cmp.Or(s.GetCluster(), "unknown"), s.GetAnsweredBy(), explain.Plural(s.GetTotals().GetNodes(), "node"), s.GetPolicyVersion())
	for _, p := range s.GetPools() {
		if next := p.GetNextWindow(); next != nil {
			Line(w, "The next window of pool %s: %v.", p.GetName(), apipb.WindowFrom(next))
		}
	}
	return Sections(w, splitTable(explain.SplitOf(s.GetTotals())), poolTable(s.GetPools()), brokerTable(s.GetBrokers()), memberTable(s.GetMembers()))
}

func splitTable(s explain.Split) *Table {
	t := NewTable("CAPACITY", "CORES", "", "MEMORY", "")
	row := func(name string, r grant.Resources) {
		if s.Capacity == (grant.Resources{}) { // No linked node says what it uses.
			t.Row(name, "-", "", "-", "")
			return
		}
		t.Row(name, explain.Cores(r.CPU), explain.Percent(r.CPU, s.Capacity.CPU), explain.Memory(r.Memory), explain.Percent(r.Memory, s.Capacity.Memory))
	}
	row("used by services", s.Services)
	row("lent, in use", s.Batch)
	row("lent, unused", s.Unused)
	row("left idle", s.Idle)
	return t
}

// Pools prints a row for each pool.
func Pools(w io.Writer, pools []*pb.Pool) error { return poolTable(pools).Print(w) }

func poolTable(pools []*pb.Pool) *Table {
	t := NewTable("POOL", "NODES", "CAPACITY", "SERVICES", "GRANTED", "ALLOCATED", "CONTAINERS", "STATE")
	for _, p := range pools {
		sum := p.GetTotals()
		t.Row(p.GetName(), explain.Count(sum.GetNodes()), pair(sum.GetCapacity()), pair(sum.GetServices()), pair(sum.GetTarget()),
			pair(sum.GetAllocated()), explain.Count(p.GetContainers()), explain.PoolState(p))
	}
	return t
}

func brokerTable(brokers []*pb.BrokerStatus) *Table {
	t := NewTable("BROKER", "ADDRESS", "LINKS", "UP", "STATE")
	for _, b := range brokers {
		links, up := "-", "-"
		if b.GetUptime() != nil {
			links, up = explain.Count(b.GetLinks()), explain.Span(b.GetUptime().AsDuration())
		}
		t.Row(b.GetName(), b.GetAddress(), links, up, explain.BrokerState(b))
	}
	return t
}

func memberTable(members []*pb.MemberStatus) *Table {
	t := NewTable("LEDGER", "ADDRESS", "TERM", "APPLIED", "STATE")
	for _, m := range members {
		t.Row(m.GetName(), m.GetAddress(), m.GetTerm(), m.GetApplied(), m.GetPhase())
	}
	return t
}

// Nodes prints a row for each node.
func Nodes(w io.Writer, nodes []*pb.Node) error {
	t := NewTable("NODE", "POOL", "CAPACITY", "SERVICES", "GRANTED", "ALLOCATED", "CONTAINERS", "WAITING", "PRESSURE", "BOUND")
	for _, n := range nodes {
		t.Row(n.GetName(), n.GetPool(), pair(n.GetCapacity()), pair(n.GetServices()), pair(n.GetGrant().GetTarget()),
			pair(n.GetGrant().GetAllocated()), n.GetContainers(), n.GetWaiting(), explain.Percent(n.GetPressure(), 1), explain.NodeOf(n).Bound())
	}
	return t.Print(w)
}

// MissingNodes prints a row for each node that has lost its link.
func MissingNodes(w io.Writer, nodes []*pb.MissingNode) error {
	t := NewTable("NODE", "MISSING", "CONTAINERS")
	for _, n := range nodes {
		t.Row(n.GetName(), explain.Span(n.GetMissingFor().AsDuration()), explain.Fate(n))
	}
	return t.Print(w)
}

// Containers prints a row for each container.
func Containers(w io.Writer, containers []*pb.Container) error {
	t := NewTable("CONTAINER", "POOL", "NODE", "REQUEST", "STATE", "ENDED")
	sizes := map[grant.Resources]string{} // They are few, and slow to write.
	for _, c := range containers {
		r := apipb.RecordFrom(c)
		if sizes[r.Request] == "" {
			sizes[r.Request] = pair(c.GetRequest())
		}
		ended := "-"
		if r.EndedAt != 0 {
			ended = c.GetEndedAt().AsTime().Format(time.RFC3339)
		}
		t.Row(c.GetId(), r.Pool, cmp.Or(r.Node, "-"), sizes[r.Request], explain.Outcome(r), ended)
	}
	return t.Print(w)
}

// Node prints the arithmetic from a node's capacity to its grant.
func Node(w io.Writer, n explain.Node) error {
	shout(w, bold, n.Headline()+".")
	Line(w, "The limit that binds is %q: %s.", n.Bound(), n.Why())
	if n.Rule != "" {
		Line(w, "%s", n.Rule)
	}
	t := NewTable("", " CORES", "  MEMORY", "", "")
	for _, s := range n.Steps() {
		mark := ""
		if s.Binds {
			mark = "<-"
		}
		t.Row(fmt.Sprintf("%1s %s", s.Sign, s.Name), fmt.Sprintf("%6.2f", s.Amount.CPU.Cores()), fmt.Sprintf("%8s", explain.Memory(s.Amount.Memory)), mark, s.Note)
	}
	footer := NewTable()
	footer.Row(n.Now())
	if n.Ushers != "" {
		footer.Row(n.Ushers)
	}
	footer.Row(n.Standing)
	return Sections(w, t, footer)
}

// Container prints what became of a container.
func Container(w io.Writer, r container.Record) error { return Story(w, explain.Container(r)) }

// Story prints a headline and its facts.
func Story(w io.Writer, story explain.Story) error {
	t := NewTable()
	shout(w, bold, story.Headline+".")
	for _, f := range story.Facts {
		t.Row(f.Label, f.Text)
	}
	return Sections(w, t)
}
