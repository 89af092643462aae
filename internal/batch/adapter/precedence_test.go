package adapter

import (
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/grant"
)

// contest is a pool with no room yet, in which a new term has found the pods "low" and "high".
type contest struct{ bookedWorld }

var priorities = map[uid]int32{"low": 0, "high": 1000}

func newContest(t *testing.T) contest {
	w := contest{bookedWorld{newWorld(t, 0)}}
	for id, priority := range priorities {
		w.core.seen(w.now, id, facts{bound: true, priority: priority})
	}
	w.core.allSeen(w.cursor(0))
	w.node.Grant.Target = grant.Resources{}
	w.after(0)
	return w
}

// after lets time pass, and then gives some pods their specs.
func (w contest) after(pause time.Duration, built ...uid) {
	w.now = w.now.Add(pause)
	w.core.changed(w.now, &w.node)
	w.core.ready(w.now, w)
	for _, id := range built {
		spec := *testSpec
		spec.Priority = priorities[id]
		w.core.prepared(w.now, id, &spec, 0)
		w.core.ready(w.now, w)
	}
}

func (w contest) wantStarted(id uid) {
	w.t.Helper()
	if len(w.unsent) != 1 || w.core.pods[id].stage != starting {
		w.t.Errorf("it started %v, want %s", w.unsent, id)
	}
}

func TestAfterATakeoverRoomWaitsForTheHighestPod(t *testing.T) {
	w := newContest(t)
	w.node.Grant.Target = testSpec.Request
	w.after(0, "low")
	w.after(time.Minute, "high")
	w.wantStarted("high")
}

func TestAPodWhoseTurnCameDuringAnOutageKeepsIt(t *testing.T) {
	w := newContest(t)
	w.after(0, "low", "high")
	w.node.Grant.Target = testSpec.Request
	w.after(time.Minute)
	w.after(time.Minute, "low", "high")
	w.wantStarted("high")
}

func TestAHigherPodThatCannotStartMakesWay(t *testing.T) {
	for _, leave := range []func(contest){
		func(w contest) { w.core.gone(w.now, "high") },
		func(w contest) { w.core.reject(w.now, "high", "why") },
		func(w contest) {
			for range mostTriesAhead {
				w.core.tried("high")
			}
		},
	} {
		w := newContest(t)
		w.node.Grant.Target = testSpec.Request
		w.after(0, "low")
		leave(w)
		w.core.ready(w.now, w)
		w.wantStarted("low")
	}
}

func TestOnlyAPodsOwnFaultsEndItsPrecedence(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*corev1.PodSpec, *kubernetes)
		ahead  bool
	}{
		"an outage": {func(_ *corev1.PodSpec, k *kubernetes) { k.down.Store(true) }, true},
		"a gate":    {func(s *corev1.PodSpec, _ *kubernetes) { s.SchedulingGates = []corev1.PodSchedulingGate{{Name: "g"}} }, false},
		"a missing Secret": {func(s *corev1.PodSpec, _ *kubernetes) {
			s.Containers[0].EnvFrom = []corev1.EnvFromSource{{SecretRef: &corev1.SecretEnvSource{LocalObjectReference: corev1.LocalObjectReference{Name: "s"}}}}
		}, false},
	} {
		term, k := withAPod(t)
		pod := term.objects["a"].DeepCopy()
		pod.Spec.Priority = new(int32(1))
		c.change(&pod.Spec, k)
		term.Changed(pod)
		term.core.precedence.add(term.core.pods["a"])
		var err error
		for range mostTriesAhead {
			term.Changed(pod)
			err = term.sync("a")
		}
		if ahead := term.core.precedence[1] > 0; ahead != c.ahead {
			t.Errorf("after %s, ahead is %t: %v", name, ahead, err)
		}
	}
}
