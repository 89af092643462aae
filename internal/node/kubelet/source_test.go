//go:build linux

package kubelet

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
)

const (
	webUID    = "0f3e2d1c-aaaa-4bbb-8ccc-0123456789ab"
	otherUID  = "11111111-2222-4333-8444-555555555555"
	staticUID = "0123456789abcdef0123456789abcdef"
	header    = "kind: KubeletConfiguration\n"
)

var capacity = grant.Resources{CPU: 16 * grant.Core, Memory: 64 * grant.GiB}

// machine is folders that stand for the cgroup tree, /proc and the agent's state.
type machine struct {
	t   *testing.T
	dir string
	cfg Config
}

func newMachine(t *testing.T, cgroups ...string) *machine {
	m := &machine{t: t, dir: t.TempDir()}
	tree := filepath.Join(m.dir, "cgroup")
	top := cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.CPU: tree, cgroup.Memory: tree}}
	m.cfg = Config{
		Parent: top, Machine: top, Batch: "sublet", Capacity: capacity, StateDir: t.TempDir(), RunDir: t.TempDir(),
		Log: slog.New(slog.DiscardHandler), proc: filepath.Join(m.dir, "proc"),
	}
	m.write("proc/sys/kernel/random/boot_id", "one")
	for _, path := range cgroups {
		m.write("cgroup/"+path+"/cgroup.procs", "")
	}
	return m
}

func (m *machine) must(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m *machine) write(path, text string) {
	m.t.Helper()
	m.must(os.MkdirAll(filepath.Dir(filepath.Join(m.dir, path)), 0o755))
	m.must(os.WriteFile(filepath.Join(m.dir, path), []byte(text), 0o644))
}

func (m *machine) remove(path string) { m.must(os.RemoveAll(filepath.Join(m.dir, path))) }

// process adds one named kubelet. pids is its PID in each namespace, the machine's first.
func (m *machine) process(pids string, uid int, config string) {
	pid := strings.Fields(pids)[0]
	for name, text := range map[string]string{
		"comm": "kubelet\n", "cmdline": "kubelet\x00--config\x00/config\x00", "root/config": header + config,
		"stat":   pid + " (kubelet) S" + strings.Repeat(" 1", 49) + "\n",
		"status": fmt.Sprintf("Uid:\t%d\t%[1]d\t%[1]d\t%[1]d\nNSpid:\t%s\n", uid, strings.ReplaceAll(pids, " ", "\t")),
	} {
		m.write("proc/"+pid+"/"+name, text)
	}
}

func (m *machine) find(s *Source) linux.Findings {
	m.t.Helper()
	s.nextLook = time.Time{}
	found, err := s.Find()
	m.must(err)
	s.keep()
	return found
}

func parsePod(t *testing.T, text string) *corev1.Pod {
	t.Helper()
	pod := new(corev1.Pod)
	if err := yaml.UnmarshalStrict([]byte(text), pod); err != nil {
		t.Fatal(err)
	}
	return pod
}

func webPod(t *testing.T) *corev1.Pod {
	return parsePod(t, `{metadata: {name: web-7d9f8b6c5d-x7k2p, namespace: shop, uid: `+webUID+`, labels: {pod-template-hash: 7d9f8b6c5d},
		ownerReferences: [{kind: ReplicaSet, name: web-7d9f8b6c5d, controller: true}]},
		spec: {containers: [{name: web, resources: {requests: {cpu: 2, memory: 4Gi}}}]}}`)
}

func web(path string) linux.Found {
	return linux.Found{Cgroup: path, Name: "shop/web-7d9f8b6c5d-x7k2p", Workload: "shop/Deployment/web", Request: grant.Resources{CPU: 2 * grant.Core, Memory: 4 * grant.GiB}}
}

func TestPodsAreFoundUnderEitherDriver(t *testing.T) {
	escaped := strings.ReplaceAll(webUID, "-", "_")
	for _, path := range []string{
		"kubepods/pod" + webUID, "kubepods/burstable/pod" + webUID, "custom/kubepods/besteffort/pod" + webUID,
		"kubepods.slice/kubepods-pod" + escaped + ".slice",
		"kubepods.slice/kubepods-burstable.slice/kubepods-burstable-pod" + escaped + ".slice",
		"kubelet.slice/kubelet-kubepods.slice/kubelet-kubepods-burstable.slice/kubelet-kubepods-burstable-pod" + escaped + ".slice",
	} {
		m := newMachine(t, path+"/container", "kubepods/burstable", "system.slice/sshd.service", "sublet/kubepods/pod"+otherUID)
		m.process("50", 0, "")
		s := New(m.cfg)
		s.Changed(webPod(t))
		if got := m.find(s).Services; !reflect.DeepEqual(got, []linux.Found{web(path)}) {
			t.Errorf("%s: found %+v", path, got)
		}
	}
}

func TestAPodCountsFromItsBindingUntilItsCgroupGoes(t *testing.T) {
	path := "kubepods/burstable/pod" + webUID
	m := newMachine(t, "kubepods/burstable")
	m.process("50", 0, "")
	s, told := New(m.cfg), false
	s.Notify(func() { told = true })
	expect := func(when string, want ...linux.Found) {
		t.Helper()
		if got := m.find(s); !reflect.DeepEqual(got.Services, want) || !slices.Equal(got.Watch, []string{"kubepods", "kubepods/burstable"}) {
			t.Errorf("%s: found %+v", when, got)
		}
	}
	pod := webPod(t)
	pod.Status.Phase = corev1.PodPending
	if s.Changed(pod); !told {
		t.Error("the binding did not wake the agent")
	}
	expect("once bound", web(""))
	m.write("cgroup/"+path+"/cgroup.procs", "")
	expect("with a cgroup", web(path))
	m.remove("cgroup/" + path)
	s.Listed([]*corev1.Pod{pod})
	expect("it has run, and the API server is behind")

	pod.UID = otherUID
	s.Changed(pod)
	expect("its successor is bound", web(""))
	s.Listed(nil)
	expect("that was deleted during a gap in the watch")
}

func TestAnyPodMayStartUnheldUnlessThePluginIsConnected(t *testing.T) {
	m := newMachine(t, "kubepods")
	m.process("50", 0, "")
	s := New(m.cfg)
	for _, connected := range []bool{false, true, false} {
		m.must(linux.SayNRIConnected(m.cfg.RunDir, connected))
		if got := m.find(s).Unhooked; connected != (len(got) == 0) || !connected && got[0].Request != capacity {
			t.Errorf("connected is %v, and unhooked are %+v", connected, got)
		}
		if got := m.find(s).Hooked; connected != (got == capacity.Memory) {
			t.Errorf("connected is %v, and %v could start behind the plugin", connected, got)
		}
	}
}

func TestAMachineWithoutKubernetesIsLeftAsItIs(t *testing.T) {
	m := newMachine(t, "system.slice/sshd.service")
	found := m.find(New(m.cfg))
	if files, _ := os.ReadDir(m.cfg.StateDir); !reflect.DeepEqual(found, linux.Findings{}) || len(files) > 0 {
		t.Errorf("found %+v, and wrote %v", found, files)
	}
}

func TestAnUnknownPodIsNeverZero(t *testing.T) {
	m := newMachine(t, "kubepods/besteffort/pod"+webUID, "kubepods/burstable/pod"+otherUID)
	m.write("cgroup/kubepods/pod"+staticUID+"/cpu.max", "50000 100000\n")
	m.write("cgroup/kubepods/pod"+staticUID+"/cpu.weight", "20\n")
	m.write("cgroup/kubepods/pod"+staticUID+"/memory.max", "1073741824\n")
	m.process("50", 0, "")
	var got []grant.Resources
	for _, f := range m.find(New(m.cfg)).Services {
		got = append(got, f.Request)
	}
	if want := []grant.Resources{{CPU: 500, Memory: grant.GiB}, leastRequest, capacity}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestWhatWasLearnedOutlivesTheAPIServerTheKubeletAndTheAgent(t *testing.T) {
	path := "kubepods/burstable/pod" + webUID
	m := newMachine(t, path)
	m.process("50", 0, "evictionHard: {memory.available: 2Gi}")
	s := New(m.cfg)
	s.Listed([]*corev1.Pod{webPod(t)})
	before := m.find(s)
	expect := func(what string, memory grant.Bytes) {
		t.Helper()
		s = New(m.cfg)
		if got := m.find(s); !reflect.DeepEqual(got.Services, []linux.Found{web(path)}) || got.Floor.Memory != memory || !got.Floor.CountsActiveCache {
			t.Errorf("%s: found %+v, and at first %+v", what, got, before)
		}
	}
	m.write("proc/50/root/config", header+"evictionHard: {memory.available: 1Gi}")
	expect("the file was edited, and the kubelet has not read it", 2*grant.GiB)
	m.remove("proc/50")
	expect("the kubelet is down", 2*grant.GiB)
	m.process("60", 0, "evictionHard: {memory.available: 1Gi}")
	expect("the kubelet is back", grant.GiB)

	s.Listed(nil)
	m.find(s)
	expect("the pod was deleted by force, and still runs", grant.GiB)
	m.remove("cgroup/" + path)
	if m.find(s); len(New(m.cfg).known.Pods) > 0 {
		t.Error("a pod that has left is remembered")
	}
}

func TestTheLastKubeletsThresholdsStandBeforeItHasMadeItsCgroups(t *testing.T) {
	m := newMachine(t, "kubepods/pod"+webUID)
	m.process("50", 0, "evictionHard: {memory.available: 2Gi, nodefs.available: 1Gi}")
	before := m.find(New(m.cfg)).Floor
	m.remove("proc/50")
	m.remove("cgroup/kubepods")
	m.write("proc/sys/kernel/random/boot_id", "two")
	if after := m.find(New(m.cfg)).Floor; after != before || after.Memory != 2*grant.GiB {
		t.Errorf("the floor was %+v, and after a boot is %+v", before, after)
	}
}

func TestNothingIsLentBesidePodsWhoseThresholdsAreUnknown(t *testing.T) {
	m := newMachine(t, "kubepods/pod"+webUID)
	m.process("10", 1000, "evictionHard: {}")
	m.process("20 1", 0, "evictionHard: {}")
	if _, err := New(m.cfg).Find(); !errors.Is(err, errNoKubelet) {
		t.Errorf("with only a user's process and a pod's named kubelet: %v", err)
	}
	m.process("30", 0, "evictionHard: {memory.available: plenty}")
	if _, err := New(m.cfg).Find(); err == nil || !strings.Contains(err.Error(), "memory.available") {
		t.Errorf("with a threshold that can't be read: %v", err)
	}
	m.write("own", header+"evictionHard: {memory.available: 10%, pid.available: 500, nodefs.available: 1Gi, imagefs.inodesFree: 77}")
	m.cfg.KubeletConfig = filepath.Join(m.dir, "own")
	want := linux.Floor{Memory: capacity.Memory/10 + 1, CountsActiveCache: true, Disk: grant.GiB, Files: 77, PIDs: 500}
	if got := m.find(New(m.cfg)); got.Floor != want || got.Closed != "" {
		t.Errorf("with a file of the operator's: %+v", got)
	}
	m.cfg.ImageDir, m.cfg.DiskReserve = "/proc", grant.MiB // It has no free block.
	if got := m.find(New(m.cfg)); got.Closed == "" {
		t.Error("the images' disk is too full, and the node is open")
	}
}

func TestThresholdsAreTheHighestThatTheKubeletMayHave(t *testing.T) {
	const stock = "memory 100Mi, disk 15%, inodes 5%, PIDs 0"
	for _, c := range []struct{ args, file, dropIn, want string }{
		{"", "", "", stock},
		{"--config=config", "", "", stock},
		{"--config /config", "evictionHard: {memory.available: 1Gi}", "", "memory 1Gi, disk 0, inodes 0, PIDs 0"},
		{"--config /config", "evictionHard: {nodefs.available: 100%}", "", "memory 0, disk 0, inodes 0, PIDs 0"},
		{"--config /config", "evictionHard: {pid.available: 10%}\nmergeDefaultEvictionSettings: true", "", "memory 100Mi, disk 15%, inodes 5%, PIDs 10%"},
		{"--config /config", "evictionSoft: {memory.available: 7.5%}", "", "memory 100Mi or 7.5%, disk 15%, inodes 5%, PIDs 0"},
		{"--config /config --config-dir /more", "", "evictionHard: {memory.available: 3Gi}", "memory 3Gi, disk 15%, inodes 5%, PIDs 0"},
		{"--eviction_hard=memory.available<750Mi,containerfs.available<5% --eviction-soft memory.available<1Gi", "", "", "memory 1Gi, disk 5%, inodes 0, PIDs 0"},
	} {
		m := newMachine(t)
		m.write("config", header+c.file)
		m.write("more/10/a.conf", header+c.dropIn)
		m.write("more/README", "not a drop-in")
		if got, err := readKubelet(m.dir, m.dir, strings.Fields(c.args)); err != nil || got.Thresholds.String() != c.want {
			t.Errorf("%+v: got %v and %v", c, got, err)
		}
	}
}

func FuzzAThresholdIsNeverNegative(f *testing.F) {
	for _, text := range []string{"1Gi", "7.5%", "NaN%", "-1", "1e30"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var limit threshold
		if len(text) < 8 && limit.raise(text) == nil && limit.of(1<<40) < 0 {
			t.Errorf("%q gave %v", text, limit)
		}
	})
}

func TestASuccessorHasItsPredecessorsWorkload(t *testing.T) {
	for metadata, want := range map[string]string{
		"name: web-abc-1, labels: {pod-template-hash: abc}, ownerReferences: [{kind: ReplicaSet, name: web-abc, controller: true}]": "Deployment/web",
		"name: db-0, ownerReferences: [{kind: StatefulSet, name: db, controller: true}]":                                            "StatefulSet/db",
		"name: x, ownerReferences: [{kind: Job, name: report-29985840, controller: true}]":                                          "CronJob/report",
		"name: etcd-a, ownerReferences: [{kind: Node, name: a, controller: true}]":                                                  "Pod/etcd-a",
		"name: bare": "Pod/bare",
	} {
		if got := workloadOf(parsePod(t, "{metadata: {"+metadata+"}}")); got != want {
			t.Errorf("%s: got %s", metadata, got)
		}
	}
}

func TestAStaticPodCountsWithItsSidecarAndItsSizeBeforeAResize(t *testing.T) {
	m := newMachine(t, "kubepods/burstable/pod"+staticUID)
	m.process("50", 0, "")
	s := New(m.cfg)
	s.Changed(parsePod(t, `{metadata: {uid: `+otherUID+`, annotations: {kubernetes.io/config.mirror: `+staticUID+`}},
		spec: {initContainers: [{name: side, restartPolicy: Always, resources: {requests: {cpu: 100m}}}],
		containers: [{name: main, resources: {requests: {cpu: 1, memory: 1Gi}}}]},
		status: {containerStatuses: [{name: main, resources: {requests: {cpu: 1, memory: 2Gi}}}]}}`))
	if got := m.find(s).Services[0].Request; got != (grant.Resources{CPU: 1100, Memory: 2 * grant.GiB}) {
		t.Errorf("got %v", got)
	}
}

func TestTheSavedSampleOpensAndADamagedFileIsRelearned(t *testing.T) {
	path := "kubepods/pod" + webUID
	m := newMachine(t, path)
	sample, err := os.ReadFile("testdata/kubernetes-v1.json")
	m.must(errors.Join(err, os.WriteFile(filepath.Join(m.cfg.StateDir, File), sample, 0o600)))
	if got := m.find(New(m.cfg)); !reflect.DeepEqual(got.Services, []linux.Found{web(path)}) || got.Floor.Memory != 500*grant.MiB {
		t.Errorf("found %+v", got)
	}
	m.must(os.WriteFile(filepath.Join(m.cfg.StateDir, File), sample[:len(sample)/2], 0o600))
	m.process("50", 0, "")
	if got := m.find(New(m.cfg)); got.Services[0].Request != capacity || got.Floor.Memory != 100*grant.MiB {
		t.Errorf("found %+v", got)
	}
}
