package adapter

import (
	"fmt"
	"testing"

	"sublet.example/sublet/container"
)

func TestTheThirdPodOfAWorkToDieOfASignalHasFailedByItself(t *testing.T) {
	w := newPackedPool(t)
	for i, c := range []struct {
		of        work
		cause     container.Cause
		disrupted bool
	}{
		{"a", container.CauseSignal, true}, {"a", container.CauseFilledDisk, true}, {"b", container.CauseSignal, true}, {"a", container.CauseSignal, true},
		{"a", container.CauseSignal, false}, {"a", container.CauseSignal, false}, {"a", container.CauseFilledDisk, true}, {"b", container.CauseSignal, true},
	} {
		id := w.submit(uid(fmt.Sprint("p", i)), c.of)
		w.end(w.expectOn("node", id), container.End{Reason: container.NodeFault, ExitCode: 143, Cause: c.cause})
		f, _ := w.core.fateOf(id)
		if v := verdictOf(f, false); (v.condition != "") != c.disrupted || v.code != 143 {
			t.Errorf("pod %d shows as %+v", i, v)
		}
	}
}

func TestOneSignalToManyPodsOfAJobIsNoneOfTheirFaults(t *testing.T) {
	w := newPackedPool(t)
	started := map[uid]fate{}
	for _, id := range []uid{"a", "b", "c", "d"} {
		started[id] = w.expectOn("node", w.submit(id, "job"))
	}
	for id, f := range started {
		w.end(f, container.End{Reason: container.NodeFault, ExitCode: 143, Cause: container.CauseSignal})
		if f, _ = w.core.fateOf(id); !f.end.Reason.Disrupted() {
			t.Errorf("%s ended as %v", id, f.end.Reason)
		}
	}
}

func TestSignalsWithSuccessesBetweenThemAreNotInARow(t *testing.T) {
	w := newPackedPool(t)
	for i := range 2 * container.MaxSignalled {
		id := w.submit(uid(fmt.Sprint("signalled", i)), "job")
		w.end(w.expectOn("node", id), container.End{Reason: container.NodeFault, ExitCode: 143, Cause: container.CauseSignal})
		if f, _ := w.core.fateOf(id); !f.end.Reason.Disrupted() {
			t.Fatalf("%s ended as %v", id, f.end.Reason)
		}
		w.end(w.expectOn("node", w.submit(uid(fmt.Sprint("good", i)), "job")), container.End{Reason: container.Exited})
	}
}

func TestASuccessWhileAPodRunsEndsTheRowThatItBeganIn(t *testing.T) {
	w := newPackedPool(t)
	signal := func(id uid, f fate) {
		t.Helper()
		w.end(f, container.End{Reason: container.NodeFault, ExitCode: 143, Cause: container.CauseSignal})
		if f, _ := w.core.fateOf(id); !f.end.Reason.Disrupted() {
			t.Errorf("%s ended as %v", id, f.end.Reason)
		}
	}
	start := func(id uid) fate { return w.expectOn("node", w.submit(id, "job")) }
	signal("a", start("a"))
	signal("b", start("b"))
	slow := start("slow")
	w.end(start("good"), container.End{Reason: container.Exited})
	signal("slow", slow)
	signal("next", start("next"))
}
