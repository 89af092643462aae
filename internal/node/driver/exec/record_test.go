//go:build linux

package exec

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/rundir"
)

func TestSavedFilesOfVersion1Open(t *testing.T) {
	saved := newTask(Layout{}, record{})
	saved.Folder = "testdata/v1"
	want := container.End{Reason: container.ReclaimedMemory, ExitCode: 137, Detail: "services grew"}
	r, err := readRecord(saved.Folder.Path(recordFile))
	if err != nil || r.ID != "q-7" || r.Request.Memory != 768*grant.MiB || r.Birth != "8123" || *r.End != want || saved.folderEvidence().verdict() != want {
		t.Errorf("got %+v, %v, and the end %+v", r, err, saved.folderEvidence().verdict())
	}
}

func TestANewerRecordIsNotTakenForADamagedOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	for text, newer := range map[string]bool{`{"Version":2,"ID":5}`: true, ``: false, `{"ID":"a"}`: false, `{"Version":1,"ID":"../a"}`: false} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readRecord(path); err == nil || errors.Is(err, rundir.ErrNewerFormat) != newer {
			t.Errorf("%s: %v", text, err)
		}
	}
}
