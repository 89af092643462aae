package adapter

import (
	"maps"
	"time"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// needLife is how long a need stands after its last kill. A program's memory may turn huge on one day and not on another.
const needLife = 6 * time.Hour

// work is what a pod shares with those that replace it. It is empty for one that nothing replaces.
type work string

func workOf(pod *corev1.Pod) work {
	if owner := metav1.GetControllerOfNoCopy(pod); owner != nil {
		return work(string(owner.UID) + "/" + pod.Annotations[batchv1.JobCompletionIndexAnnotation])
	}
	return ""
}

// need is what nodes have said of some work's memory that does not turn huge, as they killed its pods.
type need struct {
	small    grant.Bytes
	kills    int
	killedAt mono.Time
	unproven bool // The last pod might have fitted its node alone, so a roomier one is not worth waiting for.
}

// needs is a session's own. Its successor learns them again, from two more kills.
type needs map[work]need

// learn takes a pod's end. One that did without the room shows that the others of its work may.
func (n needs) learn(now mono.Time, p *pod, end *container.End) {
	known := n[p.work]
	if end.SmallPages > 0 && p.work != "" {
		n[p.work] = need{max(known.small, end.SmallPages), known.kills + 1, now, end.Cause == container.CauseMightFitAlone}
	} else if end.Reason == container.Exited && end.ExitCode == 0 && p.smallRoom > 0 && p.smallRoom < known.small {
		delete(n, p.work)
	}
}

func (n needs) expire(now mono.Time) {
	maps.DeleteFunc(n, func(_ work, known need) bool { return now.Sub(known.killedAt) >= needLife })
}

// of returns the small pages that a node must be able to hold, for a pod of some work to be sent there.
func (n needs) of(w work) grant.Bytes {
	if known := n[w]; known.kills >= container.SmallPagesTrustedAfter {
		return known.small
	}
	return 0
}
