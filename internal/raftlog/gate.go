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
//  1. Until all have answered, it takes no part in Raft. A voucher can stand in for an answer (pact.go), and one of
//     five can be skipped (fence.go).
//  2. It takes their highest term, and votes only in later ones.
//  3. Until its own log is as far along as the best answer, it votes only for candidates that are, and never for itself.
//
// A disk may also be of a history that was given up (fork.go), or from when its member was alone (outgrown.go).
//
// Of five, two may have forgotten, and then a third has the write. It may have got it only after it answered, from
// the other that has forgotten. So an answer counts only if it was asked for when all who answer were already running.
type gate struct {
	self     string
	settings []Peer

	mu        sync.Mutex
	answers   map[string]Standing // Each was asked for after this process started. They stop changing at the pass.
	processes map[string]uint64   // The last that answered under each name, since it chose whom to skip.
	callers   []Peer              // Members that only their own calls have named.
	skipped   string
	waived    []string          // The operator says that these are gone for good.
	term      uint64            // The highest term of the answers, from the pass on.
	index     uint64            // The highest index of its own log and of the answers, from the pass on.
	open      bool              // The log has reached the best answer. It never closes again.
	starts    map[string]uint64 // For each other member that it has seen starting: where its own log ended then.
}

func newGate(self string, settings []Peer) *gate {
	return &gate{self: self, settings: settings, answers: map[string]Standing{}, processes: map[string]uint64{}, starts: map[string]uint64{}}
}

// others returns whom to ask: every member that the settings, the disk or an answer names, unless its removal is known
// to be committed. A member joins without a vote first, so someone whom an old disk knows always knows of the next.
func (g *gate) others(own Standing) []Peer {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.othersLocked(own)
}

func (g *gate) othersLocked(own Standing) []Peer {
	return slices.DeleteFunc(g.namedLocked(own), func(p Peer) bool { return slices.Contains(g.waived, p.Name) })
}

// namedLocked returns the other members, with those that are waived.
func (g *gate) namedLocked(own Standing) []Peer {
	known := []Standing{own}
	for _, name := range slices.Sorted(maps.Keys(g.answers)) {
		if a := g.answers[name]; own.Cluster == 0 || a.Cluster == own.Cluster {
			known = append(known, a)
		}
	}
	skip, named := map[string]bool{g.self: true}, slices.Clone(g.settings)
	for _, s := range known {
		for _, name := range s.Removed {
			skip[name] = skip[name] || !s.doubtedBy(own, known)
		}
		for _, seat := range s.Seats {
			named = append(named, seat.Peer)
		}
	}
	return slices.DeleteFunc(append(named, g.callers...), func(p Peer) bool {
		seen := skip[p.Name]
		skip[p.Name] = true
		return seen
	})
}

// hear takes a round of answers. If one is from a process that it has not met, it drops them all, and says to ask again.
func (g *gate) hear(answers map[string]Standing) (again bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for name, a := range answers {
		again = again || g.processes[name] != a.Process
		g.processes[name] = a.Process
	}
	if again {
		clear(g.answers)
		return true
	}
	maps.Copy(g.answers, answers)
	for _, a := range answers {
		for _, absent := range a.Holds.Absent.all() {
			if _, answered := g.answers[absent]; !answered && a.Holds.Keeper == g.self && a.Voucher != nil {
				g.answers[absent] = Standing{Name: absent, Cluster: a.Cluster, Term: a.Voucher.Term, Last: a.Voucher.Last, Phase: vouchedFor}
			}
		}
	}
	return false
}

// vouchedFor is the phase of an answer that a voucher stands in for.
const vouchedFor Phase = "vouched-for"

// mayTrustVouchersLocked refuses them while another member may have forgotten too. It could have shared a write with this
// one and an absent one after the pledge.
func (g *gate) mayTrustVouchersLocked() error {
	answers := slices.Collect(maps.Values(g.answers))
	vouched := count(answers, func(a Standing) bool { return a.Phase == vouchedFor })
	for _, a := range answers {
		if vouched > 0 && len(answers)-vouched > 1 && a.Phase != vouchedFor && !a.settled() {
			return fmt.Errorf("%s is %s too, so the members that are absent must answer", a.Name, a.Phase)
		}
	}
	return nil
}

// chooseSkipped settles whose answer to do without. If that changes, it says to ask again: the others must put up their fences first.
func (g *gate) chooseSkipped(own Standing) (again bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	was := g.skipped
	g.skipped = g.skippableLocked(own)
	if g.skipped == was || g.skipped == "" {
		return false
	}
	clear(g.answers)
	clear(g.processes)
	return true
}

func (g *gate) skippableLocked(own Standing) string {
	silent := slices.DeleteFunc(g.othersLocked(own), func(p Peer) bool { return g.answers[p.Name].Name != "" })
	if len(silent) != 1 || len(g.answers) != MaxMembers-2 {
		return ""
	}
	name := silent[0].Name
	five := append(slices.Collect(maps.Keys(g.answers)), g.self, name)
	for _, a := range g.answers {
		// A fence would depose a leader that only this member can't reach.
		if !a.settled() || count(five, a.Votes) < MaxMembers || a.InTouch() && a.Leader == name {
			return ""
		}
	}
	return name
}

func (g *gate) skips() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.skipped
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
	outvoted, err := g.outvotedLocked(own)
	if err != nil {
		return 0, 0, err
	}
	cluster, witness, term := own.Cluster, g.self, own.Term
	var missing []string
	for _, p := range g.othersLocked(own) {
		a, answered := g.answers[p.Name]
		if slices.Contains(outvoted, p.Name) && !a.settled() {
			continue
		}
		switch {
		case !answered && p.Name == g.skipped:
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
		whom := "all the others"
		if len(g.settings) == MaxMembers {
			whom += ", or from three that are up to date"
		}
		return 0, 0, advisedError{
			fmt.Errorf("no answer from %s: a starting member must hear from %s", strings.Join(missing, " and "), whom),
			"; if one is gone for good, see `sublet ledger remove --help`",
		}
	}
	if err := errors.Join(g.mayTrustVouchersLocked(), g.mayCopyLocked(own)); err != nil {
		return 0, 0, err
	}
	if cluster == 0 {
		return 0, 0, errUnfounded
	}
	maps.DeleteFunc(g.answers, func(name string, a Standing) bool { return a.Cluster != cluster || slices.Contains(outvoted, name) })
	g.term, g.index = term, own.Last.Index
	for name, a := range g.answers {
		a.History = nil // They agree, and need not be compared again.
		g.index, g.answers[name] = max(g.index, a.Last.Index), a
	}
	return cluster, term, nil
}

// mayCopyLocked leaves it to a person when a quorum's copies are gone, since the rest may lack the last writes.
func (g *gate) mayCopyLocked(own Standing) error {
	if !own.SetAside || own.Last != (Position{}) {
		return nil
	}
	others := g.othersLocked(own)
	spare := max(1, len(others)/2)
	lacking := slices.DeleteFunc(others, func(p Peer) bool {
		a := g.answers[p.Name]
		return a.Last != (Position{}) && a.Phase != CatchingUp
	})
	if len(lacking) >= spare {
		return fmt.Errorf("its copy was damaged, and %s has no whole one either; to go on with what is left, which may lack "+
			"the last writes, move the folder %s* out of this member's data folder and restart it", lacking[0].Name, asidePrefix)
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
	if own || len(started) == 0 {
		return own
	}
	cluster := Standing{Seats: seats()}
	doubtful := count(cluster.Voters(), func(p Peer) bool { return started[p.Name] || slices.Contains(waived, p.Name) })
	return doubtful >= min(cluster.Quorum(), len(cluster.Voters())-1)
}

func saysRemoved(own Standing, answers map[string]Standing) bool {
	for _, a := range answers {
		// A restore may have undone the removal. Only a starting member has the histories to tell.
		believed := a.Started() || own.Phase == Starting && !forked(own, a)
		if (own.Cluster == 0 || a.Cluster == own.Cluster) && slices.Contains(a.Removed, own.Name) && believed {
			return true
		}
	}
	return slices.Contains(own.Removed, own.Name)
}

// waive stops waiting for a member's answer, and for a log as long as its own. Only the last one of three stays waived, or
// the last two of five: with a quorum gone, nothing says that the rest have every write.
func (g *gate) waive(name string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waived = slices.Concat([]string{name}, g.waived)
	g.waived = g.waived[:min(len(g.waived), max(1, len(g.settings)/2))]
}

func (g *gate) bestLocked() (best Position) {
	for name, a := range g.answers {
		if !slices.Contains(g.waived, name) {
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
