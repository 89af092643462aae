package console_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/internal/ops/console"
	qpb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// retrying is the scheduler of the pool "default". Its job has failed, until that is retried.
type retrying struct {
	stubScheduler

	retried atomic.Bool
}

func (s *retrying) GetJob(context.Context, *qpb.GetJobRequest) (*qpb.JobResponse, error) {
	if s.retried.Load() {
		return &qpb.JobResponse{Job: &qpb.Job{Id: 1, Tasks: 1, Running: 1, State: qpb.JobState_JOB_STATE_RUNNING}}, nil
	}
	return &qpb.JobResponse{Job: &qpb.Job{Id: 1, Tasks: 1, Failed: 1, State: qpb.JobState_JOB_STATE_FAILED}}, nil
}

func (s *retrying) DescribeTask(context.Context, *qpb.DescribeTaskRequest) (*qpb.DescribeTaskResponse, error) {
	if s.retried.Load() {
		return &qpb.DescribeTaskResponse{Task: &qpb.Task{Id: 1, State: qpb.TaskState_TASK_STATE_RUNNING}}, nil
	}
	return &qpb.DescribeTaskResponse{Task: &qpb.Task{Id: 1, State: qpb.TaskState_TASK_STATE_FAILED}}, nil
}

func (s *retrying) GetUsage(ctx context.Context, r *qpb.GetUsageRequest) (*qpb.GetUsageResponse, error) {
	reply, err := s.stubScheduler.GetUsage(ctx, r)
	if reply.Pool = "default"; r.GetLast() != nil {
		reply.Since = timestamppb.Now()
	}
	return reply, err
}

func (b browser) visitJobs(s *retrying, path string) {
	b.T.Helper()
	web := httptest.NewServer(console.NewJobPages([]console.Scheduler{s}, false))
	b.T.Cleanup(web.Close)
	b.Do(chromedp.Navigate(web.URL + path))
}

func TestAFailedJobsOpenPageShowsItsRetry(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	defer b.Close()
	for _, path := range []string{"/job?id=1", "/task?id=1"} {
		s := new(retrying)
		b.visitJobs(s, path)
		b.AwaitText("main h1", "failed")
		s.retried.Store(true)
		b.AwaitText("main h1", "running")
	}
}

func TestUsageIsOfThePoolAndThePeriodThatItsAddressNames(t *testing.T) {
	t.Parallel()
	b, s := newBrowser(t), new(retrying)
	defer b.Close()
	web := httptest.NewServer(console.NewJobPages([]console.Scheduler{s}, false))
	defer web.Close()
	expect(t, fetch(t, web.Client(), "GET", web.URL+"/usage?pool=yours"), http.StatusBadRequest, "no usage of pool yours")

	b.visitJobs(s, "/usage?pool=default&period=last+hour")
	b.AwaitText("#rows h2", "in pool default")
	b.Click("ads")
	b.Await(`location.search.includes("team=ads")`)
	b.AwaitText("form [aria-current]", "Last hour")
	b.Click("Job, today")
	b.Await(`location.search.includes("period=today")`)
	b.AwaitText("form [aria-current]", "Today")
}
