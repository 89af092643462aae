package agent

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"sublet.example/sublet/internal/link"
)

const (
	// Hedge is how long a dial may go unanswered before the next broker is dialled beside it. A frozen broker
	// accepts connections and says nothing, and waiting it out would cost the lease.
	Hedge = 2 * time.Second

	firstWait   = 50 * time.Millisecond
	longestWait = 3 * time.Second
	// The first eagerTries take about as long as a lease. While that may yet be saved, no wait is over eagerWait.
	eagerTries, eagerWait = 40, time.Second
	// steadyAfter is how long a link must last to count as a success.
	steadyAfter = 3 * time.Second
	// maxFormer bounds the brokers that are remembered after they have left the list.
	maxFormer = 4
)

// Dialer chooses which broker to dial next, and when. Each node has its own order of the brokers, so that losing
// one moves only its nodes, and spreads them evenly over the rest. It is safe for concurrent use.
type Dialer struct {
	mu       sync.Mutex
	node     string
	zones    link.Zones
	zone     string // The node's.
	seeds    []string
	order    []string
	last     string // The broker of the last link.
	next     int
	failures int
	rng      *rand.Rand
}

// NewDialer returns a Dialer over at least one broker address. The seed feeds its jitter.
func NewDialer(node string, brokers []string, seed uint64) *Dialer {
	d := &Dialer{node: node, seeds: brokers, rng: rand.New(rand.NewPCG(seed, xxhash.Sum64String(node)))}
	d.Learn(nil)
	return d
}

// Learn adds the live brokers to the configured ones. Those that have left the list go last: they may only be restarting.
func (d *Dialer) Learn(brokers []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	order := slices.Concat(d.seeds, brokers)
	rank := func(broker string) uint64 { return xxhash.Sum64String(d.node + "\x00" + broker) }
	slices.SortFunc(order, func(a, b string) int { return cmp.Or(d.nearer(d.zone, a, b), cmp.Compare(rank(a), rank(b))) })
	order = slices.Compact(order)
	former := slices.DeleteFunc(slices.Clone(d.order), func(broker string) bool { return slices.Contains(order, broker) })
	d.order = slices.Concat(order, former[:min(len(former), maxFormer)]) // Those that left last come first.
}

// LearnZones puts the brokers of the node's own zone first.
func (d *Dialer) LearnZones(own string, zones link.Zones) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.zone, d.zones = own, zones
	slices.SortStableFunc(d.order, func(a, b string) int { return d.nearer(own, a, b) })
}

// nearer orders a zone's brokers before the others.
func (d *Dialer) nearer(zone, a, b string) int {
	distance := func(broker string) int {
		if zone != "" && d.zones[broker] == zone {
			return 0
		}
		return 1
	}
	return distance(a) - distance(b)
}

// Next returns the broker to dial, and how long to wait first. The wait doubles with each failed round of all brokers.
func (d *Dialer) Next() (broker string, wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.next %= len(d.order)
	if d.failures == 0 && d.order[d.next] == d.last {
		d.next = (d.next + 1) % len(d.order)
	}
	broker = d.order[d.next]
	wait = min(firstWait<<min(d.failures/len(d.order)*2, 16), longestWait)
	if d.failures < eagerTries {
		wait = min(wait, eagerWait)
	}
	d.next++
	d.failures++
	return broker, wait/4 + time.Duration(d.rng.Int64N(int64(wait*3/4)))
}

// Lost records the end of a link. After a steady one, dialling starts again from the node's first choice of the others.
func (d *Dialer) Lost(broker string, lasted time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if lasted >= steadyAfter {
		d.last, d.next, d.failures = broker, 0, 0
	}
}

// Others returns the brokers but one, in the node's order. Those of its zone, which may be lost with it, come last.
func (d *Dialer) Others(than string) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(d.order), func(broker string) bool { return broker == than })
	slices.SortStableFunc(others, func(a, b string) int { return d.nearer(d.zones[than], b, a) })
	return others
}
