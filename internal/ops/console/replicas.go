package console

import (
	"context"
	"fmt"
	"sync"
	"time"

	"sublet.example/sublet/internal/ops/explain"
	qpb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// replicaWatch keeps what is wrong with the queue's replicas. A page does not wait long for it, as a replica that hangs takes seconds to time out.
type replicaWatch struct {
	ask func(context.Context) ([]*qpb.GetReplicaResponse, []error)

	asking   sync.Mutex
	mu       sync.Mutex
	findings []explain.Finding
}

// ShowReplicas has the list of jobs begin with the problems of the replicas. Ask gives a reply or an error for each.
func (p *JobPages) ShowReplicas(ask func(context.Context) ([]*qpb.GetReplicaResponse, []error)) *JobPages {
	p.replicas.ask = ask
	return p
}

func (w *replicaWatch) latest(ctx context.Context) []explain.Finding {
	if w.ask != nil && w.asking.TryLock() {
		done := make(chan struct{})
		go func() {
			defer close(done)
			defer w.asking.Unlock()
			w.refresh(context.WithoutCancel(ctx))
		}()
		select {
		case <-done:
		case <-time.After(refresh * time.Millisecond / 10):
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.findings
}

func (w *replicaWatch) refresh(ctx context.Context) {
	var found []explain.Finding
	replies, errs := w.ask(ctx)
	for i, reply := range replies {
		text := fmt.Sprintf("scheduler %s: %s", reply.GetName(), reply.GetProblem())
		if errs[i] != nil {
			text = fmt.Sprintf("scheduler %d of %d does not answer", i+1, len(replies))
		}
		if errs[i] != nil || reply.GetProblem() != "" {
			found = append(found, explain.Finding{Level: explain.Problem, Text: text, Next: "sublet schedulers"})
		}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.findings = found
}
