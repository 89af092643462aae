//go:build linux

package daemon

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAnAgentWhoseFilesAreAllTornLendsAgainAndLeavesNoContainerUnlisted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	for _, keep := range []int64{0, 9} {
		c.launch()
		c.load("orphan", small, "say=ready")
		c.stop(syscall.SIGTERM)
		for _, dir := range []string{c.RunDir, c.StateDir} {
			_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
				if err == nil && d.Type().IsRegular() {
					_ = os.Truncate(path, keep) // It may have just gone.
				}
				return nil
			})
		}
		c.launch()
		if len(c.held) > 0 || c.running("orphan") { // So the ledger reports it lost, and it is.
			t.Errorf("the node holds %v; the container runs: %v", c.held, c.running("orphan"))
		}
		c.stop(syscall.SIGTERM)
	}
}
