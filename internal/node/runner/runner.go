//go:build linux

package runner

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

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/kube/clusterdns"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/mono"
)

// Options is what the node's operator chooses.
type Options struct {
	NodeName string
	Access   Access   // Who may run what.
	Visible  []string // Files and folders that a bare command may read, besides the node's programs.
	Hidden   []string // Files and folders that a bare command must not see.
	Shared   []string // Folders that a bare command may write to, if their permissions let it.

	Network Network // Nil means that containers share the node's.
	// ClusterDNS returns what the machine's kubelet gives its pods. It may be nil.
	ClusterDNS func() clusterdns.Settings
	Store      Store // Nil means that output stays on the node, and that there are no checkpoints.
	// StoreChanged has a value when the outcome of the store's Check may have changed. It may be nil.
	StoreChanged <-chan struct{}
	Pool         func() string // Returns the node's present pool. It may be nil.

	PIDs     int         // For each container.
	Scratch  grant.Bytes // For each container.
	LogSize  grant.Bytes // For each stream of which only the tail is kept.
	LogsKept grant.Bytes // For all containers that have ended.
}

// Config is how an agent runs containers.
type Config struct {
	Layout
	Options
	StateDir string // On disk: ends, logs and scratch space.
	Launcher string // A program that calls [Launch] with its arguments.
	// DiskReserve is the room on that disk below which the node gives up its batch.
	DiskReserve grant.Bytes
	// MayStart is asked before a launcher starts, and again just before its command is let go.
	// An error means that the node has had to be empty since the container was admitted, as it can while the agent is frozen or an image is pulled.
	MayStart func(admitted mono.Time) error
	// Lapsed says the same without waiting.
	Lapsed func(admitted mono.Time) bool
	Wake   func() // Called, from any goroutine, when a container is Gone.
	Log    *slog.Logger
}

// The folders in StateDir.
const (
	endsDir    = "ends"
	logsDir    = "logs"
	scratchDir = scratch.Dir
)

// RemoveState removes all that a Runner keeps on disk.
func RemoveState(stateDir string) error {
	var errs []error
	for _, name := range []string{endsDir, logsDir, scratchDir} {
		errs = append(errs, os.RemoveAll(filepath.Join(stateDir, name)))
	}
	return errors.Join(errs...)
}

func (c *Config) ends() string { return filepath.Join(c.StateDir, endsDir) }

func (c *Config) scratch(id container.ID) string {
	return filepath.Join(c.StateDir, scratchDir, string(id))
}

// Runner is the agent's Table: it also starts containers, works out their ends and cleans up after them.
// ReadLog and CheckScratch may be called from any goroutine.
type Runner struct {
	Table
	cfg     Config
	logs    *output.Logs
	disk    *scratch.Disk
	oom     *cgroup.OOMWatch // Of batch as a whole.
	scratch scratch.Guard
	network Network
	idmaps  idmaps
	live    liveSet
	tidied  map[*task]chan struct{} // Closed once nothing of the task is left but its end and its log.
	// The kernel makes and removes cgroups one at a time, under a lock that a kill needs too. These keep a burst of
	// starts or ends from queueing ahead of it, with a thread each.
	starts, removals turnstile
	work             sync.WaitGroup // Removals under way.
	starting         underWay       // Containers that would not outlive this process yet.

	counts    sync.Map // The keys are the *usageCount that sampleAll reads.
	imageRest rest
	room      atomic.Pointer[grant.Bytes] // See NoteRoom.
	cantStart atomic.Pointer[string]
	suspect   chan struct{} // Has a value once a start has failed through a fault of the node.

	stop    context.CancelFunc // Ends the guards.
	guards  sync.WaitGroup
	closing atomic.Bool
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

// Open adopts the containers of earlier agents, and clears away whatever belongs to none. The caller must be the
// node's only agent, and must have made the groups of the Layout.
func Open(cfg Config) (*Runner, error) {
	r := &Runner{Table: newTable(cfg.Layout), cfg: cfg, tidied: map[*task]chan struct{}{}}
	for _, dir := range []string{cfg.admitted(""), cfg.containers(), cfg.ends(), cfg.scratch("")} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
	}
	r.starts, r.removals = make(turnstile, atOnce), make(turnstile, atOnce)
	r.sweepers = collapse.NewSweepers(cfg.Batch, cfg.Dying, cfg.Launcher)
	r.live.tasks, r.suspect = map[*task]*cgroup.OOMWatch{}, make(chan struct{}, 1)
	var err error
	if r.oom, err = cfg.Batch.WatchOOM(nil); err != nil {
		return nil, err
	}
	if r.logs, err = output.OpenLogs(filepath.Join(cfg.StateDir, logsDir), cfg.LogSize, cfg.LogsKept); err != nil {
		return nil, err
	}
	r.idmaps.byGID, r.network = map[int]*os.File{}, cmp.Or[Network](cfg.Network, nodeNetwork{})
	r.network.Open(cfg.Batch.Child(cfg.besideBatch(GatewaySuffix)), cfg.Access.Default, cfg.Log)
	if err := errors.Join(r.adoptRunning(), r.adoptEnded()); err != nil {
		return nil, err
	}
	r.logs.RetireOthers()
	r.LetGo()
	r.sweep()
	if err := r.adoptLost(); err != nil { // After the sweep, which kills what they may have left.
		return nil, err
	}
	var ctx context.Context
	ctx, r.stop = context.WithCancel(context.Background())
	if cfg.Store != nil {
		r.suspect <- struct{}{} // A store that is wrongly set shows at once.
		r.guards.Go(func() { r.doubtStore(ctx) })
	}
	r.guards.Go(func() { r.sampleAll(ctx) })
	r.guards.Go(func() { r.endLeftovers(ctx) })
	r.guards.Go(func() { r.endAbandoned(ctx) })
	r.guards.Go(func() { r.probeWhenSuspect(ctx) })
	if !cfg.Batch.V2 {
		r.guards.Go(func() { r.killAsOne(ctx) })
	}
	return r, nil
}

func (r *Runner) complain(err error) {
	if err != nil {
		r.cfg.Log.Warn("could not clean up after a container", "cause", err)
	}
}

// Start is [host.Host.Start].
func (r *Runner) Start(id container.ID, spec *container.Spec) error {
	if err := checkID(id); err != nil {
		return err
	}
	if r.byID[id] != nil {
		return fmt.Errorf("container %s is here already", id)
	}
	user, err := r.userFor(spec)
	if err := cmp.Or(err, r.offersNetwork(spec)); err != nil {
		return fmt.Errorf("%w: %w", err, host.ErrNotAllowed)
	}
	if why := r.CantStart(); why != "" {
		return errors.New(why)
	}
	if err := r.imageRest.check(); err != nil && spec.Image != "" {
		return err
	}
	if err := r.admit(id); err != nil {
		return err
	}
	t := newTask(r.at, record{
		Version: formatVersion, ID: id, Request: spec.Request, Priority: spec.Priority,
		Notice: spec.Notice, Deadline: spec.Deadline, Started: mono.Now(), Bounded: true, UID: user.UID,
	})
	t.record.StreamLimit = r.streamLimit()
	if r.cfg.Pool != nil {
		t.record.Pool = r.cfg.Pool()
	}
	log := r.logs.Begin(id)
	r.supervise(t, log, spec.Image != "", func() (*proc.Process, *cgroup.OOMWatch, error) { return r.start(t, log, spec, user) })
	return nil
}

// supervise lists a task, and sees it through its life in the background.
func (r *Runner) supervise(t *task, log *output.Log, image bool, start func() (*proc.Process, *cgroup.OOMWatch, error)) {
	tidied := make(chan struct{})
	if t.folder.commandExited() { // It exited while no agent ran.
		t.liftDeadline()
	}
	r.add(t)
	r.tidied[t] = tidied
	started := r.starting.begin()
	go func() {
		defer close(tidied)
		waiter, oom, err := start()
		if err != nil {
			t.kill(failedStart(err.Error()))
		} else if oom != nil {
			r.live.add(t, oom)
		}
		started()
		usage := func() container.Usage { return container.Usage{} }
		if err == nil {
			usage = r.countUsage(t)
		}
		sealed := sync.OnceValues(func() (output.Defect, error) { return r.seal(t, log) })
		seal := func() error { _, err := sealed(); return err }
		err = cmp.Or(r.keepOutput(t, waiter, seal), r.awaitDelivery(t))
		t.await(r.at, waiter)
		r.live.remove(t)
		end := r.release(t, t.weigh(oom))
		if end.Reason == container.Exited && err != nil {
			end = t.unkept(err)
		} else if end.Reason == container.Exited {
			defect, _ := sealed() // It has returned.
			end = withDefect(end, defect)
		}
		end = t.folder.killedLeftovers().onto(end)
		end = t.blameFill(r.blamePause(t, end))
		end = r.withMessage(t, end)
		end.Usage = usage()
		end.OutputOnNode = r.cfg.Store == nil && isResult(end)
		end.SavesCheckpoint = t.savesCheckpoint(end)
		end = t.settle(end)
		r.noteStart(end, image)
		t.finish(end)
		r.cfg.Wake()
		r.tidy(t, seal, end)
	}()
}

// isResult reports whether an end is the command's own doing, so that its output is what its owner will want to read.
func isResult(end container.End) bool {
	return slices.Contains([]container.Reason{container.Exited, container.PastDeadline, container.OverMemory, container.OverDisk, container.BadOutput}, end.Reason)
}

// settle fixes a task's end, unless an earlier agent has.
func (t *task) settle(end container.End) container.End {
	_ = t.folder.setMark(endFile, end) // It fails for one that never had a folder, and that no later agent will find.
	if m, ok := t.folder.mark(endFile); ok {
		return m.End
	}
	return end
}

// weigh gathers the evidence of a task's end, and closes oom, which may be nil.
func (t *task) weigh(oom *cgroup.OOMWatch) container.End {
	e := t.folder.evidence()
	e.request, e.pids = t.record.Request.Memory, t.pidShortage()
	if why := t.snapshot().End; e.killed == nil && t.doomed.Err() != nil && why.Reason != 0 {
		e.killed = &why // Its mark could not be written.
	}
	if oom != nil {
		e.oom = oom.Outcome()
		oom.Close()
	}
	return e.end()
}

// tidy does all that waits for the disk, which is why it comes after the end is shown.
func (r *Runner) tidy(t *task, seal func() error, end container.End) {
	announced := r.announceSave(t, end)
	r.noteLogs(end)
	kept := t.record
	kept.End = &end
	r.complain(createJSON(filepath.Join(r.cfg.ends(), string(kept.ID)), kept))
	if r.complain(seal()); seal() != nil && end.Reason == container.Exited { // A part must not pass for the whole.
		r.logs.Remove(kept.ID)
	}
	r.logs.NotePool(kept.ID, kept.Pool)
	r.complain(r.saveCheckpoint(t, end, announced))
	r.complain(r.upload(context.Background(), t))
	var owedFor time.Duration
	if end.OutputOnNode && (len(kept.Outputs) > 0 || kept.Log == output.Whole) {
		owedFor = output.OwedFor
	}
	r.logs.Retire(kept.ID, owedFor)
	t.awaitCalm()
	t.namesDrop.Wait() // Or the kernel would wait for it, holding the lock of all cgroups.
	r.removals.enter()
	r.complain(t.group.Remove())
	r.removals.leave()
	r.removeScratch(kept.ID)
}

func (r *Runner) removeScratch(id container.ID) {
	dir := r.cfg.scratch(id)
	if _, err := os.Lstat(filepath.Join(dir, upperDir)); err == nil && r.cfg.Access.Images != nil {
		if err := r.cfg.Access.Images.Release(context.Background(), id); err != nil {
			// An empty folder stays, so that the next agent tries again.
			r.complain(errors.Join(err, os.RemoveAll(dir), os.MkdirAll(filepath.Join(dir, upperDir), 0o700)))
			return
		}
	}
	r.complain(os.RemoveAll(dir))
}

// Warn is [host.Host.Warn].
func (r *Runner) Warn(id container.ID, why container.End) {
	t := r.byID[id]
	if t == nil {
		return
	}
	if waiter := t.waiterPID(); waiter == 0 { // Nothing has run, so there is nothing to save.
		t.kill(why)
	} else if t.advance(host.Warned, mono.Now(), why) && t.folder.text(exitFile) == "" {
		if err := t.folder.setMark(warnedFile, why); err != nil {
			t.kill(why) // Its exit would pass for its own.
		} else {
			go proc.SignalGroup(t.group, cmp.Or(t.record.StopSignal, unix.SIGTERM), waiter)
		}
	}
	r.relist(t)
}

// Forget is [host.Host.Forget].
func (r *Runner) Forget(id container.ID) {
	t := r.byID[id]
	if t == nil || t.snapshot().Phase != host.Gone {
		return
	}
	tidied, doubted := r.tidied[t], t.doubted
	delete(r.tidied, t)
	r.drop(t)
	r.work.Go(func() {
		if tidied != nil {
			<-tidied
		}
		_ = os.Remove(r.at.admitted(id))         // After a boot there is none.
		_ = os.Remove(t.folder.path(recordFile)) // First, so that a crash never leaves a record with half its evidence.
		r.complain(os.RemoveAll(string(t.folder)))
		r.complain(os.RemoveAll(filepath.Join(r.cfg.ends(), string(id))))
		r.complain(r.discardCheckpoint(t, doubted))
	})
}

// ReadLog returns a piece of a container's output, from offset or from the oldest byte that is kept.
func (r *Runner) ReadLog(id container.ID, part container.Output, offset int64) (link.LogChunk, error) {
	if err := checkID(id); err != nil {
		return link.LogChunk{}, err
	}
	return r.logs.Read(id, part, offset)
}

// closeWithin is how long Close waits for the starts under way, and then for the store if any container runs on.
const closeWithin = 5 * time.Second

// Close waits until the containers that are Gone are cleaned up after, and reports whether no other is left.
// Any other runs on, and this process goes on watching it, so the process must exit before another Runner opens.
func (r *Runner) Close() (empty bool) {
	r.closing.Store(true)
	r.stop()
	r.sweepers.Close()
	offload.Within(closeWithin, r.starting.all.Wait) // The next agent would report those lost that had not got far enough to be adopted.
	var gone []chan struct{}
	for t, tidied := range r.tidied {
		if t.snapshot().Phase == host.Gone {
			gone = append(gone, tidied)
		}
	}
	tidy := func() {
		r.guards.Wait()
		for _, tidied := range gone {
			<-tidied
		}
		r.work.Wait()
	}
	if empty = len(gone) == len(r.tidied); empty || r.cfg.Store == nil { // After a drain, no next agent would save the checkpoints.
		tidy()
	} else if !offload.Within(closeWithin, tidy) { // The next agent goes on with it.
		return false
	}
	if empty {
		r.oom.Close()
		r.logs.Close()
		r.network.Close()
		r.disk.Close()
	}
	return empty
}
