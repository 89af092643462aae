package server

import (
	"archive/tar"
	"bytes"
	"errors"
	"testing"
	"testing/fstest"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	rpc "sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

const tokenValue = "correct horse battery staple"

// aloneWithToken starts a scheduler, and has a submitter set the secret "token".
func aloneWithToken(t *testing.T, dir string) (lone, *pki.Credentials) {
	ca := pkitest.New(t)
	s, submitter := alone(t, ca, dir, false), ca.Credentials(pki.Submitter, "ads")
	h := client.HTTPClient(submitter.ClientTLSFor(pki.Scheduler), nil)
	defer h.CloseIdleConnections()
	must(rpc.NewDataServiceClient(h, "https://"+s.address, ticket.Option()).SetSecret(t.Context(), &pb.SetSecretRequest{Name: "token", Value: []byte(tokenValue)}))
	return s, submitter
}

func TestASecretsFileInThePlaceOfAFileOfAnInputFolderIsRefused(t *testing.T) {
	s, submitter := aloneWithToken(t, t.TempDir())
	var packed bytes.Buffer
	packer := tar.NewWriter(&packed)
	must(0, errors.Join(packer.AddFS(fstest.MapFS{"conf": {Data: []byte("plain"), Mode: 0o644}}), packer.Close()))
	submit := func(place string) error {
		spec := *queuetest.JobSpec()(0)
		spec.Files, spec.Secrets = []container.File{{Path: "app", Archive: true, Content: packed.Bytes()}}, []container.SecretRef{{Name: "token", File: place}}
		_, err := remoteAs(submitter, s.address).Submit(t.Context(), &spec)
		return err
	}
	if err := submit("app/token"); err != nil {
		t.Fatal(err)
	}
	if submit("app/conf") == nil {
		t.Error("two files for one place were accepted")
	}
}
