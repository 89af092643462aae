package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

func TestJobsKeepTheMixAndAreAlikeInTheirPages(t *testing.T) {
	mixed := mustEdit(t, "sigma: 0.8", "huge: 0")
	s := mustEdit(t, "containers: 500", "containers: 20000", "sigma: 0.8", "huge: 0", "  per_hour:", "  jobs: true\n  per_hour:")
	if len(s.Batch.Lines) != 4 || !s.Batch.InJobs || mixed.Batch.InJobs {
		t.Fatalf("the jobs are %+v", s.Batch.Lines)
	}
	near(t, "GiB a core", s.Batch.GiBPerCore(), mixed.Batch.GiBPerCore(), 1e-9)
	tasks, shares := NewSource(s).Due(s.Duration, 0), make([]float64, 4)
	for _, task := range tasks {
		if got, want := HugeShare(task.Spec), []float64{0.97, 0.8, 0.12, 0}[task.Line]; got != want {
			t.Fatalf("a task of job %d can reach %v, not %v", task.Line, got, want)
		}
		shares[task.Line] += 1 / float64(len(tasks))
	}
	for job, want := range []float64{0.52, 0.16, 0.12, 0.2} {
		near(t, "a job's share", shares[job], want, 0.01)
	}
}

func TestAJobThatCannotStartClogsOnlyItsOwnBacklog(t *testing.T) {
	src := NewSource(mustEdit(t, "36000", "backlog-per-job"))
	due := func(at time.Duration) (tasks []Task, perJob [2]int) {
		tasks = src.Due(at, 1000)
		for i := range tasks {
			src.Waiting().Add(&tasks[i])
			perJob[tasks[i].Line]++
		}
		return tasks, perJob
	}
	tasks, perJob := due(0)
	if first := slices.IndexFunc(tasks, func(t Task) bool { return t.Line == 1 }); perJob != [2]int{160, 40} || first > 4 {
		t.Fatalf("the backlogs have %v tasks, and the second job's first is at %d", perJob, first)
	}
	tasks = slices.DeleteFunc(tasks, func(t Task) bool { return t.Line == 0 })
	for _, task := range tasks[:5] {
		src.Waiting().Set(task.Number, false)
	}
	src.Waiting().Set(tasks[0].Number, true) // It was killed.
	src.Waiting().Remove(tasks[1].Number)
	src.Waiting().Set(tasks[1].Number, true) // Late news of an earlier attempt.
	if _, perJob = due(time.Second); perJob != [2]int{0, 4} {
		t.Errorf("%v tasks arrived", perJob)
	}
}

func TestATaskMayUseLessThanItRequests(t *testing.T) {
	s := mustEdit(t, "sigma: 0.8", "cpu_use: 0.25, memory_use: 0.5")
	for _, task := range NewSource(s).Due(time.Minute, 0) {
		want := task.Spec.Request
		if task.Line == 1 {
			want = grant.Resources{CPU: want.CPU / 4, Memory: want.Memory / 2}
		}
		if got := Use(task.Spec); got != want {
			t.Fatalf("a task of %v uses %v", task.Spec.Request, got)
		}
	}
	if _, err := edited(t, map[string]string{}, "sigma: 0.8", "memory_use: 1.5"); err == nil || !strings.Contains(err.Error(), "memory_use") {
		t.Errorf("a task that outgrows its request gave %v", err)
	}
}
