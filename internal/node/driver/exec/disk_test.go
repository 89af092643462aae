//go:build linux

package exec

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/scratch"
)

// exitedTask returns a task that has exited with 0.
func exitedTask(t *testing.T) (*Driver, *task) {
	r := &Driver{at: Layout{RunDir: t.TempDir()}, cfg: Config{StateDir: t.TempDir()}}
	task := newTask(r.at, record{ID: "c"})
	task.Folder = rundir.Folder(t.TempDir())
	var err error
	r.logs, err = output.OpenLogs(t.TempDir(), grant.KiB, grant.GiB)
	if err := cmp.Or(err, r.openDisk()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.logs.Close)
	t.Cleanup(r.disk.Close)
	err = r.makeScratch(task)
	for _, path := range []string{task.Folder.Path("exit"), filepath.Join(r.disk.Path("c"), scratch.ExitedFile)} {
		err = cmp.Or(err, os.WriteFile(path, []byte("0"), 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	return r, task
}

func TestTheStreamsOfOneContainerCannotFillADisk(t *testing.T) {
	r := &Driver{cfg: Config{Options: Options{Scratch: 10 * grant.GiB}}}
	for room, want := range map[grant.Bytes]grant.Bytes{90 * grant.GiB: 10 * grant.GiB, 3 * grant.GiB: grant.GiB} {
		r.NoteRoom(room)
		if r.streamLimit() != want {
			t.Errorf("with room for %v, a stream may take %v", room, r.streamLimit())
		}
	}
}

func TestLongLogsGoOnlyOnceTheDiskIsShort(t *testing.T) {
	r, task := exitedTask(t)
	task.record.Outputs, r.cfg.Scratch = map[string]string{"long": "tmp/long"}, grant.GiB
	path := filepath.Join(r.disk.Path("c"), "tmp/long")
	err := cmp.Or(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, make([]byte, 5000), 0o600))
	if _, unsealed := r.seal(task, r.logs.Begin("c")); err != nil || unsealed != nil {
		t.Fatal(err, unsealed)
	}
	r.logs.Retire("c", 0)
	for _, room := range []grant.Bytes{1, -1} {
		r.NoteRoom(room)
		r.CheckScratch(scratch.Room{})
		if err := r.logs.CheckWhole("c"); (err == nil) != (room > 0) {
			t.Errorf("with room for %d bytes, the log gives %v", room, err)
		}
	}
}
