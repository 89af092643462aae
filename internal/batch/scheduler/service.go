package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/jsoncodec"
	"sublet.example/sublet/internal/base/tlslisten"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

const (
	defaultPage = 500
	maxPage     = 10_000
	maxWait     = time.Minute
	// maxConns is enough for a thousand users who each wait in `sublet run`.
	maxConns = 4096
)

// serve runs the API until ctx ends.
func (s *Scheduler) serve(ctx context.Context) error {
	_, handler := schedulerv1connect.NewQueueServiceHandler(service{s}, jsoncodec.Option(), connect.WithReadMaxBytes(apipb.MaxMessage),
		connect.WithCompression("gzip", nil, nil)) // A request is charged by its size on the wire.
	server := &http.Server{
		Handler: http.NewCrossOriginProtection().Handler(s.authorize(handler)), MaxHeaderBytes: 64 << 10, WriteTimeout: 2 * maxWait,
		ReadTimeout: 2 * maxWait, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	config := s.options.Credentials.ServerTLS()
	config.NextProtos = []string{"h2", "http/1.1"}
	door := tlslisten.Open(s.options.Listener, tlslisten.Options{Credentials: s.options.Credentials, TLS: config, Limit: maxConns})
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(door); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the API: %w", err)
	}
	return context.Cause(ctx)
}

// authorize turns a call away before its body is read.
func (s *Scheduler) authorize(next http.Handler) http.Handler {
	reads := []string{
		schedulerv1connect.QueueServiceGetProcedure, schedulerv1connect.QueueServiceListProcedure,
		schedulerv1connect.QueueServiceWaitProcedure,
	}
	allowances := newAllowances()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		peer, err := pki.Peer(r.TLS)
		allowed := peer.Role == pki.Operator || peer.HasPool(s.options.Client.Pool) ||
			peer.Role == pki.Viewer && slices.Contains(reads, r.URL.Path)
		if err == nil && allowed {
			allowances[peer.Role].serve(next, w, r)
			return
		}
		err = cmp.Or(err, fmt.Errorf("%v may not make this call in pool %s", peer, s.options.Client.Pool))
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodePermissionDenied, err))
	})
}

// service is a Scheduler's API.
type service struct{ scheduler *Scheduler }

func (s service) Submit(ctx context.Context, m *pb.SubmitRequest) (*pb.SubmitResponse, error) {
	if len(m.GetTasks()) > apipb.MaxBatch {
		return nil, invalid("tasks", "must hold at most %d", apipb.MaxBatch)
	}
	tasks := make([]Submission, len(m.GetTasks()))
	previous := new(container.Spec)
	for i, task := range m.GetTasks() {
		spec := apipb.SpecFrom(task.GetSpec())
		compare(spec, previous).copy(spec, previous)
		tasks[i], previous = Submission{Key: task.GetKey(), Spec: spec}, spec
	}
	ids, err := s.scheduler.Submit(ctx, tasks)
	reply := &pb.SubmitResponse{}
	for _, id := range ids {
		reply.Ids = append(reply.Ids, uint64(id))
	}
	return reply, coded(err)
}

func (s service) Get(ctx context.Context, m *pb.GetRequest) (*pb.GetResponse, error) {
	task, err := s.scheduler.Get(ctx, TaskID(m.GetId()))
	return &pb.GetResponse{Task: taskTo(&task)}, coded(err)
}

func (s service) List(ctx context.Context, m *pb.ListRequest) (*pb.ListResponse, error) {
	if m.GetPageSize() > maxPage {
		return nil, invalid("page_size", "must be at most %d", maxPage)
	}
	var wanted [Cancelled + 1]bool
	for i, state := range m.GetStates() {
		if state < pb.TaskState(Queued) || state > pb.TaskState(Cancelled) {
			return nil, invalid(fmt.Sprintf("states[%d]", i), "is not a state")
		}
		wanted[state] = true
	}
	keep := func(state State) bool { return len(m.GetStates()) == 0 || wanted[state] }
	tasks, next, err := s.scheduler.List(ctx, TaskID(m.GetFrom()), cmp.Or(int(m.GetPageSize()), defaultPage), keep)
	reply := &pb.ListResponse{Next: uint64(next)}
	for i := range tasks {
		reply.Tasks = append(reply.Tasks, taskTo(&tasks[i]))
	}
	return reply, coded(err)
}

func (s service) Wait(ctx context.Context, m *pb.WaitRequest) (*pb.WaitResponse, error) {
	timeout := maxWait
	if m.GetTimeout() != nil {
		timeout = m.GetTimeout().AsDuration()
	}
	if timeout < 0 || timeout > maxWait {
		return nil, invalid("timeout", "must be from 0 to %v", maxWait)
	}
	waiting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	task, err := s.scheduler.Wait(waiting, TaskID(m.GetId()))
	if errors.Is(err, context.DeadlineExceeded) {
		task, err = s.scheduler.Get(ctx, TaskID(m.GetId()))
	}
	return &pb.WaitResponse{Task: taskTo(&task)}, coded(err)
}

func (s service) Cancel(ctx context.Context, m *pb.CancelRequest) (*pb.CancelResponse, error) {
	task, err := s.scheduler.Cancel(ctx, TaskID(m.GetId()))
	return &pb.CancelResponse{Task: taskTo(&task)}, coded(err)
}

func invalid(field, format string, args ...any) error {
	return coded(&apipb.FieldError{Field: field, Problem: fmt.Sprintf(format, args...)})
}

func coded(err error) error {
	_, bad := errors.AsType[*apipb.FieldError](err)
	switch {
	case bad:
		return connect.NewError(connect.CodeInvalidArgument, err)
	case errors.Is(err, ErrFull):
		return connect.NewError(connect.CodeResourceExhausted, err)
	case errors.Is(err, ErrNotFound):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, ErrStandby):
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}
