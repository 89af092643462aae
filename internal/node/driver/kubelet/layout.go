//go:build linux

// Package kubelet is the driver of lent pods: those that the node's own kubelet runs on lent capacity.
//
// It starts no process. The agent's [Driver] admits a pod by making it a cgroup in batch and a folder in the run folder. The NRI
// plugin's [Gate] reads that folder, and sends the pod's containers to that cgroup. From then on package control measures, pauses and
// kills the pod as it does any container, for the agent or, through a [Finder], for the keeper. The three never talk, and a boot
// takes every admission with the run folder.
//
// It needs cgroup v2. The keeper links this package, so it imports no network code.
package kubelet

import (
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

// Layout says where a node's lent pods are.
type Layout struct {
	RunDir string
	Batch  cgroup.Group // If its name ends in [SliceSuffix], it and the pods' cgroups are systemd's slices.
	Dying  cgroup.Group
}

// The names in the run folder.
const (
	podsDir    = "pods"       // A folder for each admission, named for its id.
	byUIDDir   = "pod-uids"   // A link for each pod's UID, to the folder of its newest admission.
	startsFile = "pod-starts" // Until when containers may be created.
)

// The files in an admission's folder, besides the marks of package rundir.
const (
	recordFile = "record"
	madeFile   = "made" // Empty, and there once the pod has its cgroup.
	// ticketFile is there while the pod's containers may start. The gate has the runtime mount it in each, which the runtime does only
	// after the container has joined its cgroup. So a kill that removes it first misses no container, even if the plugin has just died.
	// The runtime's error then has this name in it, and reads as that of the latch.
	ticketFile = lentpod.LatchPath
	// finishedFile is what the ticket becomes if the kill finds the pod finished. Only the first to take the ticket has looked at
	// processes that nobody had signalled.
	finishedFile  = "finished"
	noticedFile   = "noticed"    // Empty, and there once the pod has been deleted to give it notice.
	kubeletFile   = "kubelet"    // A link to the kubelet's own cgroup for the pod, once that has been seen.
	sandboxFile   = "sandbox"    // The newest Sandbox.
	containersDir = "containers" // A runtimeContainer for each that the gate has let through, named for the runtime's id.
)

// record is an admission. It is all that any agent needs to see the pod through.
type record struct {
	Version  int
	ID       container.ID
	UID      string
	Pool     string
	Request  grant.Resources
	Priority int32
	Notice   time.Duration
	Deadline time.Duration
	Started  mono.Time
}

func (l Layout) pods() string { return filepath.Join(l.RunDir, podsDir) }

func (l Layout) folder(id container.ID) rundir.Folder {
	return rundir.Folder(filepath.Join(l.pods(), string(id)))
}

func (l Layout) uidLink(uid string) string { return filepath.Join(l.RunDir, byUIDDir, uid) }

// newest returns the id of a pod's newest admission, or nothing.
func (l Layout) newest(uid string) container.ID {
	if !container.IsPodUID(uid) {
		return ""
	}
	folder, err := os.Readlink(l.uidLink(uid))
	if err != nil {
		return ""
	}
	return container.ID(filepath.Base(folder))
}

// Admitted reports whether the node has admitted a pod, and not yet forgotten its end.
func (l Layout) Admitted(uid string) bool { return l.newest(uid) != "" }

func (l Layout) readRecord(id container.ID) (r record, err error) {
	err = rundir.ReadJSON(l.folder(id).Path(recordFile), &r, &r.Version)
	return r, err
}

// groupPrefix begins the name of each pod's cgroup. A slice's name begins with that of its parent.
func (l Layout) groupPrefix() string {
	if parent, isSlice := strings.CutSuffix(l.batchName(), SliceSuffix); isSlice {
		return parent + "-pod"
	}
	return "pod"
}

func (l Layout) batchName() string { return filepath.Base(l.Batch.String()) }

// Owns reports whether a cgroup in batch is this driver's.
func (l Layout) Owns(name string) bool { return strings.HasPrefix(name, l.groupPrefix()) }

// groupName has the UID as the kubelet spells it, for tools that find a process's pod by its cgroup. A pod whose bind failed may
// be admitted again while its first cgroup is still being removed, so the name has a hash of the id too.
func (l Layout) groupName(r *record) string {
	name := fmt.Sprintf("%s_%08x", r.UID, crc32.ChecksumIEEE([]byte(r.ID)))
	if l.sliced() {
		name = strings.ReplaceAll(name, "-", "_") + SliceSuffix
	}
	return l.groupPrefix() + name
}

func (l Layout) handle(r *record) control.Handle {
	group, dying := l.Batch.Child(l.groupName(r)), l.Dying.Child(l.groupName(r))
	group.Nested = true
	return control.Handle{
		ID: r.ID, Parent: l.Batch, Group: group, OwnDying: &dying, Folder: l.folder(r.ID),
		Request: r.Request, Priority: r.Priority, Notice: r.Notice, Started: r.Started,
	}
}
