package bench

import (
	"fmt"
	"net"
	"slices"
	"strconv"

	"sublet.example/sublet/internal/lab/scenario"
)

const (
	// nodesPerWorker keeps a worker far below the limit on open files, even while each agent has three dials under way.
	nodesPerWorker = 2500
	// ledgerSize is the number of members, when there are servers enough.
	ledgerSize = 3
	maxBrokers = 100
	// centre is the part that runs the scheduler, and that makes the report.
	centre = 0
)

// Plan says where everything runs. It follows from the options alone, so all parts of a run agree on it.
type Plan struct {
	Hosts   []string // One for each part.
	Port    int      // The first of a block. The centre takes results on it.
	Servers []Server // The ledger's members come first.
	// NodeParts are the parts that run simulated nodes. They take turns, so that each has its share of every group.
	NodeParts []int
	// RealParts run one real node each: the first of them node FirstReal, and so on.
	RealParts []int
	FirstReal int
}

// Server is one process that is a broker, a member of the ledger, or both.
type Server struct {
	Name   string
	Part   int
	API    string // Empty if it is not a broker.
	Ledger string // Empty if it is not a member.
}

// newPlan gives each server a machine of its own if there are enough, and the nodes all that are left.
func newPlan(hosts []string, port, brokers, members int, ledgerApart bool) Plan {
	p := Plan{Hosts: hosts, Port: port}
	members, firstBroker := max(members, ledgerSize), 0
	if ledgerApart {
		firstBroker = members
	} else if brokers < ledgerSize {
		members = 1
	}
	for i := range firstBroker + brokers {
		s := Server{Name: fmt.Sprintf("member-%d", i), Part: (1 + i) % len(hosts)}
		if i >= firstBroker {
			s.Name, s.API = fmt.Sprintf("broker-%d", i), p.address(s.Part, 1+2*i)
		}
		if i < members {
			s.Ledger = p.address(s.Part, 2+2*i)
		}
		p.Servers = append(p.Servers, s)
	}
	first := 1 + len(p.Servers)
	if first >= len(hosts) {
		first = 0
	}
	for part := first; part < len(hosts); part++ {
		p.NodeParts = append(p.NodeParts, part)
	}
	return p
}

// portsNeeded bounds the block of ports of a plan with so many brokers.
func portsNeeded(brokers int) int { return 1 + 2*(ledgerSize+brokers) }

func (p *Plan) address(part, offset int) string {
	return net.JoinHostPort(p.Hosts[part], strconv.Itoa(p.Port+offset))
}

// Brokers returns the addresses that agents and schedulers dial.
func (p *Plan) Brokers() []string {
	var addresses []string
	for _, s := range p.Servers {
		if s.API != "" {
			addresses = append(addresses, s.API)
		}
	}
	return addresses
}

// reserve takes the last parts from the simulated nodes, and gives one to each of n real nodes from first on.
func (p *Plan) reserve(first, n int) error {
	if least := 1 + len(p.Servers) + 1 + n; len(p.Hosts) < least {
		return fmt.Errorf("hosts: with %d real nodes there must be at least %d, not %d", n, least, len(p.Hosts))
	}
	cut := len(p.NodeParts) - n
	p.NodeParts, p.RealParts, p.FirstReal = p.NodeParts[:cut], p.NodeParts[cut:], first
	return nil
}

func (p *Plan) partOf(node int) int {
	if i := node - p.FirstReal; 0 <= i && i < len(p.RealParts) {
		return p.RealParts[i]
	}
	return p.NodeParts[node%len(p.NodeParts)]
}

// nodesOf returns the nodes of one part.
func (p *Plan) nodesOf(s *scenario.Scenario, part int) []int {
	var nodes []int
	for node := range s.Size() {
		if p.partOf(node) == part {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// deal splits nodes among as few workers as will do.
func deal(nodes []int) [][]int {
	hands := make([][]int, (len(nodes)+nodesPerWorker-1)/nodesPerWorker)
	for i, node := range nodes {
		hands[i%len(hands)] = append(hands[i%len(hands)], node)
	}
	return hands
}

const loopback = "127.0.0.1"

func (p *Plan) hasServer(part int) bool {
	return slices.ContainsFunc(p.Servers, func(s Server) bool { return s.Part == part })
}
