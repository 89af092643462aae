package adapter

import (
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/internal/kube/lentpod"
)

// refilter is the scheduler's next try of a pod that is admitted, and whose node passes.
func (w *lentPool) refilter(id uid) {
	w.core.bind(w.now, id, w.core.pods[id].realNode(), func(error) {})
	w.pass(0)
}

func TestAGroupThatHasWaitedPassesTheFiltersAgainBeforeAnyIsBound(t *testing.T) {
	for _, wait := range []time.Duration{10 * time.Second, time.Minute} {
		w := newLentPool(t, 2)
		w.submitGroup("g", 2, "early", "late")
		answers := w.schedule("early")
		w.schedule("late")
		w.answerFor("early", 0)
		w.pass(wait)
		w.refilter("late")
		w.answerFor("late", 0)
		if w.expectBound(); len(*answers) != 1 || (*answers)[0] == nil {
			t.Fatalf("the scheduler heard %v", *answers)
		}
		w.refilter("early")
		w.expectBound("early", "late")
	}
}

func TestAPodWhoseAdmissionWasSlowPassesTheFiltersAgain(t *testing.T) {
	w := newLentPool(t, 1)
	w.submit("a")
	w.schedule("a")
	w.pass(10 * time.Second)
	w.answerFor("a", 0)
	w.expectBound()
	w.refilter("a")
	w.expectBound("a")
}

func TestAJobThatIsMadeAgainStartsItsGroupWhole(t *testing.T) {
	for _, collected := range []bool{true, false} {
		w := newLentPool(t, 3)
		submit := func(from controller, ids ...uid) {
			for _, id := range ids {
				news := waitingIn("team", "g", 2)
				news.controller = from
				w.core.seenLent(w.now, id, facts{}, news)
			}
			w.pass(0)
		}
		old := []uid{"old1", "old2"}
		submit(controller{"first", "train"}, old...)
		for _, id := range old {
			w.schedule(id)
			w.answerFor(id, 0)
		}
		for _, id := range old {
			news := w.core.pods[id].lent.lentFacts
			news.boundTo = "0"
			w.core.seenLent(w.now, id, facts{deleting: collected}, news)
		}
		submit(controller{"second", "train"}, "new1", "new2")
		w.expectUngated(old...)
		w.lend(0, 4)
		w.pass(remarkAfter)
		w.expectUngated("new1", "new2", "old1", "old2")
	}
}

func TestANodeIsToldWhichPodsWaitForTheirPeers(t *testing.T) {
	w := newLentPool(t, 3)
	w.submitGroup("g", 2, "a", "b", "spare")
	for _, id := range []uid{"a", "b", "spare"} {
		w.schedule(id)
		if _, told := w.core.pods[id].spec.Labels[lentpod.AwaitsPeersLabel]; told == (id == "spare") {
			t.Errorf("%s waits for its peers: %t", id, told)
		}
		w.answerFor(id, 0)
	}
}

func TestPodsThatCouldKeepEachOtherOffANodeAreNotNominated(t *testing.T) {
	for spec, nominee := range map[string]string{
		"{containers: [{resources: {requests: {cpu: 0, sublet.example/memory: 1Gi}}}]}":                          "0",
		"{containers: [{resources: {requests: {ephemeral-storage: 20Gi}}}]}":                                     "",
		"{affinity: {podAntiAffinity: {requiredDuringSchedulingIgnoredDuringExecution: [{topologyKey: zone}]}}}": "",
		"{topologySpreadConstraints: [{whenUnsatisfiable: DoNotSchedule}]}":                                      "",
		"{volumes: [{persistentVolumeClaim: {claimName: data}}]}":                                                "",
	} {
		w, pod, news := newLentPool(t, 1), new(corev1.Pod), waitingIn("team", "", 0)
		if err := yaml.UnmarshalStrict([]byte(spec), &pod.Spec); err != nil {
			t.Fatal(err)
		}
		news.wishes = wishesOf(pod)
		w.core.seenLent(w.now, "a", facts{}, news)
		w.pass(0)
		if next := w.planOf("a"); !next.ungate || next.nominee != nominee {
			t.Errorf("the plan for %s is %+v", spec, next)
		}
	}
}
