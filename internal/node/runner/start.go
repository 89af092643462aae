//go:build linux

package runner

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/fifo"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/internal/node/stdin"
	"sublet.example/sublet/mono"
)

// leastMemory is the lowest cap that leaves the launcher room to run.
const leastMemory = 8 * grant.MiB

// The folders in a container's scratch space.
const (
	rootDir       = scratch.RootDir
	tmpDir        = scratch.TmpDir
	upperDir      = scratch.UpperDir
	checkpointDir = scratch.CheckpointDir
	workDir       = scratch.WorkDir
)

// start runs a container. If it returns a waiter along with an error, the command has not been let go.
func (r *Runner) start(t *task, log *output.Log, spec *container.Spec, user User) (*proc.Process, *cgroup.OOMWatch, error) {
	if t.record.Log = output.Whole; spec.Labels[container.LogLabel] == container.LogTail {
		t.record.Log = output.Tail
	}
	t.record.KillLeftovers = spec.Labels[container.LeftoversLabel] == container.LeftoversKilled
	var err error
	if t.record.CPULimit, err = cpuLimitOf(spec); err != nil {
		return nil, nil, err
	}
	if err := r.makeScratch(t); err != nil {
		return nil, nil, err
	}
	p, err := r.plan(t, spec, user)
	if err != nil {
		return nil, nil, err
	}
	waiter, oom, err := r.letGo(t, log, p)
	return waiter, oom, NodeFault(err)
}

// letGo confines a launcher and gives it its plan. Nothing in a spec can make it fail.
func (r *Runner) letGo(t *task, log *output.Log, p *plan) (*proc.Process, *cgroup.OOMWatch, error) {
	r.starts.enter()
	defer r.starts.leave()
	r.killIfLapsed(t)
	if err := t.doomed.Err(); err != nil { // The reason for its kill stands.
		return nil, nil, err
	}
	if err := r.confine(t); err != nil {
		return nil, nil, err
	}
	oom, err := t.group.WatchOOM(r.oom)
	if err != nil {
		return nil, nil, err
	}
	waiter, gate, err := r.spawn(t, log, p)
	if err != nil {
		return nil, oom, err
	}
	t.record.PIDsRefused = r.at.Batch.TimesAtPIDCap()
	t.record.Began, t.record.OwnNetwork = mono.Now(), r.cfg.Network != nil
	if err := createJSON(t.folder.path(recordFile), t.record); err != nil {
		_ = gate.Close()
		return waiter, oom, err
	}
	r.killIfLapsed(t)
	t.mu.Lock()
	t.waiter, t.state.Deadline = t.record.PID, t.record.deadline()
	wanted := t.state.Phase == host.Live
	t.mu.Unlock()
	planned := r.starting.begin()
	go func() { // A throttled launcher may be slow to read.
		defer planned()
		defer gate.Close()
		if wanted {
			_ = json.NewEncoder(gate).Encode(p) // A launcher that gets less than all of it says so.
		}
	}()
	return waiter, oom, nil
}

func (r *Runner) killIfLapsed(t *task) {
	if err := r.cfg.MayStart(t.record.Started); err != nil {
		t.kill(container.End{Reason: container.LeaseExpired, Detail: err.Error()})
	}
}

// plan gathers what the launcher needs, and fetches the image.
func (r *Runner) plan(t *task, spec *container.Spec, user User) (*plan, error) {
	p := &plan{
		Version: planVersion, Scratch: r.cfg.scratch(t.record.ID), Cgroups: t.group.Mounts(r.at.Batch), NameFiles: r.network.NameFiles(),
		UserName: user.Name, UID: user.UID, GID: user.GID,
		Argv: slices.Concat(spec.Command, spec.Args), Dir: spec.Dir, Files: spec.Files, Syscalls: r.cfg.Access.Syscalls,
	}
	env := map[string]string{
		"PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "HOME": "/tmp",
		"SUBLET_CONTAINER": string(t.record.ID), "SUBLET_NODE_NAME": r.cfg.NodeName,
	}
	if collapse.Reversible() { // An image's or a spec's own value takes its place.
		env["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1"
	}
	if spec.Image == "" {
		r.cfg.planView(p)
		p.addNameFiles()
	} else {
		// The folder is made first: it tells whoever cleans up that there may be an image to release.
		if err := t.unlessKilled(func() error { return os.MkdirAll(filepath.Join(p.Scratch, upperDir), 0o755) }); err != nil {
			return nil, NodeFault(err)
		}
		image, err := r.cfg.Access.Images.Prepare(t.doomed, t.record.ID, spec)
		if err != nil {
			return nil, err
		}
		p.Layers, p.Argv, p.Dir = image.Layers, image.argv(spec), cmp.Or(spec.Dir, image.Dir)
		if len(spec.Command) == 0 || t.record.KillLeftovers { // A command of the spec's own expects SIGTERM, unless it ends as a pod does.
			t.record.StopSignal = image.StopSignal
		}
		r.planClusterDNS(spec, p)
		for _, pair := range image.Env {
			name, value, _ := strings.Cut(pair, "=")
			env[name] = value
		}
	}
	if len(p.Argv) == 0 {
		return nil, errors.New("neither the spec nor its image has a command")
	}
	maps.Copy(env, spec.Env)
	if !setsLocale(env) { // Java, for one, would read and write ASCII.
		env["LANG"] = "C.UTF-8"
	}
	for _, name := range slices.Sorted(maps.Keys(env)) {
		p.Env = append(p.Env, name+"="+env[name])
	}
	return p, r.planFiles(t, spec, p)
}

func setsLocale(env map[string]string) bool {
	return slices.ContainsFunc([]string{"LANG", "LC_ALL", "LC_CTYPE"}, func(name string) bool {
		_, set := env[name]
		return set
	})
}

// planFiles sees to what goes into and comes out of the container.
func (r *Runner) planFiles(t *task, spec *container.Spec, p *plan) (err error) {
	p.StreamStdin, t.record.StreamStdin = spec.StreamStdin, spec.StreamStdin
	if p.Stdin = spec.Stdin; spec.SplitStderr {
		p.Stderr = t.folder.path(stderrFile)
	}
	p.Message = spec.Labels[container.MessageLabel] == container.MessagePath
	if t.record.Message = p.Message; spec.Checkpoint != "" {
		p.Checkpoint = p.absolute(spec.Checkpoint)
	}
	outputs := map[string]string{}
	for _, name := range spec.Outputs {
		if outputs[name], err = p.inScratch(name); err != nil {
			return err
		}
	}
	if t.record.Outputs = outputs; spec.Checkpoint == "" {
		return nil
	}
	t.record.CheckpointKey = cmp.Or(spec.CheckpointKey, string(t.record.ID))
	return r.restoreCheckpoint(t, p, spec.CheckpointAfter)
}

// confine makes the container's group. It gets a weight, not a quota: v1 refuses to lower batch's quota under a
// child's, and a container may as well use what the others leave.
func (r *Runner) confine(t *task) error {
	g, request := t.group, t.record.Request
	if err := g.Make(); err != nil {
		return err
	}
	if ceiling, capped := t.ceiling(); capped {
		if err := g.SetQuota(ceiling); err != nil {
			return err
		}
	}
	return cmp.Or(g.SetWeight(request.CPU), g.SetMemory(max(request.Memory, leastMemory)), g.DenySwap(),
		g.KillAsOne(), g.SetPIDs(r.cfg.PIDs), t.openMeter())
}

// spawn starts the waiter. The command runs once a plan is written to gate, and never if gate closes first.
func (r *Runner) spawn(t *task, log *output.Log, p *plan) (waiter *proc.Process, gate *os.File, err error) {
	files, err := t.folder.create()
	defer func() {
		for _, f := range files {
			_ = f.Close()
		}
	}()
	if err != nil {
		return nil, nil, err
	}
	if p.Stderr != "" {
		if err := makeFIFO(t.folder.path(stderrFile)); err != nil {
			return nil, nil, err
		}
		first, err := fifo.Open(t.folder.path(stderrFile))
		if err != nil {
			return nil, nil, err
		}
		defer unix.Close(first)
	}
	var carrier []*os.File
	if p.StreamStdin {
		f, err := stdin.New()
		if err != nil {
			return nil, nil, err
		}
		defer f.Close()
		carrier = append(carrier, f)
	}
	if log != nil { // A probe has none.
		if err := inOrder(func() error { return r.attach(t, log) }, func() error { return t.folder.pipes().StartHolder(carrier...) }, r.disk.StartStamper); err != nil {
			return nil, nil, err
		}
	}
	idmap, err := r.idmaps.open(p.idmapGroup(), len(p.Layers) == 0)
	if err != nil {
		return nil, nil, err
	}
	files = append(files, idmap)
	planPipe, gate, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	files = slices.Insert(files, 0, planPipe)
	if waiter, err = r.network.Enclose(t.folder.path(networkFile), func() (*proc.Process, error) { return r.startWaiter(t, slices.Concat(files, carrier)) }); err != nil {
		_ = gate.Close() // A waiter that was started then exits.
		return nil, nil, err
	}
	return waiter, gate, nil
}

// create makes the folder, and returns the waiter's files from outputFD to failureFD.
func (f folder) create() ([]*os.File, error) {
	if err := os.Mkdir(string(f), 0o700); err != nil {
		return nil, err
	}
	if err := makeFIFO(f.path(outputFile)); err != nil {
		return nil, err
	}
	if err := os.WriteFile(f.path(errorFile), []byte(unlaunched+"\n"), 0o600); err != nil {
		return nil, err
	}
	var files []*os.File
	for _, open := range []struct {
		path string
		flag int
	}{
		{f.path(outputFile), unix.O_RDWR}, // The launcher opens it anew, only for writing.
		{f.path(signalFile), unix.O_WRONLY | unix.O_CREAT},
		{f.path(exitFile), unix.O_WRONLY | unix.O_CREAT},
		{f.path(errorFile), unix.O_WRONLY | unix.O_APPEND},
	} {
		fd, err := unix.Open(open.path, open.flag|unix.O_CLOEXEC, 0o600)
		if err != nil {
			return files, &fs.PathError{Op: "open", Path: open.path, Err: err}
		}
		files = append(files, os.NewFile(uintptr(fd), open.path))
	}
	return files, nil
}

// makeFIFO lets anyone open it, so that /dev/stdout works; only root can reach it by its path.
func makeFIFO(path string) error {
	if err := cmp.Or(unix.Mkfifo(path, 0o600), os.Chmod(path, 0o666)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Destroy kills whatever is in a group, and removes the group. Given the dying group itself, it clears that.
func Destroy(g, dying cgroup.Group) error {
	const within = 10 * time.Second
	for began := time.Now(); ; time.Sleep(host.Step / 10) {
		if g.String() != dying.String() {
			g.Drain(dying, cgroup.MoveWithin)
		}
		proc.SignalGroup(g, unix.SIGKILL, 0)
		proc.SignalGroup(dying, unix.SIGKILL, 0) // Whatever is there is to die.
		_ = g.Thaw()                             // If it stays frozen, it can't be removed.
		if err := g.Remove(); err == nil || time.Since(began) > within {
			return err
		}
	}
}
