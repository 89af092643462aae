//go:build linux

package linux_test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
)

// givenAway returns a shared folder in which an image's root has given day/rows to another user, as tar -x does, and kept "own".
func givenAway(t *testing.T) (r *rig, shared string) {
	notEmulated(t)
	r, shared, _ = mountNode(t)
	unpack := inImage("", "set -e; cd /s; mkdir day; echo 1 >own; echo 1 >day/rows; chmod 640 day/rows; chown -R app:users day")
	r.run("unpack", mounting(unpack, "etl", container.Mount{Source: shared, Target: "/s"}))
	return r, shared
}

func TestATeamCanUseWhatItsImagesRootGaveToAnotherUser(t *testing.T) {
	r, shared := givenAway(t)
	next := shell("exec 2>/dev/null; cd " + shared + "; cat day/rows || echo unread; rm -rf day || echo kept")
	var broken error
	if got := r.run("next", mounting(next, "etl")); got != "1\n" {
		broken = fmt.Errorf("the team's next step said %q", got)
	}
	knownbug.Shows(t, "chown-locks-team-out", `"unread\\nkept\\n"`, broken)
}

func TestNoFileInASharedFolderKeepsAnIDThatWasDrawnForOneContainer(t *testing.T) {
	_, shared := givenAway(t)
	own, errOwn := os.Stat(shared + "/own")
	given, errGiven := os.Stat(shared + "/day/rows")
	if err := errors.Join(errOwn, errGiven); err != nil {
		t.Fatal(err)
	}
	var broken error
	if team, owner := own.Sys().(*syscall.Stat_t).Uid, given.Sys().(*syscall.Stat_t).Uid; owner != team {
		broken = fmt.Errorf("the file is of user %d, and the team's is %d", owner, team)
	}
	knownbug.Shows(t, "shared-file-keeps-a-drawn-id", `^the file is of user \d{10},`, broken)
}
