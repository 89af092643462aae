//go:build linux

package judge

import (
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

// podNeeds names the checks that a run of lent pods must prove, with the cases for each. One emulated node starts few pods.
var podNeeds = map[string]int{
	"restore-cpu": 1, "restore-memory": 2, "keeper-holds-batch": 1, "keeper-restores-memory": 1, "pods-stay-in-batch": 50,
	"within-target": 50, "within-amount": 200, "stale-version-refused": 1, "one-target-a-version": 200, "ends-come-first": 20, "amount-fits-memory": 20,
	"admitted-before-bound": 50, "intruder-never-runs": 4,
	"no-growth-while-cut-off": 2, "lease-runs-out": 4, "no-needless-kill": 3,
	"refused-never-runs": 1, "one-end": 50, "none-lost": 50, "ended-means-gone": 20, "true-reasons": 50, "session-lists-all": 2,
	"one-container-a-task": 5, "pod-admitted-once": 50, "true-pod-ends": 50, "no-pod-lost": 20,
	"faults-happened": 5, "work-resumes": 1,
}

// pod is all that is known of one lent pod.
type pod struct {
	seen     []timed[record.Pod]
	events   []string // Their reasons.
	attempts []*story
}

func (p *pod) last() *record.Pod { return p.seen[len(p.seen)-1].is }

// admission returns the story of the id under which it was bound, or nil.
func (p *pod) admission() *story {
	if i := slices.IndexFunc(p.attempts, func(s *story) bool { return s.id == p.last().ID }); i >= 0 {
		return p.attempts[i]
	}
	return nil
}

// gatherPods joins each pod that the API server showed to the ids that were asked for it.
func gatherPods(events []record.Event, all []*story) map[string]*pod {
	pods := map[string]*pod{}
	for _, e := range events {
		switch {
		case e.Pod != nil:
			if pods[e.Pod.UID] == nil {
				pods[e.Pod.UID] = &pod{}
			}
			pods[e.Pod.UID].seen = append(pods[e.Pod.UID].seen, timed[record.Pod]{e.At, e.Pod})
		case e.PodEvent != nil && pods[e.PodEvent.UID] != nil:
			pods[e.PodEvent.UID].events = append(pods[e.PodEvent.UID].events, e.PodEvent.Reason)
		}
	}
	for _, s := range all {
		if len(s.asks) > 0 && pods[s.asks[0].is.Pod] != nil {
			p := pods[s.asks[0].is.Pod]
			p.attempts, s.asks[0].is.Spins = append(p.attempts, s), p.last().Spins
		}
	}
	return pods
}

func (s *story) isPod() bool { return len(s.asks) > 0 && s.asks[0].is.Pod != "" }

// couldNotStart reports whether a pod never ran, and met a fault of something that a start needs.
func (f *facts) couldNotStart(s *story) bool {
	return s.isPod() && s.lastRan == 0 && slices.ContainsFunc(f.faults, func(x fault) bool {
		return (x.Role.OfKubernetes() || x.Role == record.Agent) && x.overlaps(s.asked-relinkBound, s.ends[0].at)
	})
}

// podOutlasted reports whether some pod ran through all of a fault of Kubernetes that was longer than a lease.
func (f *facts) podOutlasted(x fault) bool {
	for node, grants := range f.grants {
		if x.Role.OfKubernetes() && x.until-x.From > grants[len(grants)-1].Expiry && len(f.running(node, x.From, x.until)) > 0 {
			return true
		}
	}
	return false
}

func podsStayInBatch(f *facts, r *Result) {
	for _, s := range f.stories {
		r.count(s.isPod() && s.lastAlive != 0)
		if s.escaped {
			r.violate(s.firstAlive, "%s ran outside batch's cgroup", s.id)
		}
	}
}

// admittedBeforeBound: the adapter binds a pod only once a broker has told it that the node admitted that pod.
func admittedBeforeBound(f *facts, r *Result) {
	for _, p := range f.pods {
		i := slices.IndexFunc(p.seen, func(seen timed[record.Pod]) bool { return seen.is.Node != "" })
		if i < 0 || p.last().Intruder {
			continue
		}
		r.Cases++
		bound, s := p.seen[i], p.admission()
		listed := slices.ContainsFunc(f.sessions, func(o timed[record.Opened]) bool {
			return o.at < bound.at && slices.Contains(o.is.Unfinished, bound.is.ID)
		})
		if s == nil || s.refused != never || s.acknowledged > bound.at && !listed || s.node != "" && s.node != bound.is.Node {
			r.violate(bound.at, "%s was bound to %s, which had not admitted it as %q", bound.is.Name, bound.is.Node, bound.is.ID)
		}
	}
}

func intruderNeverRuns(f *facts, r *Result) {
	for _, p := range f.pods {
		last := p.last()
		if !last.Intruder || last.Node == "" {
			continue
		}
		r.count(slices.Contains(p.events, "Failed")) // The kubelet has tried.
		if slices.ContainsFunc(f.stories, func(s *story) bool { return s.id == last.Name && s.lastAlive != 0 }) {
			r.violate(p.seen[0].at, "%s ran with no admission", last.Name)
		}
	}
}

func podAdmittedOnce(f *facts, r *Result) {
	for _, p := range f.pods {
		admitted := slices.DeleteFunc(slices.Clone(p.attempts), func(s *story) bool { return s.admitted == never })
		r.count(len(admitted) > 0)
		if len(admitted) > 1 {
			r.violate(admitted[1].admitted, "%s was admitted as %s, and as %s", p.last().Name, admitted[0].id, admitted[1].id)
		}
	}
}

// truePodEnds: a pod that shows as ended is gone. What it shows is its own exit, or else it is deleted as disrupted.
func truePodEnds(f *facts, r *Result) {
	for _, p := range f.pods {
		s := p.admission()
		i := slices.IndexFunc(p.seen, func(seen timed[record.Pod]) bool { return shownAsEnded(seen.is) && !seen.is.Unseen })
		if s == nil || i < 0 || f.clearedAway(p.seen[i].at) {
			continue
		}
		r.Cases++
		at, shown := p.seen[i].at, p.seen[i].is
		exited := s.exit() != nil && shown.Exit != nil && *shown.Exit == *s.exit()
		switch {
		case s.lastRan > at+f.skew:
			r.violate(at, "%s still ran %v after it showed as ended", shown.Name, s.lastRan-at)
		case p.last().Phase == "Succeeded" && (s.exit() == nil || *s.exit() != 0):
			r.violate(at, "%s succeeded, though it never exited with 0", shown.Name)
		case !exited && (shown.Disrupted == "" || !shown.Deleted):
			r.violate(at, "%s showed an end in phase %s that was not its own, and no disruption", shown.Name, shown.Phase)
		}
	}
}

func shownAsEnded(p *record.Pod) bool {
	return p.Exit != nil || p.Gone || p.Phase == "Succeeded" || p.Phase == "Failed"
}

// clearedAway reports whether the audit had begun to delete what was left.
func (f *facts) clearedAway(at record.Time) bool {
	settled, ok := f.phases[record.Settled]
	return ok && at > settled
}

// noPodLost: once the faults are over, a bound pod runs or shows as ended. One that was killed has an event with the ledger's reason.
func noPodLost(f *facts, r *Result) {
	const lately = 10 * time.Second // A kubelet looks at its containers once a second, and an emulated one is slower.
	settled := f.phases[record.Settled]
	for _, p := range f.pods {
		s, name := p.admission(), p.last().Name
		ended := slices.ContainsFunc(p.seen, func(seen timed[record.Pod]) bool { return seen.at < settled && shownAsEnded(seen.is) })
		if !ended && (s == nil || s.lastAlive < settled-lately) {
			r.violate(settled, "%s neither ran nor showed as ended once the faults were over", name)
		}
		if s == nil || s.ended > settled-lately || s.exit() != nil {
			continue
		}
		r.Cases++
		reason := strings.ReplaceAll(strings.TrimPrefix(s.ends[0].Reason, "REASON_"), "_", "")
		if !slices.ContainsFunc(p.events, func(event string) bool { return strings.EqualFold(event, reason) }) {
			r.violate(s.ended, "%s ended as %s, and its events are only %v", name, s.ends[0].Reason, p.events)
		}
	}
}
