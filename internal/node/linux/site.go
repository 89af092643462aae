//go:build linux

// Package linux is a real machine as a [host.Host]: it measures with cgroups, limits batch, and runs containers.
// It also holds the keeper's shell, [Keep]. The keeper links it, so it imports no network code.
package linux

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/driver/exec"
)

// DefaultRunDir is where the agent and the keeper meet, unless they are told otherwise.
const DefaultRunDir = "/run/sublet"

// StatusFile, in the run folder, is the agent's account of the node. A file can still be read when the agent is frozen.
const StatusFile = "status.json"

// Scope is the part of a machine that is one node.
type Scope struct {
	// Parent holds the services and batch. The lowest priority counts only among siblings, so on a whole machine it
	// is the root.
	Parent cgroup.Group
	// Name is batch's group in Parent. Victims die in a second group beside it.
	Name string
	// If CPUs and Memory are set, the node is Parent alone, held to them. Nothing else should run on those CPUs,
	// since it is not seen. Otherwise the node is the whole machine.
	CPUs   string
	Memory grant.Bytes
}

func (s Scope) confined() bool      { return s.CPUs != "" }
func (s Scope) batch() cgroup.Group { return s.Parent.Child(s.Name) }
func (s Scope) dying() cgroup.Group {
	return s.Parent.Leaf(s.Name + dyingSuffix)
}

// Downloads is where images are downloaded. It is beside batch, so that a container's limits need not cover that.
func (s Scope) Downloads() cgroup.Group {
	return s.Parent.Only(cgroup.CPU, cgroup.CPUAcct, cgroup.CPUSet, cgroup.Memory, cgroup.PIDs, cgroup.Freezer).Child(s.Name + downloadsSuffix)
}

// NetworkGroup holds any process that the containers' network needs.
func (s Scope) NetworkGroup() cgroup.Group { return s.Parent.Child(s.Name + exec.GatewaySuffix) }

// besideBatch returns the other groups in which batch's work is done. On v1 a victim keeps batch's cpuset, and dying has none.
func (s Scope) besideBatch() []cgroup.Group {
	return []cgroup.Group{s.NetworkGroup(), s.Downloads(), s.dying()}
}

const dyingSuffix, downloadsSuffix = "-dying", "-pull"

// Prepare makes a confined node's Parent, and holds it to its CPUs and memory. On a whole machine it only lets
// Parent's children have controllers.
func (s Scope) Prepare() error {
	if !s.confined() {
		return s.Parent.Delegate(cgroup.IO)
	}
	if err := s.Parent.Child("..").Delegate(cgroup.IO, cgroup.CPUSet); err != nil {
		return err
	}
	if err := s.Parent.Make(); err != nil {
		return err
	}
	return cmp.Or(s.Parent.SetCPUs(s.CPUs), s.Parent.SetMemory(s.Memory), s.Parent.Delegate(cgroup.IO))
}

// nodeMeter reads all of a node.
type nodeMeter interface {
	CPU() (time.Duration, error)
	Memory() (cgroup.Usage, error)
	SetUnlocked(mapped grant.Bytes)
	Close()
}

func (s Scope) meter() (nodeMeter, error) {
	if s.confined() {
		return s.Parent.Meter()
	}
	m, _, err := cgroup.OpenMachine()
	return m, err
}

// Capacity returns the size of the node, before any service takes CPUs for itself. It fails if the machine does not have
// what the node is to be held to.
func (s Scope) Capacity() (grant.Resources, error) {
	m, whole, err := cgroup.OpenMachine()
	if err != nil {
		return grant.Resources{}, err
	}
	m.Close()
	r, err := findReach(s, nil)
	present, presentErr := cgroup.PresentCPUs()
	named, _ := cgroup.ParseCPUs(s.CPUs) // A whole machine names none, and findReach has read the others.
	switch {
	case err != nil || presentErr != nil:
		return grant.Resources{}, cmp.Or(err, presentErr)
	case len(named.Without(present)) > 0 || len(r.allCPUs) == 0:
		return grant.Resources{}, fmt.Errorf("the node's cpus are %s, but this machine has only %v, of which some must be online", s.CPUs, present)
	case s.Memory > whole.Memory:
		return grant.Resources{}, fmt.Errorf("the node's memory is %v, but this machine has only %v", s.Memory, whole.Memory)
	}
	return grant.Resources{CPU: cores(r.counted()), Memory: cmp.Or(s.Memory, whole.Memory)}, nil
}

// site is where a node is. The agent writes it down, and it is all the settings that the keeper has.
type site struct {
	Version  int
	Scope    Scope
	StateDir string
	dir      runDir
}

const siteVersion = 1

func (s site) layout() exec.Layout {
	return exec.Layout{RunDir: string(s.dir), Batch: s.Scope.batch(), Dying: s.Scope.dying()}
}

// runDir holds what the agent and the keeper share. It is named after the boot, so that nothing in it outlives the
// clock and the PIDs that it speaks of, even on a disk.
type runDir string

// The files of a runDir.
const (
	siteFile   = "site.json"
	watchFile  = "watch"
	keeperFile = "keeper" // Locked by the keeper in charge, which writes its beat there.
	heirFile   = "heir"   // When a keeper that waits for that lock last tried it.
)

func runDirIn(base string) (runDir, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return runDir(filepath.Join(base, "boot-"+strings.TrimSpace(string(boot)))), err
}

func (d runDir) path(name string) string { return filepath.Join(string(d), name) }

func (d runDir) readSite() (site, error) {
	s := site{dir: d}
	b, err := os.ReadFile(d.path(siteFile))
	if err != nil {
		return s, err
	}
	if err := json.Unmarshal(b, &s); err != nil || s.Version != siteVersion {
		return s, fmt.Errorf("%s is not of version %d", d.path(siteFile), siteVersion)
	}
	return s, nil
}

// write leaves a file that says the same untouched, since the keeper starts afresh when it changes.
func (s site) write() error {
	b, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if old, _ := os.ReadFile(s.dir.path(siteFile)); bytes.Equal(old, b) {
		return nil
	}
	if old, err := s.dir.readSite(); err == nil {
		if batch := old.Scope.batch(); batch.String() != s.Scope.batch().String() && len(batch.Children()) > 0 {
			return fmt.Errorf("containers still run in %s: drain the node before moving batch to %s", batch, s.Scope.batch())
		}
	}
	return renameio.WriteFile(s.dir.path(siteFile), b, 0o600)
}

// errLocked means that another agent has the node.
var errLocked = errors.New("another agent is using it")

// lockDir keeps a second agent out of a folder, until the file is closed. It gives a dying agent a moment.
func lockDir(dir string) (*os.File, error) {
	const patience = time.Second
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		if err = unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
			return f, nil
		}
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = errLocked
		}
		if !errors.Is(err, errLocked) || time.Since(began) > patience {
			_ = f.Close()
			return nil, &fs.PathError{Op: "lock", Path: dir, Err: err}
		}
	}
}
