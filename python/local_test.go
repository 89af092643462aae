//go:build linux

package python

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestWhatNeedsNoCluster(t *testing.T) {
	t.Parallel()
	python := exec.CommandContext(t.Context(), filepath.Join(install(t), "python"), "-B", "-m", "unittest", "-v", "test_save", "test_streams")
	python.Dir = "tests"
	if out, err := python.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
