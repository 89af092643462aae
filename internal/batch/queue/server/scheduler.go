// Package server is the batch scheduler's process. The leader of one or three [Scheduler]s runs a [queue.Core] for a term (term.go),
// and commits its changes to a Raft log. Every replica applies them to a store of its own. A standby applies them to a Core
// as well (replica.go), so that it has nothing to read when it takes over.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/chunks"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/batch/upstream"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// retryEvery paces the waits for a folder, for a founding and for the lead.
const retryEvery = 100 * time.Millisecond

// ErrStandby means that the scheduler does not hold the queue, or lost it during the call.
var ErrStandby = errors.New("this scheduler is a standby, or is starting or stopping")

// Options sets up a Scheduler.
type Options struct {
	Dir string // Holds this scheduler's copy of the queue.
	// Client's Observer and Logger are replaced by those below. Its Standby is for a lone scheduler, which then
	// also waits for its folder to be free.
	Client client.Options

	// Replicas lists three schedulers, with the addresses of their APIs, and Name says which this is. Empty means that it is alone.
	Replicas []raftlog.Peer
	Name     string
	Zone     string          // Optional: where it runs.
	DialPeer client.DialFunc // Optional.

	Listener    net.Listener     // For the API. Optional for a lone scheduler. Run closes it.
	Credentials *pki.Credentials // For the API.
	Store       chunks.Opener    // Optional: the cluster's store, for large inputs.
	InputQuota  grant.Bytes      // Optional: how much each team may have there.
	SecretsKeys store.Keyring    // Optional, until the queue has a key. Without one, no secret can be set.
	Observer    queue.Observer   // Optional. Its methods must not call the Scheduler.
	Logger      *slog.Logger     // Optional.

	// CountFromOne numbers the tasks 1, 2, 3, for a harness that names them before it submits them. It is off because
	// a lost or restored folder would then use ids again; see journal/designs/task-ids.md.
	CountFromOne bool
	// CommitDelay is added to each commit, for a harness whose lone scheduler stands for replicas in other zones.
	CommitDelay time.Duration

	// For tests. Nil means none.
	files      vfs.FS // In place of the real ones, beneath the database.
	beforeSync func() // Of the log.
}

// Check says what is wrong with the options, if anything.
func (o Options) Check() error {
	if err := o.checkReplicas(); err != nil {
		return err
	}
	return o.Client.Check()
}

// Scheduler is one replica of a queue. While it leads, it runs the queue on a cluster. It is safe for concurrent use.
type Scheduler struct {
	options    Options
	peerClient *http.Client
	moves      raftlog.Moves
	revoked    *pki.KeptList // Nil with no API.
	outputs    func() *client.Brokers
	execs      func() *client.Execs
	inputs     func() *client.Inputs
	diskSpace  func(dir string) (free, size grant.Bytes, err error)
	submitting *semaphore.Weighted
	live       *liveUsage
	tickets    tickets
	paused     atomic.Bool
	gap        atomic.Bool // It has found its queue behind the ledger.
	contact    upstream.Contact

	life    context.Context // Ends before the log is closed, or when the database fails.
	stop    context.CancelCauseFunc
	folder  *os.File // Holds its lock.
	replica *replica
	log     atomic.Pointer[raftlog.Log] // Nil while a standby waits for its folder.
	term    atomic.Pointer[term]        // Nil while it does not lead.
}

// New opens the data folder. A lone scheduler that is no standby has its queue on return, so that tasks can be
// submitted while the brokers are away; its calls wait for Run, which must follow.
func New(o Options) (*Scheduler, error) {
	if err := o.Check(); err != nil {
		return nil, err
	}
	if o.Logger = cmp.Or(o.Logger, slog.Default()); len(o.Replicas) == 0 {
		o.Name, o.Replicas = loneMember.Name, []raftlog.Peer{loneMember}
	}
	s := &Scheduler{options: o, diskSpace: diskSpace, submitting: semaphore.NewWeighted(int64(maxSubmitting))}
	s.options.Client.Learned = s.contact.Brokers
	s.live = newLiveUsage(s.operators())
	s.outputs = upstream.Present(s, &s.options.Client, client.NewBrokers)
	s.execs = upstream.Present(s, &s.options.Client, client.NewExecs)
	s.inputs = upstream.Present(s, &s.options.Client, client.NewInputs)
	s.life, s.stop = context.WithCancelCause(context.Background())
	s.replica = &replica{ctx: s.life, options: &s.options, fetch: func(least *pb.Head, dir string) error { return s.fetch(s.life, least, dir) }}
	s.replica.fail, s.replica.term = s.fail, func() uint64 { return s.logStanding().Term }
	if o.Listener != nil {
		s.peerClient = client.HTTPClient(o.Credentials.ClientTLSFor(pki.Scheduler), o.DialPeer)
		var err error
		if s.revoked, err = o.Credentials.LoadList(o.Dir); err != nil {
			return nil, err
		}
	}
	err := s.open()
	if err == nil && s.options.alone() {
		err = s.beginTerm(s.life)
	}
	if err != nil && (!o.Client.Standby || !errors.Is(err, errInUse)) {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func (s *Scheduler) open() (err error) {
	o := &s.options
	if s.folder, err = lockFolder(o.Dir); err != nil {
		return err
	}
	if err := s.replica.open(); err != nil {
		return err
	}
	log, err := raftlog.Open(s.logOptions(), s.replica)
	if s.log.Store(log); err != nil {
		return s.explain(err)
	}
	// A log that was set aside is copied again, and no queue is founded beside it.
	if own := log.Standing(); own.Cluster == 0 && (o.alone() || s.replica.head.Load().GetSequence() > 0 && !own.SetAside) {
		return o.damaged(errors.New("its log is empty"))
	}
	return nil
}

// explain gives an error of the log the advice that suits a scheduler.
func (s *Scheduler) explain(err error) error {
	if plain := raftlog.WithoutAdvice(err); errors.Is(plain, store.ErrDamaged) && plain.Error() != err.Error() {
		return s.options.damaged(plain)
	}
	return err
}

// fail stops the scheduler for a fault of its database. The log falls silent at once, so that another replica leads.
func (s *Scheduler) fail(cause error) {
	if errors.Is(cause, store.ErrDamaged) {
		cause = s.options.damaged(cause)
	}
	s.stop(cause)
	if log := s.log.Load(); log != nil {
		log.Stop(cause)
	}
}

func (s *Scheduler) close() (err error) {
	s.stop(nil)
	if log := s.log.Load(); log != nil {
		err = log.Close()
	}
	if err = errors.Join(err, s.replica.close()); s.folder != nil {
		err = errors.Join(err, s.folder.Close())
	}
	return err
}

// Run schedules until ctx ends, which is no error. A scheduler that loses the lead goes on as a standby.
func (s *Scheduler) Run(ctx context.Context) error {
	g, running := errgroup.WithContext(ctx)
	g.Go(func() error { return s.runTerms(running) })
	g.Go(func() error {
		select {
		case <-s.life.Done():
			return context.Cause(s.life)
		case <-running.Done():
			return nil
		}
	})
	g.Go(func() error { s.keepPurged(running); return nil })
	if s.options.Listener != nil {
		g.Go(func() error { return s.serve(running) })
		g.Go(func() error { s.followRevoked(running); return nil })
		g.Go(func() error { s.contact.Keep(running, s, s.options.Client); return nil })
	}
	if !s.options.alone() {
		g.Go(func() error { s.foundIfFirst(running); return nil })
	}
	err := g.Wait()
	if err = cmp.Or(context.Cause(s.life), err); errors.Is(err, context.Cause(ctx)) {
		err = nil
	}
	return errors.Join(err, s.close())
}

func (s *Scheduler) runTerms(ctx context.Context) error {
	for s.log.Load() == nil {
		if err := mono.Sleep(ctx, retryEvery); err != nil {
			return context.Cause(ctx)
		}
		if err := s.open(); err != nil && !errors.Is(err, errInUse) {
			return err
		}
	}
	for {
		if s.term.Load() == nil {
			if err := s.beginTerm(ctx); err != nil {
				return err
			}
		}
		err := s.term.Load().run(ctx)
		if s.term.Store(nil); ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if !errors.Is(err, errDeposed) {
			return err
		}
		s.options.Logger.Warn("this scheduler is now a standby", "cause", err)
		if err := s.log.Load().Err(); err != nil {
			return s.explain(err)
		}
		if err := s.replica.takeBack(); err != nil {
			return err
		}
	}
}

// beginTerm waits until this scheduler leads, and its copy holds all that was ever committed.
func (s *Scheduler) beginTerm(ctx context.Context) error {
	for log := s.log.Load(); ; {
		changed := log.Changed()
		if number := log.Lead(); number != 0 && log.Barrier(ctx) == nil && log.Lead() == number {
			if err := s.replica.checkLog(); err != nil {
				return err
			}
			if core, head := s.replica.lend(); core != nil {
				s.options.Logger.Info("queue taken", "queue", head.GetQueue(), "unfinished", core.Unfinished())
				t, err := s.newTerm(number, core, head)
				s.term.Store(t)
				return err
			}
		}
		select {
		case <-changed:
		case <-time.After(retryEvery):
		case <-log.Done():
			return s.explain(log.Err())
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// foundIfFirst has the first replica by name start an empty queue, once all three have said that they hold none.
func (s *Scheduler) foundIfFirst(ctx context.Context) {
	if slices.ContainsFunc(s.options.Replicas, func(p raftlog.Peer) bool { return p.Name < s.options.Name }) {
		return
	}
	genesis := func(group grant.ClusterID, w io.Writer) error {
		s.options.Logger.Warn("no replica has a queue, so an empty one starts; if this pool had one, its tasks are lost")
		head := s.options.newHead()
		head.Group = uint64(group)
		return writeHead(w, head)
	}
	for {
		if err := s.log.Load().Found(ctx, genesis); err == nil || errors.Is(err, raftlog.ErrFounded) || mono.Sleep(ctx, retryEvery) != nil {
			return
		}
	}
}

// alarmFor is how much of the queue's age a gap raises the alarm for, whichever process leads.
const alarmFor = time.Hour

// raisesAlarm reports whether this process has found a gap, or the queue has lately.
func (s *Scheduler) raisesAlarm() bool {
	at := s.replica.head.Load().GetProgress()
	return s.gap.Load() || at.GetGapMicros() != 0 && at.GetAgeMicros()-at.GetGapMicros() < alarmFor.Microseconds()
}

func (s *Scheduler) peers() []raftlog.Peer {
	return slices.DeleteFunc(slices.Clone(s.options.Replicas), func(p raftlog.Peer) bool { return p.Name == s.options.Name })
}

// leading returns the present term, or ErrStandby.
func (s *Scheduler) leading() (*term, error) {
	if t := s.term.Load(); t != nil {
		return t, nil
	}
	if log := s.log.Load(); log != nil {
		if own := log.Standing(); own.InTouch() && own.Leader != own.Name {
			return nil, fmt.Errorf("%w; %s leads", ErrStandby, own.Leader)
		}
	}
	return nil, ErrStandby
}

// Counts returns the queue's counts, which are zero in a standby.
func (s *Scheduler) Counts() (counts queue.Counts) {
	if t := s.term.Load(); t != nil {
		_ = t.use(func(mono.Time) error {
			counts = t.core.Counts()
			return nil
		})
	}
	return counts
}

// Ready returns nil while this scheduler holds the pool's session, hears from the ledger, and so may place work.
func (s *Scheduler) Ready() error {
	err := errors.New("this scheduler holds no session: it is a standby, or can't reach the brokers")
	s.Do(func(now mono.Time, core *session.Core) {
		if core.InTouch(now) {
			err = nil
		}
	})
	return err
}

// stale says why a leader's answers may be out of date, or nothing if they are not.
func (s *Scheduler) stale() string {
	if s.Ready() == nil {
		return ""
	}
	return "the scheduler is not in touch with the ledger, so tasks may have started or ended unseen"
}

// SetPaused stops or resumes the placing of tasks.
func (s *Scheduler) SetPaused(paused bool) { s.paused.Store(paused) }

// Do is [client.Client.Do] while this scheduler leads. Otherwise it does nothing.
func (s *Scheduler) Do(f func(now mono.Time, core *session.Core)) {
	if t := s.term.Load(); t != nil {
		t.client.Do(f)
	}
}
