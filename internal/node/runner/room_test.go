//go:build linux

package runner

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestLongLogsNeitherFillADiskNorKeepItFull(t *testing.T) {
	logs, err := openLogs(t.TempDir(), grant.KiB, grant.GiB)
	if err != nil {
		t.Fatal(err)
	}
	defer logs.close()
	r := &Runner{logs: logs, cfg: Config{Options: Options{Scratch: 10 * grant.GiB}}}
	for room, want := range map[grant.Bytes]grant.Bytes{90 * grant.GiB: 10 * grant.GiB, 3 * grant.GiB: grant.GiB} {
		if r.NoteRoom(room); r.streamLimit() != want {
			t.Errorf("with room for %v, a stream may take %v", room, r.streamLimit())
		}
	}
	for id, l := range map[container.ID]struct {
		size int
		owed time.Duration
	}{"short": {100, 0}, "long": {5000, 0}, "owed": {5000, time.Hour}} {
		if err := cmp.Or(logs.makeFolder(id), os.WriteFile(filepath.Join(logs.folder(id), "log"), make([]byte, l.size), 0o600)); err != nil {
			t.Fatal(err)
		}
		logs.retire(id, l.owed)
	}
	for _, room := range []grant.Bytes{1, -1} {
		r.NoteRoom(room)
		if r.shedLogs(); exists(logs.folder("long")) != (room > 0) || !exists(logs.folder("short")) || !exists(logs.folder("owed")) {
			t.Errorf("with room for %d bytes, these are kept: %v", room, logs.retired)
		}
	}
}
