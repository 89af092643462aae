//go:build linux

package daemon

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// script starts a container that says "done" if each line succeeds, and otherwise exits with the line that failed.
func (c *cluster) script(id container.ID, user string, lines ...string) {
	c.t.Helper()
	c.start(id, &container.Spec{
		Command: []string{"sh", "-c", `for line do eval "$line" || { echo "failed: $line"; exit 1; }; done; echo done`, "sh"},
		Args:    lines, User: user, Request: grant.Resources{CPU: 100, Memory: small},
	})
}

func (c *cluster) shareNothing() {
	at := slices.Index(c.command, "--shared")
	c.command = slices.Delete(c.command, at, at+2)
}

func TestEachContainerHasAUserOfItsOwn(t *testing.T) {
	c := newCluster(t, 2)
	c.shareNothing()
	c.launch()
	users := map[string]container.ID{"65534:65534": "the node's nobody"}
	for id, user := range map[container.ID]string{"first": "", "second": "", "named": "nobody"} {
		c.script(id, user, `id -un >/dev/null && id -gn >/dev/null`, `echo "$(id -u):$(id -G)"`, "echo ready; exec sleep 1000")
		own, _, _ := strings.Cut(c.hear(id, "ready"), "\n")
		if other, taken := users[own]; taken {
			t.Errorf("%s runs as %s, as does %s", id, own, other)
		}
		users[own] = id
	}
}

func TestAnAttemptCanReplaceWhatTheLastLeftInASharedFolder(t *testing.T) {
	c := newCluster(t, 1)
	c.launch()
	for _, id := range []container.ID{"first", "second"} {
		c.script(id, "", "mkdir -p "+c.File("out"), "echo x >"+c.File("out/result"))
		c.hear(id, "done")
	}
}

func TestABareCommandSeesOnlyProgramsAndWhatIsMadeVisible(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	w.sh(`cd %s; mkdir service data data/mounted; mount -t tmpfs -o mode=755 x data/mounted; ln -s data link
		for file in service/password data/set data/mounted/set single; do echo text >$file; done; chmod -R a+rX .`, w.files)
	c := newCluster(t, 2)
	c.shareNothing()
	c.launch()
	c.script("stranger", "", "test ! -e /mnt", "test ! -e /var/lib -a ! -e /home -a ! -e /opt -a ! -e /run -a ! -e /etc/fstab",
		"test $(grep -c . /etc/passwd) = 2", "! touch /file /etc/file /usr/file", "grep -q localhost /etc/hosts")
	c.hear("stranger", "done")
	c.start("lost", &container.Spec{Command: []string{"/mnt/single"}, Request: grant.Resources{CPU: 100, Memory: small}})
	if end := c.end("lost"); end.Reason != container.FailedToStart || !strings.Contains(end.Detail, "--visible") {
		t.Errorf("a program that is out of view ended with %+v", end)
	}

	c.stop(syscall.SIGTERM)
	c.command = append(c.command, "--visible=/mnt/link,/mnt/single")
	c.launch()
	c.script("guest", "", "cat /mnt/link/set /mnt/link/mounted/set /mnt/single", "test ! -e /mnt/service")
	c.hear("guest", "done")

	c.stop(syscall.SIGTERM)
	c.command = append(c.command, "--visible=/")
	c.launch()
	c.script("as-before", "", "cat /mnt/service/password", "id -un", "id nobody")
	c.hear("as-before", "done")
}
