package main

import (
	"context"
	"fmt"
	"os"

	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/ops/terminal"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

type explainTaskCmd struct {
	schedulerFlags
	jsonFlag

	ID uint64 `arg:"" help:"The task's id. That of a job is also its first task's."`
}

// waits words each reason for waiting, with what the user can do.
var waits = map[pb.WaitReason]struct{ why, advice string }{
	pb.WaitReason_WAIT_REASON_AFTER_JOB:     {"waiting for another job", "'sublet job list' shows how far those are."},
	pb.WaitReason_WAIT_REASON_BACKING_OFF:   {"backing off", "It runs again by itself. If nodes could not free its memory in time, its pages are small: see docs/jobs.md."},
	pb.WaitReason_WAIT_REASON_OVER_QUOTA:    {"over quota", "Quotas are in the policy: 'sublet policy get'."},
	pb.WaitReason_WAIT_REASON_NOTHING_LENT:  {"nothing lent", "An operator can see why with 'sublet status' and 'sublet explain node'."},
	pb.WaitReason_WAIT_REASON_FITS_NO_NODE:  {"fits no node", "It starts if a node comes to lend more. Otherwise, submit it with a smaller request."},
	pb.WaitReason_WAIT_REASON_BEHIND_OTHERS: {"behind others", "Room goes to the team that is furthest below its share, and there by priority, then --finish-by, then age."},
	pb.WaitReason_WAIT_REASON_MAX_RUNNING:   {"at its job's limit", "It starts as the job's other tasks end, in order of index."},
	pb.WaitReason_WAIT_REASON_GROUP:         {"waiting for its group", "They start by themselves once there is room for all. A smaller group starts sooner."},
	pb.WaitReason_WAIT_REASON_WINDOW:        {"waiting for a window to pass", "It starts by itself afterwards. If it needs less time, give it a shorter --deadline, as 'sublet job update' can."},
	pb.WaitReason_WAIT_REASON_NO_SESSION:    {"no session", "An operator can see why with 'sublet schedulers' and 'sublet status'."},
}

func (c *explainTaskCmd) Run(ctx context.Context) error {
	remote, err := c.connect()
	if err != nil {
		return err
	}
	reply, err := ask(ctx, remote, queueclient.API.ExplainTask, &pb.ExplainTaskRequest{Id: c.ID})
	switch {
	case err != nil:
		return fmt.Errorf("task %d: %w", c.ID, err)
	case c.JSON:
		return terminal.JSON(os.Stdout, reply)
	}
	task := queue.TaskFrom(reply.GetTask())
	if wait, ok := waits[reply.GetReason()]; ok {
		terminal.Line(os.Stdout, "Task %d %s: %s.", task.ID, task.Outcome(), wait.why)
		terminal.Line(os.Stdout, "Why: %s.", reply.GetDetail())
		terminal.Line(os.Stdout, "%s", wait.advice)
	} else {
		terminal.Line(os.Stdout, "Task %d %s.", task.ID, task.Outcome())
	}
	if reply.GetStale() != "" && !task.State.Final() {
		terminal.Line(os.Stdout, "This may be out of date: %s.", reply.GetStale())
	}
	if task.Last != "" {
		terminal.Line(os.Stdout, "Its last container is %s. Before that: kills %d, retries %d.", task.Last, task.Kills, task.Retries)
	}
	if task.State == queue.Running {
		terminal.Line(os.Stdout, "If it is slow, 'sublet task show %d' says how much CPU it has had, and how long it was squeezed.", task.ID)
	}
	return nil
}
