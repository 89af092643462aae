package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/ops/operator"
	qpb "sublet.example/sublet/proto/sublet/scheduler/v1"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// takeover is how long a page waits for another scheduler to lead.
const takeover = 4 * time.Second

// Scheduler is what the pages of jobs and usage read.
type Scheduler interface {
	Logs
	DescribeJob(context.Context, *qpb.DescribeJobRequest) (*qpb.DescribeJobResponse, error)
	DescribeTask(context.Context, *qpb.DescribeTaskRequest) (*qpb.DescribeTaskResponse, error)
	ListJobs(context.Context, *qpb.ListJobsRequest) (*qpb.ListJobsResponse, error)
	GetJob(context.Context, *qpb.GetJobRequest) (*qpb.JobResponse, error)
	ExplainTask(context.Context, *qpb.ExplainTaskRequest) (*qpb.ExplainTaskResponse, error)
	GetUsage(context.Context, *qpb.GetUsageRequest) (*qpb.GetUsageResponse, error)
	Get(context.Context, *qpb.GetRequest) (*qpb.GetResponse, error)
	List(context.Context, *qpb.ListRequest) (*qpb.ListResponse, error)
}

// Logs reads the output of a task's containers.
type Logs interface {
	ReadLogs(context.Context, *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error)
}

// JobPages serves the [JobPaths] from a pool's schedulers. It runs beside the user and calls with the user's own
// certificate: brokers know neither where the schedulers are nor whose a job is.
type JobPages struct {
	site
	schedulers client.Servers[Scheduler]
	replicas   replicaWatch
}

// JobPaths lists what [JobPages] serves, besides the static files.
func JobPaths() []string { return []string{"/jobs", "/job", "/task", "/waiting", "/lookup", "/usage"} }

// NewJobPages returns the pages. With jobsOnly they link to none of the brokers', which a submitter may not see.
func NewJobPages(schedulers []Scheduler, jobsOnly bool) *JobPages {
	p := &JobPages{site: newSite(schedulerFailure), schedulers: client.Servers[Scheduler]{Clients: schedulers, Patience: takeover}}
	p.jobsOnly = jobsOnly
	p.mux.Handle("GET /jobs", p.page("jobs", p.jobs))
	p.mux.Handle("GET /job", p.page("job", p.job))
	p.mux.Handle("GET /task", p.page("task", p.task))
	p.mux.Handle("GET /waiting", p.page("waiting", p.waiting))
	p.mux.HandleFunc("GET /lookup", p.lookUp)
	p.mux.Handle("GET /usage", p.page("usage", p.usage))
	return p
}

func schedulerFailure(err error) (int, failure) {
	if outage, ok := errors.AsType[*client.OutageError](err); ok {
		var each []string
		for _, err := range outage.Errors {
			each = append(each, operator.Message(err))
		}
		return http.StatusServiceUnavailable, failure{
			"No scheduler could answer.",
			fmt.Sprintf("Name them all with 'sublet console --scheduler', and see 'sublet schedulers'. They said: %s.", strings.Join(each, "; ")),
		}
	}
	switch connect.CodeOf(err) {
	case connect.CodeNotFound:
		return http.StatusNotFound, failure{operator.Message(err), "A job is kept for 7 days after it ends, and a submitter sees only its own."}
	case connect.CodeInvalidArgument:
		return http.StatusBadRequest, failure{Text: operator.Message(err)}
	case connect.CodeUnimplemented:
		return http.StatusServiceUnavailable, failure{"The scheduler is of 0.3.0 or earlier, which this release does not work with.", "Upgrade it, one release at a time."}
	case connect.CodePermissionDenied:
		return http.StatusForbidden, failure{Text: operator.Message(err)}
	default:
		return http.StatusServiceUnavailable, failure{Text: operator.Message(err)}
	}
}

// elsewhere is a broker's page for each of the [JobPaths].
func elsewhere(r *http.Request) (view, error) {
	text := "Jobs and usage come from the scheduler."
	if sought := r.FormValue("q"); sought != "" {
		text = fmt.Sprintf("No node or container is named %s. %s", sought, text)
	}
	return view{Title: "Jobs and usage", Body: failure{text, "To see them, open the console with 'sublet console --scheduler HOST:PORT,...'."}}, nil
}

// fill reads a page of rows, from a list whose own pages may be short. It gives up on filling it after a few calls.
func fill[R any](from uint64, most int, read func(from uint64, size uint32) ([]R, uint64, error)) (rows []R, next uint64, err error) {
	const mostCalls = 32
	next = from
	for range mostCalls {
		var more []R
		more, next, err = read(next, uint32(most-len(rows)))
		if rows = append(rows, more...); err != nil || next == 0 || len(rows) >= most {
			break
		}
	}
	return rows, next, err
}
