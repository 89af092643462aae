//go:build linux

package kubelet

import (
	"errors"
	"log/slog"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
)

// idleKubelet takes up no pod.
type idleKubelet struct{ Kubernetes }

func (idleKubelet) PodGroup(string) (cgroup.Group, bool) { return cgroup.Group{}, false }

func TestAnAdmissionNeedsThePluginAndEndsUnlessTheKubeletTakesItUp(t *testing.T) {
	gated, spec := false, &container.Spec{PodUID: "a"}
	if _, err := new(Driver).Start("id", spec); !errors.Is(err, host.ErrNotAllowed) {
		t.Errorf("a node that takes no pods answered %v", err)
	}
	d, err := Open(Config{Layout: Layout{RunDir: t.TempDir()}, Kubernetes: idleKubelet{}, Gated: func() bool { return gated }, Log: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	if _, err := d.Start("id", spec); err == nil || d.cfg.Admitted("a") {
		t.Error("a pod was admitted with no plugin to let it start")
	}
	gated = true
	if _, err := d.Start("id", spec); err != nil {
		t.Fatal(err)
	}
	i := d.byID["id"]
	i.Started = i.Started.Add(-lentpod.ClaimWithin)
	i.following.Go(i.follow)
	<-i.Doomed().Done()
	if end := i.Result(); end.Reason != container.NodeFault {
		t.Errorf("it ended as %+v", end)
	}
}

func TestPodsThatWaitForTheirGroupDoNotKeepItsRestOut(t *testing.T) {
	d, err := Open(Config{Layout: Layout{RunDir: t.TempDir()}, Kubernetes: idleKubelet{}, Gated: func() bool { return true }, Log: slog.Default()})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	admit := func(uid string) error {
		_, err := d.Start(container.ID(uid), &container.Spec{PodUID: uid, Labels: map[string]string{lentpod.AwaitsPeersLabel: "true"}})
		return err
	}
	for _, uid := range "123456789" {
		if err := admit(string(uid)); err != nil {
			t.Fatalf("member %c: %v", uid, err)
		}
	}
	for _, i := range d.byID {
		noteKubelet(i.Folder, t.TempDir())
	}
	if err := admit("a"); !errors.Is(err, host.ErrOverloaded) {
		t.Errorf("while the kubelet starts those, another got %v", err)
	}
}
