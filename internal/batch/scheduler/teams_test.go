package scheduler

import (
	"testing"

	"sublet.example/sublet/api/apipb"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

func TestANewMembersOlderTasksGetNoCopyOfItsTeamsQuota(t *testing.T) {
	w := newWorld(t, 8)
	w.submitJob(&pb.Job{Team: "alice", Tasks: 10})
	w.SetTeams(&pb.Teams{Teams: []*v1.Team{
		{Name: "search", Members: []string{"alice"}, Weight: 1, Quota: apipb.ResourcesTo(cores(4))},
		{Name: "*", Weight: 1, Quota: apipb.ResourcesTo(cores(1))},
	}})
	if w.settle(); len(w.running()) != 1 {
		t.Errorf("%d of them run", len(w.running()))
	}
}
