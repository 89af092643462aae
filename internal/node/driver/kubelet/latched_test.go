//go:build linux

package kubelet

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/proc"
)

type twoContainers struct{ idleKubelet }

func (twoContainers) NeverRestarted(string) []string { return []string{"wait", "main"} }

func TestAPodEndsIfAContainerThatIsNeverRestartedMissedThePlugin(t *testing.T) {
	logs := t.TempDir()
	if _, err := os.Stat(filepath.Join(proc.HostRoot, logs)); err != nil {
		t.Skip("this test needs to see its files through the first process, as root does:", err)
	}
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	d, err := Open(Config{Layout: Layout{RunDir: t.TempDir()}, Kubernetes: twoContainers{}, Gated: func() bool { return true }, Log: slog.Default()})
	must(err)
	defer d.Close()
	_, err = d.Start("id", &container.Spec{PodUID: "a"})
	gate, closed := d.cfg.Gate("a")
	must(err, closed)
	must(os.WriteFile(gate.Ticket(), nil, 0o400))
	d.Enforced(grant.Core)
	must(gate.Create(Sandbox{LogDir: logs}, "1", "wait", ""))
	for _, name := range []string{"wait", "main"} {
		must(os.Mkdir(filepath.Join(logs, name), 0o700), os.WriteFile(filepath.Join(logs, name, "0.log"), nil, 0o600))
		i := d.byID["id"]
		i.killIfLatched()
		if end := i.State().End; (end.Reason == container.NodeFault) != (name == "main") {
			t.Errorf("once the runtime has tried %s, the pod's end is %+v", name, end)
		}
	}
}

// deletedPod is a kubelet whose pod was deleted.
type deletedPod struct{ idleKubelet }

func (deletedPod) NeverRestarted(string) []string { return nil }

func TestAPodThatNeverStartedHasNotExited(t *testing.T) {
	for want, kubelet := range map[container.Reason]Kubernetes{container.NodeFault: twoContainers{}, container.Stopped: deletedPod{}} {
		d, err := Open(Config{Layout: Layout{RunDir: t.TempDir()}, Kubernetes: kubelet, Gated: func() bool { return true }, Log: slog.Default()})
		if err == nil {
			_, err = d.Start("id", &container.Spec{PodUID: "a"})
		}
		if err != nil {
			t.Fatal(err)
		}
		i := d.byID["id"]
		noteKubelet(i.Folder, filepath.Join(t.TempDir(), "a cgroup that the kubelet has removed"))
		i.look()
		if end := i.Result(); end.Reason != want {
			t.Errorf("it ended as %+v, want %v", end, want)
		}
		d.Close()
	}
}
