//go:build linux

package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"sublet.example/sublet/container"
)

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
