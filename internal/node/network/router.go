//go:build linux

package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/nftables"

	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/mono"
)

const (
	// upkeepEvery is how often an agent compares the node with what its containers need.
	upkeepEvery = time.Second
	// retryAfter is how long it waits before it tries again to make a node forward.
	retryAfter = 30 * time.Second
	// countEvery is how often batch's flows are counted while the table may be crowded.
	countEvery = 10 * time.Second
)

// router is what an agent has made of its node. Private.changing guards it.
type router struct {
	wanted    bool // The node has had a container with a link, so its rules are kept up.
	triedAt   time.Time
	conn      *nftables.Conn
	inForce   *rules
	survey    *survey
	held      []slot
	resolver  io.Closer // Once this is closed, it exits with the last link.
	countedAt time.Time
	swept     bool   // Of what earlier agents left.
	said      string // The last complaint.
}

func (r *router) close() {
	if r.conn != nil {
		_ = r.conn.CloseLasting()
	}
	if r.resolver != nil {
		_ = r.resolver.Close()
	}
	*r = router{triedAt: r.triedAt, said: r.said}
}

// complain says each trouble once. The caller holds changing.
func (n *Private) complain(err error) {
	if err != nil && err.Error() != n.router.said {
		n.router.said = err.Error()
		n.log.Warn("could not keep up batch's network", "cause", err)
	}
}

// noteTrouble takes why the node forwards nothing, or nil.
func (n *Private) noteTrouble(err error) {
	if err == nil {
		n.trouble.Store(nil)
	} else if n.trouble.Swap(&err) == nil {
		n.log.Warn("the node can't forward, so only tasks that need no network can succeed here; see sublet doctor", "cause", err)
	}
}

// namespace returns one for a container, with no link if the node can't forward. The caller holds changing.
func (n *Private) namespace() (*namespace, error) {
	if !n.router.wanted && !n.NoForwarding && time.Since(n.router.triedAt) >= retryAfter {
		if ns := n.begin(); ns != nil {
			return ns, nil
		}
	}
	if r := n.router.inForce; n.router.wanted && (r == nil || !n.stillHolds(r)) {
		if err := n.refresh(); err != nil {
			return nil, err
		}
	}
	for {
		ns, unfit := n.spares.take()
		fits := ns == nil || (ns.Slot != 0) == n.givesLinks()
		if !fits {
			unfit = append(unfit, ns)
		}
		n.discard(unfit...)
		if ns == nil {
			return n.newNamespace()
		} else if fits {
			return ns, nil
		}
	}
}

// givesLinks may be false while the rules are kept up, for the containers of an earlier agent.
func (n *Private) givesLinks() bool { return n.router.wanted && !n.NoForwarding }

func (n *Private) discard(all ...*namespace) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, ns := range all {
		n.leave(&guest{ns: ns})
	}
}

// begin makes the node forward, and returns a first namespace. If it can't, it leaves the node as it was, and returns nil.
func (n *Private) begin() (ns *namespace) {
	n.router.wanted, n.router.triedAt = true, time.Now()
	err := n.refresh()
	if err == nil {
		ns, err = n.newNamespace()
	}
	if n.noteTrouble(err); err != nil {
		n.complain(n.owner.remove())
		n.router.close()
	} else if n.router.inForce.sparePods {
		if err := n.router.survey.checkWayOut(); err != nil {
			n.log.Warn("containers have no way out; --local-pods gives them one, and lets them reach this machine's pods", "cause", err)
		}
	}
	return ns
}

func (n *Private) newNamespace() (*namespace, error) {
	ns, err := openNamespace(unshareNetwork)
	if err == nil && n.givesLinks() {
		if ns.link, err = addLink(n.owner, ns.self, n.router.survey.mtu()); err == nil {
			err = cmp.Or(ns.raise(), n.openGate(ns.link))
		}
	}
	if err == nil {
		err = ns.furnish()
	}
	if err != nil {
		ns.close()
		return nil, err
	}
	if ns.Slot != 0 {
		ns.shape(n.warnUnshaped)
	}
	return ns, nil
}

func (n *Private) openGate(l link) error {
	if err := l.openGate(n.router.conn); err != nil {
		return fmt.Errorf("setting a link's rules of nftables: %w", err)
	}
	return nil
}

// linked returns the containers that have a link, by path.
func (n *Private) linked() map[string]*namespace {
	n.mu.Lock()
	defer n.mu.Unlock()
	all := map[string]*namespace{}
	for path, g := range n.guests {
		if g.ns != nil && g.ns.Slot != 0 {
			all[path] = g.ns
		}
	}
	return all
}

func (n *Private) sparesPods() bool { return n.SparePods != nil && n.SparePods() }

func (n *Private) clusterDNS() (servers []netip.AddrPort) {
	if n.ClusterDNS != nil {
		for _, address := range n.ClusterDNS().Servers() {
			servers = append(servers, netip.AddrPortFrom(address, dnsPort))
		}
	}
	return servers
}

// stillHolds reports whether a container may start under some rules. Any other change can wait for the upkeep.
func (n *Private) stillHolds(r *rules) bool {
	return r.sparePods == n.sparesPods() && !slices.ContainsFunc(n.clusterDNS(), func(a netip.AddrPort) bool { return !slices.Contains(r.exempt, a) })
}

// wantedRules also claims the ports that an earlier agent had.
func (n *Private) wantedRules(s *survey) *rules {
	r := &rules{owner: n.owner, nodeLimits: limitsFrom(readSysctl), surroundings: s.surroundings(n.owner, n.sparesPods()), exempt: n.clusterDNS(), held: n.router.held}
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, path := range slices.Sorted(maps.Keys(n.guests)) {
		g := n.guests[path]
		if g.report != "" {
			r.exempt = append(r.exempt, g.report.ports()...)
		} else if g.published && s.has(g.ns.link) {
			for i := range g.ports {
				_ = g.ports[i].take() // Its calls reach the container even while another program has it.
				r.published = append(r.published, publication{g.ports[i].address, g.ns.Slot})
			}
		}
	}
	return r
}

// refresh gives the node the rules that it should have now, whatever has become of them. The caller holds changing.
func (n *Private) refresh() (err error) {
	r := &n.router
	if r.conn == nil {
		if r.conn, err = nftables.New(nftables.AsLasting()); err != nil {
			return fmt.Errorf("opening nftables: %w", err)
		}
	}
	gates, _, unlisted := listTables(r.conn) // Before the survey, so that a gate with no link is no other agent's newest.
	s, err := takeSurvey()
	if err := cmp.Or(unlisted, err); err != nil {
		return err
	}
	own := n.owner.table()
	input, _ := r.conn.GetRules(own, &nftables.Chain{Name: inputChain}) // There may be no such table.
	if len(input) == 0 {
		r.inForce = nil
	}
	for path, ns := range n.linked() {
		if len(input) == 0 || s.has(ns.link) && !gates[ns.Slot] {
			noteCut(path, ns)
		}
	}
	want := n.wantedRules(s)
	if r.inForce == nil || r.inForce.nodeLimits != want.nodeLimits {
		err = want.replace(r.conn)
	} else if !reflect.DeepEqual(r.inForce, want) {
		want.fill(table{r.conn, own})
	}
	if err := cmp.Or(err, r.conn.Flush()); err != nil {
		return fmt.Errorf("setting rules of nftables: %w", err)
	}
	r.inForce, r.survey = want, s
	errs := []error{want.forwarding.turnOn(s.own), deleteIdleGates(r.conn, gates, func(at slot) bool { return s.batch[at] != nil })}
	for at, l := range s.batch {
		if l.Attrs().Group != uint32(n.owner) {
			continue
		}
		if len(input) == 0 || !gates[at] {
			errs = append(errs, unlessGone(n.openGate(link{at, l.Attrs().Index})))
		}
		if name := linkSysctl(v4, l, "forwarding"); readSysctl(name) == off { // Somebody has turned off ip_forward.
			errs = append(errs, unlessGone(writeSysctl(name, "1")))
		}
	}
	if want.firstRelayed() >= 0 {
		errs = append(errs, n.startResolver())
	}
	return errors.Join(errs...)
}

// noteCut records that a container has been without the node's rules. The node may then have reset its connections in its name.
func noteCut(path string, ns *namespace) {
	if ns.self == nil { // Nothing shows whether its last bytes had arrived by then.
		mark(path, cutOffSuffix, droppedSuffix)
		return
	}
	mark(path, cutOffSuffix)
	if owed, err := ns.owed(); err != nil || owed != (debt{}) {
		mark(path, droppedSuffix)
	}
}

func (n *Private) upkeep(ctx context.Context) {
	tick.Every(ctx, upkeepEvery, func() {
		n.discard(n.spares.takeAll(spareFor)...)
		n.changing.Lock()
		defer n.changing.Unlock()
		if n.router.wanted {
			n.complain(n.refresh())
		}
	})
}

// sweepOften spends at most a twentieth of its time reading the tracked connections.
func (n *Private) sweepOften(ctx context.Context) {
	const rest, shortestRest = 20, 200 * time.Millisecond
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.wake:
		case <-tick.Next(upkeepEvery):
		}
		if mono.Sleep(ctx, max(rest*n.sweep(), shortestRest)) != nil {
			return
		}
	}
}

// sweep lets go of the containers that have ended, and holds back those with too many flows. It returns how long it read.
func (n *Private) sweep() (took time.Duration) {
	n.mu.Lock()
	left := slices.Clone(n.leaving)
	n.mu.Unlock()
	gone, published := map[slot]bool{}, false
	for _, g := range left {
		if published = published || g.published; g.ns.Slot != 0 && (g.published || g.ns.self == nil || g.ns.used(device)) {
			gone[g.ns.Slot] = true
		}
	}
	var err error
	n.changing.Lock()
	if n.router.wanted && published { // First, or a caller could begin another flow.
		err = n.refresh()
	}
	r := n.router
	n.changing.Unlock()
	held, began := r.held, r.countedAt
	mustCount := r.inForce != nil && time.Since(began) >= countEvery && (len(held) > 0 || len(n.linked()) > 0 && r.inForce.mayBeCrowded())
	if r.inForce != nil && err == nil && (len(gone) > 0 || !r.swept || mustCount) {
		began = time.Now()
		linked := hasLink()
		var flows map[slot]int
		flows, err = sweepFlows(func(s slot) bool { return !gone[s] && linked(s) })
		held, took = r.inForce.overShare(flows), time.Since(began)
	}
	n.changing.Lock()
	defer n.changing.Unlock()
	n.router.countedAt = began
	if n.router.swept = r.inForce != nil && err == nil; !slices.Equal(held, n.router.held) && n.router.wanted {
		n.router.held = held
		n.complain(n.refresh())
	}
	n.complain(err) // They go all the same, since they hold memory. Their flows go with the next sweep.
	n.mu.Lock()
	defer n.mu.Unlock()
	n.leaving = slices.Delete(n.leaving, 0, len(left))
	for _, g := range left {
		n.dispose(g)
	}
	return took
}

// listTables returns the gates and the agents' tables that the node has.
func listTables(conn *nftables.Conn) (gates map[slot]bool, agents []owner, err error) {
	tables, err := conn.ListTables()
	if err != nil {
		return nil, nil, fmt.Errorf("listing the tables of nftables: %w", err)
	}
	gates = map[slot]bool{}
	for _, t := range tables {
		if s := slotNamed(t.Name); s != 0 && t.Family == nftables.TableFamilyNetdev {
			gates[s] = true
		} else if id, err := strconv.ParseUint(strings.TrimPrefix(t.Name, linkPrefix+"-"), 16, 32); err == nil && *owner(id).table() == (nftables.Table{Name: t.Name, Family: t.Family}) {
			agents = append(agents, owner(id))
		}
	}
	return gates, agents, nil
}

func deleteIdleGates(conn *nftables.Conn, gates map[slot]bool, linked func(slot) bool) error {
	for at := range gates {
		if !linked(at) {
			deleteTable(conn, gateOf(at))
		}
	}
	return conn.Flush()
}
