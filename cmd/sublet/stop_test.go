package main

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

func TestTheStopSwitchWorksWhileOperatorsHaveNoCallsLeft(t *testing.T) {
	c := &operated{Cluster: benchtest.Start(t, benchtest.Options{Brokers: 1, Scenario: webFleet}), t: t}
	c.env = []string{"SUBLET_BROKERS=" + c.Brokers[0], "SUBLET_CERTS=" + c.CA.Folder(pki.Operator, "alex")}
	c.until("20 nodes", "status")

	// A call whose body never comes is under way until it is cancelled.
	h, url := client.HTTPClient(c.CA.Credentials(pki.Operator, "script").ClientTLS(), nil), "https://"+c.Brokers[0]
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for broker := rpc.NewOperatorServiceClient(h, url); ; {
		if _, err := broker.GetPolicy(ctx, &pb.GetPolicyRequest{}); connect.CodeOf(err) == connect.CodeResourceExhausted {
			break
		}
		body, unsent := io.Pipe()
		context.AfterFunc(ctx, func() { _ = unsent.Close() })
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+rpc.OperatorServiceGetPolicyProcedure, body)
		request.Header.Set("Content-Type", "application/json")
		calls.Go(func() {
			if reply, err := h.Do(request); err == nil {
				_ = reply.Body.Close()
			}
		})
	}
	for _, verb := range []string{"stop", "resume"} {
		if said, err := c.command("sublet", verb, "--all").CombinedOutput(); err != nil {
			t.Errorf("%s: %v: %s", verb, err, said)
		}
	}
}
