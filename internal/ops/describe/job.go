package describe

import (
	"fmt"
	"strings"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/ops/explain"
	qpb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// Index returns a task's index in its job.
func Index(job *qpb.Job, task *qpb.Task) uint32 {
	return queue.IndexOf(job, queue.TaskID(task.GetId()))
}

// Terms lists when a job is due and should end, and how it is to be run apart from its spec.
func Terms(job *qpb.Job) []explain.Fact {
	var f facts
	if job.GetFinishBy() != nil {
		f.add("Finish by", explain.Moment(job.GetFinishBy().GetSeconds())+" UTC"+lateness(job))
	}
	f.add("Estimate", Estimate(job.GetEstimate()))
	f.add("Next window", job.GetEstimate().GetWindow())
	if job.GetMaxRunning() > 0 {
		f.add("Cap", "at most "+explain.Plural(job.GetMaxRunning(), "task")+" at once")
	}
	if job.GetTogether() {
		f.add("Group", "its tasks start together")
	}
	if job.GetRetries() > 0 {
		f.add("Retries", fmt.Sprintf("up to %d for each task", job.GetRetries()))
	}
	if job.GetRetries() > 0 && job.GetRetryDelay() != nil {
		f.add("Retry delay", job.GetRetryDelay().AsDuration().String()+" at first")
	}
	if job.GetMaxMemoryBytes() > 0 {
		f.add("Max memory", explain.Memory(grant.Bytes(job.GetMaxMemoryBytes())))
	}
	f.add("After any", strings.Trim(fmt.Sprint(job.GetAfterAny()), "[]"))
	if job.GetReruns() > 0 {
		f.add("Retried", explain.Plural(job.GetReruns(), "time"))
	}
	return f
}

func lateness(job *qpb.Job) string {
	late := job.GetFinishedAt().AsTime().Sub(job.GetFinishBy().AsTime())
	if late <= 0 {
		return ""
	}
	return ", which it missed by " + explain.Span(late.Round(time.Millisecond))
}

// Estimate says when a job should end. It is empty for a job that has no estimate.
func Estimate(e *qpb.Estimate) string {
	text := explain.Moment(e.GetFinish().GetSeconds()) + " UTC"
	switch {
	case e == nil:
		return ""
	case e.GetFinish() == nil:
		text = "no end in sight"
	case e.GetLowerBound():
		text += " or later"
	}
	if e.GetAtRisk() {
		text += ": at risk"
	}
	return text
}
