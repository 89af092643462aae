//go:build linux

package daemon

import (
	"os"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestAPrivateFileInASharedFolderIsOneTeamsAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	model := c.File("model")
	run := func(id container.ID, team, user, script string) {
		t.Helper()
		c.start(id, &container.Spec{Command: []string{"sh", "-c", script}, Team: team, User: user, Request: grant.Resources{CPU: 100, Memory: small}})
		c.expectEnd(id, container.Exited, 0)
	}
	run("first", "search", "", "umask 077; echo first >"+model)
	shutOut := "! cat " + model + " && ! (echo other >" + model + ")"
	run("other", "ads", "", shutOut)
	run("teamless", "", "", shutOut)
	c.stop(syscall.SIGTERM)
	c.launch()
	run("again", "search", "", "echo again >>"+model)
	if text := sure(os.ReadFile(model)); string(text) != "first\nagain\n" {
		t.Errorf("the file holds %q", text)
	}
	const ofSearch = 2058439979 // Files that a release has written keep this owner.
	if owner := sure(os.Stat(model)).Sys().(*syscall.Stat_t).Uid; owner != ofSearch {
		t.Errorf("its owner is %d", owner)
	}
	run("old", "", "", "umask 077; echo old >"+c.File("old"))
	run("impostor", "ads", "nobody", "! cat "+c.File("old"))
}
