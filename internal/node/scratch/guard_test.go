//go:build linux

package scratch

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"sublet.example/sublet/grant"
)

func TestAFileThatIsMovedDuringTheCountCountsOnce(t *testing.T) {
	dir := t.TempDir()
	first, last := filepath.Join(dir, "a", "file"), filepath.Join(dir, "z", "file")
	err := cmp.Or(os.Mkdir(filepath.Dir(first), 0o700), os.Mkdir(filepath.Dir(last), 0o700), os.WriteFile(first, make([]byte, 4*grant.MiB), 0o600))
	for i := range 20 {
		err = cmp.Or(err, os.WriteFile(filepath.Join(dir, fmt.Sprint("m", i)), nil, 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	var done atomic.Bool
	var moving sync.WaitGroup
	moving.Go(func() {
		for !done.Load() && cmp.Or(os.Rename(first, last), os.Rename(last, first)) == nil {
		}
	})
	for i := 0; i < 2000 && err == nil; i++ {
		_, err = measureTree(dir, 0, 6*grant.MiB, func() {})
	}
	done.Store(true)
	if moving.Wait(); err != nil {
		t.Error(err)
	}
}
