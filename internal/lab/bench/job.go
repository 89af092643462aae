package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/bench/harm"
	"sublet.example/sublet/internal/lab/bench/metal"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// WorkerCommand is the argument on which this program must call [Work].
const WorkerCommand = "bench-worker"

// role is what a worker does.
type role string

const (
	roleServer    role = "server"
	roleScheduler role = "scheduler"
	roleNodes     role = "nodes"
	roleSweeper   role = "sweeper"
)

// job is the first line of a worker's input. Each later line is a harm.State.
type job struct {
	Role role
	Name string // Of this life of the worker. It names its files.
	Dir  string // Its disk.
	Harm harm.State

	Load
	Plan    Plan
	Real    *metal.Place // Nil if the nodes are simulated.
	CA      string
	Profile string // A folder for profiles, or empty.

	Server   int           // For roleServer.
	Nodes    []int         // For roleNodes.
	BootOver time.Duration // Likewise.

	// For the scheduler and the nodes.
	Source  Source
	Run     *history.Run
	Start   time.Time
	History string       // Empty keeps none.
	Tasks   *metal.Place // Makes the scheduler's tasks real commands. Nil if every node is simulated.
	ProbeAt []time.Duration
	Serve   bool // The scheduler takes tasks from others too.
	// SecretsKey goes with Serve. It is made for the run, and rests on no disk.
	SecretsKey [32]byte
}

// glance is what a worker prints about once a second, for the terminal.
type glance struct {
	fleet.Census
	Queued, Unfinished int             // The scheduler's tasks.
	Lent               grant.Resources // The targets that it holds.
	Lag                time.Duration   // The longest that the worker has been kept from running.
}

// assignment is a job as its worker sees it.
type assignment struct {
	job
	ca     *pki.CA
	origin mono.Time
	log    *slog.Logger
	out    *json.Encoder
	harm   atomic.Pointer[harm.State]
	// gate holds all of its traffic. Its members' gate holds the ledger's, which a delay spares.
	gate, membersGate netfault.Gate
	credentials       *pki.Credentials // A server's or the scheduler's.
}

// Work is the whole life of a worker process. It ends when its input does.
func Work(ctx context.Context, in io.Reader, out io.Writer, log *slog.Logger) error {
	input, a := json.NewDecoder(in), &assignment{log: log, out: json.NewEncoder(out)}
	if err := input.Decode(&a.job); err != nil {
		return fmt.Errorf("read the job: %w", err)
	}
	if a.Role == roleSweeper {
		return sweep(in, a.Dir, a.Real)
	}
	if err := a.prepare(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for state := new(harm.State); input.Decode(state) == nil; state = new(harm.State) {
			a.suffer(state)
		}
	}()
	if a.Profile != "" {
		defer startProfiles(a.Profile, a.Name, log)()
	}
	switch a.Role {
	case roleServer:
		return a.runServer(ctx)
	case roleScheduler:
		return a.runScheduler(ctx)
	case roleNodes:
		return a.runNodes(ctx)
	default:
		return fmt.Errorf("unknown role %q", a.Role)
	}
}

func (a *assignment) prepare() (err error) {
	a.origin = mono.Now().Add(time.Until(a.Start))
	if a.ca, err = pki.LoadCA(a.CA); err != nil {
		return err
	}
	request := pki.Request{Identity: pki.Identity{Role: pki.Scheduler, Name: "bench", Pools: []string{pool}}}
	request.Hosts = []string{a.Plan.Hosts[centre], "localhost"}
	if a.Role == roleServer {
		server := a.Plan.Servers[a.Server]
		request.Identity, request.Hosts[0] = pki.Identity{Role: pki.Broker, Name: server.Name}, a.Plan.Hosts[server.Part]
	}
	if a.credentials, err = a.identity(request); err != nil {
		return err
	}
	a.suffer(&a.Harm)
	return nil
}

// identity keeps a server's on its disk, as a real one's is, so that its session tickets outlast a restart.
func (a *assignment) identity(request pki.Request) (*pki.Credentials, error) {
	if a.Role != roleServer {
		return issue(a.ca, request)
	}
	dir := filepath.Join(a.Dir, "certs")
	bundle, err := pki.ReadBundle(dir)
	if err != nil {
		if bundle, err = a.ca.Issue(request); err == nil {
			err = bundle.Write(dir)
		}
	}
	if err != nil {
		return nil, err
	}
	return bundle.Credentials()
}

func issue(ca *pki.CA, request pki.Request) (*pki.Credentials, error) {
	bundle, err := ca.Issue(request)
	if err != nil {
		return nil, err
	}
	return bundle.Credentials()
}

func (a *assignment) suffer(state *harm.State) {
	a.harm.Store(state)
	a.gate.Set(state.Net)
	a.membersGate.Set(netfault.Conditions{Deaf: state.Net.Deaf, Mute: state.Net.Mute, Delay: a.ZoneRoundTrip / 2})
	a.credentials.SkewClock(state.Clock)
}

// now returns the time of the run.
func (a *assignment) now() time.Duration { return mono.Now().Sub(a.origin) }

// show prints a glance each second, and flushes the record. It also times how late this process wakes, since a
// harness that is short of CPU makes the product look slow.
func (a *assignment) show(ctx context.Context, record record, look func() glance) error {
	const period, periodsToShow = 50 * time.Millisecond, 20
	var lag time.Duration
	for i := 1; ; i++ {
		due := a.now() + period
		if !a.reach(ctx, due) {
			return nil
		}
		if due > 0 {
			lag = max(lag, a.now()-due)
		}
		if i%periodsToShow == 0 {
			g := look()
			g.Lag = lag
			if err := errors.Join(record.Flush(), a.out.Encode(g)); err != nil {
				return err
			}
		}
	}
}

// reach waits for a time of the run, and reports false if the worker is told to end first.
func (a *assignment) reach(ctx context.Context, at time.Duration) bool {
	return sleep(ctx, at-a.now()) == nil
}

// sweep removes a folder, and what is left of real nodes, once the part that made it has died. A part that ends in good order kills its sweeper.
func sweep(in io.Reader, dir string, real *metal.Place) error {
	const othersDie = 300 * time.Millisecond
	_, err := io.Copy(io.Discard, in)
	time.Sleep(othersDie)
	return errors.Join(err, real.Sweep(), os.RemoveAll(dir))
}

// sleep returns nil after d, or ctx's cause if that ends first.
func sleep(ctx context.Context, d time.Duration) error {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// every calls f at each period until ctx ends or f fails. It returns only f's error.
func every(ctx context.Context, period time.Duration, f func() error) error {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			if err := f(); err != nil {
				return err
			}
		case <-ctx.Done():
			return nil
		}
	}
}
