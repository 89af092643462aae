//go:build linux

// Package kubelet is what an agent knows of the kubelet on its machine: the pods, which are the services to protect,
// and the thresholds at which the kubelet would evict them.
//
// Cgroups say which pods exist, so a pod is protected whether or not the API server is up. The API server says only
// what each has requested, and the kubelet's own files say the thresholds. Both are kept on disk.
package kubelet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
)

// watchPatience is the longest pause before a watch is tried again. A whole fleet does that after an outage.
const watchPatience = 15 * time.Second

const nodeField = "spec.nodeName"

// keepEvery paces the writes of File. Find makes none, since a start may be waiting for it.
const keepEvery = time.Second

const nriFix = "run `systemctl enable --now sublet-nri`, with containerd 2.0 or later (or 1.7.26 or later with NRI turned on)"

// Config sets up a Source.
type Config struct {
	Parent   cgroup.Group // The node's.
	Machine  cgroup.Group // The root, if the node is the whole machine, and otherwise Parent.
	Batch    string       // Batch's group in Parent.
	Capacity grant.Resources

	StateDir    string      // Where batch writes, and where the Source keeps what it has learned.
	RunDir      string      // Where sublet-nri says that it is connected.
	ImageDir    string      // Where batch's images are. Empty if it has none.
	RuntimeDir  string      // containerd's root on the machine. Empty unless the node takes lent pods.
	DiskReserve grant.Bytes // To keep free there, above the thresholds.
	ReadOnly    bool        // Keep nothing.

	API           *kubeapi.Client // Optional. Without it, every pod is unknown.
	Node          string          // This machine's name in Kubernetes.
	KubeletConfig string          // Optional. A file to take the thresholds from, in place of the running kubelet's.
	Log           *slog.Logger

	proc string // For tests.
}

// Source is a [linux.Source]. On a machine with no Kubernetes, it finds nothing.
type Source struct {
	cfg             Config
	pods, elsewhere tree
	nextLook        time.Time // For the kubelet.
	lookErr         error
	catchUpOnDNS    sync.Once
	warn            rate.Sometimes

	mu    sync.Mutex
	known memory
	dirty bool
	// placed has the pods that are bound here and not on their way out: true until this Source has seen their cgroup.
	placed   map[string]bool
	once     map[string]error // By UID: see RunsOnce.
	words    map[string]lentWord
	stopped  map[string]*stoppedPod
	reviewed map[string]reviewedPod
	changed  func()
	groups   []podGroup // As of the last Find.
}

// New returns a Source that starts from what an earlier one has kept.
func New(cfg Config) *Source {
	cfg.proc = cmp.Or(cfg.proc, "/proc")
	s := &Source{
		cfg: cfg, warn: rate.Sometimes{Interval: 10 * time.Minute},
		placed: map[string]bool{}, once: map[string]error{}, stopped: map[string]*stoppedPod{}, reviewed: map[string]reviewedPod{}, changed: func() {},
		words: map[string]lentWord{}, pods: tree{top: cfg.Parent, skip: cfg.Batch}, elsewhere: tree{top: cfg.Machine, skip: cfg.Batch},
	}
	var err error
	if s.known, err = recall(cfg.StateDir); err != nil {
		cfg.Log.Warn("what was kept about Kubernetes is unreadable, and will be learned again", "cause", err)
	}
	for uid, p := range s.known.Pods { // The API server may be down, and a boot takes every cgroup.
		if !p.Left && !p.Lent && cfg.API != nil { // With none, nothing would say that they have left.
			s.placed[uid] = true
		}
	}
	if cfg.API != nil || cfg.KubeletConfig != "" {
		s.pods.depth = deepestRoot
	}
	return s
}

// Run follows the node's pods, and keeps what it learns, until ctx ends.
func (s *Source) Run(ctx context.Context) {
	var following sync.WaitGroup
	defer following.Wait()
	if s.cfg.API != nil {
		here := kubeapi.Selector{Fields: nodeField + "=" + s.cfg.Node}
		following.Go(func() { s.cfg.API.FollowPods(ctx, here, kubeapi.Cached, watchPatience, s) })
		following.Go(func() { tick.Every(ctx, time.Second, func() { s.finishStopped(ctx, time.Now()) }) })
		following.Go(func() { s.followSilence(ctx) })
	}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-tick.Next(keepEvery):
		}
		s.keep()
	}
}

// Notify implements [linux.Notifier].
func (s *Source) Notify(changed func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.changed = changed
}

// ListOnce reads the node's pods, or says why it can't.
func (s *Source) ListOnce(ctx context.Context) error {
	if s.cfg.API == nil {
		return errors.New("with no API server, a new pod counts at its limits, or at the whole machine")
	}
	ctx, cancel := context.WithTimeout(ctx, kubeapi.CallTimeout)
	defer cancel()
	list, err := s.cfg.API.Pods("").List(ctx, metav1.ListOptions{
		FieldSelector: fields.OneTermEqualSelector(nodeField, s.cfg.Node).String(), ResourceVersion: "0",
	})
	if err != nil {
		return err
	}
	for i := range list.Items {
		s.Changed(&list.Items[i])
	}
	if len(list.Items) == 0 {
		return fmt.Errorf("the API server has no pod on a Node named %q", s.cfg.Node)
	}
	return nil
}

// Find implements [linux.Source]. It fails if there are pods' cgroups, and the kubelet's thresholds were never learned.
func (s *Source) Find() (found linux.Findings, err error) {
	present := s.pods.locate() || s.cfg.Machine.String() != s.cfg.Parent.String() && s.elsewhere.locate()
	if !present && s.cfg.KubeletConfig == "" {
		found.Services = s.services(nil)
		if last := s.lastKubelet(); last != (kubelet{}) { // After a boot. It evicts as soon as it is back.
			found.Floor, err = s.floor(last.Thresholds)
		}
		return found, err
	}
	limits, err := s.thresholds()
	if err != nil {
		return found, err
	}
	if found.Floor, err = s.floor(limits); err != nil {
		return found, err
	}
	groups, watch := s.pods.list()
	found.Services, found.Watch, found.Closed = s.services(groups), watch, s.otherDiskFull(limits)
	if linux.NRIConnected(s.cfg.RunDir) {
		found.Hooked = s.cfg.Capacity.Memory
	} else {
		found.Unhooked = []linux.Unhooked{{Name: "a pod", Request: s.cfg.Capacity, Fix: nriFix}}
	}
	return found, nil
}

// thresholds reads each kubelet's files once, when it is first seen: a later edit is not in force until a restart.
// While there is no kubelet, those of the last one stand.
func (s *Source) thresholds() (thresholds, error) {
	const lookEvery = 2 * time.Second
	k := s.lastKubelet()
	if time.Now().After(s.nextLook) && (s.cfg.KubeletConfig != "" || !k.runs(s.cfg.proc)) {
		s.nextLook = time.Now().Add(lookEvery)
		var next kubelet
		if next, s.lookErr = s.look(); s.lookErr == nil && next != k {
			k = next
			s.cfg.Log.Info("keeping clear of the kubelet's eviction thresholds", "thresholds", k.Thresholds.String())
			s.change(func(m *memory) { m.Kubelet = k })
		}
	}
	if !k.DNSRead && k != (kubelet{}) {
		s.catchUpOnDNS.Do(s.readDNS)
	}
	if errors.Is(s.lookErr, errNoKubelet) && k != (kubelet{}) {
		return k.Thresholds, nil
	}
	return k.Thresholds, s.lookErr
}

func (s *Source) lastKubelet() kubelet {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.known.Kubelet
}

func (s *Source) look() (kubelet, error) {
	if s.cfg.KubeletConfig == "" {
		return findKubelet(s.cfg.proc)
	}
	k, err := readKubelet("", "", []string{"--config", s.cfg.KubeletConfig})
	k.PID = -1
	return k, err
}

func (s *Source) floor(t thresholds) (linux.Floor, error) {
	pids, err := linux.PIDLimit()
	disk, diskErr := statDisk(s.cfg.StateDir)
	bytes, files := t.onDisk(disk)
	return linux.Floor{
		Memory: grant.Bytes(t.Memory.of(int64(s.cfg.Capacity.Memory))), CountsActiveCache: true,
		Disk: bytes, Files: files, PIDs: t.PIDs.of(int64(pids)),
	}, cmp.Or(err, diskErr)
}

// onDisk takes the highest threshold of any of the kubelet's file systems, as a disk may be any of them.
func (t thresholds) onDisk(disk *unix.Statfs_t) (grant.Bytes, int64) {
	return grant.Bytes(t.Disk.of(int64(disk.Blocks * uint64(disk.Bsize)))), t.Inodes.of(int64(disk.Files))
}

func statDisk(dir string) (*unix.Statfs_t, error) {
	disk := new(unix.Statfs_t)
	if err := unix.Statfs(linux.Nearest(dir), disk); err != nil {
		return disk, fmt.Errorf("statfs %s: %w", dir, err)
	}
	return disk, nil
}

// leastRequest is what an unknown pod of the best-effort class counts as. By definition it has asked for nothing.
var leastRequest = grant.Resources{CPU: 10, Memory: 16 * grant.MiB}

// services names the pods that have cgroups or are about to, and forgets those that have left both the API server and the machine.
func (s *Source) services(groups []podGroup) []linux.Found {
	s.mu.Lock()
	defer s.mu.Unlock()
	for uid, p := range s.known.Pods {
		if p.Left && !slices.ContainsFunc(groups, func(g podGroup) bool { return g.uid == uid }) {
			delete(s.known.Pods, uid)
			s.dirty = true
		}
	}
	s.groups = groups
	var found []linux.Found
	for _, g := range groups {
		s.learnIfLentLocked(g.uid)
		p, ok := s.known.Pods[g.uid]
		if p.Lent {
			continue
		} else if !ok {
			p = s.unknown(g)
		}
		found = append(found, p.found(g.path))
		if s.placed[g.uid] {
			s.placed[g.uid] = false
		}
	}
	for _, uid := range slices.Sorted(maps.Keys(s.placed)) {
		if p := s.known.Pods[uid]; s.placed[uid] {
			found = append(found, p.found(""))
		}
	}
	return found
}

// unknown assumes the most that a pod can have requested: its limits, or else all of the node.
func (s *Source) unknown(g podGroup) pod {
	s.warn.Do(func() {
		s.cfg.Log.Warn("a pod's requests are unknown, so it counts at its limits or at the whole node; if this lasts, "+
			"check --kubeconfig and --kube-node", "uid", g.uid, "node", s.cfg.Node)
	})
	p := pod{Name: "pod " + g.uid, Workload: "pod " + g.uid, Request: leastRequest}
	if !g.bestEffort {
		p.Request = linux.MostRequested(s.cfg.Parent.Child(g.path), s.cfg.Capacity)
	}
	return p
}
