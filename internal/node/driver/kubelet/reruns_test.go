//go:build linux

package kubelet

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"sublet.example/sublet/container"
)

// showing is a kubelet that shows one wait.
type showing struct {
	idleKubelet
	wait Wait
}

func (k showing) Waits(string) []Wait { return []Wait{k.wait} }

func TestAContainerIsRestartedOnlyIfItCannotHaveSucceededUnseen(t *testing.T) {
	unheard := func(Runs) error { return nil }
	exit := func(code int32) func(Runs) error { return func(r Runs) error { return r.Stopped("run", code) } }
	for name, c := range map[string]struct {
		exit                func(Runs) error
		exitsIn, restartsIn string // Lives of the runtime.
		showsFailed         string
		lost                bool
	}{
		"it exits while the runtime is down":           {unheard, "first", "second", "", true},
		"it fails then, and its code is kept":          {unheard, "first", "second", "run", false},
		"it exits then, and a restart meets the latch": {unheard, "first", "second", "latched", true},
		"the runtime dies before it has stored a 0":    {exit(0), "first", "second", "", true},
		"it exits while only the plugin is down":       {unheard, "first", "first", "", false},
		"it fails, and then the runtime restarts":      {exit(1), "first", "second", "", false},
		"it outlasts the runtime, and a probe ends it": {exit(0), "second", "second", "", false},
	} {
		i := onePod{}.admit(t)
		gate := i.d.cfg.gate(&i.record)
		started := replaceJSON(gate.containerFile("run"), runtimeContainer{Version: i.record.Version, Name: "main", PID: math.MaxInt32})
		if err := errors.Join(started, gate.Runs("main", "first").MayFollow(), gate.Runs("main", "first").Know(), c.exit(gate.Runs("main", c.exitsIn))); err != nil {
			t.Fatal(err)
		}
		restart := func() error {
			runs := gate.Runs("main", c.restartsIn)
			refusal := runs.MayFollow()
			if refusal != nil {
				_ = runs.Stopped("refused", 0) // As containerd does.
			}
			return refusal
		}
		i.d.cfg.Kubernetes = showing{wait: Wait{"main", inDoubt("an earlier one"), "run"}}
		i.judgeWaits()
		i.d.cfg.Kubernetes = showing{wait: Wait{"main", fmt.Sprint("NRI: ", restart()), c.showsFailed}}
		i.judgeWaits()
		if refusal, end := restart(), i.State().End; (refusal != nil) != c.lost || (end.Reason == container.NodeFault) != c.lost {
			t.Errorf("%s: the restart got %v, and the pod's end is %+v", name, refusal, end)
		}
	}
}
