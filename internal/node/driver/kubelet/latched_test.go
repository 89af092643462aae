//go:build linux

package kubelet

import (
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"sublet.example/sublet/container"
)

// onePod is a kubelet that has the same word of any pod.
type onePod struct {
	idleKubelet
	once bool
	lost error
}

func (k onePod) RunsOnce(string) (bool, error) { return k.once, k.lost }

func (k onePod) admit(t *testing.T) *instance {
	d, err := Open(Config{Layout: Layout{RunDir: t.TempDir()}, Kubernetes: k, Gated: func() bool { return true }, Log: slog.Default()})
	if err == nil {
		_, err = d.Start("id", &container.Spec{PodUID: "a"})
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { d.Close() })
	return d.byID["id"]
}

func TestAPodEndsIfAContainerThatIsNeverRestartedMissedThePlugin(t *testing.T) {
	for _, lost := range []error{nil, errors.New("container main")} {
		i := onePod{once: true, lost: lost}.admit(t)
		i.killIfLatched()
		if end := i.State().End; (end.Reason == container.NodeFault) != (lost != nil) {
			t.Errorf("with the loss %v, the pod's end is %+v", lost, end)
		}
	}
}

func TestAPodThatNeverStartedHasNotExited(t *testing.T) {
	for want, kubelet := range map[container.Reason]onePod{container.NodeFault: {once: true}, container.Stopped: {}} {
		i := kubelet.admit(t)
		noteKubelet(i.Folder, filepath.Join(t.TempDir(), "a cgroup that the kubelet has removed"))
		i.look()
		if end := i.Result(); end.Reason != want {
			t.Errorf("it ended as %+v, want %v", end, want)
		}
	}
}
