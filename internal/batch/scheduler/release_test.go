package scheduler

import (
	"os"
	"reflect"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// releasedQueue is what release 0.1.0 saved in testdata/0.1.0, with every field set.
func releasedQueue() Snapshot {
	spec := func(arg string) *container.Spec {
		return &container.Spec{
			Image: "image", Login: &container.Login{User: "me", Password: "word"}, Command: []string{"work"}, Args: []string{arg},
			Env: map[string]string{"A": "b"}, Dir: "/dir", User: "7", Labels: map[string]string{"kind": "k"},
			Files:   []container.File{{Path: "/f", Content: []byte("text"), Mode: 0o600}, {Path: "/d", Folder: true}},
			Request: grant.Resources{CPU: 1500, Memory: grant.GiB}, Priority: -1, Notice: time.Second, Deadline: time.Hour,
		}
	}
	end := container.End{Reason: container.OverMemory, ExitCode: 137, Detail: "why"}
	return Snapshot{Queue: "q", Mark: Mark{Next: 6, Read: grant.Cursor{Cluster: 7, Seq: 9}}, Tasks: []Task{
		{ID: 1, Key: "one", State: Failed, Kills: 2, Last: "q-1-1-3", Node: "n", End: end},
		{ID: 2, State: Succeeded, Last: "q-2-1-1", Node: "n", End: container.End{Reason: container.Exited}},
		{ID: 3, State: Cancelled},
		{ID: 4, State: Queued, Cancelling: true, Spec: spec("4")},
		{ID: 5, State: Queued, Spec: spec("5")},
	}}
}

func TestAReleasedQueueOpensWhole(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/0.1.0")); err != nil {
		t.Fatal(err)
	}
	s, got, err := takeStore(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer s.close()
	if want := releasedQueue(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}
