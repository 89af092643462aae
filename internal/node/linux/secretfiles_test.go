//go:build linux

package linux_test

import (
	"fmt"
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

func TestASecretsFileIsInNoCheckpointAndEachAttemptGetsItsValue(t *testing.T) {
	n, store := imageNode(t), newGatedStore(t)
	close(store.gate)
	n.Containers.Store = store
	r := open(t, n)
	const script = "cat state/conf/token 2>/dev/null; echo . >>state/conf/steps; wc -l <state/conf/steps; exit 1"
	link := folderInput(t, "links", fstest.MapFS{"state": {Data: []byte("/tmp/state"), Mode: fs.ModeSymlink}})
	for key, story := range map[string]struct {
		spec *container.Spec
		path string
	}{"image": {inImage("", script), "/app/state/conf/token"}, "linked": {shell(script), "links/state/conf/token"}} {
		var last container.ID
		for i, value := range []string{"old", "new", ""} { // The last has no secret, and so shows what was stored.
			s, id := *story.spec, container.ID(fmt.Sprint(key, i))
			s.Checkpoint, s.CheckpointKey, s.CheckpointAfter, s.Files = "state", key, last, []container.File{link}
			if value != "" {
				s.Labels = map[string]string{container.SecretFilesLabel: "1"}
				s.Files = append(s.Files, container.File{Path: story.path, Content: []byte(value), Mode: 0o400})
			}
			r.start(id, &s)
			r.expectEnd(id, container.Exited, 1)
			if _, got := r.output(id); got != fmt.Sprint(value, i+1, "\n") {
				t.Errorf("%s, which was given %q, said %q", id, value, got)
			}
			last = id
		}
	}
}
