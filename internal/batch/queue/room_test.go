package queue

import (
	"errors"
	"fmt"
	"testing"

	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestTeamsThatFillTheQueueShutNoOtherOut(t *testing.T) {
	w := newWorld(t, 1)
	submit := func(team string, tasks uint32) TaskID {
		id := w.NextID()
		w.SubmitJob(w.now, &pb.JobRow{Job: &pb.Job{Tasks: tasks, Team: team}, SpecBytes: 100}, queuetest.JobSpec()(0), nil)
		return id
	}
	first := submit("first", MaxTasks)
	if err := w.Fits("first", 1, 0); !errors.Is(err, ErrFull) {
		t.Fatalf("the team that filled it got %v", err)
	}
	if err := w.Fits("greedy", MaxTasks/10, 0); !errors.Is(err, ErrFull) {
		t.Fatalf("a large job got %v", err)
	}
	jobs := []TaskID{first}
	for i := range 20 {
		team := fmt.Sprint("team-", i)
		if err := w.Fits(team, 10_000, 1<<20); err != nil {
			t.Fatalf("%s: %v", team, err)
		}
		jobs = append(jobs, submit(team, 10_000))
	}
	if err := w.Fits("team-0", 10_000, 0); !errors.Is(err, ErrFull) {
		t.Errorf("a team that has its share got %v", err)
	}
	for _, id := range jobs {
		w.CancelJob(w.now, id)
	}
	w.settle()
	for team, h := range append(w.heldByTeam, w.heldByAll) {
		if h != (holding{}) {
			t.Errorf("team %d still holds %+v", team, h)
		}
	}
}
