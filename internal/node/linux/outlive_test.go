//go:build linux

package linux_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func lostAProcess(g cgroup.Group) bool {
	counts := readFile(filepath.Join(g.String(), "memory.oom_control")) + readFile(filepath.Join(g.String(), "memory.events"))
	return slices.Contains(strings.Split(counts, "\n"), "oom_kill 1")
}

// The test holds the victim's file open until the node has run out, so the service surely outruns the teardown.
func TestAServiceWaitsForMemoryThatOutlivesAVictimsProcesses(t *testing.T) {
	outrunAVictim(t, "0").Heard()
}

func TestAServiceWithAHighScoreWaitsToo(t *testing.T) {
	outrunAVictim(t, "1000").Heard()
}

func TestTheDecoyOutranksAServiceThatRaisesItsScoreAndCostsLittleMemory(t *testing.T) {
	t.Parallel()
	const size = 2 * grant.GiB // None of it is used.
	n := linuxtest.NewNodeOf(t, 2, size)
	web := n.Service("web", "say")
	web.Heard()
	r := open(t, n, linux.Rule{Cgroup: "web"})
	r.load("a", 64*grant.MiB)
	dying := n.Scope.Parent.Leaf(n.Scope.Name + "-dying")
	decoy := func(field string) (sum grant.Bytes) {
		pids, _ := dying.Processes()
		for _, pid := range pids {
			_, text, _ := strings.Cut(readFile(fmt.Sprintf("/proc/%d/status", pid)), field+":")
			var kib grant.Bytes
			_, _ = fmt.Sscan(text, &kib)
			sum += kib * grant.KiB
		}
		return sum
	}
	linuxtest.Eventually(t, "there is a decoy", func() bool { return decoy("VmSize") > 0 })
	if looks := decoy("VmRSS"); looks > grant.MiB {
		t.Errorf("with no need, it looks like %v, and would be killed before batch", looks)
	}
	shell, _ := filepath.EvalSymlinks("/bin/sh")
	pids, _ := dying.Processes()
	for _, pid := range pids {
		if program, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); err == nil && program == shell {
			t.Errorf("it is made from %s, which the chart's image lacks", program)
		}
	}
	setScore(t, web.Group, "950")
	need := min(size, r.read().Capacity.Memory) * 95 / 100
	linuxtest.Eventually(t, "it looks larger than the service can", func() bool { return decoy("VmRSS") > need })
	if cost := decoy("VmPTE") + decoy("RssAnon"); cost > need/500+32*grant.MiB {
		t.Errorf("it takes %v", cost)
	}
}

func setScore(t *testing.T, g cgroup.Group, score string) {
	pids, _ := g.Processes()
	for _, pid := range pids {
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte(score), 0); err != nil {
			t.Fatal(err)
		}
	}
}

// outrunAVictim has a service with some oom_score_adj take the node's last memory while a victim's is still held.
func outrunAVictim(t *testing.T, score string) *linuxtest.Service {
	t.Parallel()
	n := linuxtest.NewNodeOf(t, 2, 192*grant.MiB)
	web := n.Service("web", "hold=40Mi", "say", "await="+n.File("surge"), "grow=80Mi", "say")
	web.Heard()
	setScore(t, web.Group, score)
	r := open(t, n, linux.Rule{Cgroup: "web"})
	r.start("a", spec(128*grant.MiB, "sh", "-c", "dd if=/dev/zero of=/dev/shm/data bs=1M count=80 && echo ready && sleep 1000"))
	r.hear("a", "ready")
	pids, _ := n.Batch().Leaf("c-a").Processes()
	var data *os.File
	for _, pid := range pids { // The waiter has another root.
		if f, err := os.Open(fmt.Sprintf("/proc/%d/root/dev/shm/data", pid)); err == nil {
			data = f
			break
		}
	}
	defer data.Close()
	dying := n.Scope.Parent.Leaf(n.Scope.Name + "-dying")
	linuxtest.Eventually(t, "there is a decoy", func() bool { return readFile(filepath.Join(dying.String(), "cgroup.procs")) != "" })
	r.kill("a", container.ReclaimedMemory)
	r.end("a")
	n.Signal("surge")
	linuxtest.Eventually(t, "the node has run out", func() bool { return lostAProcess(dying) || lostAProcess(web.Group) })
	if err := data.Close(); err != nil {
		t.Fatal(err)
	}
	return web
}

func TestTheKernelStillKillsAServiceThatOutgrowsTheNode(t *testing.T) {
	t.Parallel()
	n := linuxtest.NewNodeOf(t, 2, 128*grant.MiB)
	if strings.Contains(readFile("/proc/swaps"), "\n") {
		t.Skip("this machine has swap")
	}
	web := n.Service("web", "await="+n.File("surge"), "grow=200Mi")
	r := open(t, n, linux.Rule{Cgroup: "web"})
	r.load("a", 64*grant.MiB)
	n.Signal("surge")
	linuxtest.Eventually(t, "the service is killed", func() bool { return lostAProcess(web.Group) })
}

func TestAFrozenVictimIsFreedWithoutWaitingForItsProgress(t *testing.T) {
	n := newNode(t, 1)
	if !n.Batch().CanFreeze() {
		t.Skip("there is no freezer")
	}
	r := open(t, n)
	r.load("victim", 128*grant.MiB, "hold=100Mi")
	if err := n.Batch().Freeze(); err != nil {
		t.Fatal(err)
	}
	defer n.Batch().Thaw() //nolint:errcheck // Removing the node fails if this does.
	r.with(func() {        // No step comes meanwhile, and only a step can find that it has freed nothing.
		r.h.Kill("victim", container.End{Reason: container.ReclaimedMemory})
		linuxtest.Eventually(t, "it is gone", func() bool { return r.h.Containers()[0].Phase == host.Gone })
	})
}

func TestNamesThatTheKernelKeptForAContainerAreLentAgain(t *testing.T) {
	n := newNode(t, 1)
	if needsDisk(t); n.Scope.Parent.V2 {
		t.Skip("v2 says which of the kernel's memory can be dropped")
	}
	r := open(t, n)
	s := spec(256*grant.MiB, linuxtest.Load("miss=80000", "exit=0")...)
	s.Env = map[string]string{"TMPDIR": n.Share} // Those in a scratch space would go with it.
	r.run("a", s)
	r.with(func() { r.h.Forget("a") })
	r.until("they count no more", func() bool {
		kernel, err := grant.ParseBytes(readFile(filepath.Join(n.Batch().String(), "memory.kmem.usage_in_bytes")))
		return err == nil && kernel < 12*grant.MiB
	})
}
