package adapter

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/utils/ptr"

	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/mono"
)

// A group's last pods must not wait for peers that nothing will replace. A Job's status says how many those are. For any other
// controller, the adapter goes by the finished pods that it has seen.

const (
	// askJobEvery paces the reads of a Job whose group is short of pods.
	askJobEvery = 10 * time.Second
	// replaceWithin is how long another controller has to replace a pod that has failed.
	replaceWithin = 10 * time.Minute
	// maxOrigins is more than the 12,500 finished pods that Kubernetes keeps.
	maxOrigins = 1 << 14
)

// controller is a pod's. It is zero for a pod that has none.
type controller struct {
	uid types.UID
	job string // Its name, if it is a Job.
}

func controllerOf(pod *corev1.Pod) (c controller) {
	if owner := metav1.GetControllerOfNoCopy(pod); owner != nil {
		c.uid = owner.UID
		if owner.APIVersion == batchv1.SchemeGroupVersion.String() && owner.Kind == "Job" {
			c.job = owner.Name
		}
	}
	return c
}

// origin is one controller's part of a group. A later Job may use the name again, and must then start whole.
type origin struct {
	key        string
	controller controller
}

// peers is what has finished beside an origin's pods, under any controller.
type peers struct {
	tally
	jobs              sets.Set[types.UID] // Those of which a pod has finished.
	succeeded, failed sets.Set[mark]      // The pods of other controllers.
}

// tally is what the Jobs of a group say of their pods.
type tally struct {
	retired int // See retiredOf.
	wanted  int // How many they still run at once.
}

func (s *groups) peersOf(from origin) *peers {
	if known, ok := s.finished.Get(from); ok {
		return known.(*peers)
	}
	none := newPeers()
	s.finished.Add(from, none)
	return none
}

func newPeers() *peers {
	return &peers{jobs: sets.New[types.UID](), succeeded: sets.New[mark](), failed: sets.New[mark]()}
}

func (p *peers) add(owner controller, id uid, phase corev1.PodPhase) {
	if owner.job != "" {
		p.jobs.Insert(owner.uid)
		return
	}
	all := p.failed
	if phase == corev1.PodSucceeded {
		all = p.succeeded
	}
	if len(all) < lentpod.MaxGroupSize {
		all.Insert(markOf(id))
	}
}

// firstOfEachController returns the oldest member that each controller has in a group.
func (g *group) firstOfEachController() (first []*pod) {
	seen := sets.New[controller]()
	for _, p := range g.members {
		if !seen.Has(p.lent.controller) {
			seen.Insert(p.lent.controller)
			first = append(first, p)
		}
	}
	return first
}

// quorum returns how many members must start together: the group's size, or all that there are if no more will come.
func (s *groups) quorum(now mono.Time, g *group) int {
	if len(g.members) >= g.size {
		return g.size
	}
	var jobs tally
	finished := sets.New[mark]()
	for _, p := range g.firstOfEachController() {
		done := s.peersOf(origin{g.key, p.lent.controller})
		jobs = tally{max(jobs.retired, done.retired), max(jobs.wanted, done.wanted)}
		maps.Copy(finished, done.succeeded)
		if now.Sub(g.grewAt) >= replaceWithin {
			maps.Copy(finished, done.failed)
		}
	}
	return max(g.size-jobs.retired-len(finished), min(g.size, jobs.wanted), len(g.members), 1)
}

// askJobs has the Jobs of a group read, if it is short of pods. It waits a moment first, since a new group is short too.
func (c *core) askJobs(now mono.Time, g *group) {
	if g.state >= released || len(g.members) >= g.size || now.Sub(g.grewAt) < remarkAfter || now < g.askJobsAt {
		return
	}
	g.askJobsAt = now.Add(askJobEvery)
	for _, p := range g.firstOfEachController() {
		if from := p.lent.controller; from.job != "" || len(c.groups.peersOf(origin{g.key, from}).jobs) > 0 {
			p.lent.askJob = true
			c.touch(p.uid)
		}
	}
}

// noteFinished takes a pod that has finished, before it is forgotten. One that was deleted first did not end by itself. The client's lock is held.
func (t *term) noteFinished(now mono.Time, pod *corev1.Pod) {
	group, owner := pod.Labels[lentpod.GroupLabel], controllerOf(pod)
	if group == "" || owner.uid == "" || pod.DeletionTimestamp != nil {
		return
	}
	s, key, witnesses := &t.core.groups, groupKey(pod.Namespace, group), []controller{owner}
	if p := t.core.pods[uid(pod.UID)]; p != nil && p.lent != nil && p.lent.group != nil { // Any other may be of an earlier run.
		for _, member := range p.lent.group.firstOfEachController() {
			witnesses = append(witnesses, member.lent.controller)
		}
	}
	for _, witness := range witnesses {
		if witness.uid == "" { // Nothing tells one run of such pods from the next.
			continue
		}
		s.peersOf(origin{key, witness}).add(owner, uid(pod.UID), pod.Status.Phase)
		if owner.job == "" || witness != owner {
			s.toStore[origin{key, witness}] = now
		}
	}
}

// readJobs brings the tally of a pod's origin up to date.
func (t *term) readJobs(ctx context.Context, pod *corev1.Pod) {
	group := pod.Labels[lentpod.GroupLabel]
	from := origin{groupKey(pod.Namespace, group), controllerOf(pod)}
	jobs, err := t.jobsAround(ctx, pod)
	if err != nil {
		t.complain("read the Jobs of a group", err, "pod", pod.Name)
		return
	}
	t.locked(func(mono.Time) {
		done := t.core.groups.peersOf(from)
		done.tally = tallyOf(jobs, group, from.controller, done.jobs)
	})
}

// jobsAround returns a pod's Job if that is the whole group, and otherwise all of the namespace's.
func (t *term) jobsAround(ctx context.Context, pod *corev1.Pod) ([]batchv1.Job, error) {
	if name := controllerOf(pod).job; name != "" {
		var own batchv1.Job
		size, _ := strconv.Atoi(pod.Labels[lentpod.GroupSizeLabel]) // It was checked as the pod joined.
		if err := t.api.ReadJob(ctx, pod.Namespace, name, &own); err != nil || widthOf(&own) >= size {
			return []batchv1.Job{own}, err
		}
	}
	var all batchv1.JobList
	err := t.api.ReadJob(ctx, pod.Namespace, "", &all)
	return all.Items, err
}

// tallyOf sums the Jobs of a group, as one of its controllers sees them. Those known have run beside it. Any other that finished
// before it was made is of an earlier run.
func tallyOf(jobs []batchv1.Job, group string, own controller, known sets.Set[types.UID]) (sum tally) {
	i := slices.IndexFunc(jobs, func(job batchv1.Job) bool { return job.UID == own.uid })
	if i < 0 && own.job != "" { // Its pods are about to be deleted.
		return sum
	}
	deleted := known.Clone()
	for j := range jobs {
		job := &jobs[j]
		end := finishOf(job)
		beside := end == nil || known.Has(job.UID) || i >= 0 && jobs[i].CreationTimestamp.Before(end)
		if j == i || beside && job.Spec.Template.Labels[lentpod.GroupLabel] == group {
			sum.retired += retiredOf(job)
			sum.wanted += widthOf(job) - retiredOf(job)
		}
		deleted.Delete(job.UID)
	}
	if len(deleted) > 0 { // Nothing says how many pods those had, so only the others' wishes count.
		sum.retired = lentpod.MaxGroupSize
	}
	return sum
}

// finishOf returns when a Job completed or failed, or nil.
func finishOf(job *batchv1.Job) *metav1.Time {
	for _, c := range job.Status.Conditions {
		if (c.Type == batchv1.JobComplete || c.Type == batchv1.JobFailed) && c.Status == corev1.ConditionTrue {
			return &c.LastTransitionTime
		}
	}
	return nil
}

// widthOf returns how many pods a Job runs at once, at first.
func widthOf(job *batchv1.Job) int {
	width := ptr.Deref(job.Spec.Parallelism, 1)
	return int(min(width, ptr.Deref(job.Spec.Completions, width)))
}

// retiredOf returns how many fewer pods a Job runs at once than it did at first, now that so little of it is left.
func retiredOf(job *batchv1.Job) int {
	width, succeeded := widthOf(job), int(job.Status.Succeeded)
	switch {
	case finishOf(job) != nil:
		return width
	case job.Spec.Completions == nil: // It makes no more pods once one has succeeded.
		return min(succeeded, 1) * width
	}
	left := int(*job.Spec.Completions) - succeeded - countIndexes(ptr.Deref(job.Status.FailedIndexes, ""))
	return max(0, width-left)
}

// countIndexes takes a list such as 1,3-5, which the API server has checked.
func countIndexes(list string) (count int) {
	for part := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
		from, to, _ := strings.Cut(part, "-")
		first, _ := strconv.Atoi(from)
		last, _ := strconv.Atoi(to)
		count += max(first, last) - first + 1
	}
	return count
}
