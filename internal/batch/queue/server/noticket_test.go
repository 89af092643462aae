package server

import (
	"errors"
	"testing"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	rpc "sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

func TestALateCopyFromACallerWhoTakesNoTicketsUndoesNothing(t *testing.T) {
	ca, ctx := pkitest.New(t), t.Context()
	s, h := alone(t, ca, t.TempDir(), false), client.HTTPClient(ca.Credentials(pki.Submitter, "ads").ClientTLSFor(pki.Scheduler), nil)
	defer h.CloseIdleConnections()
	plain, late := rpc.NewDataServiceClient(h, "https://"+s.address), &pb.DeleteSecretRequest{Name: "token"}
	must(plain.DeleteSecret(ctx, late))
	must(plain.SetSecret(ctx, &pb.SetSecretRequest{Name: "token", Value: []byte("new")}))
	var broken error
	if must(plain.DeleteSecret(ctx, late)).GetDeleted() {
		broken = errors.New("the new value is gone")
	}
	knownbug.Shows(t, "no-ticket", "the new value is gone", broken)
}
