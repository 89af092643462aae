package queue

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

func TestASpecRunsUnderItsJobsTeamWhateverItSays(t *testing.T) {
	for owner, want := range map[string]string{"submitter/ads": "ads", "operator/admin": ""} {
		for _, said := range []string{"", "search"} {
			w, spec := newWorld(t, 1), queuetest.JobSpec()(0)
			spec.Team = said
			w.Submit(w.now, owner, Submission{Spec: spec})
			for attempt := range 2 {
				if w.settle(); w.lastSpec.Team != want {
					t.Errorf("attempt %d of %s, who said %q, has the team %q", attempt, owner, said, w.lastSpec.Team)
				}
				w.end(w.running()[0], container.ReclaimedCPU, 0)
				w.crash()
			}
		}
	}
}

func TestATaskGetsItsTeamsSecretsOnlyWhileItsSubmitterIsInTheTeam(t *testing.T) {
	for owner, wantAfterLeaving := range map[string]string{"submitter/alice": "", "operator/alice": "hunter2"} {
		w, spec := newWorld(t, 1), queuetest.JobSpec()(0)
		join := func(team string, version uint64) {
			w.SetTeams(&pb.Teams{PolicyVersion: version, Teams: []*v1.Team{{Name: team, Members: []string{"alice"}, Weight: 1}}})
		}
		w.settle()
		w.lend("n", 2, 1)
		join("ads", 1)
		must(w.SetSecret(&pb.SecretRow{Secret: &pb.Secret{Team: "ads", Name: "key"}, Value: []byte("hunter2")}))
		spec.Secrets = []container.SecretRef{{Name: "key", Env: "KEY"}}
		w.Submit(w.now, owner, Submission{Spec: spec})
		for attempt, want := range []string{"hunter2", wantAfterLeaving} {
			w.settleFor(time.Minute)
			if got := w.lastSpec; got.Env["KEY"] != want || (len(got.Secrets) > 0) != (want == "") {
				t.Errorf("attempt %d of %s has the value %q, and lacks %v", attempt, owner, got.Env["KEY"], got.Secrets)
			}
			join("maps", 2)
			w.end(w.running()[0], container.Drained, 0)
		}
	}
}
