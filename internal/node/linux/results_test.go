//go:build linux

package linux_test

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestATaskThatLosesAProcessToTheKernelNeitherSucceedsNorHangs(t *testing.T) {
	r := open(t, newNode(t, 2))
	hog := strings.Join(linuxtest.Load("hold=200Mi"), " ")
	r.start("pipeline", shell(hog+" | cat; echo finished"))
	r.start("pool", shell(hog+" & sleep 1000"))
	r.expectEnd("pipeline", container.OverMemory, 137)
	r.expectEnd("pool", container.OverMemory, 137)
}

func TestFilesWithNoNameCountAsScratch(t *testing.T) {
	n := newNode(t, 2)
	n.Containers.Scratch = 16 * grant.MiB
	r := open(t, n)
	fill := func(path string, mib int) *container.Spec {
		return spec(128*grant.MiB, "sh", "-c", fmt.Sprintf(
			"exec 3>%s; rm %[1]s; dd if=/dev/zero bs=1M count=%d >&3; sleep 1000 & sleep 1000 & echo ready; wait", path, mib))
	}
	for id, s := range map[container.ID]*container.Spec{"modest": fill("/tmp/f", 10), "in-memory": fill("/dev/shm/f", 40), "shared": fill(n.File("f"), 40)} {
		r.start(id, s)
		r.hear(id, "ready")
	}
	r.start("hog", fill("/tmp/f", 40))
	r.expectEnd("hog", container.OverDisk, 137)
	for _, c := range r.containers() {
		if c.ID != "hog" && c.Phase != host.Live {
			t.Errorf("%s ended as %+v", c.ID, c.End)
		}
	}
}

func TestJavaSizesItsHeapToTheRequest(t *testing.T) {
	if _, err := os.Stat("/usr/bin/java"); err != nil {
		t.Skip("this test needs Java")
	}
	r := open(t, newNode(t, 2))
	got := r.run("java", spec(256*grant.MiB, "sh", "-c", "/usr/bin/java -XX:+PrintFlagsFinal -version 2>&1 | grep ' MaxHeapSize' | tr -dc 0-9"))
	if heap, err := grant.ParseBytes(got); err != nil || heap > 128*grant.MiB {
		t.Errorf("with a request of 256Mi, its heap is %q", got)
	}
}

func TestAContainerCanOpenATerminal(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.run("pty", shell("exec 3<>/dev/ptmx && test -O /dev/pts/0"))
}

func TestAContainerDoesNotInheritTheAgentsCPUs(t *testing.T) {
	n := linuxtest.NewNode(t, 2) // Not in parallel, as it pins the whole process.
	cpus, _ := cgroup.ParseCPUs(n.Scope.CPUs)
	if len(cpus) < 2 {
		t.Skip("this test needs two CPUs")
	}
	var before, pinned unix.CPUSet
	pinned.Set(cpus[0])
	pinAll := func(to *unix.CPUSet) {
		for range 2 { // A thread may start meanwhile.
			threads, _ := filepath.Glob("/proc/self/task/*")
			for _, path := range threads {
				var id int
				_, _ = fmt.Sscan(filepath.Base(path), &id)
				_ = unix.SchedSetaffinity(id, to)
			}
			runtime.Gosched()
		}
	}
	if err := unix.SchedGetaffinity(0, &before); err != nil {
		t.Fatal(err)
	}
	r := open(t, n)
	pinAll(&pinned)
	defer pinAll(&before)
	if got := r.run("count", shell("unset OMP_NUM_THREADS; nproc")); got != "2\n" {
		t.Errorf("it may use %q of the node's 2 CPUs", got)
	}
}

func TestANodeThatCanStartNothingSaysWhyUntilItIsMended(t *testing.T) {
	scratch := func(n *linuxtest.Node) string { return filepath.Join(n.StateDir, "scratch") }
	for name, c := range map[string]struct {
		spoil, mend func(*linuxtest.Node) error
		want        string
	}{
		"no PIDs": {
			func(n *linuxtest.Node) error { return n.Scope.Parent.SetPIDs(1) },
			func(n *linuxtest.Node) error { return n.Scope.Parent.SetPIDs(1000) }, "no container can start",
		},
		"too few PIDs for the launcher": {
			func(n *linuxtest.Node) error { return n.Batch().SetPIDs(2) },
			func(n *linuxtest.Node) error { return n.Batch().SetPIDs(1000) }, "no PIDs",
		},
		"no scratch folder": {
			func(n *linuxtest.Node) error {
				return cmp.Or(os.Remove(scratch(n)), os.WriteFile(scratch(n), nil, 0o600))
			},
			func(n *linuxtest.Node) error { return os.Remove(scratch(n)) }, "scratch",
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, 1)
			r := open(t, n)
			if err := c.spoil(n); err != nil {
				t.Fatal(err)
			}
			r.start("first", shell("true"))
			if end := r.end("first"); end.Reason != container.NodeFault {
				t.Errorf("got %+v", end)
			}
			const pastAProbe = 120 // Steps.
			var since int
			r.read()
			r.with(func() { since = r.steps })
			r.until("a probe has failed", func() bool { return r.steps > since+pastAProbe || r.sample.CantStart == "" })
			if why := r.read().CantStart; !strings.Contains(why, c.want) {
				t.Fatalf("the node says %q", why)
			}
			if err := c.mend(n); err != nil {
				t.Fatal(err)
			}
			r.until("the node is back", func() bool { return r.sample.CantStart == "" })
			r.run("second", shell("true"))
		})
	}
}

func TestAnAgentStartsWhicheverOfItsFilesIsTorn(t *testing.T) {
	for _, keep := range []int64{0, 9} {
		for _, name := range []string{"record", "end", "warned", "*"} {
			t.Run(fmt.Sprint(name, " cut to ", keep), func(t *testing.T) {
				n := newNode(t, 1)
				r := open(t, n)
				r.load("warned", 64*grant.MiB, "polite")
				r.with(func() { r.h.Warn("warned", container.End{Reason: container.Drained}); r.h.Save([]byte(`{"Format":1}`)) })
				r.end("warned")
				r.stop()
				for _, dir := range []string{n.RunDir, n.StateDir} {
					_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, _ error) error {
						switch {
						case d == nil || !d.Type().IsRegular():
						case d.Name() == name || name == "*":
							_ = os.Truncate(path, keep)
						case d.Name() == "end" && name == "warned": // As if the agent had died before it had seen the end.
							_ = os.Remove(path)
						}
						return nil
					})
				}
				draft := filepath.Join(n.StateDir, "ends", ".half-written.0")
				if err := cmp.Or(n.Scope.Prepare(), os.WriteFile(draft, nil, 0o600)); err != nil {
					t.Fatal(err)
				}
				r = open(t, n)
				if _, err := os.Stat(draft); err == nil {
					t.Error("a dead agent's draft is left")
				}
				for _, c := range r.containers() { // One that is not listed is reported lost.
					if end := r.end(c.ID); !end.Reason.Disrupted() {
						t.Errorf("a container that was drained ended as %+v", end)
					}
				}
				r.run("next", shell("true"))
			})
		}
	}
}
