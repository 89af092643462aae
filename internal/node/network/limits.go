//go:build linux

package network

import (
	"context"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"sublet.example/sublet/mono"
)

// The gateway's sockets draw on tables that the node's services need too. Batch gets a part of each, and waits when that is taken.

const (
	// trackedFor is how long connection tracking keeps a flow that has ended, by default. TIME_WAIT lasts half as long.
	trackedFor = 2 * time.Minute
	// The kernel can't drop a neighbour for so long after it last answered, or after it was asked in vain.
	reachableFor, unansweredFor = 50 * time.Second, 5 * time.Second
	// retryEvery is how often a flow that waits for room looks again.
	retryEvery = 50 * time.Millisecond
)

// nodeLimits are batch's parts, by the node's settings at one time.
type nodeLimits struct {
	readAt     time.Time
	ports      []uint16 // The top quarter of the ephemeral ones.
	lasting    []uint16 // Those above the ephemeral ones, or else just below. With none at all, they are ports.
	flowTable  int      // The size of the smallest table that keeps each flow for a while after its end.
	neighbours int
}

var lastLimits atomic.Pointer[nodeLimits]

func limits() *nodeLimits {
	last := lastLimits.Load()
	if last == nil || time.Since(last.readAt) > time.Second {
		last = limitsFrom(readSysctl)
		lastLimits.Store(last)
	}
	return last
}

// readSysctl returns nothing for a setting that the calling thread's namespace lacks.
func readSysctl(name string) string {
	text, _ := os.ReadFile("/proc/sys/" + name)
	return strings.TrimSpace(string(text))
}

func limitsFrom(sysctl func(name string) string) *nodeLimits {
	number := func(text string, otherwise int) int {
		if n, err := strconv.Atoi(text); err == nil && n > 0 {
			return n
		}
		return otherwise
	}
	l := &nodeLimits{
		readAt:     time.Now(),
		flowTable:  2 * max(number(sysctl("net/ipv4/tcp_max_tw_buckets"), 0), 1<<18), // A node with fewer means to overflow them.
		neighbours: min(number(sysctl("net/ipv4/neigh/default/gc_thresh3"), 1024), number(sysctl("net/ipv6/neigh/default/gc_thresh3"), 1<<20)) / 2,
	}
	if number(sysctl("net/netfilter/nf_conntrack_count"), 0) > 0 {
		l.flowTable = min(l.flowTable, number(sysctl("net/netfilter/nf_conntrack_max"), l.flowTable))
	}
	low, high, _ := strings.Cut(sysctl("net/ipv4/ip_local_port_range"), "\t")
	first, last := number(low, 32768), number(high, 60999)
	for port := last - (last-first)/4; port <= last; port++ {
		l.ports = append(l.ports, uint16(port))
	}
	const fewestLasting, firstUnprivileged = 1024, 1024
	for port := last + 1; port <= math.MaxUint16; port++ {
		l.lasting = append(l.lasting, uint16(port))
	}
	for port := first - 1; port >= firstUnprivileged && len(l.lasting) < fewestLasting; port-- {
		l.lasting = append(l.lasting, uint16(port))
	}
	for reserved := range strings.SplitSeq(sysctl("net/ipv4/ip_local_reserved_ports"), ",") {
		low, high, _ := strings.Cut(reserved, "-")
		first := number(low, 0)
		last := number(high, first)
		isReserved := func(port uint16) bool { return int(port) >= first && int(port) <= last }
		l.ports, l.lasting = slices.DeleteFunc(l.ports, isReserved), slices.DeleteFunc(l.lasting, isReserved)
	}
	if len(l.lasting) == 0 {
		l.lasting = l.ports
	}
	return l
}

var (
	portsTried atomic.Uint64
	firstPort  = uint64(rand.Uint32()) // Processes that share a node start apart.
)

// nextPort goes around batch's TCP ports, so that each rests for as long as it can. A UDP port is random, which a look-up relies on
// against forged answers. If all are reserved, the choice is the kernel's.
func (l *nodeLimits) nextPort(protocol string) int {
	if protocol == "udp" && len(l.ports) > 0 {
		return int(l.ports[rand.N(len(l.ports))])
	}
	return nextOf(l.ports)
}

func nextOf(ports []uint16) int {
	if len(ports) == 0 {
		return 0
	}
	return int(ports[(firstPort+portsTried.Add(1))%uint64(len(ports))])
}

// budget keeps one gateway within its [nodeLimits].
type budget struct {
	open       quota[*route]
	opened     *rate.Limiter
	neighbours quota[netip.Addr]
}

func newBudget() *budget { return &budget{opened: rate.NewLimiter(1, 1<<30)} } // Its first use cuts the burst to size.

// admit returns once there is room for a flow, which has that room until ctx ends. Open flows take at most an eighth of the table, and those
// that have ended five sixteenths.
func (b *budget) admit(ctx context.Context, l *nodeLimits, flow *route, turn chan struct{}) error {
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	b.opened.SetLimit(rate.Limit(float64(l.flowTable) / 4 / trackedFor.Seconds()))
	b.opened.SetBurst(max(1, l.flowTable/16))
	if err := b.opened.Wait(ctx); err != nil {
		return err
	}
	return b.open.take(ctx, flow, max(1, l.flowTable/8), func() time.Duration { return 0 })
}

// quota bounds how many different keys are in use. Its zero value is ready.
type quota[K comparable] struct {
	mu    sync.Mutex
	users map[K]int
}

// take returns once key is in use, as it then is until ctx ends, and for linger's time after that.
func (q *quota[K]) take(ctx context.Context, key K, most int, linger func() time.Duration) error {
	for !q.try(key, most) {
		if err := mono.Sleep(ctx, retryEvery); err != nil {
			return err
		}
	}
	context.AfterFunc(ctx, func() { time.AfterFunc(linger(), func() { q.leave(key) }) })
	return nil
}

func (q *quota[K]) try(key K, most int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.users == nil {
		q.users = map[K]int{}
	}
	if q.users[key] == 0 && len(q.users) >= most {
		return false
	}
	q.users[key]++
	return true
}

func (q *quota[K]) leave(key K) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.users[key]--
	if q.users[key] == 0 {
		delete(q.users, key)
	}
}
