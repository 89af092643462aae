package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"sublet.example/sublet/grant"
)

var (
	// ErrRemoved stops a member whose name was removed from the cluster.
	ErrRemoved = errors.New("this member was removed from the cluster, and its name can't be used again")

	errUnfounded = advisedError{errors.New("no member belongs to a cluster yet"), ": found one with `sublet ledger found`"}
	errBehind    = errors.New("this member is still catching up after its start")
)

// gate is the restart rule. A disk may be old or empty, and nothing on it says so; such a member has forgotten
// votes and acknowledgements that others count on. Each of those is known to the member that received it, so the
// answers of all the others bound what this one may have forgotten:
//
//  1. Until all have answered, it takes no part in Raft. A voucher can stand in for one answer: see pact.go.
//  2. It takes their highest term, and votes only in later ones.
//  3. Until its own log is as far along as the best answer, it votes only for candidates that are, and never for itself.
type gate struct {
	self     string
	settings []Peer

	mu      sync.Mutex
	answers map[string]Standing // Each was asked for after this process started. They stop changing at the pass.
	waived  string              // The operator says that this one is gone for good.
	term    uint64              // The highest term of the answers, from the pass on.
	index   uint64              // The highest index of its own log and of the answers, from the pass on.
	open    bool                // The log has reached the best answer. It never closes again.
	starts  map[string]uint64   // For each other member that it has seen starting: where its own log ended then.
}

func newGate(self string, settings []Peer) *gate {
	return &gate{self: self, settings: settings, answers: map[string]Standing{}, starts: map[string]uint64{}}
}

// others returns whom to ask: every member that the settings, the disk or an answer names, unless its removal is known
// to be committed. A member joins without a vote first, so someone whom an old disk knows always knows of the next.
func (g *gate) others(own Standing) []Peer {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.othersLocked(own)
}

func (g *gate) othersLocked(own Standing) []Peer {
	known := []Standing{own}
	for _, name := range slices.Sorted(maps.Keys(g.answers)) {
		if a := g.answers[name]; own.Cluster == 0 || a.Cluster == own.Cluster {
			known = append(known, a)
		}
	}
	skip, named := map[string]bool{g.self: true, g.waived: true}, slices.Clone(g.settings)
	for _, s := range known {
		for _, name := range s.Removed {
			skip[name] = true
		}
		for _, seat := range s.Seats {
			named = append(named, seat.Peer)
		}
	}
	return slices.DeleteFunc(named, func(p Peer) bool {
		seen := skip[p.Name]
		skip[p.Name] = true
		return seen
	})
}

func (g *gate) hear(answers map[string]Standing) {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.Copy(g.answers, answers)
	for _, a := range answers {
		if _, answered := g.answers[a.Holds.Absent]; !answered && a.Holds.Keeper == g.self && a.Voucher != nil {
			g.answers[a.Holds.Absent] = Standing{Name: a.Holds.Absent, Cluster: a.Cluster, Term: a.Voucher.Term, Last: a.Voucher.Last}
		}
	}
}

func (g *gate) heard() map[string]Standing {
	g.mu.Lock()
	defer g.mu.Unlock()
	return maps.Clone(g.answers)
}

// pass returns the cluster and the term to start with, or the reason to go on waiting.
func (g *gate) pass(own Standing) (grant.ClusterID, uint64, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if saysRemoved(own, g.answers) {
		return 0, 0, ErrRemoved
	}
	cluster, witness, term := own.Cluster, g.self, own.Term
	var missing []string
	for _, p := range g.othersLocked(own) {
		a, answered := g.answers[p.Name]
		switch {
		case !answered:
			missing = append(missing, p.String())
		case cluster == 0:
			cluster, witness = a.Cluster, p.Name
		case a.Cluster != 0 && a.Cluster != cluster:
			return 0, 0, fmt.Errorf("%s belongs to cluster %016x, but %s to %016x: empty the data folder of the one that is wrong",
				witness, uint64(cluster), p.Name, uint64(a.Cluster))
		}
		if a.Shuns(g.self) { // For a moment only. Once it has started, a member must be able to stand in for either other.
			return 0, 0, fmt.Errorf("%s has yet to hear that its pact is over", p.Name)
		}
		term = max(term, a.Term)
	}
	if len(missing) > 0 {
		return 0, 0, advisedError{
			fmt.Errorf("no answer from %s: a starting member must hear from all the others", strings.Join(missing, " and ")),
			"; if one is gone for good, see `sublet ledger remove --help`",
		}
	}
	if err := g.mayCopyLocked(own); err != nil {
		return 0, 0, err
	}
	if cluster == 0 {
		return 0, 0, errUnfounded
	}
	maps.DeleteFunc(g.answers, func(_ string, a Standing) bool { return a.Cluster != cluster })
	g.term, g.index = term, own.Last.Index
	for _, a := range g.answers {
		g.index = max(g.index, a.Last.Index)
	}
	return cluster, term, nil
}

// mayCopyLocked leaves it to a person when two copies are gone, since the third may lack the last writes.
func (g *gate) mayCopyLocked(own Standing) error {
	if !own.SetAside || own.Last != (Position{}) {
		return nil
	}
	for _, p := range g.othersLocked(own) {
		if a := g.answers[p.Name]; a.Last == (Position{}) || a.Phase == CatchingUp {
			return fmt.Errorf("its copy was damaged, and %s has no whole one either; to go on with what is left, which may lack "+
				"the last writes, move the folder %s* out of this member's data folder and restart it", p.Name, asidePrefix)
		}
	}
	return nil
}

func (g *gate) sawStart(name string, own Standing) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if _, seated := own.Seat(name); seated {
		g.starts[name] = own.Last.Index
	}
}

// cold is as in [Log.Cold]. It calls seats only if some member's start is recent.
func (g *gate) cold(applied uint64, seats func() []Seat) bool {
	g.mu.Lock()
	own, waived, started := applied <= g.index, g.waived, map[string]bool{}
	for name, index := range g.starts {
		if applied <= index {
			started[name] = true
		}
	}
	g.mu.Unlock()
	return own || len(started) > 0 && !slices.ContainsFunc(seats(), func(s Seat) bool {
		return s.Voter && s.Peer.Name != g.self && s.Peer.Name != waived && !started[s.Peer.Name]
	})
}

func saysRemoved(own Standing, answers map[string]Standing) bool {
	for _, a := range answers {
		if (own.Cluster == 0 || a.Cluster == own.Cluster) && slices.Contains(a.Removed, own.Name) {
			return true
		}
	}
	return slices.Contains(own.Removed, own.Name)
}

// waive stops waiting for a member's answer, and for a log as long as its own. Only one may be waived: with two of
// three gone, nothing says that the last has every write.
func (g *gate) waive(name string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waived = name
}

func (g *gate) bestLocked() (best Position) {
	for name, a := range g.answers {
		if name != g.waived {
			best = best.later(a.Last)
		}
	}
	return best
}

// caughtUp reports whether a member whose log ends at last may campaign.
func (g *gate) caughtUp(last Position) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.open = g.open || last.compare(g.bestLocked()) >= 0
	return g.open
}

// mayVote reports whether Raft's own rules may judge a candidate's request.
func (g *gate) mayVote(term uint64, candidate Position) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return term > g.term && (g.open || candidate.compare(g.bestLocked()) >= 0)
}
