package replay

import (
	"slices"
	"testing"

	"sublet.example/sublet/grant"
)

func TestWithABacklogForEachJobOneThatFitsNowhereStarvesAlone(t *testing.T) {
	s := steady(t, 2)
	s.Batch.Lines = append(s.Batch.Lines, s.Batch.Lines[0])
	s.Batch.Lines[0].Share, s.Batch.Lines[1].Share, s.Batch.Lines[1].Request.Memory = 0.5, 0.5, 100*grant.GiB
	s.Batch.Lines[0].Median /= 4
	s.Batch.JobBacklogs, s.Batch.InJobs = true, true
	r := mustRun(t, s, Options{})
	if r.Jobs[0].Finished < 150 || r.TaskSizes[1].Arrived != 100 || !slices.Contains(r.BrokenGuards(), "job_finish_ratio") {
		t.Errorf("the jobs are %+v, of %+v; these guards broke: %v", r.Jobs, r.TaskSizes, r.BrokenGuards())
	}
}
