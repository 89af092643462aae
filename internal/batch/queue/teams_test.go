package queue

import (
	"testing"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

func TestANewMembersOlderTasksGetNoCopyOfItsTeamsQuota(t *testing.T) {
	w := newWorld(t, 8)
	w.submitJob(&pb.Job{Team: "alice", Tasks: 10})
	w.SetTeams(&pb.Teams{Teams: []*v1.Team{
		{Name: "search", Members: []string{"alice"}, Weight: 1, Quota: apipb.ResourcesTo(queuetest.Cores(4))},
		{Name: "*", Weight: 1, Quota: apipb.ResourcesTo(queuetest.Cores(1))},
	}})
	if w.settle(); len(w.running()) != 1 {
		t.Errorf("%d of them run", len(w.running()))
	}
}

func TestABrokerThatIsBehindLiftsNoQuota(t *testing.T) {
	w := newStoredWorld(t, 8)
	w.SetTeams(&pb.Teams{Cluster: 7, PolicyVersion: 2, Teams: []*v1.Team{{Name: "a", Weight: 1, Quota: apipb.ResourcesTo(queuetest.Cores(1))}}})
	w.submitJob(&pb.Job{Team: "a", Tasks: 8})
	w.settle()
	w.restart()
	w.SetTeams(&pb.Teams{Cluster: 7, PolicyVersion: 1})
	if w.settle(); len(w.running()) != 1 {
		t.Errorf("%d of them run", len(w.running()))
	}
	w.SetTeams(&pb.Teams{Cluster: 8, PolicyVersion: 1})
	if w.settle(); len(w.running()) != 8 {
		t.Errorf("under a restored ledger's policy, %d of them run", len(w.running()))
	}
}

func TestATeamThatRunsNothingIsNotPassedWhileItWaitsForThePoolsTotal(t *testing.T) {
	w, large := newWorld(t, 16), queuetest.JobSpec()(0)
	w.total, large.Request = grant.Total(queuetest.Cores(6)), queuetest.Cores(5)
	for _, team := range []string{"a", "b", "c", "d", "e"} {
		w.submitJob(&pb.Job{Team: team, Tasks: 100})
	}
	w.settle()
	waiting := w.submit(large)
	for ends := 0; w.task(waiting).State != Running; ends++ {
		if w.settle(); ends > 6 {
			t.Fatalf("it has not started after %d ends", ends)
		}
		w.end(w.running()[0], container.Exited, 0)
		w.settle()
	}
}
