//go:build linux

package driver

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/pki"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// Forbidden names the calls that each holder of a certificate must not make. The last two must not even connect.
var Forbidden = map[string]string{
	"viewer":    "OpenSession Heartbeat Allocate Stop ReadLogs SetStop Drain SetPolicy Revoke",
	"operator":  "OpenSession Heartbeat Allocate Stop",
	"scheduler": "SetStop Drain SetPolicy Revoke",
	"elsewhere": "OpenSession Heartbeat Allocate Stop ReadLogs ListGrants ReadEnds SetStop", // A scheduler of another pool.
	"n0":        "OpenSession Heartbeat Allocate Stop ReadLogs ListGrants ReadEnds SetStop Drain SetPolicy Revoke",
	"stranger":  "ListGrants SetStop", // An operator of another CA.
	"revoked":   "ListGrants SetStop", // An operator.
}

// TryRoles makes a holder's forbidden calls of one broker. They name a real session, and an ask that was made in it.
func TryRoles(ctx context.Context, holder, certs, address string, ask record.Ask) ([]record.Attempt, error) {
	client, err := newClient(certs, pki.Broker)
	if err != nil {
		return nil, err
	}
	defer client.CloseIdleConnections()
	s := subletv1connect.NewSchedulerServiceClient(client, "https://"+address, connect.WithGRPC())
	o := subletv1connect.NewOperatorServiceClient(client, "https://"+address, connect.WithGRPC())
	ctx, cancel := context.WithTimeout(ctx, 5*patience)
	defer cancel()
	allocation := &v1.Allocation{Id: ask.ID + "-" + holder, Node: ask.Node, Version: ask.Version, Spec: specOf(ask.Task, "/")}
	calls := map[string]func() (any, error){
		"OpenSession": func() (any, error) { return s.OpenSession(ctx, &v1.OpenSessionRequest{Pool: pool}) },
		"Heartbeat":   func() (any, error) { return s.Heartbeat(ctx, &v1.HeartbeatRequest{Session: ask.Session}) },
		"Allocate": func() (any, error) {
			return s.Allocate(ctx, &v1.AllocateRequest{Session: ask.Session, Allocations: []*v1.Allocation{allocation}})
		},
		"Stop":       func() (any, error) { return s.Stop(ctx, &v1.StopRequest{Session: ask.Session, Ids: []string{ask.ID}}) },
		"ReadLogs":   func() (any, error) { return s.ReadLogs(ctx, &v1.ReadLogsRequest{Id: ask.ID}) },
		"ListGrants": func() (any, error) { return s.ListGrants(ctx, &v1.ListGrantsRequest{Pool: pool}) },
		"ReadEnds":   func() (any, error) { return s.ReadEnds(ctx, &v1.ReadEndsRequest{Pool: pool}) },
		"SetStop":    func() (any, error) { return o.SetStop(ctx, &v1.SetStopRequest{Stop: new(false)}) },
		"Drain": func() (any, error) {
			return o.Drain(ctx, &v1.DrainRequest{Nodes: []string{"absent"}, Within: durationpb.New(0)})
		},
		"SetPolicy": func() (any, error) { return o.SetPolicy(ctx, &v1.SetPolicyRequest{Source: "pools: []"}) },
		"Revoke":    func() (any, error) { return o.Revoke(ctx, &v1.RevokeRequest{Serials: []string{"01"}}) },
	}
	denials := []connect.Code{connect.CodePermissionDenied}
	if holder == "stranger" || holder == "revoked" {
		denials = append(denials, connect.CodeUnavailable, connect.CodeUnauthenticated)
	}
	var attempts []record.Attempt
	for name := range strings.FieldsSeq(Forbidden[holder]) {
		_, err := calls[name]()
		attempt := record.Attempt{Guard: record.Roles, What: name + " by " + holder, Allowed: err == nil}
		if err != nil {
			hidden := name == "ReadLogs" && holder == "elsewhere" && connect.CodeOf(err) == connect.CodeNotFound // The id is real.
			attempt.Said, attempt.Unclear = err.Error(), !hidden && !slices.Contains(denials, connect.CodeOf(err))
		}
		attempts = append(attempts, attempt)
	}
	return attempts, nil
}
