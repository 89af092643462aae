//go:build linux

package cgroup

import (
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"

	"sublet.example/sublet/grant"
)

// tree makes a stand-in for one v2 group.
func tree(t *testing.T, files map[string]string) Group {
	dir := t.TempDir()
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Group{V2: true, Dirs: map[Controller]string{CPU: dir, CPUAcct: dir, Memory: dir, PIDs: dir, Unified: dir}}
}

func v1Mounts(controllers ...string) (mounts []*mountinfo.Info) {
	for _, c := range controllers {
		mounts = append(mounts, &mountinfo.Info{FSType: "cgroup", VFSOptions: "rw," + c, Root: "/", Mountpoint: "/cg/" + c})
	}
	return mounts
}

func v2Mount(t *testing.T, controllers string) []*mountinfo.Info {
	return []*mountinfo.Info{{FSType: "cgroup2", Root: "/", Mountpoint: tree(t, map[string]string{"cgroup.controllers": controllers}).String()}}
}

func TestPathsStartAtTheRootOrAtTheCaller(t *testing.T) {
	const own = "4:memory:/box/one\n3:cpu,cpuacct:/\n2:pids:/user.slice\n0::/user.slice/session.scope\n"
	v1, v2 := v1Mounts("cpu,cpuacct", "memory", "pids"), v2Mount(t, "cpu io memory pids")
	boxed := v1Mounts("cpu,cpuacct", "memory", "pids")
	boxed[1].Root = "/box" // As in a container that sees only its own part.
	for _, c := range []struct {
		mounts           []*mountinfo.Info
		where, cpu, want string
	}{
		{v1, "/x", "/cg/cpu,cpuacct/x", "/cg/memory/x"},
		{v1, "x", "/cg/cpu,cpuacct/x", "/cg/memory/box/one/x"},
		{boxed, "x", "/cg/cpu,cpuacct/x", "/cg/memory/one/x"},
		{v2, "x", v2[0].Mountpoint + "/user.slice/x", v2[0].Mountpoint + "/user.slice/x"},
	} {
		if g, err := locate(c.mounts, own, c.where); err != nil || g.String() != c.want || g.Dirs[CPUAcct] != c.cpu {
			t.Errorf("%s: got %v, %v; want %s", c.where, g.Dirs, err, c.want)
		}
	}
	if _, err := locate(v1, own, "../x"); err == nil {
		t.Error("a path led out of the caller's group")
	}
}

func TestWhatIsMissingIsNamed(t *testing.T) {
	for want, mounts := range map[string][]*mountinfo.Info{
		"no cgroup file system":                   nil,
		"memory cgroup controller is not mounted": append(v1Mounts("cpu,cpuacct", "pids"), v2Mount(t, "memory")...),
		"cpuacct cgroup controller":               v1Mounts("cpu", "memory", "pids"),
		"memory cgroup controller is missing":     v2Mount(t, "cpu pids"),
	} {
		if _, err := locate(mounts, "", "/"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	}
}

func counters() map[string]string {
	gib := func(n int64) string { return strconv.FormatInt(n<<30, 10) }
	return map[string]string{
		"cpu.stat":       "usage_usec 2500000\nuser_usec 1\n",
		"cpu.pressure":   "some avg10=0.00 avg60=0.00 avg300=0.00 total=1500\nfull avg10=0.00 avg60=0.00 avg300=0.00 total=7\n",
		"memory.current": gib(40) + "\n",
		"memory.stat": "anon " + gib(8) + "\nfile " + gib(31) + "\nshmem " + gib(1) + "\nfile_dirty " + gib(2) + "\nfile_writeback 0\ninactive_file " +
			gib(12) + "\nactive_file " + gib(18) + "\nslab_reclaimable " + gib(1) + "\nfile_mapped " + gib(4) + "\nanon_thp " + gib(6) + "\n",
	}
}

func TestCleanCacheIsLeftOutAndDirtyCacheIsNot(t *testing.T) {
	g := tree(t, counters())
	m, err := g.Meter()
	if err != nil || m.WatchPressure(g) != nil {
		t.Fatal(err)
	}
	defer m.Close()
	usage, _ := m.Memory()
	cpu, _ := m.CPU()
	stalled, _ := m.Stalled()
	want := Usage{
		Used: 11 * grant.GiB, Anonymous: 9 * grant.GiB, ActiveCache: 18 * grant.GiB, Charged: 40 * grant.GiB,
		Huge: 6 * grant.GiB, Shared: grant.GiB, Clean: 28 * grant.GiB, Dirty: 2 * grant.GiB, Mapped: 3 * grant.GiB, AllMapped: 4 * grant.GiB,
	}
	if usage != want || cpu != 2500*time.Millisecond || stalled != 1500*time.Microsecond {
		t.Errorf("got %+v, %v, %v", usage, cpu, stalled)
	}
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return // The race detector moves buffers to the heap.
	}
	if n := testing.AllocsPerRun(10, func() { _, _ = m.Memory(); _, _ = m.CPU(); _, _ = m.Stalled() }); n > 0 {
		t.Errorf("a reading allocates %v times", n)
	}
}

func TestAMissingOrDamagedFileIsNeverZero(t *testing.T) {
	for _, name := range []string{"cpu.stat", "memory.current", "memory.stat"} {
		for _, text := range []string{"missing", "", "anon x\n", "-5\n", "99999999999999999999\n"} {
			files := counters()
			if files[name] = text; text == "missing" {
				delete(files, name)
			}
			m, err := tree(t, files).Meter()
			if err == nil {
				if _, err = m.Memory(); err == nil {
					_, err = m.CPU()
				}
				m.Close()
			}
			if err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("%s as %q: %v", name, text, err)
			}
		}
	}
}

func TestAQuotaIsNeverMaxNorUnderTheKernelsLeast(t *testing.T) {
	for cpu := grant.MilliCPU(-5); cpu < 3000; cpu++ {
		q := QuotaFor(cpu)
		if got := grant.MilliCPU(1000 * q.Time / q.Period); q.Time < 1000 || got != max(cpu, LeastCPU) {
			t.Fatalf("%v cores: %+v", cpu, q)
		}
	}
}

func TestWithoutCPUIdleBatchGetsTheLowestWeight(t *testing.T) {
	g := tree(t, map[string]string{"cpu.weight": "100\n", "cpu.max": "max 100000\n", "memory.max": "max\n", "memory.high": "max\n"})
	l, err := g.Limiter()
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	wrote, err := l.KeepPriority(Idle)
	again, _ := l.KeepPriority(Idle)
	if weight, _ := readText(g.path(CPU, "", "cpu.weight")); !strings.HasPrefix(weight, "1\n") || !wrote || again || err != nil || l.HasIdle() {
		t.Errorf("the weight is %s; wrote %v, then %v; %v", weight, wrote, again, err)
	}
}

func TestCPULists(t *testing.T) {
	if got, err := ParseCPUs("0-2,8"); err != nil || !slices.Equal(got, []int{0, 1, 2, 8}) {
		t.Errorf("got %v, %v", got, err)
	}
	for _, bad := range []string{"", "3-1", "1,1", "a", "0-999999", "-1", "1,"} {
		if _, err := ParseCPUs(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func FuzzCutNumber(f *testing.F) {
	for _, seed := range []string{"12 34\n", "max 100000", "9223372036854775807", "9223372036854775808", " 7 kB", "+1"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		word, _, _ := strings.Cut(strings.ReplaceAll(strings.TrimLeft(text, " "), "\n", " "), " ")
		want, err := strconv.ParseUint(word, 10, 63)
		if got, _, ok := cutNumber([]byte(text)); word != "max" && word != "-1" && (ok != (err == nil) || ok && uint64(got) != want) {
			t.Errorf("got %d, %v; want %d, %v", got, ok, want, err)
		}
	})
}
