package ledger

import (
	"math/rand/v2"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

// When every member's disk is put back from a snapshot, nothing on the disks says so. But brokers, agents and
// schedulers remember stamps of the ledger's clock, and one that this history never gave proves it. The ledger then
// goes on as a restored backup does: under a new cluster id, which no old version, cursor or session has.

const (
	// doubtFor is how long after a cold start agents and schedulers are believed. At other times a faulty one could
	// make every pool open a new session.
	doubtFor = 10 * time.Minute
	// The ranges of the random steps that keep two histories from giving out the same era, or the same session.
	eraSpread     = 1 << 20
	sessionSpread = 1 << 24
	maxEarlier    = 16 // In [Head].
	maxLeaps      = 256
)

// Leap is the clock's step from the last stamp of one term to the first era of the next.
type Leap struct {
	From  api.Stamp
	ToEra uint64
}

func (l Leap) skips(s api.Stamp) bool {
	return s.Era < l.ToEra && (s.Era > l.From.Era || s.At > l.From.At)
}

// beginTerm takes the random steps. Session numbers go into container ids, so they must not repeat even if nobody is
// left who can prove a rollback.
func (l *Ledger) beginTerm(e *Entry) {
	h, random, before := &l.head, l.random(e), l.head.Now
	h.Now.Era += random.Uint64() % eraSpread
	if e.Cold && h.Term != 0 {
		for _, p := range h.Pools {
			h.SessionFloor = max(h.SessionFloor, p.Session)
		}
		h.SessionFloor += sessionSpread + random.Uint64()%sessionSpread
		if h.Now.At >= h.DoubtUntil {
			h.DoubtedAbove, h.DoubtedFrom, h.Leaps = h.SessionFloor, h.Wall, nil
		}
		h.DoubtUntil = h.Now.At + doubtFor
		if h.Format >= Format4 {
			h.noteColdStart()
		}
	}
	if h.Format >= Format5 && h.Now.At < h.DoubtUntil {
		h.Leaps = append(slices.Clone(h.Leaps), Leap{before, h.Now.Era + 1})
		if len(h.Leaps) > maxLeaps {
			h.Leaps = slices.Delete(h.Leaps, 1, 2)
		}
	}
}

// random gives the same numbers on every member. The standard library pins PCG's output.
func (l *Ledger) random(e *Entry) *rand.PCG { return rand.NewPCG(e.Seed, uint64(l.head.Cluster)) }

// neverGave reports whether s can't be from this history, in which every earlier era ended by EraStart.
func (h *Head) neverGave(s api.Stamp) bool {
	return s.At > h.Now.At || s.Era != h.Now.Era && s.At > h.EraStart ||
		h.Format >= Format5 && s.Era > h.Now.Era || slices.ContainsFunc(h.Leaps, func(l Leap) bool { return l.skips(s) })
}

// provesRollback reports whether a batch shows something that this ledger gave out and has forgotten.
func (l *Ledger) provesRollback(b *Batch) bool {
	h := &l.head
	switch {
	case b.Cluster != h.Cluster:
		return false
	case h.neverGave(b.Seen):
		return true
	case h.Now.At >= h.DoubtUntil:
		return false
	}
	return h.neverGave(b.Overheard) || b.Tick != nil && slices.ContainsFunc(b.Tick.Heartbeats, func(beat Heartbeat) bool {
		return beat.Confirm.Cluster == h.Cluster && beat.Confirm.Seq > l.EndsHead(beat.Session.Pool).Seq
	})
}

func (h *Head) noteEarlier(id grant.ClusterID) {
	if !slices.Contains(h.Earlier, id) {
		h.Earlier = append(slices.Clone(h.Earlier[max(0, len(h.Earlier)+1-maxEarlier):]), id)
	}
}

func (l *Ledger) renounceHistory(e *Entry) {
	l.Restart(grant.ClusterID(l.random(e).Uint64()|1), 0)
	l.head.Term, l.head.RolledBackAt = e.Term, max(1, l.head.Now.At)
}

// sinceRollback returns zero if none was ever noticed.
func (h *Head) sinceRollback() time.Duration {
	if h.RolledBackAt == 0 {
		return 0
	}
	return max(1, h.Now.At-h.RolledBackAt)
}

// sinceForerunner returns zero unless this history is known to have taken another's place.
func (h *Head) sinceForerunner() time.Duration {
	if h.StraysUntil == 0 {
		return 0
	}
	return max(1, h.Now.At-h.BeganAt)
}

// ForerunnerGoneAfter returns how long containers may outlast a cluster that gave no longer lease than this.
func ForerunnerGoneAfter(lease time.Duration) time.Duration { return withKill(RenewWindow + lease) }
