package replay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/judge/history/schedtap"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/lab/simnode"
	"sublet.example/sublet/mono"
)

// saveTime is how long a write to the scheduler's disk takes. One that a kill interrupts is lost.
const saveTime = time.Millisecond

// schedulerProcess stands in for the batch scheduler's shell, its disk, and those who submit tasks to it.
type schedulerProcess struct {
	control     *control
	pool, queue string
	gate        gate
	clock       simnode.Clock
	tap         observer
	work        *chore

	kills   int
	core    *queue.Core // Nil while it is dead, and so is client.
	client  *session.Core
	streams map[session.Tag]*stream
	saving  bool
	spare   queue.Changes

	source    *scenario.Source
	unsaved   []scenario.Task // Their submitters try again after a crash.
	submitted int             // How many of them the core has.

	stored map[queue.TaskID]queue.Task // The unfinished tasks on disk.
	specs  map[queue.TaskID]*container.Spec
	mark   queue.Mark
}

func (c *control) newScheduler(pool, name string) *schedulerProcess {
	w := c.world
	p := &schedulerProcess{
		control: c, pool: pool, queue: name, gate: gate{agenda: &c.agenda}, clock: w.newClock(c.random, 0),
		source: scenario.NewPartSource(w.scenario, w.cluster.index, len(w.nodes)),
		stored: map[queue.TaskID]queue.Task{}, specs: map[queue.TaskID]*container.Spec{}, mark: queue.Mark{Next: 1},
	}
	p.tap.Tap, p.tap.At = history.NewSchedulerTap(w.sink, w.run), func(mono.Time) time.Duration { return c.agenda.now }
	p.tap.Waiting = p.source.Waiting()
	p.work = newChore(&c.agenda, p.step)
	c.agenda.after(0, p.start)
	c.agenda.every(0, session.Tick, p.step)
	p.awaitArrival()
	return p
}

func (p *schedulerProcess) now() mono.Time { return p.clock.At(p.control.agenda.now) }

func (p *schedulerProcess) start() {
	if p.kills > 0 || p.core != nil {
		return
	}
	tasks := slices.SortedFunc(maps.Values(p.stored), func(a, b queue.Task) int { return cmp.Compare(a.ID, b.ID) })
	p.core = queue.NewCore(p.queue, &p.tap)
	p.core.Replay(p.mark, tasks...)
	p.client = session.New(session.Config{Pool: p.pool, Seeds: p.control.world.addresses, Observer: &p.tap}, p, p.core)
	p.core.Attach(p.client)
	p.streams, p.saving, p.submitted = map[session.Tag]*stream{}, false, 0
}

func (p *schedulerProcess) stop() {
	for _, tag := range slices.Sorted(maps.Keys(p.streams)) {
		p.Cancel(tag)
	}
	p.core, p.client = nil, nil
	p.tap.Tap.Forgot(p.control.agenda.now)
}

func (p *schedulerProcess) fault(e *scenario.Event) {
	p.gate.apply(e) // The scheduler reads no wall clock, so a jump of that has nothing to act on.
	if kills(e) {
		p.kills += sign(e)
		either(e.Undo, func() { p.gate.run(p.start) }, p.stop)
	}
	if e.Undo && p.control.random.IntN(2) == 0 {
		p.step() // An overdue timer races with the messages that have piled up.
	}
	p.gate.release()
}

func (p *schedulerProcess) awaitArrival() {
	if at := p.source.Next(); at < p.control.world.scenario.Duration {
		p.control.agenda.at(at, func() {
			p.step()
			p.awaitArrival()
		})
	}
}

func (p *schedulerProcess) step() {
	now, running := p.control.agenda.now, p.core != nil && p.gate.pauses == 0
	if !running {
		p.take(p.source.Due(now, scenario.MaxNodes*scenario.BacklogPerNode))
		return
	}
	p.core.SetPaused(now >= p.control.world.scenario.Duration)
	p.client.Step(p.now())
	p.core.RepeatCancels(p.now(), p.core.FinalCancels()) // No job is listed, so there is nothing to read.
	for _, wanted := range p.core.Wanted() {
		p.core.Loaded(wanted.Task, p.specs[wanted.Task])
		p.work.after(0)
	}
	p.take(p.source.Due(now, p.core.Counts().ByState[queue.Queued]+len(p.unsaved)-p.submitted))
	for ; p.submitted < len(p.unsaved) && p.core.Fits(queue.DefaultTeam, 1, 0) == nil; p.submitted++ {
		p.core.Submit(p.now(), "", queue.Submission{Spec: p.unsaved[p.submitted].Spec, DiscardOutput: true})
	}
	p.save()
}

func (p *schedulerProcess) take(tasks []scenario.Task) {
	for i := range tasks {
		p.tap.Due(&tasks[i])
	}
	p.unsaved = append(p.unsaved, tasks...)
}

func (p *schedulerProcess) save() {
	if p.saving {
		return
	}
	core, changes := p.core, p.core.Unsaved(p.spare)
	if p.spare = changes; len(changes.Tasks) == 0 && changes.Mark == p.mark {
		p.spare = queue.Changes{}
		return
	}
	p.saving = true
	p.control.agenda.after(saveTime, func() {
		if p.core == core {
			p.store(changes)
			p.gate.run(func() { p.saved(core, changes) })
		}
	})
}

func (p *schedulerProcess) store(changes queue.Changes) {
	for _, added := range changes.Added {
		p.specs[added.ID] = added.Spec
	}
	for _, t := range changes.Tasks {
		if t.State.Final() {
			delete(p.stored, t.ID)
			delete(p.specs, t.ID)
			continue
		}
		p.stored[t.ID] = t
	}
	n := int(changes.Next - p.mark.Next)
	p.unsaved, p.submitted, p.mark = slices.Delete(p.unsaved, 0, n), p.submitted-n, changes.Mark
}

func (p *schedulerProcess) saved(core *queue.Core, changes queue.Changes) {
	if p.core == core {
		p.saving = false
		core.Saved(p.now(), changes)
		p.work.after(0)
	}
}

// settled reports whether the scheduler knows the end of everything that it asked for.
func (p *schedulerProcess) settled() bool {
	if p.core == nil || !p.client.CaughtUp() {
		return false
	}
	return p.client.Unanswered() == 0 && !slices.ContainsFunc(p.client.Nodes(), func(n *session.Node) bool {
		return !n.Grant.Allocated.IsZero()
	})
}

// observer records what the scheduler sends and receives.
type observer struct {
	schedtap.Observer
	startedAt time.Duration // The last time that a task first started.
	views     views         // Nil with one pool.
}

func (o *observer) Started(now mono.Time, _ queue.TaskID) { o.startedAt = o.At(now) }
