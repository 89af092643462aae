//go:build linux

package linux_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/driver/kubelet"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// podNode is a node that takes pods. The test plays its kubelet, its runtime and the plugin; package podrig has the real ones.
type podNode struct {
	*rig
	dir     string   // The kubelet's. A folder in it stands for each of its pods' cgroups.
	notices sync.Map // The End of each, by the pod's name.
}

func newPodNode(t *testing.T) *podNode {
	n := newNode(t, 2)
	if !n.Scope.Parent.V2 {
		t.Skip("lent pods need cgroup v2")
	}
	p := &podNode{dir: t.TempDir()}
	n.Pods = p
	p.rig = open(t, n)
	return p
}

func (n *podNode) PodGroup(uid string) (cgroup.Group, bool) {
	g := cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.Memory: filepath.Join(n.dir, uid, "cgroup")}}
	return g, g.Exists()
}

func (n *podNode) GiveNotice(_ context.Context, _, name, _ string, why container.End) error {
	n.notices.Store(name, why)
	return nil
}

func (*podNode) RunsOnce(string) (bool, error) { return false, nil }

func (*podNode) VouchForRuns(context.Context, string, []string) error { return nil }

func (*podNode) Waits(string) []kubelet.Wait { return nil }

func (*podNode) DiskLimits(string) kubelet.DiskLimits { return kubelet.DiskLimits{} }

func (*podNode) RecordLastOutput(_ context.Context, _, _, _, _ string) error { return nil }

func (n *podNode) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (n *podNode) tryAdmit(id container.ID, uid string) (err error) {
	n.with(func() {
		if err = linux.SayNRIConnected(n.RunDir, true); err == nil {
			err = n.h.Start(id, &container.Spec{PodUID: uid, Request: grant.Resources{CPU: grant.Core, Memory: 256 * grant.MiB}})
		}
	})
	return err
}

// testPod has one word for its id, its UID and its name.
type testPod struct {
	*podNode
	id      container.ID
	gate    *kubelet.Gate
	sandbox kubelet.Sandbox
}

func (n *podNode) admit(uid string) *testPod {
	n.t.Helper()
	n.must(n.tryAdmit(container.ID(uid), uid))
	gate, err := linux.PodGate(n.RunDir, uid)
	n.must(err)
	dir := filepath.Join(n.dir, uid)
	n.must(os.MkdirAll(dir+"/cgroup", 0o700))
	return &testPod{n, container.ID(uid), gate, kubelet.Sandbox{Name: uid, Dir: dir, Cgroup: dir + "/cgroup", LogDir: dir + "/logs"}}
}

func (p *testPod) terminationLog(name string) string { return filepath.Join(p.sandbox.Dir, name) }

func (p *testPod) create(name string) error {
	return p.gate.Create(p.sandbox, name, name, p.terminationLog(name))
}

// run starts a container with a limit of its own, and returns once its load has done the steps.
func (p *testPod) run(name string, limit grant.Bytes, steps ...string) *exec.Cmd {
	p.t.Helper()
	p.must(os.WriteFile(p.terminationLog(name), []byte("its own"), 0o600))
	linuxtest.Eventually(p.t, "the gate opens", func() bool { return p.create(name) == nil })
	group := p.gate.Group.Child(name)
	p.must(errors.Join(p.gate.Group.Delegate(), group.Make(), group.SetMemory(limit)))
	dir, err := os.Open(group.String())
	p.must(err)
	defer dir.Close()
	ready := p.terminationLog(name) + ".ready"
	argv := linuxtest.Load(append(steps, "append="+ready)...)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(dir.Fd())}
	p.must(cmd.Start())
	p.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	p.must(p.gate.Start(name, cmd.Process.Pid))
	linuxtest.Patiently(p.t, name+" is ready", func() bool { return readFile(ready) != "" })
	return cmd
}

// mountTmpfs makes what a kubelet does for a volume in memory.
func (p *testPod) mountTmpfs(path string) string {
	dir := filepath.Join(p.sandbox.Dir, path)
	p.must(errors.Join(os.MkdirAll(dir, 0o700), unix.Mount("tmpfs", dir, "tmpfs", 0, "")))
	p.t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) })
	p.must(os.WriteFile(dir+"/blocks", make([]byte, grant.MiB), 0o600))
	return dir
}

func (p *testPod) expectShut(reason container.Reason) {
	p.t.Helper()
	if err := p.create("again"); err == nil || !strings.HasPrefix(err.Error(), lentpod.KillMarker+reason.String()) {
		p.t.Errorf("a restart got %v", err)
	}
	if _, err := os.Stat(p.gate.Ticket()); err == nil {
		p.t.Error("a container that the gate had let through before the kill could still be made")
	}
}

func TestAKillTakesEveryProcessOfAPodAndTellsTheKubeletWhy(t *testing.T) {
	p := newPodNode(t).admit("a")
	first := p.run("init", 64*grant.MiB)
	p.must(first.Process.Kill())
	_ = first.Wait()
	p.run("main", 128*grant.MiB, "hold=40Mi", "fork") // With no PID namespace, only its cgroup leads to the child.
	p.run("sidecar", 64*grant.MiB, "hold=20Mi")
	const writeFile = `echo $$ >"$0/cgroup.procs" && dd if=/dev/zero of="$1/file" bs=1M count=32 conv=fsync`
	p.must(exec.Command("sh", "-c", writeFile, p.gate.Group.Child("main").String(), p.sandbox.Dir).Run())
	p.until("both containers count", func() bool { return p.h.Containers()[0].Memory >= 60*grant.MiB })
	pids, err := p.gate.Group.Processes()
	if len(pids) != 3 {
		t.Fatalf("the pod has the processes %v (%v)", pids, err)
	}
	log := filepath.Join(p.sandbox.LogDir, "main", "0.log")
	p.must(errors.Join(os.MkdirAll(filepath.Dir(log), 0o700), os.WriteFile(log, []byte("T stdout P last \nT stdout F words\n"), 0o600)))

	p.kill(p.id, container.ReclaimedMemory)
	p.expectEnd(p.id, container.ReclaimedMemory, 137)
	for _, pid := range pids {
		if exe, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); err == nil {
			t.Errorf("%s still runs", exe)
		}
	}
	for name, want := range map[string]string{"init": "its own", "main": lentpod.KillMarker + "reclaimed_memory", "sidecar": lentpod.KillMarker + "reclaimed_memory"} {
		linuxtest.Eventually(t, name+" has the message "+want, func() bool { return readFile(p.terminationLog(name)) == want })
	}
	p.expectShut(container.ReclaimedMemory)
	if _, output := p.output(p.id); output != "==> main/0.log <==\nlast words\n" {
		t.Errorf("its last output is %q", output)
	}
	linuxtest.Eventually(t, "its cgroup is removed", func() bool { return !p.gate.Group.Exists() })
	if disk := new(unix.Statfs_t); unix.Statfs(p.sandbox.Dir, disk) == nil && disk.Type == unix.TMPFS_MAGIC {
		t.Skip("the rest needs a temporary folder on a disk")
	}
	var charged grant.Bytes
	if _, err := fmt.Sscan(readFile(filepath.Join(p.Batch().String(), "memory.current")), &charged); err != nil || charged > 16*grant.MiB {
		t.Errorf("%v of its file cache is left in batch (%v)", charged, err)
	}
}

func TestTheKeeperKillsAPodAndFreesItsSharedMemory(t *testing.T) {
	p := newPodNode(t).admit("a")
	volume, onDisk := p.mountTmpfs("volumes/kubernetes.io~empty-dir/memory"), p.sandbox.Dir+"/volumes/kubernetes.io~empty-dir/disk"
	p.must(errors.Join(os.Mkdir(onDisk, 0o700), os.WriteFile(onDisk+"/file", []byte("kept"), 0o600), os.Symlink(onDisk, volume+"/link")))
	p.sandbox.Shm = p.mountTmpfs("shm")
	pause := exec.Command("sleep", "3600")
	pause.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWIPC}
	p.must(pause.Start())
	t.Cleanup(func() { _, _ = pause.Process.Kill(), pause.Wait() })
	ipc, err := os.Open(fmt.Sprintf("/proc/%d/ns/ipc", pause.Process.Pid))
	p.must(err)
	defer ipc.Close()
	var stat unix.Stat_t
	p.must(unix.Fstat(int(ipc.Fd()), &stat))
	p.sandbox.IPC, p.sandbox.IPCInode = ipc.Name(), stat.Ino
	segment := func(flags int) error {
		return proc.InNamespace(ipc, func() error {
			_, err := unix.SysvShmGet(1, int(grant.MiB), flags)
			return errors.Join(err, unix.Unshare(unix.CLONE_NEWIPC)) // That orphans the segment, as its creator's exit would.
		})
	}
	p.must(segment(unix.IPC_CREAT))
	p.run("main", 64*grant.MiB)

	p.with(func() { // The agent stands still, and its lease runs out.
		p.h.Arm(host.Watch{Beat: mono.Now(), LeaseStart: mono.Now(), Lease: grant.Lease{Hold: time.Second, Expiry: 2 * time.Second}})
		linuxtest.Eventually(t, "the segment is removed", func() bool { return errors.Is(segment(0), unix.ENOENT) })
	})
	p.expectEnd(p.id, container.LeaseExpired, 137)
	p.expectShut(container.LeaseExpired)
	for _, dir := range []string{volume, p.sandbox.Shm} {
		if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
			t.Errorf("%s still holds %v (%v)", dir, left, err)
		}
	}
	if readFile(onDisk+"/file") != "kept" {
		t.Error("a volume on disk was emptied")
	}
}

func TestAnAdmissionLastsUntilTheKubeletIsDoneWithThePod(t *testing.T) {
	n := newPodNode(t)
	finishes, warned := n.admit("a"), n.admit("b")
	crashed := finishes.run("main", 64*grant.MiB)
	n.must(crashed.Process.Kill())
	_ = crashed.Wait()
	warned.run("main", 64*grant.MiB)
	finishes.run("restarted", 64*grant.MiB)
	if err := n.tryAdmit("a2", "a"); err == nil {
		t.Error("one pod has two live admissions")
	}

	n.with(func() { n.h.Warn(warned.id, container.End{Reason: container.Drained}) })
	linuxtest.Eventually(t, "the pod is deleted", func() bool { _, given := n.notices.Load("b"); return given })
	if !warned.gate.Group.Populated() {
		t.Error("a notice killed the pod")
	}
	n.must(errors.Join(os.Remove(finishes.sandbox.Cgroup), os.Remove(warned.sandbox.Cgroup)))
	n.expectEnd(finishes.id, container.Exited, lentpod.NoExitCode)
	n.expectEnd(warned.id, container.Drained, 137)
	finishes.expectShut(container.Exited)

	n.must(n.tryAdmit("a2", "a"))
	n.with(func() { n.h.Forget("a"); n.h.Forget("b") })
	if again, forgotten := linux.PodIsAdmitted(n.RunDir, "a"), linux.PodIsAdmitted(n.RunDir, "b"); !again || forgotten {
		t.Errorf("a pod with a newer admission has one: %t; a pod that was forgotten has one: %t", again, forgotten)
	}
}

func TestANodeStartsFewPodsAtOnceAndNoneWhileItIsSqueezed(t *testing.T) {
	n := newPodNode(t)
	p := n.admit("a")
	for _, uid := range []string{"b", "c", "d"} {
		n.admit(uid)
	}
	if err := n.tryAdmit("e", "e"); !errors.Is(err, host.ErrOverloaded) {
		t.Errorf("with four pods waiting for their images, a fifth got %v", err)
	}
	p.run("main", 64*grant.MiB)
	n.must(n.tryAdmit("e", "e"))
	if err := p.gate.Start("main", os.Getpid()); err == nil || !strings.Contains(err.Error(), "spec.runtimeClassName") {
		t.Errorf("a container outside the pod's cgroup got %v", err)
	}

	n.limit(grant.Resources{Memory: linuxtest.Memory})
	linuxtest.Eventually(t, "the gate refuses", func() bool { return p.create("second") != nil })
	n.limit(grant.Resources{CPU: grant.Core, Memory: linuxtest.Memory})
	p.run("second", 64*grant.MiB)
}

func TestAPodsCgroupThatNoAdmissionAccountsForIsCleared(t *testing.T) {
	p := newPodNode(t).admit("a")
	p.run("main", 64*grant.MiB)
	stray := p.Batch().Child("podb_00000000")
	p.must(stray.Make())
	linuxtest.Patiently(t, "it is removed", func() bool { return !stray.Exists() })
	if !p.gate.Group.Populated() {
		t.Error("an admitted pod was cleared too")
	}
}

func TestTheHolesThatASweeperFillsAreAddedToAContainersOwnLimit(t *testing.T) {
	const limit = 160 * grant.MiB
	p := newPodNode(t).admit("a")
	p.run("main", limit, "holed=96Mi")
	p.with(func() { p.limits.Containers = []host.ContainerLimits{{ID: p.id, Collapse: true}} })
	p.until("its memory is huge", func() bool { c := p.h.Containers()[0]; return c.Collapsed && c.Huge >= 48*grant.MiB })
	own, _ := p.gate.Group.Child("main").Limits()
	whole, _ := p.gate.Group.Limits()
	if filled := whole.Memory - p.gate.Request.Memory; filled <= 0 || own.Memory != limit+filled {
		t.Errorf("%d bytes were filled, and the container's limit rose by %d", filled, own.Memory-limit)
	}
}
