//go:build linux

package runner

import (
	"cmp"
	"os"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

// An agent of 0.2.0 leaves a manifest, but no note that it had read to the end, and no holder.
func TestOutputThatAnOlderAgentWasStoringIsKept(t *testing.T) {
	r, task, held := exitedTask(t, "text")
	logs := t.TempDir()
	var log *containerLog
	r.logs, log = newLog(t, task.folder, logs)
	if err := cmp.Or(r.seal(task, log), os.Remove(task.folder.path(drainedFile))); err != nil {
		t.Fatal(err)
	}
	held.close()
	held[0] = -1 // Or the cleanup would close its number again.
	r.logs = idleLogs(logs)
	log = r.logs.begin("c")
	_ = log.attach(task, 1<<20) // The seal tells of its failure.
	knownbug.Shows(t, "upgrade-reruns-an-exit", "all gone at once", r.seal(task, log))
}
