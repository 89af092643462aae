//go:build linux

package runner

import (
	"os"
	"testing"
	"time"

	"sublet.example/sublet/mono"
)

func TestACommandThatHasJustExitedAndLeftAProcessIsNotPastItsDeadline(t *testing.T) {
	b := newTable(Layout{RunDir: t.TempDir()})
	task := newTask(b.at, record{ID: "c", PID: 1, Started: mono.Now().Add(-time.Second), Deadline: time.Second})
	task.folder = folder(t.TempDir())
	if b.add(task); b.Containers()[0].Deadline == 0 {
		t.Error("one that still runs has no deadline")
	}
	if err := os.WriteFile(task.folder.path(leftFile), []byte("0\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if left := b.Containers()[0].Deadline; left != 0 {
		t.Errorf("it still has a deadline of %v", left)
	}
}
