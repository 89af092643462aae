package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/ops/describe"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/ops/operator"
	"sublet.example/sublet/internal/ops/terminal"
	qpb "sublet.example/sublet/proto/sublet/scheduler/v1"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	// tailBytes is how much of the end of each stream a page shows.
	tailBytes = 32 << 10
	// outputWithin is how long a page waits for output, which may be on a node that is gone.
	outputWithin = 2 * time.Second
)

type taskPage struct {
	Task            task
	Spec            []explain.Fact
	Attempts        []describe.Attempt
	Shown           describe.Attempt // The one whose output follows.
	Streams         []stream
	Waiting, Advice string
	JobsOnly        bool
}

// stream is the end of a container's standard output or standard error.
type stream struct {
	Name, Text string
	Skipped    int64  // The bytes before Text.
	Problem    string // Why there is no Text.
}

func (p *JobPages) task(r *http.Request) (view, error) {
	ctx, q := r.Context(), filters(r)
	v := view{Title: "Task " + q.Get("id"), Tab: "jobs"}
	id, err := number("id", q.Get("id"))
	if err != nil {
		return v, err
	}
	reply, err := client.Call(ctx, &p.schedulers, Scheduler.DescribeTask, &qpb.DescribeTaskRequest{Id: id})
	if err != nil {
		return v, err
	}
	page := taskPage{
		Task: task{reply.GetTask(), reply.GetJob()}, Spec: describe.Spec(reply.GetSpec()), JobsOnly: p.jobsOnly,
		Waiting: reply.GetWaitDetail(), Advice: describe.MemoryAdvice(reply.GetSuggestedMemoryBytes()),
	}
	for _, m := range reply.GetAttempts() {
		attempt := describe.AttemptOf(m, time.Now())
		page.Attempts = append(page.Attempts, attempt)
		if string(attempt.ID) == q.Get("attempt") || !q.Has("attempt") && attempt.State != container.Intent {
			page.Shown = attempt
		}
	}
	switch {
	case page.Shown.ID != "":
		page.Streams = p.streams(ctx, page.Shown.Record, reply.GetSpec())
	case q.Has("attempt"):
		page.Streams = []stream{{Name: "Output", Problem: q.Get("attempt") + " is not among the attempts that are kept."}}
	}
	v.Every = refresh // A task that has finished can be retried.
	v.Body, v.Stale = page, reply.GetStale()
	return v, nil
}

// streams gives standard error first, where that is apart, since a failure shows there.
func (p *JobPages) streams(ctx context.Context, of container.Record, spec *qpb.RedactedSpec) []stream {
	ctx, cancel := context.WithTimeout(ctx, outputWithin)
	defer cancel()
	if !spec.GetFields().GetSplitStderr() && spec.GetMissing() == "" {
		return []stream{p.tail(ctx, "Output", of, false)}
	}
	return []stream{p.tail(ctx, "Standard error", of, true), p.tail(ctx, "Standard output", of, false)}
}

// tail skips to near a stream's end as soon as a reply says where that is.
func (p *JobPages) tail(ctx context.Context, name string, of container.Record, stderr bool) stream {
	request := &pb.ReadLogsRequest{Id: string(of.ID), Node: of.Node, Stderr: stderr, Limit: tailBytes}
	var data []byte
	for end := int64(0); ; {
		reply, err := client.Race(ctx, &p.schedulers, func(ctx context.Context, s Scheduler) (*pb.ReadLogsResponse, error) { return s.ReadLogs(ctx, request) })
		if err != nil {
			return unread(name, err)
		}
		if reply.GetOffset() != request.GetOffset() { // The node has dropped what lay between.
			data = nil
		}
		data = append(data, reply.GetData()...)
		data = data[max(0, len(data)-tailBytes):]
		request.Offset, end = reply.GetNextOffset(), cmp.Or(end, reply.GetSize(), reply.GetWritten())
		if reply.GetDone() || len(reply.GetData()) == 0 || end != 0 && request.GetOffset() >= end {
			text := terminal.SafeLines(string(data))
			return stream{Name: name, Text: text, Skipped: request.GetOffset() - int64(len(data))}
		}
		if end-tailBytes > request.GetOffset() {
			data, request.Offset = nil, end-tailBytes
		}
	}
}

func unread(name string, err error) stream {
	switch connect.CodeOf(err) {
	case connect.CodePermissionDenied:
		return stream{Name: name, Problem: "Output may hold secrets, so it takes the submitter's certificate, or an operator's."}
	case connect.CodeNotFound:
		return stream{Name: name, Problem: "It is not kept: " + operator.Message(err)}
	default:
		return stream{Name: name, Problem: "Neither its node nor a store gives it just now: " + operator.Message(err)}
	}
}

// lookUp goes to the job, the task or the attempt that a text is the id of, or else to the jobs with that in their names.
func (p *JobPages) lookUp(w http.ResponseWriter, r *http.Request) {
	text := strings.TrimSpace(r.FormValue("q"))
	id, err := number("q", text)
	to := link("task", "id", text)
	if err != nil {
		_, task := queue.TaskOf(container.ID(text))
		id, to = uint64(task), taskLink(container.ID(text))
	}
	if id == 0 {
		seeOther(w, link("jobs", "name", text))
		return
	}
	switch reply, err := client.Call(r.Context(), &p.schedulers, Scheduler.DescribeTask, &qpb.DescribeTaskRequest{Id: id}); {
	case connect.CodeOf(err) == connect.CodeNotFound: // A name may look like an id, as etl-2027-01 does.
		to = link("jobs", "name", text)
	case fmt.Sprint(reply.GetJob().GetId()) == text:
		to = link("job", "id", text)
	}
	seeOther(w, to)
}
