package server

import (
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
	"sublet.example/sublet/proto/unknownfields"
)

const (
	askTeamsEvery = time.Second
	// sampleIdleEvery is longer, because every broker must sum up its nodes.
	sampleIdleEvery = 5 * time.Second
)

// followTeams keeps the Core's teams and the store's id up to date, and counts what is idle. The client logs it when brokers can't be reached.
func (t *term) followTeams() {
	operators := t.operators()
	var sampledAt mono.Time
	for t.ctx.Err() == nil {
		request := &v1.GetTeamsRequest{Pool: t.options.Client.Pool, Idle: sampledAt == 0 || mono.Now().Sub(sampledAt) >= sampleIdleEvery}
		if reply, err := client.Call(t.ctx, operators(), rpc.OperatorServiceClient.GetTeams, request); err == nil {
			unknownfields.Drop(reply) // Brokers are upgraded first, and the queue stores only what its format has.
			t.chunks.Expect(string(reply.GetStoreId()))
			t.client.Do(func(now mono.Time, _ *session.Core) {
				t.core.SetTeams(&pb.Teams{Teams: reply.GetTeams(), Cluster: reply.GetCluster(), PolicyVersion: reply.GetPolicyVersion()})
				if !request.GetIdle() {
					return
				}
				if sampledAt != 0 { // One sample says little of a long outage.
					t.core.CountIdle(now, min(now.Sub(sampledAt), 3*sampleIdleEvery), apipb.ResourcesFrom(reply.GetIdle()))
				}
				sampledAt = now
			})
		}
		_ = mono.Sleep(t.ctx, askTeamsEvery) // The loop checks.
	}
}
