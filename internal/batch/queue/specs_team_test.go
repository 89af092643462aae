package queue

import (
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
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
