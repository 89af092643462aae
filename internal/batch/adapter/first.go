package adapter

import (
	"context"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// askIfFirst is for a term that found no cursor. Either it is the pool's first, or etcd has gone back to before that one,
// and then the ledger has pods' containers. It returns false if the term ends before the ledger answers.
func (t *term) askIfFirst() bool {
	request := &pb.ListContainersRequest{Pool: t.options.Client.Pool, PageSize: 1, PageToken: idPrefix} // In order of id.
	for {
		page, err := client.Race(t.ctx, t.brokers(), func(ctx context.Context, c subletv1connect.SchedulerServiceClient) (*pb.ListContainersResponse, error) {
			return c.ListContainers(ctx, request)
		})
		if err == nil {
			var anyPod bool
			for _, c := range page.GetContainers() {
				_, anyPod = podOf(container.ID(c.GetId()))
			}
			t.locked(func(mono.Time) { t.core.first = !anyPod })
			return true
		}
		if t.complain("list the pool's containers", err); mono.Sleep(t.ctx, tendEvery) != nil {
			return false
		}
	}
}
