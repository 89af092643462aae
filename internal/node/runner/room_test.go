//go:build linux

package runner

import (
	"cmp"
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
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

func TestOnlyTheLargestHolderIsNamedForAShortDisk(t *testing.T) {
	fault := container.End{Reason: container.NodeFault, Detail: "short"}
	for _, c := range []struct {
		ofFiles bool
		ids     []container.ID
		named   container.ID
		margin  Disk
	}{
		{false, []container.ID{"idle", "large", "larger", "many"}, "larger", Disk{Free: 10 * grant.MiB}},
		{false, []container.ID{"large", "larger"}, "", Disk{Free: 20 * grant.MiB}},
		{true, []container.ID{"idle", "larger", "many"}, "many", Disk{Files: 2 * trifleFiles}},
		{true, []container.ID{"many"}, "", Disk{Files: 4 * trifleFiles}},
		{false, []container.ID{"idle"}, "", Disk{}},
		{true, []container.ID{"larger"}, "", Disk{}},
	} {
		r := &Runner{cfg: Config{Options: Options{Scratch: grant.GiB}}, live: liveSet{tasks: map[*task]*cgroup.OOMWatch{}}}
		r.cfg.StateDir = t.TempDir()
		for _, id := range c.ids {
			dir := r.cfg.scratch(id)
			data := make([]byte, map[container.ID]grant.Bytes{"large": 2 * grant.MiB, "larger": 4 * grant.MiB}[id])
			_, _ = rand.Read(data) // A disk may compress.
			err := cmp.Or(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "data"), data, 0o600))
			for i := 0; id == "many" && i < trifleFiles; i++ {
				err = cmp.Or(err, os.WriteFile(filepath.Join(dir, strconv.Itoa(i)), nil, 0o600))
			}
			if err != nil {
				t.Fatal(err)
			}
			r.live.add(&task{record: record{ID: id}}, nil)
		}
		r.NoteShortage(c.ofFiles, c.margin)
		for task := range r.live.all() {
			(*task.filled.Load())() // The count may be slow here.
			want, exit := fault, container.End{Reason: container.Exited}
			if task.record.ID == c.named {
				want.Cause, want.Detail = container.CauseFilledDisk, "of all containers it held the most of a disk that ran short: "+fault.Detail
			}
			if got := task.blameFill(fault); got != want || task.blameFill(exit) != exit {
				t.Errorf("of %v, %s ends as %+v, and its exit as %+v", c.ids, task.record.ID, got, task.blameFill(exit))
			}
		}
	}
}
