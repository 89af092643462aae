package queue

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/retry"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// holdSmall gives the pool a node that can hold so much in small pages.
func (w *world) holdSmall(most grant.Bytes) {
	version := grant.Version{Cluster: w.cluster, Epoch: 2, Counter: 1}
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{
		{Node: "packed", Version: version, Target: queuetest.Cores(1), Amount: queuetest.Cores(1), Outlook: grant.Outlook{SmallPages: most}},
	}})
}

// tooLarge returns a task that a node with room for 640 MiB has killed twice.
func tooLarge(t *testing.T) (*world, TaskID) {
	w := newWorld(t, 0)
	w.settle()
	w.holdSmall(640 * grant.MiB)
	id := w.submit(queuetest.JobSpec()(0))
	for range container.SmallPagesTrustedAfter {
		w.settleFor(time.Second)
		w.end(w.running()[0], container.ReclaimedMemory, 137)
		end := &w.ends[len(w.ends)-1].End
		end.Cause, end.SmallPages = container.CauseSlowToFree, 768*grant.MiB
	}
	return w, id
}

func TestATaskThatNoNodeCanHoldWaitsAndSaysWhy(t *testing.T) {
	w, id := tooLarge(t)
	for range 2 {
		w.settleFor(15 * time.Minute)
		w.want(id, Queued, container.SmallPagesTrustedAfter)
		if reason, detail := w.Explain(w.now, id); reason != pb.WaitReason_WAIT_REASON_FITS_NO_NODE || !strings.Contains(detail, "768Mi") || !strings.Contains(detail, "640Mi") {
			t.Errorf("%v: %s", reason, detail)
		}
		w.crash()
		w.settle()
		w.holdSmall(640 * grant.MiB)
	}
	w.settleFor(time.Minute)
	w.holdSmall(grant.GiB)
	w.settleFor(2 * lookAgain)
	w.want(id, Running, container.SmallPagesTrustedAfter)
}

// killedFor returns a task that a node with room for 640 MiB has killed so often, with a remark.
func killedFor(t *testing.T, kills int, cause container.Cause) (*world, TaskID) {
	w := newWorld(t, 0)
	w.settle()
	w.holdSmall(640 * grant.MiB)
	id := w.submit(queuetest.JobSpec()(0))
	for range kills {
		w.settleFor(time.Second)
		w.end(w.running()[0], container.ReclaimedMemory, 137)
		end := &w.ends[len(w.ends)-1].End
		end.Cause, end.SmallPages = cause, 768*grant.MiB
	}
	w.settleFor(time.Minute)
	return w, id
}

func TestATaskWhosePagesStaySmallOnAnyNodeWaitsAfterOneKill(t *testing.T) {
	w, id := killedFor(t, 1, container.CauseStaysSmall)
	w.want(id, Queued, 1)
	if reason, detail := w.Explain(w.now, id); reason != pb.WaitReason_WAIT_REASON_FITS_NO_NODE || !strings.Contains(detail, "768Mi") {
		t.Errorf("%v: %s", reason, detail)
	}
}

func TestATaskThatMightFitAloneWaitsForNoRoomierNode(t *testing.T) {
	w, id := killedFor(t, container.SmallPagesTrustedAfter, container.CauseMightFitAlone)
	w.want(id, Running, container.SmallPagesTrustedAfter)
}

func TestATaskThatNoNodeCanHoldIsTriedAgainAfterHours(t *testing.T) {
	w, id := tooLarge(t)
	w.settleFor(time.Minute)
	w.tasks.get(id).unheldAt = w.now.Add(-retry.SmallPagesLife)
	w.settleFor(2 * lookAgain)
	w.want(id, Running, container.SmallPagesTrustedAfter)
}

func TestATaskWhoseProgramFitsNoNodeIsNotTriedAgainOnATimerAndSaysWhatWouldHelp(t *testing.T) {
	w, id := killedFor(t, 1, container.CauseStaysSmall)
	w.tasks.get(id).unheldAt = w.now.Add(-2 * retry.SmallPagesLife)
	w.settleFor(2 * lookAgain)
	w.want(id, Queued, 1)
	if _, detail := w.Explain(w.now, id); !strings.Contains(detail, "needed and requested no more than about 853Mi") {
		t.Error(detail)
	}
}
