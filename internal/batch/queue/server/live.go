package server

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/base/recent"
	"sublet.example/sublet/internal/batch/upstream"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	// liveWithin is how long a reply waits for nodes. A client asks the next scheduler after 1.5 s.
	liveWithin = time.Second
	// maxLiveQuestions bounds the questions that are under way, so that they leave the scheduler's allowance at the brokers to its starts.
	maxLiveQuestions = 64
)

// liveUsage asks nodes what their running containers have used. Nothing is sent or stored unless somebody looks.
type liveUsage struct {
	brokers upstream.Operators
	asking  *semaphore.Weighted
	answers recent.Map[string, *v1.ListLiveUsageResponse] // By node.
}

func newLiveUsage(brokers upstream.Operators) *liveUsage {
	return &liveUsage{brokers: brokers, asking: semaphore.NewWeighted(maxLiveQuestions)}
}

// fill gives each attempt that runs its figures, or the reason that it has none.
func (l *liveUsage) fill(ctx context.Context, attempts []*pb.Attempt) {
	byNode := map[string][]*pb.Attempt{}
	for _, a := range attempts {
		if c := a.GetContainer(); c.GetState() == v1.State_STATE_RUNNING {
			byNode[c.GetNode()] = append(byNode[c.GetNode()], a)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, liveWithin)
	defer cancel()
	var nodes sync.WaitGroup
	for node, there := range byNode {
		if known, ok := l.answers.Load(node); ok && fillFrom(known, there) {
			continue
		}
		nodes.Go(func() { fillFrom(l.ask(ctx, node), there) })
	}
	nodes.Wait()
}

// ask returns nil if no answer comes.
func (l *liveUsage) ask(ctx context.Context, node string) *v1.ListLiveUsageResponse {
	if l.asking.Acquire(ctx, 1) != nil {
		return nil
	}
	defer l.asking.Release(1)
	reply, err := client.Race(ctx, l.brokers(), func(ctx context.Context, broker rpc.OperatorServiceClient) (*v1.ListLiveUsageResponse, error) {
		return broker.ListLiveUsage(ctx, &v1.ListLiveUsageRequest{Node: node})
	})
	if err != nil {
		return nil
	}
	l.answers.Store(node, reply)
	return reply
}

// fillFrom takes one node's answer, or nil, and reports whether that had all of some attempts.
func fillFrom(reply *v1.ListLiveUsageResponse, attempts []*pb.Attempt) (whole bool) {
	problem := "its node does not list it: it has only just started or ended"
	if reply == nil {
		problem = "its node could not be asked within a second"
	}
	byID := map[string]*v1.LiveUsage{}
	for _, usage := range reply.GetContainers() {
		byID[usage.GetId()] = usage
	}
	whole = true
	for _, a := range attempts {
		a.Live, a.LiveProblem = byID[a.GetContainer().GetId()], ""
		if a.GetLive() == nil {
			a.LiveProblem, whole = problem, false
		}
	}
	return whole
}
