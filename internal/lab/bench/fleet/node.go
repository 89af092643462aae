package fleet

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/bench/harm"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/lab/simnode"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// bootTime is what a machine's monotonic clock reads when its agent first starts after a loss of power.
const bootTime = 10 * time.Second

// node is one machine, and the agent that runs on it from time to time.
type node struct {
	fleet       *Fleet
	name, group string
	credentials *pki.Credentials
	gate        netfault.Gate
	arrivals    arrivals
	live        *simnode.Live
	model       *model                  // Nil unless hollow nodes copy it.
	process     atomic.Pointer[process] // Nil while no agent runs.

	// live guards the rest.
	machine *simnode.Machine
	tap     *history.NodeTap
	counter counter
	faults  harm.Faults
}

func (f *Fleet) issue(which scenario.Node) (*pki.Credentials, error) {
	bundle, err := f.opts.CA.Issue(pki.Request{Identity: pki.Identity{Role: pki.Node, Name: which.Name, Pools: []string{pki.AnyPool}}})
	if err != nil {
		return nil, err
	}
	return bundle.Credentials()
}

func newNode(f *Fleet, machines *simnode.Fleet, which scenario.Node) (*node, error) {
	credentials, err := f.issue(which)
	if err != nil {
		return nil, err
	}
	group := &f.opts.Scenario.Fleet[which.Group]
	n := &node{fleet: f, name: which.Name, group: group.Name, credentials: credentials, gate: netfault.Gate{From: f.opts.From}}
	n.counter = counter{Sink: f.opts.Sink, Census: Census{Capacity: group.Capacity}}
	if f.opts.Hollow > 0 {
		n.model = newModel()
		n.counter.Sink = &modelSink{Sink: f.opts.Sink, model: n.model, node: n}
	}
	n.tap = history.NewNodeTap(&n.counter, which.Index)
	n.machine = machines.New(which, n.tap, simnode.Clock{Origin: f.opts.Origin}, f.now())
	n.live = simnode.NewLive(n.machine, func() { n.process.Load().step() })
	return n, nil
}

// apply does or undoes a fault, all at one instant of the machine.
func (n *node) apply(e *scenario.Event) {
	n.live.Lock()
	defer n.live.Unlock()
	if n.machine.StrikeUshers(e); e.Target == scenario.Ushers {
		return
	}
	if e.Undo {
		n.undo(e)
	} else {
		n.do(e)
	}
	n.faults.Apply(e)
	state := n.faults.State()
	if state.Paused || !n.machine.Running() {
		state.Net.Deaf, state.Net.Mute = true, true // So a machine that loses power closes no socket.
	}
	n.gate.Set(state.Net)
	n.credentials.SkewClock(state.Clock)
	if state.Dead && n.dropAgent() {
		n.tap.Unlinked(n.machine.At())
	}
	n.process.Load().freeze(state.Paused)
	n.live.EndTurn()
}

func (n *node) do(e *scenario.Event) {
	switch m := n.machine; {
	case e.Target == scenario.Nodes && e.Do == scenario.Kill:
		m.PowerOff()
		n.counter.Idle, n.counter.Batch = n.counter.Capacity, grant.Resources{}
	case e.Target == scenario.Nodes:
		m.Pause()
	case e.Do == scenario.Clock:
		m.JumpWall(e.By)
	case stopsAgent(e.Do):
		m.AgentDown()
	}
}

func (n *node) undo(e *scenario.Event) {
	switch m := n.machine; {
	case e.Target == scenario.Nodes && e.Do == scenario.Kill:
		m.SetClock(simnode.Clock{Origin: mono.Time(bootTime - m.At())})
		m.PowerOn()
	case e.Target == scenario.Nodes:
		m.Resume()
	case e.Do == scenario.Clock:
		m.JumpWall(-e.By)
	case e.Do == scenario.Wipe:
		m.Wipe()
		m.AgentUp()
	case e.Do == scenario.Rollback:
		m.Rollback(e.At - e.For - e.By)
		m.AgentUp()
	case stopsAgent(e.Do):
		m.AgentUp()
	}
}

func stopsAgent(a scenario.Action) bool {
	return a == scenario.Kill || a == scenario.Pause || a == scenario.Wipe || a == scenario.Rollback
}

// dropAgent kills the agent, and reports whether there was one. The caller holds live.
func (n *node) dropAgent() bool {
	p := n.process.Swap(nil)
	if p != nil {
		p.kill()
	}
	return p != nil
}

// settle starts an agent if there should be one and is none.
func (n *node) settle(ctx context.Context) error {
	n.live.Lock()
	due := n.process.Load() == nil && n.machine.Condition() == history.Healthy
	n.live.Unlock()
	if !due {
		return nil
	}
	opts, labels := &n.fleet.opts, map[string]string{GroupLabel: n.group}
	if opts.TakesPods {
		labels[grant.PodsLabel] = grant.PodsToo
	}
	p, err := startProcess(ctx, n.live, agent.Options{
		Node: n.name, Machine: n.name, Labels: labels,
		Host: n.machine, Now: n.machine.Now, Policy: n.newPolicy, Tap: (*linkTap)(n),
		SpareAfter: opts.SpareAfter, Brokers: opts.Brokers, Dial: n.dial, Logs: n, Log: opts.Log.With("node", n.name),
	})
	n.process.Store(p)
	return err
}

func (n *node) newPolicy(history []byte) planner.Policy {
	policy := n.fleet.opts.Policy(history)
	if n.model != nil {
		return modelPolicy{policy, n.model}
	}
	return policy
}

func (n *node) dial(ctx context.Context, broker string) (net.Conn, error) {
	raw, err := n.gate.Dial(ctx, "tcp", broker)
	if err != nil {
		return nil, err
	}
	if len(n.fleet.opts.Scenario.Faults) > 0 { // It costs system calls, and matters only during a cut.
		raw = &watched{Conn: raw, socket: netfault.Socket(raw), arrivals: &n.arrivals}
	}
	return n.fleet.turns.handshake(ctx, raw, n.credentials.ResumingClientTLS(wire.Protocols()))
}

// ReadLog implements agent.Logs. A simulated container prints nothing.
func (n *node) ReadLog(q link.LogQuery) (link.LogChunk, error) {
	n.live.Lock()
	defer n.live.Unlock()
	runs := slices.ContainsFunc(n.machine.Containers(), func(c host.Container) bool { return c.ID == q.ID && c.Phase != host.Gone })
	chunk := link.LogChunk{Offset: q.Offset, Done: !runs}
	if n.fleet.opts.TakesPods && q.Offset == 0 {
		chunk.Data = []byte("the output of " + q.ID + "\n")
	}
	return chunk, nil
}

// linkTap is a node as its agent's Tap. The agent holds live around each call.
type linkTap node

func (t *linkTap) Hello(mono.Time, link.Hello)         {}
func (t *linkTap) Welcome(_ mono.Time, w link.Welcome) { t.tap.Welcome(t.machine.At(), w) }
func (t *linkTap) Report(_ mono.Time, r *link.Report)  { t.tap.Report(t.machine.At(), r) }
func (t *linkTap) Closed(mono.Time)                    { t.tap.Unlinked(t.machine.At()) }

func (t *linkTap) Order(_ mono.Time, o *link.Order) {
	at := t.machine.At()
	t.tap.LateOrder(at, t.arrivals.unreadAt(t.fleet.opts.Origin.Add(at)), o)
}
