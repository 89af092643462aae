package server

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"testing/fstest"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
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
	must(rpc.NewDataServiceClient(h, "https://"+s.address).SetSecret(t.Context(), &pb.SetSecretRequest{Name: "token", Value: []byte(tokenValue)}))
	return s, submitter
}

func TestASecretCannotBeReadFromTheSchedulersFolder(t *testing.T) {
	dir := t.TempDir()
	s, _ := aloneWithToken(t, dir)
	s.stop()
	folder := os.DirFS(dir)
	knownbug.Shows(t, "secrets-rest-unencrypted", "has its value", fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && bytes.Contains(must(fs.ReadFile(folder, name)), []byte(tokenValue)) {
			return fmt.Errorf("%s has its value", name)
		}
		return err
	}))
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
