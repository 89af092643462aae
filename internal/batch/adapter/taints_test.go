package adapter

import (
	"errors"
	"testing"

	corev1 "k8s.io/api/core/v1"
)

func TestNoRoomIsKeptForAPodThatWaitsForItsUser(t *testing.T) {
	for name, bar := range map[string]func(*corev1.Container, *kubernetes){
		"a taint": func(_ *corev1.Container, k *kubernetes) { k.tainted.Store(true) },
		"a missing Secret": func(c *corev1.Container, _ *kubernetes) {
			c.EnvFrom = []corev1.EnvFromSource{{SecretRef: &corev1.SecretEnvSource{LocalObjectReference: corev1.LocalObjectReference{Name: "s"}}}}
		},
	} {
		term, k := withAPod(t)
		w, p := newWorld(t, 0), term.core.pods["a"]
		term.core.changed(w.now, &w.node)
		p.spec = testSpec
		term.core.rebuild(w.now, p, &w.node)
		bar(&term.objects["a"].Spec.Containers[0], k)
		if err := term.sync("a"); !errors.Is(err, errShown) || !term.core.lines.allKept.IsZero() {
			t.Errorf("after %s, %v is kept: %v", name, term.core.lines.allKept, err)
		}
	}
}

func TestALiftedTaintGivesTheWaitingPodsPrecedence(t *testing.T) {
	for name, read := range map[string]func(*virtualNode) error{
		"a look":    func(n *virtualNode) error { return n.look(t.Context()) },
		"a renewal": func(n *virtualNode) error { _, err := n.tend(); return err },
	} {
		term, k := withAPod(t)
		for _, tainted := range []bool{true, true, false} {
			k.tainted.Store(tainted)
			if err := read(term.node); err != nil || term.core.isAhead("a") == tainted {
				t.Errorf("after %s with tainted=%t, ahead is %t: %v", name, tainted, term.core.isAhead("a"), err)
			}
		}
		if err := term.sync("a"); term.core.pods["a"].stage != queued || term.core.isAhead("a") {
			t.Errorf("after %s, the pod is not in line or still holds others back: %v", name, err)
		}
	}
}
