package queue

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestTasksLikeOneThatNoNodeCanHoldAreTriedOneAtATimeAndSayWhy(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	w.holdSmall(640 * grant.MiB)
	var ids []TaskID
	for range 20 {
		ids = append(ids, w.submit(queuetest.JobSpec()(0)))
	}
	kills := 0
	for range 60 {
		w.settleFor(time.Second)
		for _, running := range w.running() {
			w.end(running, container.ReclaimedMemory, 137)
			end := &w.ends[len(w.ends)-1].End
			end.Cause, end.SmallPages, end.Detail = container.CauseStaysSmall, 768*grant.MiB, "too slow"
			kills++
		}
	}
	told := 0
	for _, id := range ids {
		reason, detail := w.Explain(w.now, id)
		told += oneIf(reason == pb.WaitReason_WAIT_REASON_FITS_NO_NODE && strings.HasSuffix(detail, "too slow") && strings.Contains(detail, "needed and requested no more than about 853Mi"))
	}
	if kills < 2 || kills > 3 || told != len(ids)-kills {
		t.Errorf("%d were killed in a minute, and %d say that they wait for that", kills, told)
	}
}

func TestTasksThatWaitForATrialTakeNoRoomFromThoseBehindThem(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	room := grant.PageRoom{Small: 640 * grant.MiB, Huge: grant.GiB}
	w.showRoom(1, room, room)
	for range 200 {
		w.submit(queuetest.JobSpec()(0))
	}
	other := w.submit(&container.Spec{Command: []string{"other"}, Request: queuetest.Cores(1)})
	w.settleFor(time.Second)
	w.killForPages(container.CauseStaysSmall, 768*grant.MiB)
	w.settleFor(2 * time.Second)
	if state := w.task(other).State; state != Running {
		t.Errorf("the task of another program is %v beside an empty node", state)
	}
}

func TestATaskThatFoundTooLittleRoomBesideOthersWaitsForMore(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	alone := grant.PageRoom{Small: 2 * grant.GiB, Huge: 8 * grant.GiB}
	w.showRoom(1, alone, grant.PageRoom{Small: 768 * grant.MiB, Huge: 3 * grant.GiB})
	id := w.submit(queuetest.JobSpec()(0))
	w.settleFor(time.Second)
	w.killForPages(container.CauseMightFitAlone, 200*grant.MiB)
	if w.settleFor(5 * time.Second); w.task(id).State != Queued {
		t.Fatal("it was sent back to the room that had killed it")
	}
	w.showRoom(2, alone, grant.PageRoom{Small: grant.GiB, Huge: 4 * grant.GiB})
	if w.settleFor(time.Second); w.task(id).State != Running {
		t.Error("it did not start once there was more")
	}
}

// showRoom gives the world one node of a core, with so much room for pages when it is empty, and so much now.
func (w *world) showRoom(counter uint64, alone, now grant.PageRoom) {
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{{
		Node: "packed", Version: grant.Version{Cluster: w.cluster, Epoch: 2, Counter: counter}, Target: queuetest.Cores(1), Amount: queuetest.Cores(1),
		Outlook: grant.Outlook{SmallPages: alone.Small, HugePages: alone.Huge, Room: now},
	}}})
}

func (w *world) killForPages(cause container.Cause, need grant.Bytes) {
	w.end(w.running()[0], container.ReclaimedMemory, 137)
	end := &w.ends[len(w.ends)-1].End
	end.Cause, end.SmallPages = cause, need
}

func TestAProgramWaitsUnstartedWhileNoNodeCouldHoldWhatItsLastTasksDid(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	roomy, packed := grant.PageRoom{Small: 2 * grant.GiB, Huge: 8 * grant.GiB}, grant.PageRoom{Small: 640 * grant.MiB, Huge: 4 * grant.GiB}
	w.showRoom(1, roomy, roomy)
	for range 4 {
		w.submit(queuetest.JobSpec()(0))
		w.settleFor(time.Second)
		w.end(w.running()[0], container.Exited, 0)
		w.ends[len(w.ends)-1].End.SmallPages = 900 * grant.MiB
	}
	w.settleFor(time.Second)
	w.showRoom(2, packed, packed)
	w.settleFor(3 * time.Second)
	id := w.submit(queuetest.JobSpec()(0))
	w.settleFor(time.Minute)
	if reason, detail := w.Explain(w.now, id); reason != pb.WaitReason_WAIT_REASON_FITS_NO_NODE {
		t.Fatalf("it is %v: %v, %s", w.task(id).State, reason, detail)
	}
	w.showRoom(3, roomy, roomy)
	if w.settleFor(2 * lookAgain); w.task(id).State != Running {
		t.Error("it did not start once a node could hold it")
	}
}

func TestAProgramThatUsesLessThanItRequestsIsNotHeldForItsOwnSuccesses(t *testing.T) {
	roomy, packed := grant.PageRoom{Small: 2 * grant.GiB, Huge: 8 * grant.GiB}, grant.PageRoom{Small: 320 * grant.MiB, Huge: 768 * grant.MiB}
	for name, c := range map[string]struct {
		small grant.Bytes
		first grant.PageRoom
	}{"few pages": {0, packed}, "few pages, and the room shrinks": {0, roomy}, "some small pages": {256 * grant.MiB, packed}} {
		w := newWorld(t, 0)
		w.settle()
		w.showRoom(1, c.first, c.first)
		for i := range 20 {
			if w.settleFor(time.Second); i == 14 {
				w.showRoom(2, packed, packed)
				w.settleFor(3 * time.Second)
			}
			id := w.submit(queuetest.JobSpec()(0))
			if w.settleFor(time.Second); w.task(id).State != Running {
				_, detail := w.Explain(w.now, id)
				t.Errorf("%s: after %d successes, the next waits: %s", name, i, detail)
				break
			}
			w.end(w.running()[0], container.Exited, 0)
			w.ends[len(w.ends)-1].End.SmallPages = c.small
		}
	}
}

func TestAnEmptyNodeTriesATaskOnceMoreUnlessItsKillBlamedItsProgram(t *testing.T) {
	for cause, want := range map[container.Cause]State{container.CauseSlowToFree: Running, container.CauseStaysSmall: Queued} {
		w := newWorld(t, 0)
		w.settle()
		packed := grant.PageRoom{Small: 640 * grant.MiB, Huge: 4 * grant.GiB}
		w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{{
			Node: "roomy but busy", Version: grant.Version{Cluster: w.cluster, Epoch: 3, Counter: 1}, Target: queuetest.Cores(1),
			Outlook: grant.Outlook{SmallPages: 2 * grant.GiB, HugePages: 8 * grant.GiB, Room: grant.PageRoom{Small: grant.MiB, Huge: grant.MiB}},
		}}})
		w.showRoom(1, packed, packed)
		id := w.submit(queuetest.JobSpec()(0))
		w.settleFor(time.Second)
		w.killForPages(cause, 900*grant.MiB)
		if w.settleFor(30 * time.Second); w.task(id).State != want {
			t.Errorf("after a kill as %v it is %v", cause, w.task(id).State)
		}
	}
}

func TestAJobIsNotBarredFromANodeForMemoryThatItDoesNotUse(t *testing.T) {
	roomy, packed := grant.PageRoom{Small: 2 * grant.GiB, Swept: 4 * grant.GiB, Huge: 8 * grant.GiB}, grant.PageRoom{Small: 320 * grant.MiB, Swept: 512 * grant.MiB, Huge: 768 * grant.MiB}
	for name, c := range map[string]struct {
		first       string // The node that runs the job's first task.
		small, peak grant.Bytes
		want        int
	}{
		"it ran there":                    {"packed", 256 * grant.MiB, 260 * grant.MiB, 20},
		"it ran there, in huge pages":     {"packed", 0, 260 * grant.MiB, 20},
		"it ran there, beyond that room":  {"packed", 400 * grant.MiB, 900 * grant.MiB, 20},
		"it ran there, with no peak told": {"packed", 256 * grant.MiB, 0, 20},
		"its peak would fit there":        {"roomy", 256 * grant.MiB, 260 * grant.MiB, 20},
		"it fills its request":            {"roomy", 256 * grant.MiB, grant.GiB, 1},
	} {
		w := newWorld(t, 0)
		w.settle()
		little := grant.Resources{CPU: grant.Core, Memory: grant.MiB}
		w.lendRoom("roomy", 1, little, roomy)
		w.lendRoom(c.first, 2, queuetest.Cores(1), map[string]grant.PageRoom{"roomy": roomy, "packed": packed}[c.first])
		w.submitJob(&pb.Job{Tasks: 20})
		w.settleFor(time.Second)
		w.lendRoom("roomy", 3, little, roomy)
		finished := 0
		for ; len(w.running()) > 0; finished++ {
			w.end(w.running()[0], container.Exited, 0)
			end := &w.ends[len(w.ends)-1].End
			end.SmallPages, end.Usage.PeakMemory = c.small, c.peak
			w.settleFor(time.Second)
			w.lendRoom("packed", 4, queuetest.Cores(1), packed)
			w.settleFor(2 * time.Second)
		}
		if finished != c.want {
			t.Errorf("%s: %d tasks of 20 finished, want %d", name, finished, c.want)
		}
	}
}

func TestAJobsWaitingTasksGoToANodeThatHasJustHeldOneOfThem(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	w.lendRoom("roomy", 1, queuetest.Cores(1), grant.PageRoom{Small: 2 * grant.GiB, Swept: 4 * grant.GiB, Huge: 8 * grant.GiB})
	w.lendRoom("packed", 1, queuetest.Cores(2), grant.PageRoom{Small: 320 * grant.MiB, Swept: 2 * grant.GiB, Huge: 4 * grant.GiB})
	w.submitJob(&pb.Job{Tasks: 20})
	exitOn := func(node string) (running int) {
		w.settleFor(2 * time.Second)
		at := slices.IndexFunc(w.running(), func(id container.ID) bool { return w.records[id].Node == node })
		w.end(w.running()[at], container.Exited, 0)
		w.ends[len(w.ends)-1].End.SmallPages = 400 * grant.MiB
		w.settleFor(2 * time.Second)
		return len(w.running())
	}
	exitOn("roomy")
	w.lendRoom("other", 1, queuetest.Cores(1), grant.PageRoom{Small: 320 * grant.MiB, Swept: 2 * grant.GiB, Huge: 4 * grant.GiB})
	if w.settleFor(2 * time.Second); len(w.running()) != 3 {
		t.Fatalf("%d run, so one went where its pages were known not to fit", len(w.running()))
	}
	if running := exitOn("packed"); running != 4 {
		t.Errorf("%d run, where there is room for 4", running)
	}
}

// lendRoom gives the world a node that shows so much room for pages, as if it were empty.
func (w *world) lendRoom(node string, counter uint64, target grant.Resources, room grant.PageRoom) {
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{{
		Node: node, Version: grant.Version{Cluster: w.cluster, Epoch: 2, Counter: counter}, Target: target, Amount: target,
		Outlook: grant.Outlook{SmallPages: room.Small, SweptPages: room.Swept, HugePages: room.Huge, Room: room},
	}}})
}

func TestAJobIsTriedIfItsSelectorRulesOutTheNodesThatCouldHoldItsPages(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	w.lendRoom("roomy", 1, queuetest.Cores(1), grant.PageRoom{Small: 2 * grant.GiB, Swept: 4 * grant.GiB, Huge: 8 * grant.GiB})
	room := grant.PageRoom{Small: 640 * grant.MiB, Huge: 4 * grant.GiB}
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{{
		Node: "packed", Version: grant.Version{Cluster: w.cluster, Epoch: 3, Counter: 1}, Target: queuetest.Cores(1), Amount: queuetest.Cores(1),
		Level: grant.CurrentLevel, Labels: grant.LabelsOf(ssd), Outlook: grant.Outlook{SmallPages: room.Small, HugePages: room.Huge, Room: room},
	}}})
	w.selectSSD(w.submitJob(&pb.Job{Tasks: 8}), 8)
	w.settleFor(time.Second)
	w.killForPages(container.CauseStaysSmall, 900*grant.MiB)
	if w.settleFor(5 * time.Second); len(w.running()) != 0 {
		t.Fatal("one went at once where its pages were known not to fit")
	}
	finished := 0
	for w.settleFor(10 * time.Second); len(w.running()) > 0; w.settleFor(2 * time.Second) {
		w.end(w.running()[0], container.Exited, 0)
		finished++
	}
	if finished != 7 {
		t.Errorf("%d of the 7 modest tasks finished", finished)
	}
}
