//go:build linux

package kubelet

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
)

func TestAPodsDisksAreThoseOfAllItsVolumesAndOfItsRunningContainers(t *testing.T) {
	d, err := Open(Config{Layout: Layout{RunDir: t.TempDir()}, Kubernetes: idleKubelet{}})
	if err != nil {
		t.Fatal(err)
	}
	defer d.starts.Close()
	r := record{Version: rundir.Version, ID: "id", UID: "a"}
	p, gate := d.cfg.newPod(r), d.cfg.gate(&r)
	d.list(p)
	d.Enforced(leastToStart)
	birth, err := proc.BirthOf(os.Getpid())
	if err := errors.Join(err, d.write(&r), os.WriteFile(gate.Ticket(), nil, 0o400),
		gate.Create(Sandbox{Volumes: []string{"/both", "/first"}}, "init", "init", ""),
		gate.Create(Sandbox{Volumes: []string{"/second", "/both"}}, "main", "main", ""),
		replaceJSON(gate.containerFile("init"), runtimeContainer{Version: rundir.Version, PID: os.Getppid(), Birth: "of one that has exited"}),
		replaceJSON(gate.containerFile("main"), runtimeContainer{Version: rundir.Version, PID: os.Getpid(), Birth: birth}),
	); err != nil {
		t.Fatal(err)
	}
	want := []string{proc.HostRoot + "/both", proc.HostRoot + "/first", proc.HostRoot + "/second", fmt.Sprintf("/proc/%d/root", os.Getpid())}
	if got := p.writablePaths(); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
