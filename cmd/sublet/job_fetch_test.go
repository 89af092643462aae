package main

import (
	"maps"
	"os"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
)

func TestOnlyASuccessReplacesAnOlderResult(t *testing.T) {
	for end, c := range map[container.End]struct {
		saved string
		fails bool
	}{
		{Reason: container.FailedToStart}:         {"", true},
		{Reason: container.PastDeadline}:          {"0.stdout 0.stderr partial/0/model", true},
		{Reason: container.Exited, ExitCode: 139}: {"0.stdout 0.stderr partial/0/model", true},
		{Reason: container.Exited, ExitCode: 1}:   {"0.stdout 0.stderr 0/model", false},

		{Reason: container.Stopped, Cause: container.CauseNeverBegan}: {"", true},
	} {
		dir, want := t.TempDir(), map[string]string{}
		if err := os.Mkdir(dir+"/0", 0o700); err != nil {
			t.Fatal(err)
		}
		for _, name := range []string{"0.stdout", "0/model"} {
			want["stale/"+name] = "old"
			if err := os.WriteFile(dir+"/"+name, []byte("old"), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		for name := range strings.FieldsSeq(c.saved) {
			want[name] = "new"
		}
		for range 2 { // The second finds the same, and keeps no copy of it.
			err := fetchTask(t, dir, queue.Task{State: queue.Failed, Attempts: queue.Attempts{Last: "good", End: end}}, "model")
			if got := filesIn(t, dir); (err != nil) != c.fails || !maps.Equal(got, want) {
				t.Errorf("%+v: %v, and the folder has %v", end, err, got)
			}
		}
	}
}

func TestRunRefusesAnOutputThatWouldLeaveItsFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.Symlink(t.TempDir(), "out"); err != nil {
		t.Fatal(err)
	}
	for _, output := range []string{"out/", "out/x", "out/*", "../x"} {
		if _, err := savedAs([]string{output}, true); err == nil {
			t.Errorf("%s is accepted", output)
		}
	}
}
