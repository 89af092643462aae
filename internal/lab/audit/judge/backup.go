//go:build linux

package judge

import (
	"slices"

	"sublet.example/sublet/internal/lab/audit/record"
)

// sinceRestore returns the record of the restored cluster alone: what came after the restore, less the ids that have
// anything of the former cluster.
func (f *facts) sinceRestore(events []record.Event) []record.Event {
	former := map[string]bool{}
	for _, s := range f.stories {
		former[s.id] = s.asked < f.restore.at || len(s.asks) > 0 && s.asks[0].is.Outdated
	}
	var kept []record.Event
	for _, e := range events {
		switch {
		case e.At <= f.restore.at,
			e.Ask != nil && former[e.Ask.ID],
			e.Answer != nil && former[e.Answer.ID],
			e.Stop != nil && former[e.Stop.ID],
			e.Life != nil && former[e.Life.ID]:
			continue
		case e.Census != nil:
			ids := slices.DeleteFunc(slices.Clone(e.Census.IDs), func(id string) bool { return former[id] })
			e.Census = &record.Census{Node: e.Census.Node, IDs: ids, Ushered: e.Census.Ushered}
		case e.Ends != nil:
			records := slices.DeleteFunc(slices.Clone(e.Ends.Records), func(final record.Final) bool { return former[final.ID] })
			e.Ends = &record.Ends{From: e.Ends.From, To: e.Ends.To, Records: records}
		}
		kept = append(kept, e)
	}
	return kept
}

// backupHoldsAll: an id that was decided before the backup began has a final record in the restored ledger. It is the
// same record, if it had one then. And none is reported while it still runs.
func backupHoldsAll(f *facts, r *Result) {
	if f.restore.is == nil {
		return
	}
	for _, s := range f.stories {
		if min(s.admitted+f.skew, s.refused, s.ended) >= f.restore.is.Began {
			continue
		}
		r.Cases++
		i := slices.IndexFunc(s.ends, func(e end) bool { return e.at > f.restore.at })
		if i < 0 {
			r.violate(s.asked, "%s is not in the restored ledger", s.id)
			continue
		}
		switch e := s.ends[i]; {
		case s.ended < f.restore.is.Began && e.Final != s.ends[0].Final,
			e.State != record.StateRefused && s.refused < f.restore.is.Began,
			e.State != record.StateEnded && s.admitted != never,
			e.Reason == "REASON_EXITED" && (s.exit() == nil || *s.exit() != e.Code),
			s.lastAlive > e.at+f.skew:
			r.violate(e.at, "the restored ledger has %v, which the record does not bear out", e.Final)
		}
	}
}

// formerClusterRefused: nothing starts on the former cluster's version, session or cursor.
func formerClusterRefused(f *facts, r *Result) {
	for _, s := range f.stories {
		if !slices.ContainsFunc(s.asks, func(ask timed[record.Ask]) bool { return ask.is.Outdated }) {
			continue
		}
		r.Cases++
		if s.admitted != never && s.admitted > f.restore.at && (s.asks[0].is.Outdated || s.refused != never) {
			r.violate(s.admitted, "%s was admitted on %s", s.id, s.node)
		}
	}
}

// forgottenWorkStopped: what the restored ledger has never heard of does not outlast a lease.
func forgottenWorkStopped(f *facts, r *Result) {
	if f.restore.is == nil {
		return
	}
	for node, sightings := range f.grants {
		due := f.restore.at + sightings[0].Expiry + f.skew
		for _, s := range f.running(node, f.restore.at, f.restore.at) {
			if s.asked < f.restore.is.Saved || len(s.asks) == 0 {
				continue
			}
			r.count(s.admitted+s.asks[0].is.Runs > due)
			if s.lastAlive > due {
				r.violate(due, "%s still ran on %s, %v after the restore", s.id, node, s.lastAlive-f.restore.at)
			}
		}
	}
}

// forgotten reports whether the restored queue lacks a task, and may: it was sent before the restore, and not acknowledged
// before the backup.
func (f *facts) forgotten(key string) bool {
	t, restore := f.tasks.byKey[key], f.queueRestore
	if t == nil || t.sent > restore.at || len(t.answers) > 0 && t.answers[0].at+f.skew < restore.is.Began {
		return false
	}
	return !slices.ContainsFunc(t.listings, func(l timed[record.Queued]) bool {
		return t.listings[0].at < restore.at && l.at > restore.at && l.is.Number == t.listings[0].is.Number
	})
}

// keptByQueue returns the record less what a restore of the queue may forget: the tasks and the cancellations since its backup.
// Those tasks' containers are left to finish, and belong to no task.
func (f *facts) keptByQueue(events []record.Event) []record.Event {
	restore := f.queueRestore
	orphans := map[string]bool{}
	for _, s := range f.stories {
		orphans[s.id] = s.firstAlive < restore.at && f.forgotten(s.key)
	}
	uncancelled := func(q *record.Queued, at record.Time) bool {
		return q.State == record.Cancelled && at > restore.is.Began && slices.ContainsFunc(f.tasks.byKey[q.Key].listings,
			func(l timed[record.Queued]) bool { return l.at > restore.at && l.is.State != record.Cancelled })
	}
	var kept []record.Event
	for _, e := range events {
		switch before := e.At < restore.at; {
		case before && e.Submit != nil && f.forgotten(e.Submit.ID),
			before && e.Queued != nil && (f.forgotten(e.Queued.Key) || uncancelled(e.Queued, e.At)):
			continue
		case e.Life != nil && orphans[e.Life.ID]:
			life := *e.Life
			life.Key, e.Life = "", &life
		}
		kept = append(kept, e)
	}
	return kept
}

// noNumberReused: the number of a task that a restore of the queue may have lost never names another.
func noNumberReused(f *facts, r *Result) {
	if f.queueRestore.is == nil {
		return
	}
	keys := map[uint64]string{}
	for _, t := range f.tasks.byKey {
		if len(t.answers) > 0 && t.answers[0].at < f.queueRestore.at && f.forgotten(t.key) {
			r.Cases++
			keys[t.answers[0].is.Number] = t.key
		}
	}
	for _, t := range f.tasks.byKey {
		for _, a := range t.answers {
			if key, ok := keys[a.is.Number]; ok && key != t.key {
				r.violate(a.at, "number %d went to %s, and after the restore to %s", a.is.Number, key, t.key)
			}
		}
	}
}
