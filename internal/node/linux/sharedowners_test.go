//go:build linux

package linux_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
)

// givenAway returns a shared folder in which an image's root has tried to give day/rows to another user, as tar -x does, and kept "own".
func givenAway(t *testing.T) (r *rig, shared string) {
	notEmulated(t)
	r, shared, _ = mountNode(t)
	unpack := inImage("", "set -e; cd /s; mkdir day; echo 1 >own; echo 1 >day/rows; chmod 640 day/rows; chown -R app:users day || true")
	r.run("unpack", mounting(unpack, "etl", container.Mount{Source: shared, Target: "/s"}))
	return r, shared
}

func TestATeamCanUseWhatItsImagesRootGaveToAnotherUser(t *testing.T) {
	r, shared := givenAway(t)
	next := shell("exec 2>/dev/null; cd " + shared + "; cat day/rows || echo unread; rm -rf day || echo kept")
	if got := r.run("next", mounting(next, "etl")); got != "1\n" {
		t.Errorf("the team's next step said %q", got)
	}
}

func TestNoFileInASharedFolderKeepsAnIDThatWasDrawnForOneContainer(t *testing.T) {
	_, shared := givenAway(t)
	own, errOwn := os.Stat(shared + "/own")
	given, errGiven := os.Stat(shared + "/day/rows")
	if err := errors.Join(errOwn, errGiven); err != nil {
		t.Fatal(err)
	}
	if team, owner := own.Sys().(*syscall.Stat_t), given.Sys().(*syscall.Stat_t); owner.Uid != team.Uid || owner.Gid != team.Gid {
		t.Errorf("the file is of %d:%d, and the team is %d:%d", owner.Uid, owner.Gid, team.Uid, team.Gid)
	}
}
