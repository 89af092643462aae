package server

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	rpc "sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

// heldUp takes a call as far as its ticket. It returns what delivers copies of both steps, and one with no header.
// Each must be refused.
func heldUp[Reply, Request any](t *testing.T, who *pki.Credentials, address, procedure string, m *Request) (deliverTo func(address string)) {
	h := client.HTTPClient(who.ClientTLSFor(pki.Scheduler), nil)
	t.Cleanup(h.CloseIdleConnections)
	send := func(address, held string) string {
		request := connect.NewRequest(m)
		if held != "" {
			request.Header().Set(ticket.Header, held)
		}
		_, err := connect.NewClient[Request, Reply](h, "https://"+address+procedure).CallUnary(t.Context(), request)
		refusal, refused := errors.AsType[*connect.Error](err)
		if !refused || refusal.Code() != connect.CodeAborted {
			t.Fatalf("%s with the ticket %s got %v", procedure, held, err)
		}
		return refusal.Meta().Get(ticket.Header)
	}
	held := send(address, ticket.Wanted)
	return func(address string) {
		send(address, "")
		send(address, ticket.Wanted)
		send(address, held)
	}
}

func TestACallOnASecretThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	ca, ctx, dir := pkitest.New(t), t.Context(), t.TempDir()
	s, ads := alone(t, ca, dir, false), ca.Credentials(pki.Submitter, "ads")
	set := heldUp[pb.SetSecretResponse](t, ads, s.address, rpc.DataServiceSetSecretProcedure, &pb.SetSecretRequest{Name: "deleted", Value: []byte("x")})
	remove := heldUp[pb.DeleteSecretResponse](t, ads, s.address, rpc.DataServiceDeleteSecretProcedure, &pb.DeleteSecretRequest{Name: "kept"})
	must(remoteAs(ads, s.address).Best().SetSecret(ctx, &pb.SetSecretRequest{Name: "kept", Value: []byte("x")}))
	must(remoteAs(ads, s.address).Best().DeleteSecret(ctx, &pb.DeleteSecretRequest{Name: "deleted"}))
	for range 2 {
		set(s.address)
		remove(s.address)
		if got := must(remoteAs(ads, s.address).Best().ListSecrets(ctx, new(pb.ListSecretsRequest))).GetSecrets(); len(got) != 1 || got[0].GetName() != "kept" {
			t.Fatalf("the team has %v", got)
		}
		s.stop()
		s = alone(t, ca, dir, false)
	}
}

func TestACancelThatWasHeldUpUndoesNoLaterRetry(t *testing.T) {
	ca, ctx := pkitest.New(t), t.Context()
	s, ads := alone(t, ca, t.TempDir(), false, new(nodeOutput).serve), ca.Credentials(pki.Submitter, "ads")
	api := remoteAs(ads, s.address).Best()
	job := must(api.SubmitJob(ctx, queuetest.ArrayOf(2))).GetJob().GetId()
	ofJob := heldUp[pb.JobResponse](t, ads, s.address, rpc.JobServiceCancelJobProcedure, &pb.CancelJobRequest{Id: job})
	ofTask := heldUp[pb.CancelResponse](t, ads, s.address, rpc.QueueServiceCancelProcedure, &pb.CancelRequest{Id: job + 1})
	s.end(queue.TaskID(job), container.FailedToStart)
	must(api.RetryJob(ctx, &pb.RetryJobRequest{Id: job}))
	ofJob(s.address)
	ofTask(s.address)
}

func TestARetryThatWasHeldUpUndoesNoLaterCancelOfATask(t *testing.T) {
	ca, ctx := pkitest.New(t), t.Context()
	s, ads := alone(t, ca, t.TempDir(), false, new(nodeOutput).serve), ca.Credentials(pki.Submitter, "ads")
	api := remoteAs(ads, s.address).Best()
	job := must(api.SubmitJob(ctx, queuetest.ArrayOf(2))).GetJob().GetId()
	retry := heldUp[pb.JobResponse](t, ads, s.address, rpc.JobServiceRetryJobProcedure, &pb.RetryJobRequest{Id: job})
	must(api.Cancel(ctx, &pb.CancelRequest{Id: job + 1}))
	retry(s.address)
}

func TestAStreamOfCancelsKeepsNoRetryOut(t *testing.T) {
	ca, ctx := pkitest.New(t), t.Context()
	s, ads := alone(t, ca, t.TempDir(), false, new(nodeOutput).serve), ca.Credentials(pki.Submitter, "ads")
	api := remoteAs(ads, s.address).Best()
	job := must(api.SubmitJob(ctx, queuetest.ArrayOf(17))).GetJob().GetId()
	var begun, cancels sync.WaitGroup
	var done atomic.Bool
	defer cancels.Wait()
	defer done.Store(true)
	for i := range uint64(16) {
		begun.Add(1)
		cancels.Go(func() {
			for began := sync.OnceFunc(begun.Done); !done.Load(); began() {
				must(api.Cancel(ctx, &pb.CancelRequest{Id: job + i}))
			}
		})
	}
	begun.Wait()
	h := client.HTTPClient(ads.ClientTLSFor(pki.Scheduler), nil)
	defer h.CloseIdleConnections()
	retry, held := connect.NewClient[pb.RetryJobRequest, pb.JobResponse](h, "https://"+s.address+rpc.JobServiceRetryJobProcedure), ticket.Wanted
	for range 5 { // Three do, unless this process stalls for a whole turn.
		request := connect.NewRequest(&pb.RetryJobRequest{Id: job})
		request.Header().Set(ticket.Header, held)
		_, err := retry.CallUnary(ctx, request)
		if err == nil {
			return
		}
		refusal, refused := errors.AsType[*connect.Error](err)
		if !refused || refusal.Code() != connect.CodeAborted {
			t.Fatal(err)
		}
		held = refusal.Meta().Get(ticket.Header)
	}
	t.Error("each of the retry's tickets was voided")
}
