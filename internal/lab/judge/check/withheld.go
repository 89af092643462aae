package check

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

// leastCPU is the least that a kernel lets batch be held to.
const leastCPU = grant.Core / 100

// withholding follows the times in which a replica was hurt while batch still had memory or cores of its node's, with no clean
// second in them. That is a disturbance without the queue that the service then works off by itself. No worst surge excuses a long one.
type withholding struct {
	replicas []withheld
	goneAt   time.Duration // When a container last finished giving its memory back.
}

type withheld struct {
	replica int32
	span
}

func (n *Node) checkWithheld(s *history.Step) {
	w := &n.withholding
	w.extend(s.HurtMemory, s.At)
	if len(s.HurtCPU) > 0 && (s.Batch.CPU > leastCPU || n.hadVictims(s.At)) {
		w.extend(s.HurtCPU, s.At)
	}
	n.endWithholding(s.At - cleanFor)
}

func (w *withholding) extend(replicas []int32, at time.Duration) {
	for _, replica := range replicas {
		i := slices.IndexFunc(w.replicas, func(r withheld) bool { return r.replica == replica })
		if i < 0 {
			i, w.replicas = len(w.replicas), append(w.replicas, withheld{replica: replica})
		}
		w.replicas[i].extend(at)
	}
}

// hadVictims reports whether a container was using CPU to free its memory, in the step that ends at the given time.
func (n *Node) hadVictims(at time.Duration) bool {
	for _, l := range n.lives.open {
		if l.present && l.actual != (end{}) {
			return true
		}
	}
	return n.withholding.goneAt > max(0, at-history.StepLength)
}

func (n *Node) endWithholding(by time.Duration) {
	n.withholding.replicas = slices.DeleteFunc(n.withholding.replicas, func(r withheld) bool {
		if r.last <= by && r.length() > RestoreWithin {
			n.violate(Withheld, r.last-r.length(), "batch kept CPU or memory from replica %d for %v", r.replica, ms(r.length()))
		}
		return r.last <= by
	})
}
