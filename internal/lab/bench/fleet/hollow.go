package fleet

import (
	"context"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/lab/simnode"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
)

// A process wakes its nodes in groups, since waking a thread costs more than a beat. That only makes the brokers' load less even.
const beatGrid, exitGrid = 25 * time.Millisecond, 5 * time.Millisecond

// onGrid rounds a time up. Each process has its own phase.
func (f *Fleet) onGrid(at, grid time.Duration) time.Duration {
	phase := time.Duration(f.opts.Nodes[0]) * 3090 * time.Microsecond
	return at + ((phase-at)%grid+grid)%grid
}

// hollow is a node with the real agent, its own certificate, link, lease and containers, but with no services, kernel or
// lending rule. It copies the offers, the speed and the kills of a model. So it loads the control plane as the model does,
// and it sleeps between messages (journal/designs/hollow-nodes.md).
//
// It is its agent's host, policy, tap and lock. Taking the lock brings it up to the present.
type hollow struct {
	fleet *Fleet
	model *model
	agent atomic.Pointer[agent.Agent]

	mu      sync.Mutex
	stopped bool
	timer   *time.Timer
	timerAt time.Duration
	now     time.Duration
	beatAt  time.Duration
	stepBy  time.Duration // A full node reports the room that a start has taken at its next step.
	seen    *modelEvent
	watch   host.Watch
	tap     *history.NodeTap
	counter counter
	// recorded is reused, because a pointer given to the tap escapes.
	recorded history.Step

	containers []host.Container
	exitAt     []time.Duration // Beside containers, as a value of progress.
	requested  grant.Resources // By those that are not gone.
	unreported bool            // One has ended since the agent's last step began.
	speed      float64
	progress   time.Duration // The time at full speed that a container running since boot would have had.
}

func (f *Fleet) startHollow(ctx context.Context, which scenario.Node, of *node) (*hollow, error) {
	credentials, err := f.issue(which)
	if err != nil {
		return nil, err
	}
	h := &hollow{fleet: f, model: of.model, now: f.now(), beatAt: f.now(), speed: 1, timerAt: simnode.Never}
	h.counter = counter{Sink: f.opts.Sink, Census: Census{Capacity: f.opts.Scenario.Fleet[which.Group].Capacity}}
	h.tap, h.timer = history.NewNodeTap(&h.counter, which.Index), time.AfterFunc(simnode.Never, h.step)
	of.live.Lock()
	h.seen = of.model.newest
	of.live.Unlock()
	a, err := agent.Start(ctx, agent.Options{
		Node: which.Name, Machine: which.Name, Labels: map[string]string{GroupLabel: of.group},
		Host: h, Policy: func([]byte) planner.Policy { return h }, Tap: h, Lock: h, Now: h.clock,
		SpareAfter: f.opts.SpareAfter, Brokers: f.opts.Brokers, Log: f.opts.Log.With("node", which.Name),
		Dial: func(ctx context.Context, broker string) (net.Conn, error) {
			raw, err := (&net.Dialer{LocalAddr: f.opts.From}).DialContext(ctx, "tcp", broker)
			if err != nil {
				return nil, err
			}
			config := credentials.ResumingClientTLS(wire.Protocols())
			config.VerifyConnection = nil // Its model checks the same brokers. They do the same work either way.
			return f.turns.handshake(ctx, raw, config)
		},
	})
	if err != nil {
		return nil, err
	}
	h.agent.Store(a)
	h.model.copies.Store(new(append(*h.model.copies.Load(), h)))
	h.step() // The timer may have fired while there was no agent to step.
	return h, nil
}

func (h *hollow) clock() mono.Time { return h.fleet.opts.Origin.Add(h.now) }

func (h *hollow) step() {
	if a := h.agent.Load(); a != nil {
		a.Step()
	}
}

// stop ends the node's record.
func (h *hollow) stop() {
	h.Lock()
	h.stopped, h.counter.next = true, Nowhere{}
	h.timer.Stop()
	h.Unlock()
	h.agent.Load().Close()
}

func (h *hollow) census() Census {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.counter.Census
}

// Lock records the model's steps since the last call, and only then ends containers, so that the record stays in order.
func (h *hollow) Lock() {
	h.mu.Lock()
	var kills []*modelEvent
	var growth grant.Bytes // Of the services in the last step. A full node frees as much ahead.
	for e := h.seen.next.Load(); e != nil; e = e.next.Load() {
		h.seen = e
		if e.kill.Reason != 0 {
			kills = append(kills, e)
		} else {
			growth = max(0, h.counter.Idle.Memory-e.step.Idle.Memory)
			h.copyStep(e.step)
		}
	}
	h.advance(h.fleet.now())
	for i, at := range h.exitAt {
		if at <= h.progress {
			h.end(i, container.End{Reason: container.Exited})
		}
	}
	for _, e := range kills {
		h.killDownTo(min(e.kept, h.requested.Memory-1), e.kill)
	}
	h.killDownTo(h.counter.Idle.Memory-growth, container.End{Reason: container.ReclaimedMemory, Detail: "the services need its memory"})
}

func (h *hollow) advance(to time.Duration) {
	if to > h.now {
		h.progress += time.Duration(h.speed * float64(to-h.now))
		h.now = to
	}
}

func (h *hollow) copyStep(s history.Step) {
	h.advance(s.At)
	h.speed = float64(s.Speed)
	if s.Batch.CPU == 0 { // A model that runs nothing has no speed to copy.
		h.speed = min(1, float64(s.Idle.CPU)/float64(max(1, h.requested.CPU)))
	}
	s.At, s.Speed = h.now, float32(h.speed)
	s.Batch = grant.Resources{CPU: h.requested.Scale(h.speed).CPU, Memory: h.requested.Memory}
	h.recorded = s
	h.tap.Step(&h.recorded)
}

// Unlock sets the timer for the next beat or exit. Once the lease is near its end, the agent gets every step.
func (h *hollow) Unlock() {
	defer h.mu.Unlock()
	next := h.fleet.onGrid(h.beatAt+link.ReportEvery-host.Step+time.Millisecond, beatGrid)
	switch {
	case h.unreported:
		next = h.now
	case h.counter.Linked == 0 || next+link.ReportEvery < h.now: // An agent does not beat on a silent link.
		next = h.now + link.ReportEvery
	case next <= h.now:
		next = h.now + host.Step/4
	}
	if !h.requested.IsZero() {
		killsFrom := h.watch.LeaseStart.Sub(h.fleet.opts.Origin) + h.watch.Lease.Hold - h.model.decision.Load().Advice.ClearTime - envelope.AgentTimeout
		firstExit := min(float64(slices.Min(h.exitAt)-h.progress)/h.speed, float64(link.ReportEvery))
		next = min(next, h.stepBy, max(killsFrom, h.now+host.Step), h.fleet.onGrid(h.now+time.Duration(firstExit), exitGrid))
	}
	if !h.stopped && (next != h.timerAt || next <= h.now) {
		h.timerAt = next
		h.timer.Reset(next - h.now)
	}
}

// killDownTo takes the youngest first.
func (h *hollow) killDownTo(memory grant.Bytes, why container.End) {
	for i := len(h.containers) - 1; i >= 0 && h.requested.Memory > memory; i-- {
		h.end(i, why)
	}
}

func (h *hollow) end(i int, end container.End) {
	k := &h.containers[i]
	switch k.Phase {
	case host.Gone:
		return
	case host.Warned:
		end = k.End
	default:
	}
	ran := h.clock().Sub(k.Started)
	work := time.Duration(float64(ran) * h.speed * k.Request.CPU.Cores())
	end.Usage = container.Usage{
		Started: container.UnixMilli(simnode.Wall(h.now - ran).UnixMilli()), Ended: container.UnixMilli(simnode.Wall(h.now).UnixMilli()),
		CPU: work, Memory: container.ByteSeconds(float64(k.Request.Memory) * ran.Seconds()),
	}
	k.Phase, k.Since, k.End, h.exitAt[i] = host.Gone, h.clock(), end, math.MaxInt64
	h.requested = h.requested.Sub(k.Request)
	h.tap.Died(h.now, k.ID, end, work)
	h.tap.Gone(h.now, k.ID)
	h.unreported = true
}

func (h *hollow) find(id container.ID) int {
	for i := range h.containers {
		if h.containers[i].ID == id {
			return i
		}
	}
	return -1
}

// Start implements host.Host, as do the methods down to Saved.
func (h *hollow) Start(id container.ID, spec *container.Spec) error {
	runTime, ok := scenario.RunTime(spec)
	if !ok {
		return host.ErrNotAllowed
	}
	h.containers = append(h.containers, host.Container{
		ID: id, Request: spec.Request, Memory: spec.Request.Memory, Priority: spec.Priority, Notice: spec.Notice, Started: h.clock(), Since: h.clock(),
	})
	h.exitAt, h.requested = append(h.exitAt, h.progress+host.Step+runTime), h.requested.Add(spec.Request)
	h.stepBy = min(h.stepBy, h.fleet.onGrid(h.now+1, host.Step))
	h.tap.Started(h.now, id, spec.Request)
	return nil
}

func (h *hollow) Sample(s *host.Sample) error {
	s.At, s.Capacity, h.unreported = h.clock(), h.counter.Capacity, false
	return nil
}

func (h *hollow) Kill(id container.ID, why container.End) { h.end(h.find(id), why) }

func (h *hollow) Warn(id container.ID, why container.End) {
	k := &h.containers[h.find(id)]
	k.Phase, k.Since, k.End = host.Warned, h.clock(), why
}

func (h *hollow) Forget(id container.ID) {
	i := h.find(id)
	h.containers, h.exitAt = slices.Delete(h.containers, i, i+1), slices.Delete(h.exitAt, i, i+1)
}

func (h *hollow) Containers() []host.Container { return h.containers }
func (h *hollow) Enforce(host.Limits) error    { return nil }
func (h *hollow) Arm(w host.Watch)             { h.watch = w }
func (h *hollow) Armed() host.Watch            { return h.watch }
func (h *hollow) Save([]byte)                  {}
func (h *hollow) Saved() []byte                { return nil }

// Decide implements planner.Policy, with History.
func (h *hollow) Decide(_ *planner.Inputs, d *planner.Decision) {
	m := h.model.decision.Load()
	d.Offer, d.Outlook, d.Usage, d.Advice.ClearTime, d.Limits = m.Offer, m.Outlook, m.Usage, m.Advice.ClearTime, m.Limits
	d.Outlook.Room, h.stepBy = m.roomBeside(h.requested.Memory), simnode.Never
}

func (h *hollow) History() []byte { return nil }

// Report implements agent.Tap, with the methods below.
func (h *hollow) Report(_ mono.Time, r *link.Report) {
	if r.Beat {
		h.beatAt = h.now
	}
	h.tap.Report(h.now, r)
}

func (h *hollow) Hello(mono.Time, link.Hello)         {}
func (h *hollow) Welcome(_ mono.Time, w link.Welcome) { h.tap.Welcome(h.now, w) }
func (h *hollow) Order(_ mono.Time, o *link.Order)    { h.tap.Order(h.now, o) }
func (h *hollow) Closed(mono.Time)                    { h.tap.Unlinked(h.now) }
