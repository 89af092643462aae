package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/jsoncodec"
	"sublet.example/sublet/internal/base/tlslisten"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/batch/upstream"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	defaultPage = 500
	maxWait     = time.Minute
	// maxConns is enough for a thousand users who each wait in `sublet run`.
	maxConns = 4096

	readLogs = subletv1connect.SchedulerServiceReadLogsProcedure
)

// serve runs the API until ctx ends.
func (s *Scheduler) serve(ctx context.Context) error {
	options := connect.WithHandlerOptions(jsoncodec.Option(), s.checkTickets(), connect.WithReadMaxBytes(apipb.MaxMessage),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(refuseUnknown)),
		connect.WithCompression("gzip", nil, nil)) // A request is charged by its size on the wire.
	output := outputService{s}
	handler := http.NewServeMux()
	handler.Handle(schedulerv1connect.NewQueueServiceHandler(service{s}, options))
	handler.Handle(schedulerv1connect.NewJobServiceHandler(jobService{s}, options))
	handler.Handle(schedulerv1connect.NewDataServiceHandler(dataService{s}, options))
	handler.Handle(readLogs, connect.NewUnaryHandlerSimple(readLogs, output.ReadLogs, options))
	handler.Handle(upstream.ExecPath, upstream.PassExec(s.execs, s.mayExec, options))
	handler.Handle(upstream.InputPath, upstream.PassInput(s.inputs, s.mayWriteInput, options))
	handler.Handle(copyPath, s.replica)
	server := &http.Server{
		Handler: http.NewCrossOriginProtection().Handler(s.authorize(handler)), MaxHeaderBytes: 64 << 10, WriteTimeout: 2 * maxWait,
		ReadTimeout: 2 * maxWait, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	config := s.options.Credentials.ServerTLS()
	config.NextProtos = []string{"h2", "http/1.1", raftlog.ALPN}
	door := tlslisten.Open(s.options.Listener, tlslisten.Options{Credentials: s.options.Credentials, TLS: config, Limit: maxConns, Divert: s.divert})
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(door); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the API: %w", err)
	}
	return context.Cause(ctx)
}

// divert takes the connections of the other replicas.
func (s *Scheduler) divert(conn *tls.Conn) bool {
	state := conn.ConnectionState()
	if state.NegotiatedProtocol != raftlog.ALPN {
		return false
	}
	if peer, err := pki.Peer(&state); err == nil && peer.HasPool(s.options.Client.Pool) && !s.options.alone() {
		go s.log.Load().Serve(conn)
	} else {
		_ = conn.NetConn().Close()
	}
	return true
}

func (s *Scheduler) allows(who pki.Identity, path string) bool {
	switch path {
	case schedulerv1connect.QueueServiceGetProcedure, schedulerv1connect.QueueServiceListProcedure,
		schedulerv1connect.QueueServiceWaitProcedure, schedulerv1connect.QueueServiceGetReplicaProcedure,
		schedulerv1connect.JobServiceGetJobProcedure, schedulerv1connect.JobServiceListJobsProcedure,
		schedulerv1connect.JobServiceDescribeJobProcedure, schedulerv1connect.JobServiceDescribeTaskProcedure,
		schedulerv1connect.JobServiceExplainTaskProcedure, schedulerv1connect.JobServiceGetUsageProcedure:
		if who.Role == pki.Viewer {
			return true
		}
	case copyPath:
		return who.HasPool(s.options.Client.Pool)
	}
	return who.Role == pki.Operator || who.Role == pki.Submitter || who.HasPool(s.options.Client.Pool)
}

type callerKey struct{}

func callerOf(ctx context.Context) pki.Identity { return ctx.Value(callerKey{}).(pki.Identity) }

// authorize turns a call away before its body is read.
func (s *Scheduler) authorize(next http.Handler) http.Handler {
	allowances := newAllowances()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		peer, err := pki.Peer(r.TLS)
		if err == nil && s.allows(peer, r.URL.Path) {
			allowances[peer.Role].serve(peer.Name, next, w, r.WithContext(context.WithValue(r.Context(), callerKey{}, peer)))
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
	tasks := make([]queue.Submission, len(m.GetTasks()))
	for i, task := range m.GetTasks() {
		if task.GetKeepOutput() && task.GetDiscardOutput() {
			return nil, invalid(fmt.Sprintf("tasks[%d].discard_output", i), "can't be set with keep_output")
		}
		tasks[i] = queue.Submission{Key: task.GetKey(), Spec: apipb.SpecFrom(task.GetSpec()), DiscardOutput: task.GetDiscardOutput()}
	}
	ids, err := s.scheduler.Submit(ctx, callerOf(ctx), tasks)
	reply := &pb.SubmitResponse{}
	for _, id := range ids {
		reply.Ids = append(reply.Ids, uint64(id))
	}
	return reply, coded(err)
}

func (s service) Get(ctx context.Context, m *pb.GetRequest) (*pb.GetResponse, error) {
	task, err := s.scheduler.Get(ctx, callerOf(ctx), queue.TaskID(m.GetId()))
	return &pb.GetResponse{Task: task.Message(), Stale: s.scheduler.stale()}, coded(err)
}

func (s service) List(ctx context.Context, m *pb.ListRequest) (*pb.ListResponse, error) {
	if m.GetPageSize() > queue.MaxPage {
		return nil, invalid("page_size", "must be at most %d", queue.MaxPage)
	}
	filter, err := filterOf(m.GetJob(), m.GetStates())
	if err != nil {
		return nil, err
	}
	tasks, next, err := s.scheduler.List(ctx, callerOf(ctx), queue.TaskID(m.GetFrom()), cmp.Or(int(m.GetPageSize()), defaultPage), filter)
	reply := &pb.ListResponse{Next: uint64(next), Stale: s.scheduler.stale()}
	for i := range tasks {
		reply.Tasks = append(reply.Tasks, tasks[i].Message())
	}
	return reply, coded(err)
}

func filterOf(job uint64, states []pb.TaskState) (store.Filter, error) {
	filter := store.Filter{Job: queue.TaskID(job)}
	for i, state := range states {
		if state < pb.TaskState(queue.Queued) || state > pb.TaskState(queue.Cancelled) {
			return filter, invalid(fmt.Sprintf("states[%d]", i), "is not a state")
		}
		if !slices.Contains(filter.States, queue.State(state)) {
			filter.States = append(filter.States, queue.State(state))
		}
	}
	return filter, nil
}

func (s service) Wait(ctx context.Context, m *pb.WaitRequest) (*pb.WaitResponse, error) {
	timeout := maxWait
	if m.GetTimeout() != nil {
		timeout = m.GetTimeout().AsDuration()
	}
	if timeout < 0 || timeout > maxWait {
		return nil, invalid("timeout", "must be from 0 to %v", maxWait)
	}
	w := &waiter{known: (*container.ID)(m.KnownContainer)}
	task, err := s.scheduler.waitForTask(ctx, callerOf(ctx), queue.TaskID(m.GetId()), w, timeout)
	return &pb.WaitResponse{Task: task.Message(), Stale: s.scheduler.stale()}, coded(err)
}

func (s service) Cancel(ctx context.Context, m *pb.CancelRequest) (*pb.CancelResponse, error) {
	task, err := s.scheduler.Cancel(ctx, callerOf(ctx), queue.TaskID(m.GetId()))
	return &pb.CancelResponse{Task: task.Message()}, coded(err)
}

func (s service) GetReplica(context.Context, *pb.GetReplicaRequest) (*pb.GetReplicaResponse, error) {
	reply := s.scheduler.standing()
	s.scheduler.Do(func(now mono.Time, core *session.Core) {
		if problem := queue.BrokerProblem(now, core); problem != "" {
			reply.BrokerProblem = "it " + problem
		}
	})
	return reply, nil
}

func invalid(field, format string, args ...any) error {
	return coded(&apipb.FieldError{Field: field, Problem: fmt.Sprintf(format, args...)})
}

func coded(err error) error {
	_, bad := errors.AsType[*apipb.FieldError](err)
	_, hasCode := err.(*connect.Error) //nolint:errorlint // One that is only wrapped is another server's.
	switch {
	case hasCode:
		return err
	case bad:
		return connect.NewError(connect.CodeInvalidArgument, err)
	case errors.Is(err, queue.ErrFull):
		return connect.NewError(connect.CodeResourceExhausted, err)
	case errors.Is(err, queue.ErrKeyTaken), errors.Is(err, queue.ErrJobKeyTaken):
		return connect.NewError(connect.CodeAlreadyExists, err)
	case errors.Is(err, ErrNoClock), errors.Is(err, queue.ErrNoRetry), errors.Is(err, queue.ErrNoUpdate):
		return connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, queue.ErrNotAllowed):
		return connect.NewError(connect.CodePermissionDenied, err)
	case errors.Is(err, queue.ErrNotFound), errors.Is(err, queue.ErrNoJob):
		return connect.NewError(connect.CodeNotFound, err)
	case errors.Is(err, ErrStandby):
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return err
}
