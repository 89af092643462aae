package queue

import (
	"strings"
	"testing"

	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestLongOutputThatLagsHoldsBackOnlyItsOwnTeam(t *testing.T) {
	w := newWorld(t, Collectors)
	w.submitJob(&pb.Job{Tasks: Collectors, Team: "big"})
	w.settle()
	for _, id := range w.running() {
		w.exitWithNoStore(id, 0)
	}
	w.settle()
	var reading []Exit
	for e, ok := w.NextExit(w.now); ok; e, ok = w.NextExit(w.now) {
		if e.Long {
			reading = append(reading, e)
		} else {
			w.TooLong(w.now, e)
		}
	}
	if len(reading) == 0 || len(reading) > LongCollectors/2 {
		t.Fatalf("one team has %d collectors", len(reading))
	}
	w.settleFor(2 * collectLag)
	start := func(team string) TaskID {
		defer w.settleFor(2 * lagsEvery)
		return w.submitJob(&pb.Job{Tasks: 1, Team: team})
	}
	if task := w.task(start("big")); task.State != Running {
		t.Errorf("beside copies that only hang, it is %v", task.State)
	}

	w.Collected(w.now, reading[0], []*pb.OutputPart{{}})
	own, other := start("big"), start("small")
	if _, why := w.Explain(w.now, own); !strings.Contains(why, "team big starts no task") || w.task(other).State != Running {
		t.Errorf("its own waits because %q, and another team's is %v", why, w.task(other).State)
	}

	for _, e := range reading[1:] {
		w.Collected(w.now, e, []*pb.OutputPart{{}})
	}
	for e, ok := w.NextExit(w.now); ok; e, ok = w.NextExit(w.now) {
		w.Collected(w.now, e, []*pb.OutputPart{{}})
	}
	w.settleFor(2 * lagsEvery)
	if w.task(own).State != Running || len(w.longByTeam) > 0 || w.longBusy != 0 {
		t.Errorf("once all is copied it is %v, with %d collectors busy", w.task(own).State, w.longBusy)
	}
}
