//go:build linux

package kubelet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

// Kubernetes is what a Driver needs of the kubelet and its API server. Any goroutine may call it.
type Kubernetes interface {
	// PodGroup returns the kubelet's own cgroup for a pod, if it has one.
	PodGroup(uid string) (cgroup.Group, bool)
	// RunsOnce reports whether a pod is still wanted and restarts nothing. If so, lost names a container that will never have a result.
	RunsOnce(uid string) (once bool, lost error)
	// Waits returns those of a pod's containers that its status shows as waiting.
	Waits(uid string) []Wait
	// DiskLimits returns a pod's, as far as they are known.
	DiskLimits(uid string) DiskLimits
	// GiveNotice has the kubelet end a pod in its own time, with its preStop hooks and its stop signals.
	GiveNotice(ctx context.Context, namespace, name, uid string, why container.End) error
	// VouchForRuns notes on a pod that some runs of its containers have ended, unless it is being deleted or its status shows that.
	VouchForRuns(ctx context.Context, uid string, ids []string) error
	// RecordLastOutput puts the end of a killed pod's output in an event.
	RecordLastOutput(ctx context.Context, namespace, name, uid, output string) error
}

// Config is how an agent admits pods.
type Config struct {
	Layout
	// Kubernetes is nil on a node that admits no pods. It still sees those of earlier agents to their ends.
	Kubernetes Kubernetes
	PIDs       int           // For each pod.
	Pool       func() string // Returns the node's present pool. It may be nil.
	Shape      Shaper        // It may be nil.
	// Gated reports whether the NRI plugin is connected.
	Gated func() bool
	// MayStart is asked just before the gate opens. An error means that the node has had to be empty since the admission.
	MayStart func(admitted mono.Time) error
	// BeginOutput says at once that an id will have output. The function that it returns keeps that, and may be slow.
	BeginOutput func(id container.ID, pool string) (keep func([]byte) error)
	// WriteOut starts the writing of the dirty pages on a path's disk. It never waits, and any goroutine may call it.
	WriteOut func(path string)
	Log      *slog.Logger
}

const (
	// leastToStart is batch's CPU limit under which no container is created. The runtime's own first steps run inside batch, and
	// would take so long that they held up the kubelet.
	leastToStart = grant.Core / 20
	// startsLast is how long one step's word stands that containers may be created. A refusal costs a pod ten seconds.
	startsLast = 2 * time.Second
	// A pod's pull, network and sandbox are made outside batch, at the services' priority. So only mostStarting pods may wait for their
	// first container at once. One that has waited for startingFor no longer counts, or a misspelt image would close the node.
	mostStarting, startingFor = 4, time.Minute
	// closeWithin bounds the wait for a store that is to have a pod's last output.
	closeWithin = 10 * time.Second
)

// Driver implements [control.Driver]. Only the Supervisor's goroutine may call it.
type Driver struct {
	cfg    Config
	byID   map[container.ID]*instance
	starts *os.File // Nil on a node that admits no pods.
	stop   context.CancelFunc
	work   sync.WaitGroup
}

var _ control.Driver = (*Driver)(nil)

// Open makes the driver's folders. The caller must be the node's only agent, and must have made the groups of the Layout.
func Open(cfg Config) (*Driver, error) {
	d := &Driver{cfg: cfg, byID: map[container.ID]*instance{}, stop: func() {}}
	if cfg.Kubernetes == nil {
		return d, nil
	}
	for _, dir := range []string{cfg.pods(), cfg.uidLink("")} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
	}
	var err error
	d.starts, err = os.OpenFile(filepath.Join(cfg.RunDir, startsFile), os.O_WRONLY|os.O_CREATE, 0o600)
	return d, err
}

// Recover implements [control.Driver].
func (d *Driver) Recover() (recovered []control.Instance, _ error) {
	ids, err := rundir.ListIDs(d.cfg.pods())
	if err != nil {
		return nil, err
	}
	for _, id := range ids {
		folder := d.cfg.folder(id)
		switch r, err := d.cfg.readRecord(id); {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, rundir.ErrDamaged): // If it ran, it is killed below, and reported lost.
			d.complain(os.RemoveAll(string(folder)))
		case err != nil:
			return nil, fmt.Errorf("adopting pod %s: %w", id, err)
		case folder.Has(madeFile) || folder.Has(string(rundir.Killed)):
			recovered = append(recovered, d.list(d.cfg.adoptPod(r)))
		default:
			recovered = append(recovered, d.list(d.cfg.newPod(r)))
		}
	}
	var ctx context.Context
	ctx, d.stop = context.WithCancel(context.Background())
	d.work.Go(func() {
		sweep := func() { d.complain(d.cfg.removeStrays()) }
		if sweep(); d.cfg.Kubernetes != nil {
			tick.Every(ctx, straysEvery, sweep)
		}
	})
	return recovered, nil
}

// Enforced takes batch's CPU limit at each step of an agent whose lease holds. Without it, the gate lets no container be created.
func (d *Driver) Enforced(cpu grant.MilliCPU) {
	if d.starts != nil && len(d.byID) > 0 && cpu >= leastToStart {
		_, _ = d.starts.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(mono.Now().Add(startsLast))), 0)
	}
}

// Start implements [control.Driver].
func (d *Driver) Start(id container.ID, spec *container.Spec) (control.Instance, error) {
	if err := d.mayAdmit(id, spec.PodUID); err != nil {
		return nil, err
	}
	r := record{
		Version: rundir.Version, ID: id, UID: spec.PodUID, Request: spec.Request,
		Priority: spec.Priority, Notice: spec.Notice, Deadline: spec.Deadline, Started: mono.Now(),
	}
	if d.cfg.Pool != nil {
		r.Pool = d.cfg.Pool()
	}
	if err := d.write(&r); err != nil {
		return nil, errors.Join(err, os.RemoveAll(string(d.cfg.folder(id))))
	}
	i := d.list(d.cfg.newPod(r))
	_, i.awaitsPeers = spec.Labels[lentpod.AwaitsPeersLabel]
	return i, nil
}

func (d *Driver) mayAdmit(id container.ID, uid string) error {
	switch {
	case d.cfg.Kubernetes == nil:
		return fmt.Errorf("a pod needs an agent with --lent-pods: %w", host.ErrNotAllowed)
	case !container.IsPodUID(uid):
		return fmt.Errorf("%.80q is no pod's UID: %w", uid, host.ErrNotAllowed)
	case !d.cfg.Gated():
		return errors.New("sublet-nri is not connected to the runtime, so no pod could start")
	}
	starting := 0
	for _, i := range d.byID {
		phase := i.State().Phase
		if phase != host.Gone && i.record.UID == uid {
			return fmt.Errorf("the pod is here already, as %s", i.ID)
		}
		if phase == host.Live && i.starting() {
			starting++
		}
	}
	if starting >= mostStarting {
		return host.ErrOverloaded
	}
	return rundir.CheckID(id)
}

func (d *Driver) write(r *record) error {
	folder := d.cfg.folder(r.ID)
	for _, dir := range []string{folder.Path(containersDir), filepath.Dir(folder.Path(ticketFile))} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
	}
	if err := renameio.Symlink(string(folder), d.cfg.uidLink(r.UID)); err != nil {
		return err
	}
	return rundir.CreateJSON(folder.Path(recordFile), r)
}

func (d *Driver) complain(err error) {
	if err != nil {
		d.cfg.Log.Warn("could not clean up after a pod", "cause", err)
	}
}

// Close waits until the pods that are Gone are cleaned up after, and reports whether no other is left. Any other runs on.
func (d *Driver) Close() (empty bool) {
	d.stop()
	empty = true
	for _, i := range d.byID {
		if i.State().Phase == host.Gone {
			d.work.Go(func() { <-i.tidied })
		} else {
			empty = false
		}
	}
	if d.starts != nil {
		_ = d.starts.Close() // It is in memory.
	}
	return offload.Within(closeWithin, d.work.Wait) && empty
}
