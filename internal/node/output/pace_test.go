//go:build linux

package output

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/base/chore"
)

func TestRemovingALogRestsForTheServices(t *testing.T) {
	s := &Logs{dir: t.TempDir()}
	if err := errors.Join(os.Mkdir(s.folder("c"), 0o700), os.WriteFile(s.filePath("c", "f"), []byte("text"), 0o600)); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		var used time.Duration
		defer chore.Pace(func() float64 { return 0 }, func() time.Duration { used += time.Second; return used })()
		began := time.Now()
		s.Remove("c")
		if left, _ := os.ReadDir(s.dir); time.Since(began) == 0 || len(left) > 0 {
			t.Errorf("with no CPU spare it took %v, and left %v", time.Since(began), left)
		}
	})
}
