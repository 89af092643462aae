package agent

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
)

// Options is what an Agent needs.
type Options struct {
	Node    string
	Machine string
	Boot    string // As in link.Hello. Optional.
	Part    string // Likewise.
	Seen    Seen   // What an earlier agent had seen. Optional.
	Labels  map[string]string
	Host    host.Host
	Policy  planner.Maker // Nil means lending.New.
	Brokers []string      // At least one host:port. More are learned from the first link.
	// Dial returns an authenticated connection that speaks wire.ALPN, with its handshake done.
	Dial       func(ctx context.Context, broker string) (net.Conn, error)
	SpareAfter time.Duration        // The least wait between a link and its spare connection. Zero means 10 s.
	Logs       Logs                 // Nil means that the node keeps no output.
	Exec       ExecStep             // Nil refuses every exec.
	Inputs     Inputs               // Nil means that no container reads its input.
	Joined     func(pool string)    // Optional. It is called for each new link.
	StoreSeen  func(link.StoreSeen) // Optional.
	Briefed    func([]link.Brief)   // Optional. It is given all that a broker says of the node's services, whenever that changes.
	Revoked    RevokedList          // Optional.
	// AwaitLog returns once Logs has news for a query, or the context ends. Optional.
	AwaitLog func(context.Context, link.LogQuery)
	// Doubt is called under the lock for each container whose end the ledger may have without this node's word: one that had
	// ended before a link, and one that a broker stops. Optional.
	Doubt func(container.ID)
	// DeleteCheckpoints is given the keys of a [link.DeleteCheckpoints]. It must not block. Optional.
	DeleteCheckpoints func(pool string, keys []string)
	// Starting reports whether a container would not outlive the agent yet, as during a pull. Optional.
	Starting func() bool

	Tap  Tap              // Optional.
	Now  func() mono.Time // Nil means mono.Now.
	Lock sync.Locker      // Held around every use of Host and Tap. Nil means a lock of the Agent's own.
	Log  *slog.Logger     // Nil discards.
}

// Logs reads containers' output. It may be slow, and is called without the lock.
type Logs interface {
	// ReadLog returns what there is now. The Agent fills in the chunk's Tag.
	ReadLog(q link.LogQuery) (link.LogChunk, error)
}

// Tap sees a link's messages as they leave and reach the node. It must not block, or keep the pointers.
type Tap interface {
	Hello(now mono.Time, h link.Hello)
	Welcome(now mono.Time, w link.Welcome)
	Report(now mono.Time, r *link.Report)
	Order(now mono.Time, o *link.Order)
	Closed(now mono.Time)
}

// Agent is a Core on a real clock, with a link that it keeps up by itself. The network never delays Step.
type Agent struct {
	opts Options
	stop context.CancelFunc
	done chan struct{}

	inputs inputWrites

	execCalls execCalls

	// opts.Lock guards these.
	core    *Core
	current *session // Nil between links.
	closed  bool
	self    introduction
}

// Start adopts what is on the host, takes a first step, and dials in the background. The caller then calls Step.
func Start(ctx context.Context, opts Options) (*Agent, error) {
	if len(opts.Brokers) == 0 {
		return nil, errors.New("brokers: at least one address is needed")
	}
	if opts.Policy == nil {
		opts.Policy = planner.New
	}
	if opts.Revoked == nil {
		opts.Revoked = noList{}
	}
	if opts.Doubt == nil {
		opts.Doubt = func(container.ID) {}
	}
	if opts.Now == nil {
		opts.Now = mono.Now
	}
	if opts.Lock == nil {
		opts.Lock = new(sync.Mutex)
	}
	if opts.Log == nil {
		opts.Log = slog.New(slog.DiscardHandler)
	}
	opts.SpareAfter = cmp.Or(opts.SpareAfter, firstSpareWait)
	ctx, stop := context.WithCancel(ctx)
	a := &Agent{opts: opts, stop: stop, done: make(chan struct{}), self: introduction{boot: opts.Boot, part: opts.Part, seen: opts.Seen}}
	cfg := Config{Node: opts.Node, Machine: opts.Machine, Labels: opts.Labels, Incarnation: link.Incarnation(rand.Uint64() | 1)}
	cfg.Silent = (*outlet)(a).Silent
	opts.Lock.Lock()
	a.core = New(cfg, opts.Host, opts.Policy, (*outlet)(a))
	a.core.Step(opts.Now())
	opts.Lock.Unlock()
	go func() {
		defer close(a.done)
		a.keepLinked(ctx)
	}()
	return a, nil
}

// Step runs one step of the Core. Call it every host.Step and on each of the host's wake-ups, or use Run.
func (a *Agent) Step() {
	a.with(func(now mono.Time) { a.core.Step(now) })
}

// An agent that is about to exit stays for at least leaveFor, and then for up to link.Silence until [Core.Left].
const leaveFor = 500 * time.Millisecond

// Run calls Step until ctx ends, then closes the door, finishes its starts, saves the node's history and closes the Agent.
// Containers run on. The context that Start was given should outlive this one.
func (a *Agent) Run(ctx context.Context, wake <-chan struct{}) {
	a.stepUntil(ctx, wake, func(mono.Time) bool { return false })
	var left mono.Time
	a.with(func(now mono.Time) {
		a.core.Leave(now)
		left = now.Add(leaveFor)
	})
	if starting := a.opts.Starting; starting != nil && starting() { // Each start has its own bounds, and a kill cuts it short.
		a.opts.Log.Info("stopping once the containers that are starting have started")
		a.stepUntil(context.WithoutCancel(ctx), wake, func(mono.Time) bool { return !starting() })
	}
	leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaveFor+link.Silence)
	defer cancel()
	a.stepUntil(leaving, wake, func(now mono.Time) bool { return now >= left && a.core.Left() })
	a.with(func(mono.Time) { a.core.Save() })
	a.Close()
}

func (a *Agent) stepUntil(ctx context.Context, wake <-chan struct{}, done func(mono.Time) bool) {
	for finished := false; !finished; {
		select {
		case <-tick.Next(host.Step):
		case <-wake:
		case <-ctx.Done():
			return
		}
		a.with(func(now mono.Time) {
			a.core.Step(now)
			finished = done(now)
		})
	}
}

// Close stops the Agent as abruptly as a crash would. Once it returns, the Host is not used again.
func (a *Agent) Close() {
	a.opts.Lock.Lock()
	a.closed = true
	a.opts.Lock.Unlock()
	a.stop()
	<-a.done
}

// Status returns the agent's account of its node.
func (a *Agent) Status() (s Status) {
	a.with(func(now mono.Time) { s = a.core.Status(now) })
	return s
}

// Seen returns what the next agent should be given. It works after Close too.
func (a *Agent) Seen() Seen {
	a.opts.Lock.Lock()
	defer a.opts.Lock.Unlock()
	return a.self.seen
}

// with runs f under the lock, unless the Agent is closed.
func (a *Agent) with(f func(now mono.Time)) {
	a.opts.Lock.Lock()
	defer a.opts.Lock.Unlock()
	if !a.closed {
		f(a.opts.Now())
	}
}
