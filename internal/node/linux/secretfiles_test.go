//go:build linux

package linux_test

import (
	"io/fs"
	"strings"
	"testing"
	"testing/fstest"

	"sublet.example/sublet/container"
)

func TestASecretsFileTakesThePlaceOfNoFileOfAnInputFolder(t *testing.T) {
	r := open(t, newNode(t, 1))
	withSecretAt := func(path string) *container.Spec {
		s := shell("cat app/own/conf " + path)
		s.Labels = map[string]string{container.SecretFilesLabel: "1"}
		s.Files = []container.File{folderInput(t, "app", fstest.MapFS{
			"own": {Mode: fs.ModeDir | 0o755}, "own/conf": {Data: []byte("plain "), Mode: 0o644}, "to-own": {Data: []byte("own"), Mode: fs.ModeSymlink},
		}), {Path: path, Content: []byte("secret"), Mode: 0o400}}
		return s
	}
	if got := r.run("beside", withSecretAt("app/conf")); got != "plain secret" {
		t.Errorf("it found %q", got)
	}
	for id, path := range map[container.ID]string{"over": "app/own/conf", "linked": "app/to-own/conf"} {
		r.start(id, withSecretAt(path))
		if end := r.end(id); end.Reason != container.FailedToStart || !strings.Contains(end.Detail, "a secret's file") {
			t.Errorf("%s ended as %+v", id, end)
		}
	}
}
