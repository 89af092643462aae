package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hashicorp/raft"
)

// When a cluster goes on from a backup, or from disks that were all put back, it gives up a history that has the same cluster id,
// and perhaps later terms and a longer log. A disk of that history may come back at any time, and Raft would take it for the best.
// So the gate compares the members' histories:
//
//  1. Logs that differ only as Raft's own do are left to Raft.
//  2. Otherwise, a disk that most voters contradict counts as empty. Its member sets it aside, and copies from the others.
//     A member that lags, is waived or is only vouched for contradicts nobody, but is still one of the voters.
//  3. With no such majority, a person must choose.

var errForked = errors.New("it holds a history that the other members have given up, as after a restore")

// Database is a Machine's state on disk, which a restart does not build anew from the log.
type Database interface {
	// Origin names the state for life, through any new founding of its log. It is "" while there is none.
	Origin() string
	// Holds reports whether the state has the effect of an entry of this member's log.
	Holds(term uint64, entry []byte) (bool, error)
	// MoveTo moves the state into a folder, durably, and goes on with none. It comes before the first Restore.
	MoveTo(dir string) error
}

// refounded reports whether two clusters were founded on one state.
func refounded(a, b Standing) bool {
	return a.Cluster != b.Cluster && a.Cluster != 0 && b.Cluster != 0 &&
		a.History != nil && b.History != nil && a.History.Origin != "" && a.History.Origin == b.History.Origin
}

// parting returns the first entry that differs between two members of one cluster, or zero.
func parting(a, b Standing) uint64 {
	if a.Cluster != b.Cluster {
		return 0
	}
	return a.History.partsFrom(b.History)
}

// forked reports whether Raft would go wrong between two members: it would drop committed entries, or take two leaders for one.
func forked(a, b Standing) bool {
	index := parting(a, b)
	if index == 0 {
		return refounded(a, b)
	}
	worse, better := a.History, b.History
	if worse.Last.compare(better.Last) > 0 {
		worse, better = better, worse
	}
	rivals := better.from(index)
	return worse.Committed >= index || slices.ContainsFunc(worse.from(index), func(r Reign) bool {
		return slices.ContainsFunc(rivals, func(o Reign) bool { return o.Term == r.Term })
	})
}

// doubtedBy reports whether a starting member must take it that the removals which s knows of may have been given up.
func (s Standing) doubtedBy(own Standing, all []Standing) bool {
	return !s.settled() && (forked(own, s) || slices.ContainsFunc(all, func(o Standing) bool { return o.settled() && forked(o, s) }))
}

// votersAmong counts the members that have a vote by any of the standings.
func votersAmong(members []Peer, by []Standing) int {
	return count(members, func(p Peer) bool { return slices.ContainsFunc(by, func(s Standing) bool { return s.Votes(p.Name) }) })
}

// outvoted reports whether most voters hold one history, which contradicts that of s.
func (s Standing) outvoted(all []Standing, members []Peer) bool {
	rivals := slices.DeleteFunc(slices.Clone(all), func(o Standing) bool { return !forked(s, o) })
	// What a running member has committed is no old disk's, however many say otherwise.
	if s.settled() && slices.ContainsFunc(rivals, func(o Standing) bool { return parting(s, o) <= s.History.Committed }) {
		return false
	}
	rest := slices.DeleteFunc(slices.Clone(all), func(o Standing) bool { return o.Name == s.Name })
	return slices.ContainsFunc(rivals, func(r Standing) bool {
		voters := votersAmong(members, all)
		if r.Phase == Leading { // Its seats are the present ones, so a replacement that only s knows of adds no voter.
			voters = max(votersAmong(members, rest), len(s.Voters()))
		}
		return 2*count(rivals, func(o Standing) bool { return r.Votes(o.Name) && !forked(r, o) }) > voters
	})
}

// unshared reports whether a starting member has a committed entry that most voters lack, though of any majority one should have it.
// That is all that shows of another history if its known reigns lie past the end of the others' logs.
func (s Standing) unshared(all []Standing, members []Peer, keeper string) bool {
	if s.History == nil || s.Phase != Starting {
		return false
	}
	lacking := count(all, func(o Standing) bool {
		return o.Cluster == s.Cluster && o.Last.Index < s.History.Committed && (o.settled() && o.Votes(o.Name) || o.Phase == vouchedFor && s.Name == keeper)
	})
	return 2*lacking > votersAmong(members, all)
}

// poolCommitted gives each member what the others know to be committed of its log. Each notes that in its own time.
func poolCommitted(all []Standing) []Standing {
	pooled := slices.Clone(all)
	for i, s := range all {
		if s.History == nil {
			continue
		}
		h := *s.History
		for _, o := range all {
			if o.History == nil || o.Cluster != s.Cluster {
				continue
			}
			index := min(o.History.Committed, h.Last.Index)
			if own, other := h.from(index), o.History.from(index); len(own) > 0 && len(other) > 0 && own[0] == other[0] && own[0].ID > unmarkedReign {
				h.Committed = max(h.Committed, index)
			}
		}
		pooled[i].History = &h
	}
	return pooled
}

// outvotedLocked returns the other members whose disks count as empty, or errForked if this one's does.
func (g *gate) outvotedLocked(own Standing) (names []string, _ error) {
	members, all := append(g.namedLocked(own), Peer{Name: g.self}), []Standing{own}
	for _, p := range g.othersLocked(own) {
		if a, answered := g.answers[p.Name]; answered {
			all = append(all, a)
		}
	}
	all = poolCommitted(all)
	var rest []Standing
	for i, s := range all {
		switch {
		case !s.outvoted(all, members):
			rest = append(rest, s)
		case i == 0:
			return nil, errForked
		default:
			names = append(names, s.Name)
		}
	}
	for i, a := range rest {
		if j := slices.IndexFunc(rest[:i], func(b Standing) bool { return forked(a, b) }); j >= 0 {
			return nil, fmt.Errorf("%s and %s hold different histories, as from before and after a restore: "+
				"empty the data folder of the one that is wrong", rest[j].Name, a.Name)
		}
	}
	if i := slices.IndexFunc(rest, func(s Standing) bool { return s.unshared(all, members, g.self) }); i >= 0 {
		return nil, fmt.Errorf("%s has committed entries that most members lack, so they may hold different histories: "+
			"if its data folder is from before a restore, empty it", rest[i].Name)
	}
	return names, nil
}

// standingAtGate has the member's history. Where that parts from another's, it asks the Database what was committed.
func (l *Log) standingAtGate() (Standing, error) {
	own := l.standingWithHistory()
	if l.options.Database == nil {
		return own, nil
	}
	for _, a := range l.gate.heard() {
		first := parting(own, a)
		for index := first; own.History.Committed < first && index <= own.Last.Index; index++ {
			var e raft.Log
			if err := l.disk.GetLog(index, &e); err != nil {
				return own, err
			}
			if e.Type != raft.LogCommand {
				continue
			}
			if held, err := l.options.Database.Holds(e.Term, e.Data); err != nil {
				return own, err
			} else if held {
				own.History.Committed = index
			}
		}
	}
	return own, nil
}

// startOver sets all that a starting member holds aside. The Database goes first, since only the log shows that it is wrong.
func (l *Log) startOver() error {
	o := l.options
	aside, err := makeAside(o.Dir)
	if err == nil && o.Database != nil {
		err = o.Database.MoveTo(aside)
	}
	if l.setAside.Store(true); err == nil {
		err = l.disk.emptyInto(aside)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; and it could not be set aside: %w", o.Dir, errForked, err)
	}
	o.Logger.Error("set an old copy aside, to copy it again from the other members", "member", o.Name, "to", aside, "cause", errForked)
	return nil
}
