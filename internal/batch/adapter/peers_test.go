package adapter

import (
	"testing"
	"time"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/sets"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/internal/kube/lentpod"
)

func TestAGroupWaitsOnlySoLongForAFailedPeerToBeReplaced(t *testing.T) {
	w, workflow := newLentPool(t, 9), controller{uid: "workflow"}
	for _, name := range []string{"begun", "new"} {
		news := waitingIn("team", name, 3)
		news.controller = workflow
		w.core.seenLent(w.now, uid(name), facts{}, news)
	}
	done := w.core.groups.peersOf(origin{groupKey("team", "begun"), workflow})
	done.add(controller{}, "a", corev1.PodSucceeded)
	done.add(controller{}, "b", corev1.PodFailed)
	w.pass(replaceWithin - 5*time.Second)
	w.expectUngated()
	w.pass(6 * time.Second)
	w.expectUngated("begun")
}

func TestAJobsGroupShrinksOnlyByThePodsThatItWillNotReplace(t *testing.T) {
	for text, want := range map[string]int{
		"{spec: {parallelism: 4, completions: 4}, status: {failed: 9}}":                              0,
		"{spec: {parallelism: 4, completions: 2}}":                                                   0,
		"{spec: {parallelism: 4, completions: 100}, status: {succeeded: 50}}":                        0,
		"{spec: {parallelism: 4, completions: 100}, status: {succeeded: 99}}":                        3,
		"{spec: {parallelism: 8, completions: 8}, status: {succeeded: 1, failedIndexes: '0,2-4,7'}}": 6,
		"{spec: {parallelism: 4}}":                                                                   0,
		"{spec: {parallelism: 4}, status: {succeeded: 1}}":                                           4,
	} {
		var job batchv1.Job
		if err := yaml.UnmarshalStrict([]byte(text), &job); err != nil {
			t.Fatal(err)
		}
		if got := retiredOf(&job); got != want {
			t.Errorf("%s has retired %d, want %d", text, got, want)
		}
	}
}

func TestAGroupCountsTheJobsOfItsOwnRunOnly(t *testing.T) {
	const (
		spec = "spec: {completions: 1, template: {metadata: {labels: {sublet.example/group: g}}}}"
		own  = "{metadata: {uid: own, creationTimestamp: '2020-01-02T00:00:00Z'}, " + spec + "}"
	)
	ended := func(how, day string) string {
		return "{" + spec + ", status: {conditions: [{type: " + how + ", status: 'True', lastTransitionTime: '2020-01-" + day + "T00:00:00Z'}]}}"
	}
	for name, c := range map[string]struct {
		other string
		known sets.Set[types.UID]
		want  tally
	}{
		"runs":                {other: "{" + spec + "}", want: tally{wanted: 2}},
		"has completed":       {other: ended("Complete", "03"), want: tally{1, 1}},
		"has failed":          {other: ended("Failed", "03"), want: tally{1, 1}},
		"was an earlier run":  {other: ended("Complete", "01"), want: tally{wanted: 1}},
		"is of no group":      {other: "{}", want: tally{wanted: 1}},
		"was deleted as done": {known: sets.New[types.UID]("other"), want: tally{lentpod.MaxGroupSize, 1}},
	} {
		var jobs []batchv1.Job
		if err := yaml.UnmarshalStrict([]byte("["+own+", "+c.other+"]"), &jobs); err != nil {
			t.Fatal(err)
		}
		if got := tallyOf(jobs, "g", controller{"own", "own"}, c.known); got != c.want {
			t.Errorf("if the other Job %s, the tally is %+v, want %+v", name, got, c.want)
		}
	}
}
