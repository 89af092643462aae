//go:build linux

package daemon

import (
	"errors"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestAPrivateFileInASharedFolderIsOneTeamsAlone(t *testing.T) {
	c := newCluster(t, 1)
	c.launch()
	c.script("of-search", "", "umask 077; echo search >"+c.File("model"))
	c.hear("of-search", "done")
	c.script("of-ads", "", "! cat "+c.File("model"))
	var leaked error
	if c.end("of-ads").ExitCode != 0 {
		leaked = errors.New("another container has read it")
	}
	knownbug.Shows(t, "shared-folder-one-user", "has read it", leaked)
}
