//go:build linux

package deploy

import (
	"fmt"
	"os"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// The cluster is as the manual installs it, so it has no store.
func TestAJobInAnImageKeepsItsResultsWhenItsNodesAndItsSchedulerAreGone(t *testing.T) {
	if testing.Short() {
		t.Skip("this test builds the package")
	}
	const tasks = 12
	s := newSite(t, "install.md")
	registry, _ := linuxtest.Registry(t, oci.ImageConfig{Env: []string{"PATH=/bin"}, WorkingDir: "/app"}, linuxtest.Layer(t,
		linuxtest.Entry{Name: "bin/busybox", Content: linuxtest.BusyBox(t), Mode: 0o755}, linuxtest.Entry{Name: "bin/sh", Link: "busybox"}))
	for name, n := range s.nodes {
		check(n.Scope.Prepare())
		n.Service("web", "await="+n.File("never"))
		s.write(read(s.path(name, "machine.env"))+"\nSUBLET_IMAGE_DIR=/tmp\nSUBLET_CONTAINERD="+linuxtest.Containerd(t), name, "machine.env")
	}
	for _, section := range []string{"Build", "Install the package", "Make a CA", "Start the servers", "Enrol the nodes"} {
		s.follow("install.md: " + section)
	}
	for i := range tasks {
		s.write(fmt.Sprintln("input", i), "admin", fmt.Sprint("in/", i))
	}
	job := strings.TrimSpace(s.sh(fmt.Sprintf(`echo typed | SUBLET_LOGIN=me:hunter2 SUBLET_LOGIN_REGISTRY=%s sublet job submit --image %[1]s/job:1 --array %d --cpu 0.1 --memory 32Mi \
		--workdir /work --file 'in/{index}:/data/input' --stdin - --output result --output /tmp/large -- \
		sh -c 'cat /data/input - >result; seq 100000 >/tmp/large; echo out $SUBLET_TASK_INDEX; echo err >&2'`, registry, tasks)))
	s.sh("sublet job wait " + job)

	s.sh("for unit in agent keeper; do for node in node1 node2; do ssh root@$node systemctl stop sublet-$unit; done; done")
	for name := range s.nodes {
		check(os.RemoveAll(s.path(name, "var/lib/sublet/agent/logs")))
	}
	s.loseServer(s.leadingServer())
	s.sh(fmt.Sprintf("sublet job wait %s && sublet job fetch %[1]s --to out", job))
	large := s.sh("seq 100000")
	for i := range tasks {
		for name, want := range map[string]string{"/result": fmt.Sprintf("input %d\ntyped\n", i), "/tmp/large": large, ".stdout": fmt.Sprintln("out", i), ".stderr": "err\n"} {
			if got := read(s.path("admin", fmt.Sprint("out/", i, name))); got != want {
				t.Fatalf("%d%s has %d bytes, want %d: %.40q", i, name, len(got), len(want), got)
			}
		}
	}
	if got := s.sh("sublet logs " + job); got != "out 0\n" {
		t.Errorf("the first task's log is %q", got)
	}
	s.sh("for server in server1 server2 server3; do ssh root@$server systemctl stop sublet-scheduler sublet-broker sublet-authority; done")
}
