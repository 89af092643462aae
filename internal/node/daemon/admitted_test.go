//go:build linux

package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/container"
)

func TestAStartThatRelease020AnsweredIsReportedToo(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	c.lastWords("bystander")
	c.killBoth()
	sure(0, os.RemoveAll(sure(filepath.Glob(c.RunDir + "/*/admitted"))[0]))
	sure(0, os.Mkdir(filepath.Join(c.StateDir, "scratch", "pulling"), 0o755))
	c.exitUnwatched("bystander")
	c.launch()
	c.expectEnd("pulling", container.NodeLost, 137)
	c.expectLastWords("bystander")
}
