// Package client calls the batch scheduler's API, through takeovers, and follows a task's output. Import it as queueclient
// beside the cluster's own client.
package client

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// API is all that a scheduler serves about its queue.
type API struct {
	schedulerv1connect.QueueServiceClient
	schedulerv1connect.JobServiceClient
	schedulerv1connect.DataServiceClient
}

// Remote calls whichever of a scheduler and its standbys has the queue.
type Remote struct {
	client.Servers[API]

	// Logs, Inputs and Execs reach tasks' containers through the same connections, of which a certificate may have only so many.
	Logs   client.Brokers
	Inputs client.Inputs
	Execs  client.Execs

	// Stale, if set, is told what each answer of Wait and List says of itself: why it may be out of date, or nothing.
	Stale func(why string)
}

func (r *Remote) noteStale(why string) {
	if r.Stale != nil {
		r.Stale(why)
	}
}

// NewRemote returns a Remote for some addresses, which waits out a takeover.
func NewRemote(addresses []string, config *tls.Config) *Remote {
	r := &Remote{Servers: client.Servers[API]{Patience: 10 * time.Second}}
	r.Logs.Patience, r.Inputs.Patience, r.Execs.Patience = r.Patience/2, r.Patience, r.Patience
	h := client.HTTPClient(config, nil)
	for _, address := range addresses {
		options := connect.WithClientOptions(ticket.Option(), refuseOld(schedulerv1connect.NewDataServiceClient(h, "https://"+address)))
		r.Clients = append(r.Clients, API{
			schedulerv1connect.NewQueueServiceClient(h, "https://"+address, options),
			schedulerv1connect.NewJobServiceClient(h, "https://"+address, options),
			schedulerv1connect.NewDataServiceClient(h, "https://"+address, options),
		})
		r.Logs.Clients = append(r.Logs.Clients, subletv1connect.NewSchedulerServiceClient(h, "https://"+address))
		r.Execs.Clients = append(r.Execs.Clients, subletv1connect.NewExecServiceClient(h, "https://"+address))
		r.Inputs.Clients = append(r.Inputs.Clients, subletv1connect.NewInputServiceClient(h, "https://"+address))
	}
	return r
}

// Submit adds one task, once, however often the call is retried. The caller reads its log as it runs, so the queue keeps no copy.
func (r *Remote) Submit(ctx context.Context, spec *container.Spec) (queue.TaskID, error) {
	return r.submit(ctx, spec, false)
}

// Detach is Submit for a task whose output nobody reads as it runs. It succeeds only once that outlives its node.
func (r *Remote) Detach(ctx context.Context, spec *container.Spec) (queue.TaskID, error) {
	return r.submit(ctx, spec, true)
}

func (r *Remote) submit(ctx context.Context, spec *container.Spec, keepOutput bool) (queue.TaskID, error) {
	request := &pb.SubmitRequest{Tasks: []*pb.Submission{{Key: rand.Text(), Spec: apipb.SpecTo(spec), KeepOutput: keepOutput, DiscardOutput: !keepOutput}}}
	reply, err := Add(ctx, r, API.Submit, request)
	if err != nil {
		return 0, fmt.Errorf("submit: %w", err)
	}
	if len(reply.GetIds()) != 1 {
		return 0, fmt.Errorf("submit: the scheduler returned %d ids for one task", len(reply.GetIds()))
	}
	return queue.TaskID(reply.GetIds()[0]), nil
}

// Wait returns a task as soon as it is final, or as it is at the timeout, which may be zero.
func (r *Remote) Wait(ctx context.Context, id queue.TaskID, timeout time.Duration) (queue.Task, error) {
	return r.wait(ctx, &pb.WaitRequest{Id: uint64(id), Timeout: durationpb.New(timeout)})
}

func (r *Remote) wait(ctx context.Context, request *pb.WaitRequest) (queue.Task, error) {
	reply, err := client.Call(ctx, &r.Servers, API.Wait, request)
	if err != nil {
		return queue.Task{}, fmt.Errorf("task %d: %w", request.GetId(), err)
	}
	r.noteStale(reply.GetStale())
	return queue.TaskFrom(reply.GetTask()), nil
}

// Cancel ends a task for good.
func (r *Remote) Cancel(ctx context.Context, id queue.TaskID) (queue.Task, error) {
	reply, err := client.Call(ctx, &r.Servers, API.Cancel, &pb.CancelRequest{Id: uint64(id)})
	if err != nil {
		return queue.Task{}, fmt.Errorf("cancel task %d: %w", id, err)
	}
	return queue.TaskFrom(reply.GetTask()), nil
}

// List gives each task in one of some states, or in any if there are none, in order of id.
func (r *Remote) List(ctx context.Context, states []queue.State, each func(queue.Task)) error {
	return r.ListOf(ctx, 0, states, each)
}

// ListOf is List for one job's tasks, or for all if that is zero.
func (r *Remote) ListOf(ctx context.Context, job queue.TaskID, states []queue.State, each func(queue.Task)) error {
	request := &pb.ListRequest{PageSize: queue.MaxPage, Job: uint64(job)}
	for _, state := range states {
		request.States = append(request.States, pb.TaskState(state))
	}
	for {
		reply, err := client.Call(ctx, &r.Servers, API.List, request)
		if err != nil {
			return fmt.Errorf("list tasks: %w", err)
		}
		r.noteStale(reply.GetStale())
		for _, task := range reply.GetTasks() {
			each(queue.TaskFrom(task))
		}
		if request.From = reply.GetNext(); request.From == 0 {
			return nil
		}
	}
}

// Replicas asks each scheduler how it is doing. Its reply is nil where there is an error.
func (r *Remote) Replicas(ctx context.Context) ([]*pb.GetReplicaResponse, []error) {
	ctx, cancel := context.WithTimeout(ctx, client.CallTimeout/2)
	defer cancel()
	replies, errs := make([]*pb.GetReplicaResponse, len(r.Clients)), make([]error, len(r.Clients))
	var asking sync.WaitGroup
	for i, c := range r.Clients {
		asking.Go(func() { replies[i], errs[i] = c.GetReplica(ctx, &pb.GetReplicaRequest{}) })
	}
	asking.Wait()
	return replies, errs
}

// catchUpWithin is how long a replica that keeps up may take to reach a change that another has.
const catchUpWithin = 2 * time.Second

// CurrentReplicas is Replicas, with a problem for each one that is in touch and yet does not keep up, or can't reach another that answers.
func (r *Remote) CurrentReplicas(ctx context.Context) ([]*pb.GetReplicaResponse, []error) {
	replies, errs := r.Replicas(ctx)
	var newest uint64
	for _, reply := range replies {
		newest = max(newest, reply.GetChanges())
	}
	lags := func(reply *pb.GetReplicaResponse) bool {
		return reply.GetPhase() == string(raftlog.Following) && reply.GetProblem() == "" && reply.GetChanges() < newest
	}
	for began := time.Now(); slices.ContainsFunc(replies, lags) && time.Since(began) < catchUpWithin && mono.Sleep(ctx, catchUpWithin/10) == nil; {
		replies, errs = r.Replicas(ctx)
	}
	for _, reply := range replies {
		if lags(reply) {
			reply.Problem = "it is not keeping up with the leader"
		}
		for _, other := range replies {
			if reply.GetProblem() == "" && other != nil && slices.Contains(reply.GetUnreached(), other.GetName()) {
				reply.Problem = "it can't reach " + other.GetName()
			}
		}
		if lossy := reply.GetLosesLarge(); len(lossy) > 0 { // It is the cause of any other problem.
			reply.Problem = raftlog.LosesLargePackets(reply.GetName(), lossy[0])
		}
	}
	return replies, errs
}

// ZoneLosses returns what the loss of each zone would cost the queue, from the replies of [Remote.CurrentReplicas].
func ZoneLosses(replies []*pb.GetReplicaResponse) []raftlog.ZoneLoss {
	var voters []string
	byName := map[string]*pb.GetReplicaResponse{}
	for _, reply := range replies {
		if byName[reply.GetName()] = reply; reply.GetPhase() == string(raftlog.Leading) {
			voters = reply.GetVoters()
		}
	}
	return raftlog.ZoneLosses(apipb.Each(voters, func(name string) raftlog.Site {
		reply := byName[name]
		return raftlog.Site{Name: name, Zone: reply.GetZone(), Well: reply != nil && reply.GetProblem() == ""}
	}))
}
