//go:build linux

package linux_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestACommandThatIsKilledFromOutsideHasNotExited(t *testing.T) {
	r := open(t, newNode(t, 1))
	for _, sig := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		id, code := container.ID(fmt.Sprint("killed-", int(sig))), 128+int32(sig)
		r.start(id, shell("echo ready; exec sleep 1000"))
		r.hear(id, "ready")
		linuxtest.Eventually(t, "its command is found", func() bool {
			pids, _ := r.Batch().Leaf("c-" + string(id)).Processes()
			for _, pid := range pids {
				if readFile(fmt.Sprintf("/proc/%d/comm", pid)) == "sleep" {
					return syscall.Kill(pid, sig) == nil
				}
			}
			return false
		})
		r.expectEnd(id, container.NodeFault, code)
		r.start("own-"+id, shell(fmt.Sprint("exit ", code)))
		r.expectEnd("own-"+id, container.Exited, code)
	}
}

func TestANoticeReachesAProgramBehindAShell(t *testing.T) {
	n := newNode(t, 2)
	r := open(t, n)
	program := `trap 'until test -e ` + n.File("save") + `; do sleep 0.02; done; echo saved; exit' TERM; echo ready; while :; do sleep 0.02; done 2>/dev/null`
	for _, id := range []container.ID{"saves", "too-slow"} {
		r.start(id, spec(64*grant.MiB, "sh", "-c", `sh -c "$0"; echo unreached`, program))
		r.hear(id, "ready")
		r.with(func() { r.h.Warn(id, container.End{Reason: container.Drained}) })
		linuxtest.Eventually(t, "the shell has died", func() bool { return r.hasExitCode(id) })
	}
	r.kill("too-slow", container.Drained)
	r.expectEnd("too-slow", container.Drained, 143)
	if c := r.get("saves"); c.Phase != host.Warned {
		t.Errorf("while its program was saving, it was %+v", c)
	}
	n.Signal("save")
	r.expectEnd("saves", container.Drained, 143)
	if _, said := r.output("saves"); !strings.HasSuffix(said, "saved\n") {
		t.Errorf("it said %q", said)
	}
}

func TestAFailedStartQuotesTheSpecOnlyToItsOwner(t *testing.T) {
	r := open(t, newNode(t, 1))
	const secret = "hunter2"
	request := shell("").Request
	for id, s := range map[container.ID]*container.Spec{
		"name":    {Command: []string{"psql --password=" + secret}},
		"path":    {Command: []string{"psql postgres://app:" + secret + "@db/orders"}},
		"dir":     {Command: []string{"true"}, Dir: "/no/" + secret},
		"garbage": {Command: []string{"./" + secret}, Files: []container.File{{Path: secret, Content: []byte{0}, Mode: 0o755}}},
		"files":   {Command: []string{"true"}, Files: []container.File{{Path: secret}, {Path: secret + "/x"}}},
	} {
		s.Request = request
		r.start(id, s)
		end := r.end(id)
		if _, said := r.output(id); end.Reason != container.FailedToStart || end.Detail == "" || strings.Contains(end.Detail, secret) || !strings.Contains(said, secret) {
			t.Errorf("%s ended as %+v, having said %q", id, end, said)
		}
	}
}

func (r *rig) hasExitCode(id container.ID) bool {
	paths, _ := filepath.Glob(filepath.Join(r.RunDir, "*/containers", string(id), "exit"))
	return len(paths) == 1 && readFile(paths[0]) != ""
}
