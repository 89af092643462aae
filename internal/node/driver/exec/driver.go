//go:build linux

package exec

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/kube/clusterdns"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/mono"
)

// Options is what the node's operator chooses.
type Options struct {
	NodeName string
	Access   sandbox.Access // Who may run what.
	sandbox.View

	Network Network // Nil means that containers share the node's.
	Ports   Ports   // Nil refuses a spec that has any.
	// NodeNetwork serves where Network is nil. It encloses nothing, but looks after what an earlier agent enclosed. It may be nil.
	NodeNetwork Network
	// ClusterDNS returns what the machine's kubelet gives its pods. It may be nil.
	ClusterDNS func() clusterdns.Settings
	Store      output.Store // Nil means that output stays on the node, and that there are no checkpoints.
	// StoreChanged has a value when the outcome of the store's Check may have changed. It may be nil.
	StoreChanged <-chan struct{}
	Pool         func() string // Returns the node's present pool. It may be nil.

	PIDs     int            // For each container.
	Scratch  grant.Bytes    // For each container.
	Volume   scratch.Sizing // For all of them.
	LogSize  grant.Bytes    // For each stream of which only the tail is kept.
	LogsKept grant.Bytes    // For all containers that have ended.
}

// Config is how an agent runs containers.
type Config struct {
	Layout
	Options
	StateDir string // On disk: ends, logs and scratch space.
	Launcher string // A program that calls [sandbox.Main] with its arguments, and [RunDiskWatchdog] if they ask for that.
	// DiskReserve is the room on that disk below which the node gives up its batch.
	DiskReserve grant.Bytes
	DiskFloor   func() grant.Bytes // See [scratch.Config.Floor].
	// MayStart is asked before a launcher starts, and again just before its command is let go.
	// An error means that the node has had to be empty since the container was admitted, as it can while the agent is frozen or an image is pulled.
	MayStart func(admitted mono.Time) error
	// Lapsed says the same without waiting.
	Lapsed func(admitted mono.Time) bool
	// Foreign reports whether a cgroup in batch is another driver's. It may be nil.
	Foreign func(name string) bool
	Reads   *proc.Budget // For the looks at what commands leave behind.
	Log     *slog.Logger
}

// The folders in StateDir.
const (
	endsDir    = "ends"
	logsDir    = "logs"
	inputsDir  = "inputs"
	scratchDir = scratch.Dir
)

// RemoveState removes all that a Driver keeps on disk.
func RemoveState(stateDir string) error {
	var errs []error
	for _, name := range []string{endsDir, logsDir, inputsDir, scratchDir} {
		errs = append(errs, os.RemoveAll(filepath.Join(stateDir, name)))
	}
	return errors.Join(errs...)
}

func (c *Config) ends() string { return filepath.Join(c.StateDir, endsDir) }

// Driver implements [control.Driver]. Only the Supervisor's goroutine may call Start, Recover, Doubt and Close.
type Driver struct {
	at       Layout
	cfg      Config
	logs     *output.Logs
	inputs   *output.Inputs
	disk     *scratch.Disk
	oom      *cgroup.OOMWatch // Of batch as a whole.
	scratch  scratch.Guard
	network  Network
	launcher sandbox.Launcher
	live     liveSet
	byID     map[container.ID]*instance // Only the Supervisor's goroutine touches it.
	// The kernel makes and removes cgroups one at a time, under a lock that a kill needs too. These keep a burst of
	// starts or ends from queueing ahead of it, with a thread each.
	starts, removals turnstile
	work             sync.WaitGroup // Removals under way.
	slowRemovals     atomic.Int32   // Of scratch space, that have taken slowRemoval so far.
	starting         underWay       // Containers that would not outlive this process yet.

	counts    sync.Map                 // The keys are the *usageCount that sampleAll reads.
	young     *tick.Queue[*usageCount] // For sampleYoung.
	imageRest rest
	room      atomic.Pointer[grant.Bytes] // See NoteRoom.
	cantStart atomic.Pointer[string]
	suspect   chan struct{} // Has a value once a start has failed through a fault of the node.

	stop    context.CancelFunc // Ends the guards.
	guards  sync.WaitGroup
	closing atomic.Bool

	writingOut sync.Map // The paths that are being looked up, and the devices that are being written out.
}

// liveSet is the containers that have been started and have not ended, for the guards.
type liveSet struct {
	mu    sync.Mutex
	tasks map[*task]*cgroup.OOMWatch
}

func (s *liveSet) add(t *task, oom *cgroup.OOMWatch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tasks[t] = oom
}

func (s *liveSet) remove(t *task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.tasks, t)
}

func (s *liveSet) all() map[*task]*cgroup.OOMWatch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.tasks)
}

// turnstile bounds how many goroutines do one thing at once.
type turnstile chan struct{}

const atOnce = 3

func (t turnstile) enter() { t <- struct{}{} }
func (t turnstile) leave() { <-t }

var _ control.Driver = (*Driver)(nil)

// Open makes the driver's folders. The caller must be the node's only agent, and must have made the groups of the Layout.
func Open(cfg Config) (*Driver, error) {
	for _, dir := range []string{cfg.admitted(""), cfg.containers(), cfg.ends(), filepath.Join(cfg.StateDir, scratchDir)} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
	}
	oom, err := cfg.Batch.WatchOOM(nil)
	if err != nil {
		return nil, err
	}
	logs, err := output.OpenLogs(filepath.Join(cfg.StateDir, logsDir), cfg.LogSize, cfg.LogsKept)
	if err != nil {
		return nil, err
	}
	d := &Driver{
		at: cfg.Layout, cfg: cfg, logs: logs, oom: oom, network: cmp.Or[Network](cfg.Network, cfg.NodeNetwork, nodeNetwork{}),
		launcher: sandbox.Launcher{Program: cfg.Launcher}, byID: map[container.ID]*instance{}, live: liveSet{tasks: map[*task]*cgroup.OOMWatch{}},
		starts: make(turnstile, atOnce), removals: make(turnstile, atOnce), suspect: make(chan struct{}, 1),
	}
	d.young, err = tick.NewQueue(d.sampleYoung)
	if err != nil {
		return nil, err
	}
	d.network.Open(cfg.Batch.Child(cfg.besideBatch(GatewaySuffix)), cfg.Access.Default, cfg.Log)
	return d, nil
}

// Recover implements [control.Driver].
func (d *Driver) Recover() ([]control.Instance, error) {
	if err := errors.Join(d.adoptRunning(), d.adoptEnded()); err != nil {
		return nil, err
	}
	d.logs.RetireOthers()
	d.sweep()
	if err := d.adoptLost(); err != nil { // After the sweep, which kills what they may have left.
		return nil, err
	}
	d.startGuards()
	var recovered []control.Instance
	for _, id := range slices.Sorted(maps.Keys(d.byID)) {
		recovered = append(recovered, d.byID[id])
	}
	return recovered, nil
}

func (d *Driver) startGuards() {
	var ctx context.Context
	ctx, d.stop = context.WithCancel(context.Background())
	d.network.Resume(ctx)
	if d.cfg.Store != nil {
		d.suspect <- struct{}{} // A store that is wrongly set shows at once.
		d.guards.Go(func() { d.doubtStore(ctx) })
	}
	d.guards.Go(func() { d.sampleAll(ctx) })
	d.guards.Go(func() { d.guardTables(ctx) })
	d.guards.Go(func() { d.endLeftovers(ctx) })
	d.guards.Go(func() { d.endAbandoned(ctx) })
	d.guards.Go(func() { d.probeWhenSuspect(ctx) })
	d.guards.Go(func() { d.killAsOne(ctx) })
}

func (d *Driver) complain(err error) {
	if err != nil {
		d.cfg.Log.Warn("could not clean up after a container", "cause", err)
	}
}

// Start implements [control.Driver].
func (d *Driver) Start(id container.ID, spec *container.Spec) (control.Instance, error) {
	if err := rundir.CheckID(id); err != nil {
		return nil, err
	}
	user, err := d.cfg.Access.UserFor(spec, d.cfg.Shares(spec), d.hasUser)
	if err == nil {
		err = errors.Join(d.offersNetwork(spec), d.cfg.Allow(spec.Mounts))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, host.ErrNotAllowed)
	}
	if why := d.CantStart(); why != "" {
		return nil, errors.New(why)
	}
	if err := d.imageRest.check(); err != nil && spec.Image != "" {
		return nil, err
	}
	if err := d.admit(id); err != nil {
		return nil, err
	}
	first, badSpec := newRecord(id, spec)
	first.UID, first.IDRange, first.StreamLimit = user.UID, d.idRangeFor(spec), d.streamLimit()
	if d.cfg.Pool != nil {
		first.Pool = d.cfg.Pool()
	}
	t, log := newTask(d.at, first), d.logs.Begin(id)
	i := d.list(t, log, func() (*cgroup.OOMWatch, error) {
		if badSpec != nil { // That is its end, and no refusal: another node would do no better.
			return nil, badSpec
		}
		return d.start(t, log, spec, user)
	})
	i.image = spec.Image != ""
	return i, nil
}

// ReadLog is [output.Logs.Read]. Any goroutine may call it.
func (d *Driver) ReadLog(q link.LogQuery) (link.LogChunk, error) {
	if err := rundir.CheckID(q.ID); err != nil {
		return link.LogChunk{}, err
	}
	return d.logs.Read(q)
}

// AwaitLog is [output.Logs.Await]. Any goroutine may call it.
func (d *Driver) AwaitLog(ctx context.Context, q link.LogQuery) { d.logs.Await(ctx, q) }

// LimitOutput is [output.Logs.LimitRate]. Any goroutine may call it.
func (d *Driver) LimitOutput(perSecond grant.Bytes) { d.logs.LimitRate(perSecond) }

// closeWithin is how long Close waits for the starts under way, and then for the store if any container runs on.
const closeWithin = 5 * time.Second

// Close waits until the containers that are Gone are cleaned up after, and reports whether no other is left.
// Any other runs on, and this process goes on watching it, so the process must exit before another Driver opens.
func (d *Driver) Close() (empty bool) {
	defer d.young.Close()
	d.closing.Store(true)
	d.stop()
	offload.Within(closeWithin, d.starting.all.Wait) // The next agent would report those lost that had not got far enough to be adopted.
	var gone []chan struct{}
	empty = true
	for _, i := range d.byID {
		if i.State().Phase != host.Gone {
			empty = false
		} else if i.tidy != nil {
			gone = append(gone, i.tidy)
		}
	}
	tidy := func() {
		d.guards.Wait()
		for _, tidied := range gone {
			<-tidied
		}
		d.work.Wait()
	}
	if empty || d.cfg.Store == nil { // After a drain, no next agent would save the checkpoints.
		tidy()
	} else if !offload.Within(closeWithin, tidy) { // The next agent goes on with it.
		return false
	}
	if empty {
		d.oom.Close()
		d.logs.Close()
		d.network.Close()
		d.disk.Close()
	}
	return empty
}
