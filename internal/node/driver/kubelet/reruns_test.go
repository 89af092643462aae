//go:build linux

package kubelet

import (
	"errors"
	"testing"

	"sublet.example/sublet/container"
)

func TestAContainerThatMayHaveSucceededUnseenIsNotRestarted(t *testing.T) {
	unheard := func(Runs) error { return nil }
	for name, c := range map[string]struct {
		exit                func(Runs) error
		exitsIn, restartsIn string // Lives of the runtime.
		lost                bool
	}{
		"it exits while the runtime is down":           {unheard, "first", "second", true},
		"the runtime dies before it has stored a 0":    {Runs.Know, "first", "second", true},
		"it exits while only the plugin is down":       {unheard, "first", "first", false},
		"it fails, and then the runtime restarts":      {Runs.Failed, "first", "second", false},
		"it outlasts the runtime, and a probe ends it": {Runs.Know, "second", "second", false},
	} {
		i := onePod{}.admit(t)
		gate, err := i.d.cfg.Gate("a")
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(gate.Runs("main", "first").MayFollow(), gate.Runs("main", "first").Know(), c.exit(gate.Runs("main", c.exitsIn))); err != nil {
			t.Fatal(err)
		}
		refusal := gate.Runs("main", c.restartsIn).MayFollow()
		i.killIfResultLost()
		if end := i.State().End; (refusal != nil) != c.lost || (end.Reason == container.NodeFault) != c.lost {
			t.Errorf("%s: the restart got %v, and the pod's end is %+v", name, refusal, end)
		}
	}
}
