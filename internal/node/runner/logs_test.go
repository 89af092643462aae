//go:build linux

package runner

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/container"
)

func TestNamedFilesOutlastNewerOutputUntilTheyCanBeCopied(t *testing.T) {
	for owedFor, stays := range map[time.Duration]bool{0: false, filesOwedFor: true} {
		s := &logStore{dir: t.TempDir(), keep: 1}
		for _, id := range []container.ID{"older", "newer"} {
			if err := errors.Join(os.Mkdir(s.folder(id), 0o700), os.WriteFile(s.filePath(id, "f"), []byte("text"), 0o600)); err != nil {
				t.Fatal(err)
			}
			s.retire(id, owedFor)
		}
		if _, err := s.read("older", container.Output{File: "f"}, 0); (err == nil) != stays {
			t.Errorf("owed for %v: %v", owedFor, err)
		}
	}
}

func TestALogThatIsBeingRemovedNeverReadsAsEmpty(t *testing.T) {
	s := &logStore{dir: t.TempDir()}
	for range 20 {
		if err := os.MkdirAll(s.folder("c"), 0o700); err != nil {
			t.Fatal(err)
		}
		for i := range 50 {
			_ = os.WriteFile(filepath.Join(s.folder("c"), fmt.Sprint("file-", i)), nil, 0o600)
		}
		_ = os.WriteFile(segmentPath(s.folder("c"), 0), []byte("text"), 0o600)
		var removing sync.WaitGroup
		removing.Go(func() { s.remove("c") })
		for chunk, err := s.read("c", container.Output{}, 0); err == nil; chunk, err = s.read("c", container.Output{}, 0) {
			if string(chunk.Data) != "text" {
				t.Errorf("it read as %+v", chunk)
				break
			}
		}
		removing.Wait()
	}
}
