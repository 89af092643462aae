//go:build linux

package kubelet

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc64"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

// Sandbox is what the runtime says of a pod. Its paths are the machine's own.
type Sandbox struct {
	Version         int
	Namespace, Name string
	Cgroup          string // The folder of the kubelet's own cgroup for the pod, which holds only the sandbox.
	Dir             string // The kubelet's folder for the pod.
	LogDir          string
	ShowsOutput     bool `json:",omitempty"` // See [lentpod.LastOutputAnnotation].
	// Work is the role of each container whose exit can finish the pod. See [lentpod.WorkAnnotation].
	Work map[string]lentpod.Role `json:",omitempty"`
	// Volumes is the sources of the mounts that any of its containers so far could write to.
	Volumes []string `json:",omitempty"`
	// These two are empty if the pod shares the machine's.
	Shm, IPC string // What is mounted at /dev/shm, and the IPC namespace.
	IPCInode uint64 // Of that namespace, whose path has a PID in it.
}

// runtimeContainer is one run of one of a pod's containers.
type runtimeContainer struct {
	Version        int
	Name           string
	TerminationLog string
	PID            int    // Of its first process. Zero until it is about to start.
	Birth          string // See [proc.BirthOf].
	Code           *int32 `json:",omitempty"` // If the plugin has heard of its exit.

	id string // The runtime's.
}

// ErrNotAdmitted is the refusal of a lent pod of which the node knows nothing.
var ErrNotAdmitted = errors.New(lentpod.NotAdmitted)

// Gate is the NRI plugin's view of one pod's admission. None of its methods waits, since services' starts queue behind the plugin.
type Gate struct {
	Group   cgroup.Group // Where the pod's containers belong.
	Request grant.Resources

	at     Layout
	folder rundir.Folder
}

// Gate returns that of a pod's newest admission, or [ErrNotAdmitted].
func (l Layout) Gate(uid string) (*Gate, error) {
	id := l.newest(uid)
	if id == "" {
		return nil, ErrNotAdmitted
	}
	r, err := l.readRecord(id)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotAdmitted, err)
	}
	return l.gate(&r), nil
}

func (l Layout) gate(r *record) *Gate {
	h := l.handle(r)
	return &Gate{Group: h.Group, Request: r.Request, at: l, folder: h.Folder}
}

// Ticket is a file that the runtime must be made to mount in each container. That fails once the pod has been killed.
func (g *Gate) Ticket() string { return g.folder.Path(ticketFile) }

// File returns the path of a file with the given content, for the runtime to mount. It lasts as long as the admission.
func (g *Gate) File(content []byte) (string, error) {
	path := g.folder.Path(fmt.Sprintf("file-%x", crc64.Checksum(content, crc64.MakeTable(crc64.ECMA))))
	if _, err := os.Stat(path); err == nil {
		return path, nil
	}
	return path, renameio.WriteFile(path, content, 0o444, renameio.IgnoreUmask(), renameio.WithTempDir(string(g.folder)))
}

// Create says whether a container may be created now, and notes what a kill must know of it. The kubelet asks again after a refusal.
func (g *Gate) Create(sandbox Sandbox, id, name, terminationLog string) error {
	switch err := g.Ended(); {
	case err != nil:
		return err
	case !g.folder.Has(ticketFile):
		return errors.New(lentpod.KillMarker + "the pod's cgroup is not ready yet")
	case mono.Now() > g.at.startsUntil():
		return errors.New(lentpod.KillMarker + "starts wait, since the services need the CPU or the agent is away")
	}
	var earlier Sandbox
	_ = rundir.ReadJSON(g.folder.Path(sandboxFile), &earlier, &earlier.Version)     // The first container finds none.
	sandbox.Version, sandbox.Shm = rundir.Version, cmp.Or(sandbox.Shm, earlier.Shm) // This one may have a volume in its place.
	sandbox.Volumes = slices.Compact(slices.Sorted(slices.Values(append(earlier.Volumes, sandbox.Volumes...))))
	noteKubelet(g.folder, sandbox.Cgroup)
	if err := replaceJSON(g.folder.Path(sandboxFile), sandbox); err != nil {
		return err
	}
	return replaceJSON(g.containerFile(id), runtimeContainer{Version: rundir.Version, Name: name, TerminationLog: terminationLog})
}

// Start says whether a container that has been created may start. Its first process exists, and has run nothing of the image.
func (g *Gate) Start(id string, pid int) error {
	inside, err := g.Group.Processes()
	if ended := g.Ended(); ended != nil { // Asked second, since a kill empties the group.
		return ended
	} else if err != nil {
		return err
	}
	if !slices.Contains(inside, pid) { // With no marker, so that the pod fails: no node would do better.
		return errors.New("spec.runtimeClassName: this runtime runs containers outside their cgroups, so it can't run on lent capacity")
	}
	var c runtimeContainer
	birth, unborn := proc.BirthOf(pid)
	if unborn == nil && rundir.ReadJSON(g.containerFile(id), &c, &c.Version) == nil {
		c.PID, c.Birth = pid, birth
		_ = replaceJSON(g.containerFile(id), c) // Without its PID, it is killed by its cgroup alone.
	}
	return nil
}

// Stopped notes the runtime's word of a container's exit code.
func (g *Gate) Stopped(id string, code int32) error {
	var c runtimeContainer
	if err := rundir.ReadJSON(g.containerFile(id), &c, &c.Version); err != nil {
		return err
	}
	c.Code = &code
	return replaceJSON(g.containerFile(id), c)
}

// Slack is what the runtime must be made to add to each container's memory limit. [Gate.Tighten] takes it off again.
func (g *Gate) Slack() grant.Bytes { return g.at.slack(g.Request.Memory) }

// Tighten gives a container that is about to start its own memory limit, and the pod too if nothing else runs in it.
func (g *Gate) Tighten(id string) error {
	if g.Slack() == 0 {
		return nil
	}
	alone := true
	for _, name := range g.Group.Children() {
		group := g.Group.Child(name)
		if !strings.Contains(name, id) {
			alone = alone && !group.Populated()
			continue
		}
		limits, err := group.Limits()
		if err == nil && limits.Memory > g.Slack() {
			err = group.SetMemory(limits.Memory - g.Slack())
		}
		if err != nil {
			return err
		}
	}
	if !alone {
		return nil
	}
	return g.Group.SetMemory(g.Request.Memory)
}

// Ended returns why the gate is shut for good, or nil.
func (g *Gate) Ended() error {
	if m, ok := g.folder.Mark(rundir.Killed); ok {
		return errors.New(killMessage(m.End))
	}
	return nil
}

func (g *Gate) containerFile(id string) string {
	return filepath.Join(g.folder.Path(containersDir), filepath.Base(id))
}

// startsUntil returns what the agent last wrote in startsFile, or zero.
func (l Layout) startsUntil() mono.Time {
	var until mono.Time
	b, _ := os.ReadFile(filepath.Join(l.RunDir, startsFile))
	_, _ = binary.Decode(b, binary.LittleEndian, &until)
	return until
}

// noteKubelet records that the kubelet has taken a pod up.
func noteKubelet(f rundir.Folder, cgroupDir string) {
	_ = os.Symlink(cgroupDir, f.Path(kubeletFile)) // The gate and the agent both try, for as long as it is missing.
}

func replaceJSON(path string, v any) error {
	b, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, b, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}
