//go:build linux

package cgroup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

// The folder stands for a group of Linux 5.18, which has no memory.reclaim.
func TestNamesAreDroppedOnAnOlderCgroupV2(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{"memory.stat": "slab_reclaimable 1073741824\n", "memory.current": "1073741824\n", "memory.high": "max\n"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	tried := false
	Group{V2: true, Dirs: map[Controller]string{Memory: dir}}.DropNames(0, func() bool { tried = true; return true })
	var broken error
	if !tried {
		broken = errors.New("nothing was tried")
	}
	knownbug.Shows(t, "names-stay-on-older-kernels", "nothing was tried", broken)
}
