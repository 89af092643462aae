// Package raftlog replicates a log over one, three or five members, with hashicorp/raft.
//
// It adds what the library leaves out: a gate that makes an old or empty disk harmless (gate.go, fence.go, pact.go and fork.go), checksums and a
// safe stop (disk.go), appends that wait for an absent peer (transport.go), an election within moments of a
// leader's death (succession.go), and a lead that goes to whoever can commit in time (progress.go).
// It knows nothing of what the entries mean.
package raftlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/internal/pki"
)

const (
	// electionTimeout is the library's own, which is only the fallback for succession.go. It is long, so that a busy
	// machine deposes nobody.
	electionTimeout = time.Second
	// commitEvery is how soon an idle leader tells its followers what has been committed.
	commitEvery = 15 * time.Millisecond
	maxAppend   = 256 // Entries in one append, by default.
	askEvery    = 100 * time.Millisecond
	remindEvery = 10 * time.Second
)

var (
	// ErrNotLeader means that this member did not lead throughout a call. A proposal may yet be committed.
	ErrNotLeader = errors.New("this member does not lead")
	// ErrClosed is why a member stopped, if nothing failed.
	ErrClosed = errors.New("this member has shut down")
)

// Options are a member's settings and its seams.
type Options struct {
	Name string
	Zone string // Where it runs. Only people go by it.
	Dir  string
	// Members lists one, three or five, this one included. An empty disk learns its peers here, and these addresses
	// override those in the log.
	Members     []Peer
	Credentials *pki.Credentials
	Role        pki.Role // Of the members' certificates. Empty means brokers, whose log is the ledger.
	// Dial opens every outgoing connection; TLS goes on top. Nil means a net.Dialer.
	Dial  func(ctx context.Context, network, address string) (net.Conn, error)
	Moves *Moves // Set it to share what the member learns with other dials.
	// BeforeSync, if set, runs before each sync of the disk, once the folder is open.
	BeforeSync func()
	Logger     *slog.Logger  // Nil means slog.Default.
	Reads      uint32        // The newest format of entries that the Machine reads. See format.go.
	LeastReads uint32        // It does not start beside a member whose Reads is lower.
	KeyID      string        // Optional: names a key that the Machine has. See [Log.VoterWithoutKey].
	Gather     time.Duration // How long a proposal waits for others to share its sync.
	// MaxAppend lowers the entries in one append, where they are large. A member holds a few times as many in memory.
	MaxAppend int
	// KeepForJoiner, if set, returns how many bytes of log are worth keeping for a member that installs a snapshot.
	KeepForJoiner func() int64
	// AddsMembers has a leader bring in each of its Members that has no vote. Without it, only [Log.Add] does.
	AddsMembers bool
	// Readiness, if set, says whether the member's owner could use the lead now. It must not wait.
	Readiness func() Readiness
	Database  Database // Set it if the Machine has one.
}

// WithDefaults fills in what o leaves nil.
func (o Options) WithDefaults() Options {
	if o.Role == "" {
		o.Role = pki.Broker
	}
	if o.Dial == nil {
		o.Dial = new(net.Dialer).DialContext
	}
	if o.Moves == nil {
		o.Moves = new(Moves)
	}
	if o.BeforeSync == nil {
		o.BeforeSync = func() {}
	}
	if o.Readiness == nil {
		o.Readiness = func() Readiness { return Ready }
	}
	if o.Logger == nil {
		o.Logger = slog.Default()
	}
	return o
}

// Log is one member's part in the replicated log. It is safe for concurrent use.
type Log struct {
	options  Options
	process  uint64
	disk     *disk
	gate     *gate
	pacts    *pacts
	setAside atomic.Bool // Its folder holds a damaged copy.
	applier  *applier
	gatherer gatherer
	joiners  joiners
	links    links
	accepted chan net.Conn
	founding chan func() // Run between rounds of asking.

	ctx     context.Context // Its end silences the member; its cause is the reason.
	stop    context.CancelCauseFunc
	workers sync.WaitGroup

	hasSeated  atomic.Bool  // This process has given another member a seat.
	rested     atomic.Int64 // A time.Duration: the rests of the snapshot under way.
	waiting    atomic.Pointer[string]
	yielded    atomic.Pointer[yield]
	overloaded atomic.Bool
	engine     atomic.Pointer[engine] // Nil until the gate is passed.
	changing   *semaphore.Weighted    // Held through a change of members.
}

// engine is the library, running.
type engine struct {
	*raft.Raft
	transport *transport
	reloading sync.Mutex

	resigned       atomic.Uint64 // A term in which it has given up the lead. The library finds out when nobody answers it.
	uncommittedFor atomic.Int64  // A time.Duration: how long a leader has had entries, and committed none.
}

// lead is as in [Log.Lead].
func (e *engine) lead() uint64 {
	if term := e.CurrentTerm(); e.State() == raft.Leader && term != e.resigned.Load() {
		return term
	}
	return 0
}

// Open checks the data folder and starts a member, which then waits for its peers in the background. The caller
// passes their connections to [Log.Serve].
func Open(options Options, machine Machine) (*Log, error) {
	options = options.WithDefaults()
	if err := ValidateMembers(options.Name, options.Members); err != nil {
		return nil, err
	}
	l := &Log{
		options: options, process: rand.Uint64() | 1, gate: newGate(options.Name, options.Members), pacts: newPacts(options.Name),
		accepted: make(chan net.Conn), founding: make(chan func()), changing: semaphore.NewWeighted(1),
	}
	l.ctx, l.stop = context.WithCancelCause(context.Background())
	l.waiting.Store(new("asking the other members"))
	var err error
	if l.disk, err = l.openOrSetAside(); err != nil {
		return nil, err
	}
	l.setAside.Store(hasSetAside(options.Dir))
	l.gate.callers = l.disk.label.Callers
	if owner := l.disk.label.Name; owner != "" && owner != options.Name {
		return nil, errors.Join(fmt.Errorf("%s belongs to member %q, not %q", options.Dir, owner, options.Name), l.disk.close())
	}
	l.applier = &applier{machine: machine, disk: l.disk, rest: l.rest}
	l.workers.Go(func() { l.stop(l.run()) })
	return l, nil
}

// Done is closed when the member has stopped, by itself or by Close. It says nothing to anyone after that.
func (l *Log) Done() <-chan struct{} { return l.ctx.Done() }

// Err returns why the member stopped, or nil.
func (l *Log) Err() error { return context.Cause(l.ctx) }

// Stop silences the member for good. The first reason given is the one that Err returns.
func (l *Log) Stop(reason error) { l.stop(reason) }

// Close stops the member as a crash would, and lets go of its folder.
func (l *Log) Close() error {
	l.stop(ErrClosed)
	l.workers.Wait()
	return l.disk.close()
}

func (l *Log) run() error {
	if err := l.passGate(); err != nil {
		return err
	}
	e, err := l.startEngine()
	if err != nil {
		return err
	}
	l.workers.Go(e.transport.run)
	l.workers.Go(func() { l.watchLeader(e) })
	l.workers.Go(func() { l.watchProgress(e) })
	l.workers.Go(func() { l.probeLinks(dialled) })
	l.workers.Go(func() { l.probeLinks(large) })
	l.workers.Go(func() { l.compact(e) })
	l.workers.Go(func() { l.saveCommitted(e) })
	l.workers.Go(l.keepPacts)
	l.workers.Go(l.awaitUpgrade)
	if l.options.AddsMembers {
		l.workers.Go(l.addListedMembers)
	}
	l.workers.Go(func() { l.disk.keepSyncing(l.ctx) })
	for {
		select {
		case leads := <-e.LeaderCh():
			l.options.Logger.Info("the lead changed", "member", l.options.Name, "leads", leads, "term", e.CurrentTerm())
			l.applier.changed.Fire()
		case <-l.ctx.Done():
			return e.Shutdown().Error()
		}
	}
}

// passGate asks the others until all have answered, then saves their cluster id and their highest term.
func (l *Log) passGate() error {
	if !l.listenIfAlone() {
		return l.Err()
	}
	remindAt := time.Now().Add(2 * time.Second)
	for {
		errs := l.askForGate()
		own, err := l.standingAtGate()
		if err != nil {
			return err
		}
		cluster, term, err := l.passUnlessOld(own)
		if err == nil {
			l.pacts.takeUp(l.gate.heard())
			if err := l.disk.claim(l.options.Name, cluster, term); err != nil {
				return err
			}
			return l.noteUpgrade(l.gate.heard())
		}
		if errors.Is(err, ErrRemoved) {
			return err
		}
		if errors.Is(err, errForked) {
			if err := l.startOver(); err != nil {
				return err
			}
			continue
		}
		if l.options.Role != pki.Broker {
			err = WithoutAdvice(err)
		}
		l.waiting.Store(new(err.Error()))
		if time.Now().After(remindAt) {
			l.options.Logger.Warn("this member can't start yet", "member", l.options.Name, "reason", err, "errors", errs)
			remindAt = time.Now().Add(remindEvery)
		}
		select {
		case found := <-l.founding:
			found()
		case <-time.After(askEvery):
		case <-l.ctx.Done():
			return l.Err()
		}
	}
}

// askForGate asks everyone once, and those who answer again for as long as the gate wants that.
func (l *Log) askForGate() map[string]error {
	peers, failures := l.gate.others(l.standingWithHistory()), map[string]error{}
	for again := true; again && l.Err() == nil; {
		skips := l.gate.skips()
		if skips != "" {
			l.pacts.fence(skips, termUnknown)
		}
		answers, errs := l.askWith(plain, greeting{Skips: skips}, peers, greetTimeout)
		l.pacts.takeUpFences(answers)
		again = l.gate.hear(answers) || l.gate.chooseSkipped(l.standingWithHistory())
		peers = slices.DeleteFunc(peers, func(p Peer) bool { return errs[p.Name] != nil })
		maps.Copy(failures, errs)
	}
	return failures
}

func (l *Log) startEngine() (*engine, error) {
	// The library reports every failed heartbeat as an error. What matters of it is said here, once.
	logger := hclog.New(&hclog.LoggerOptions{
		Name: l.options.Name, Level: hclog.Info, DisableTime: true,
		Output: slog.NewLogLogger(l.options.Logger.Handler(), slog.LevelDebug).Writer(),
	})
	config, appended := raft.DefaultConfig(), cmp.Or(l.options.MaxAppend, maxAppend)
	config.LocalID, config.Logger = raft.ServerID(l.options.Name), logger
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = electionTimeout, electionTimeout, electionTimeout
	config.CommitTimeout, config.MaxAppendEntries, config.BatchApplyCh = commitEvery, appended, true
	config.SnapshotThreshold = math.MaxUint64 // compact decides, by size too.
	config.ShutdownOnRemove = false
	entries, err := raft.NewLogCache(2*appended, keptLog{l.disk, l})
	if err != nil {
		return nil, err
	}
	stable := votes{l.disk, func(candidate string) bool { return candidate != l.options.Name || l.caughtUp() }}
	e := &engine{transport: newTransport(l, logger)}
	if e.Raft, err = raft.NewRaft(config, l.applier, entries, stable, l.disk, e.transport); err != nil {
		return nil, errors.Join(err, e.transport.Close())
	}
	l.engine.Store(e)
	return e, nil
}

func (l *Log) caughtUp() bool { return l.gate.caughtUp(l.disk.standing().Last) }

// sleep reports whether the member still runs after d.
func (l *Log) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-l.ctx.Done():
		return false
	}
}

// Standing returns what the member knows of itself. It never waits for the disk or the network.
func (l *Log) Standing() Standing {
	pacts := l.pacts.standing() // First, so that the position beside a pledge is from after it.
	s := l.disk.standing()
	s.Name, s.Reads, s.Pacts, s.SetAside = l.options.Name, l.options.Reads, pacts, l.setAside.Load()
	s.Zone, s.Process, s.KeyID = l.options.Zone, l.process, l.options.KeyID
	e := l.engine.Load()
	if e == nil {
		s.Phase, s.Waiting = Starting, *l.waiting.Load()
	} else {
		l.describe(e, &s)
		l.describeProgress(e, &s)
	}
	if err := l.Err(); err != nil {
		s.Phase, s.Waiting = Stopped, err.Error()
	}
	return s
}

func (l *Log) describe(e *engine, s *Standing) {
	s.Seats = seatsOf(e.GetConfiguration().Configuration())
	s.Moved = l.moved(s.Seats)
	s.Leader, _, s.Silence = e.transport.lastLeader()
	if s.Applied = l.applier.applied.Load(); s.Applied == 0 {
		s.Applied = e.AppliedIndex()
	}
	switch {
	case e.lead() != 0:
		s.Phase, s.Leader, s.Silence = Leading, s.Name, 0
	case !l.gate.caughtUp(s.Last):
		s.Phase, s.Waiting = CatchingUp, "its log is behind that of another member, and it needs a leader to copy from"
	case !s.Votes(s.Name):
		s.Phase, s.Waiting = Following, "it has no vote until `sublet ledger add` finishes"
		if l.options.AddsMembers {
			s.Waiting = "it has no vote until it has caught up with a leader whose settings name it"
		}
	default:
		s.Phase = Following
	}
}

// Lead returns the term in which this member believes that it leads, or zero.
func (l *Log) Lead() uint64 {
	e := l.engine.Load()
	if e == nil || l.Err() != nil {
		return 0
	}
	return e.lead()
}

// Changed returns a channel that is closed when this member next gains or loses the lead, or the members change.
func (l *Log) Changed() <-chan struct{} { return l.applier.changed.Next() }

// Propose commits an entry, and returns what the Machine made of it. Concurrent proposals share their syncs.
// After an error the entry may or may not be committed.
func (l *Log) Propose(ctx context.Context, entry []byte) (any, error) {
	var future raft.ApplyFuture
	err := l.commit(ctx, func(e *engine) raft.Future {
		future = l.gatherer.apply(e, entry, l.options.Gather)
		return future
	})
	if err != nil {
		return nil, err
	}
	if err, failed := future.Response().(error); failed {
		return nil, err
	}
	return future.Response(), nil
}

// Barrier returns once this member's state holds everything that was committed before the call, under any leader.
func (l *Log) Barrier(ctx context.Context) error {
	return l.commit(ctx, func(e *engine) raft.Future { return e.Barrier(enqueueTimeout) })
}
