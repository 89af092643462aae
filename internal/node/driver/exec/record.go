//go:build linux

// Package exec is the driver that runs bare commands and images itself, each in a [sandbox].
//
// All that is known of a container is in files in its run folder, so any later agent or keeper adopts it by reading them.
// Once its processes are gone, the driver gathers the evidence of how it ended, and decides that once: see end.go.
//
// The keeper links this package, so it imports no network code. Package image has the containerd client.
package exec

import (
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/idrange"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

// Layout says where a node's containers are.
type Layout struct {
	RunDir string       // In memory, so that no kill waits for a disk. It is empty after a boot.
	Batch  cgroup.Group // Throttled as a whole. Each container has a group in it.
	Dying  cgroup.Group // Of normal weight. Victims go here to die.
}

// Groups returns the cgroups, as package control takes them.
func (l Layout) Groups() control.Groups {
	return control.Groups{Parents: []cgroup.Group{l.Batch}, Dying: l.Dying}
}

func (l Layout) containers() string { return filepath.Join(l.RunDir, containersDir) }

const containersDir = "containers"

// groupPrefix keeps an id from colliding with one of the kernel's files.
const groupPrefix = "c-"

func (l Layout) group(id container.ID) cgroup.Group { return l.Batch.Leaf(groupPrefix + string(id)) }

func (l Layout) folder(id container.ID) rundir.Folder {
	return rundir.Folder(filepath.Join(l.containers(), string(id)))
}

// This driver's own files in a container's run folder.
const (
	recordFile    = "record"    // A record. The command never runs before it is there.
	usageFile     = "usage"     // A memoryTime.
	storedFile    = "stored"    // Empty, and there once its output is in the store.
	leftoversFile = "leftovers" // The leftovers, written before they are killed.
	idlersFile    = "idlers"    // The same, of those that an agent of 0.5.0 killed first. It is only read.
)

// record is what must outlive the agent that started a container. It holds no secret.
type record struct {
	Version     int
	ID          container.ID
	Request     grant.Resources
	Priority    int32
	Notice      time.Duration
	Deadline    time.Duration
	Patience    time.Duration `json:",omitempty"`
	Started     mono.Time
	PID         int               // The waiter's.
	Birth       string            // The waiter's start time, which tells it from a later process with its PID.
	Scratch     proc.Inode        `json:",omitzero"`
	UID         int               `json:",omitempty"`
	IDRange     idrange.Range     `json:",omitempty"`
	Began       mono.Time         `json:",omitempty"` // When the command was let go.
	CPULimit    grant.MilliCPU    `json:",omitempty"`
	Outputs     map[string]string `json:",omitempty"` // Where in its scratch space each named file is.
	PackOutputs bool              `json:",omitempty"`
	Mounts      []string          `json:",omitempty"` // Their targets.
	Bounded     bool              `json:",omitempty"` // Always set. An agent or keeper of 0.3.0 bounds no container without it.
	Joinable    bool              `json:",omitempty"` // Its launcher leaves what a further command needs.
	OwnNetwork  bool              `json:",omitempty"`

	Addresses map[string]string `json:",omitempty"` // Of its ports, by name.

	Message       bool             `json:",omitempty"` // It has a messageFile.
	StreamStdin   bool             `json:",omitempty"`
	MayOutgrow    bool             `json:",omitempty"` // See [tuning.Tuning].
	KillLeftovers bool             `json:",omitempty"`
	StopSignal    unix.Signal      `json:",omitempty"` // Its notice, in place of SIGTERM.
	CheckpointKey string           `json:",omitempty"`
	Checkpoint    string           `json:",omitempty"` // The folder as the container sees it, once that has been restored.
	Generation    store.Generation `json:",omitempty"` // What that restore gave. Zero under 0.3.0.
	SecretFiles   []string         `json:",omitempty"` // Where it sees those, if it has a checkpoint to keep them out of.
	Pool          string           `json:",omitempty"` // Its node's at its start.
	StreamLimit   grant.Bytes      `json:",omitempty"` // Zero means the bound on scratch space.
	PIDsRefused   int64            `json:",omitempty"` // By batch's cap, before it began.
	Log           output.Kind      `json:",omitempty"`
	DiskFault     string           `json:",omitempty"` // The last that had been noted when its scratch space was made.
	End           *container.End   `json:",omitempty"` // Only in the copy that is kept on disk once it has ended.
}

func readRecord(path string) (record, error) {
	var r record
	if err := rundir.ReadJSON(path, &r, &r.Version); err != nil {
		return record{}, err
	}
	if rundir.CheckID(r.ID) != nil {
		return record{}, fmt.Errorf("%s: %w", path, rundir.ErrDamaged)
	}
	return r, nil
}

// deadline counts from Started, as the agent does, but leaves out the time before the command was let go, such as a pull.
// Until then there is none.
func (r *record) deadline() time.Duration {
	if r.Deadline == 0 || r.PID == 0 {
		return 0
	}
	return r.Deadline + max(0, r.Began.Sub(r.Started))
}
