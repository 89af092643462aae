//go:build linux

package usher

import (
	"math"
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/usher/bpf"
)

// These count in the cost of a call.
const (
	// An usher is called at most once in each rest, after a burst. That bounds its share of its CPU.
	rest, burst = 8, 8
	// settle is how long a service may take to get its CPU from batch.
	settle = 2
)

const (
	deepest    = 8 // How far above its own a thread's named cgroup may be.
	walked     = 8 // How many of a CPU's threads are seen, from the latest to have woken or run.
	candidates = 3 // How many crowded CPUs one event looks at.

	highestFair, fairLevels = 100, 40 // The kernel's own numbers for the priorities that are not real-time.
	exiting                 = 0x4     // PF_EXITING.
)

// hooks writes the programs that watch the kernel's scheduler, and call the ushers. They keep each CPU's post true, and whenever
// a queue has waited long enough while its hall has room, they promise that room and ring the usher of the crowded CPU.
type hooks struct {
	*kernel
	posts, names, bells int // Maps.
	cpus                int // One more than the highest.
}

// programs returns each tracepoint's.
func (h *hooks) programs() map[string]asm.Instructions {
	write := func(body func(*hook)) asm.Instructions {
		return bpf.Write(func(c *bpf.Code, arguments bpf.Value) {
			c.Block(func(end bpf.Exit) { body(&hook{hooks: h, Code: c, arguments: arguments, end: end}) })
		})
	}
	return map[string]asm.Instructions{
		"sched_switch": write((*hook).switched), "sched_wakeup": write((*hook).woke), "sched_wakeup_new": write((*hook).woke),
		"sched_migrate_task": write((*hook).migrated),
	}
}

// hook is one program as it is being written.
type hook struct {
	*hooks
	*bpf.Code
	arguments bpf.Value
	end       bpf.Exit

	cpu  bpf.Value // Where the event is.
	here postAt
	hall hallAt
	now  bpf.Value
}

func number[T kind | int | uintptr](n T) bpf.Value { return bpf.Number(n) }

var zero, one = number(0), number(1)

func (h *hook) argument(n uintptr) bpf.Value { return h.arguments.At(8 * n).Value }

// address returns that of a CPU's post.
func (h *hook) address(cpu bpf.Value) bpf.Value {
	return h.Let(bpf.Contents(h.posts).Plus(cpu.Index(h.cpus, h.end).Times(number(unsafe.Sizeof(post{}))))).Value
}

// enter ends the hook unless the CPU is the node's.
func (h *hook) enter(cpu bpf.Value) {
	h.cpu, h.here = cpu, viewPost(h.address(cpu))
	h.Leave(h.end, h.here.bit.None())
	h.hall = viewHall(h.address(h.here.first.Value))
}

// switched runs as a CPU turns to another thread.
func (h *hook) switched() {
	h.enter(h.Call(asm.FnGetSmpProcessorId))
	here, next := h.here, h.argument(2)
	h.now = h.Call(asm.FnKtimeGetBootNs)
	last := h.Let(here.thread.Value)
	h.Set(here.thread, h.Read(next, h.tid).Value)
	h.Set(here.before, here.running.Value)
	h.Set(here.switchedAt, h.now)
	h.Set(here.running, number(idle))
	h.If(here.thread.Any(), func() { h.Set(here.running, h.kindOf(next)) })
	h.If(here.running.Is(number(service)), func() { h.Set(here.turns, here.turns.Plus(one)) })
	h.publish(h.hall.idle, here.running.Is(number(idle)))
	h.publish(h.hall.batch, here.running.Is(number(batch)))
	h.If(h.hall.promised.And(here.bit.Value).Any(), func() { h.ClearBits(h.hall.promised, here.bit.Value) })

	h.If(here.thread.Is(here.usher.Value), func() {
		h.pick(next, last.Value)
		h.Go(h.end)
	})
	h.recount(next)
	h.dispatch()
}

// woke runs once a thread has joined a CPU's queue.
func (h *hook) woke() {
	thread := h.argument(0)
	h.enter(h.Read(thread, h.kernel.cpu).Value)
	here := h.here
	h.If(here.running.Is(number(idle)), func() {
		h.SetBits(h.hall.promised, here.bit.Value)
		h.Go(h.end)
	})
	h.Leave(h.end, h.Read(thread, h.tid).Is(here.thread.Value))
	h.join(h.waiter(thread, h.end))
	h.dispatch()
}

// migrated runs as the kernel gives a thread to another CPU. For a lifted one, both queues are locked.
func (h *hook) migrated() {
	h.enter(h.Call(asm.FnGetSmpProcessorId))
	from := h.here
	h.Leave(h.end, from.lifted.None())
	h.Leave(h.end, h.Read(h.argument(0), h.tid).IsNot(from.lifted.Value))
	h.Set(from.landed, h.argument(1).And(number(math.MaxUint32)))
	h.enter(from.landed.Value)
	h.Leave(h.end, h.here.running.Is(number(idle)))
	others := h.hall.all.Without(h.here.bit.Value)
	h.join(waiter{from.pickedAs.Value, others, others}) // No switch need follow.
}

// join adds a thread to one of this CPU's queues.
func (h *hook) join(w waiter) {
	h.now = h.Call(asm.FnKtimeGetBootNs)
	for k, q := range h.here.queues {
		h.If(w.its.Is(number(k)), func() {
			h.If(q.count.None(), func() { h.Set(q.since, h.now) })
			h.count(q, w)
			h.publish(h.hall.crowded[k], q.count.Any())
		})
	}
	h.If(w.its.Is(number(service)), func() {
		h.If(h.here.running.Is(number(batch)), func() { h.SetBits(h.hall.promised, h.here.bit.Value) })
	})
}

func (h *hook) count(q queueAt, w waiter) {
	h.Set(q.count, q.count.Plus(one))
	h.Set(q.may, q.may.Or(w.may))
	h.Set(q.reach, q.reach.Or(w.reach))
}

// publish puts this CPU in one of its hall's sets, or takes it out.
func (h *hook) publish(set bpf.Word, in bpf.Condition) {
	h.Block(func(end bpf.Exit) {
		bit := h.here.bit.Value
		h.If(in, func() {
			h.If(set.And(bit).None(), func() { h.SetBits(set, bit) })
			h.Go(end)
		})
		h.If(set.And(bit).Any(), func() { h.ClearBits(set, bit) })
	})
}

// kindOf takes any thread but the idle one. It goes by the thread's own priority, since no event tells when a lent one ends.
func (h *hook) kindOf(thread bpf.Value) bpf.Value {
	its := h.Let(number(realTime))
	h.If(h.Read(thread, h.priority).Minus(number(highestFair)).Below(number(fairLevels)), func() {
		h.Set(its, number(other))
		cgroup := h.Read(thread, h.cgroup...)
		h.Repeat(deepest, func(done, _ bpf.Exit) {
			named := h.Call(asm.FnMapLookupElem, bpf.Map(h.names), h.Read(cgroup.Value, h.id...).Address())
			h.If(named.Any(), func() {
				h.Set(its, named.At(0).Value)
				h.Go(done)
			})
			h.Set(cgroup, h.Read(cgroup.Value, h.parent[0]).Value)
			h.Leave(done, cgroup.None())
			h.Set(cgroup, h.Read(cgroup.Value, h.parent[1]).Value)
		})
	})
	return its.Value
}

// waiter is a queued thread's kind, the other CPUs that it may use, and those of them to which an usher can move it.
type waiter struct{ its, may, reach bpf.Value }

// waiter leaves the block if no usher could help the thread. A service that can't be moved can still be nudged, and its wait counts.
func (h *hook) waiter(thread bpf.Value, none bpf.Exit) waiter {
	its := h.kindOf(thread)
	h.Leave(none, its.AtLeast(number(movable)))
	h.Leave(none, h.Read(thread, h.throttled...).Any(), h.Read(thread, h.flags).And(number(exiting)).Any())
	may := h.Read(thread.Plus(h.cpu.Right(6).Times(number(8))), h.allowed.Element(0, 8))
	h.Set(may, may.And(h.hall.all.Value).Without(h.here.bit.Value))
	reach := h.Let(may.Value)
	h.If(h.timeLimited(thread), func() { h.Set(reach, zero) })
	h.If(its.Is(number(batch)), func() { h.Leave(none, reach.None()) })
	return waiter{its, may.Value, reach.Value}
}

// timeLimited says that a thread can't be lifted. The kernel counts lent priority towards RLIMIT_RTTIME, and kills for it.
func (h *hook) timeLimited(thread bpf.Value) bpf.Condition {
	return h.Read(thread, h.timeLimit...).IsNot(number(-1))
}

// eachWaiter walks this CPU's queue, which is locked. running is any thread of this CPU.
func (h *hook) eachWaiter(running bpf.Value, visit func(thread bpf.Value, w waiter, next bpf.Exit)) {
	h.Block(func(end bpf.Exit) {
		queue := h.Read(running, h.queue...)
		h.Leave(end, h.Read(queue.Value, h.runnable).Below(number(2)))
		head := queue.Plus(number(h.threads.Offset))
		at := h.Let(head)
		h.Repeat(walked, func(done, next bpf.Exit) {
			h.Set(at, h.Read(at.Value, h.next).Value)
			h.Leave(done, at.Is(head))
			thread := at.Minus(number(h.node.Offset))
			h.Leave(next, thread.Is(running), h.Read(thread, h.delayed).Any())
			visit(thread, h.waiter(thread, next), next)
		})
	})
}

// recount makes this CPU's queues true, whatever the hooks have missed.
func (h *hook) recount(running bpf.Value) {
	for _, q := range h.here.queues {
		h.If(q.count.None(), func() { h.Set(q.since, h.now) })
		h.Set(q.count, zero)
		h.Set(q.may, zero)
		h.Set(q.reach, zero)
	}
	h.eachWaiter(running, func(_ bpf.Value, w waiter, _ bpf.Exit) {
		for k, q := range h.here.queues {
			h.If(w.its.Is(number(k)), func() { h.count(q, w) })
		}
	})
	for k, q := range h.here.queues {
		h.publish(h.hall.crowded[k], q.count.Any())
	}
}

// room is the CPUs that a thread of that kind would have at once.
func (h *hook) room(k kind) bpf.Value {
	if k == service {
		return h.hall.idle.Or(h.hall.batch.Value)
	}
	return h.hall.idle.Value
}

// pick gives the usher that is about to run the thread that has waited longest, of those that can take the promised CPU.
func (h *hook) pick(usher, interrupted bpf.Value) {
	here := h.here
	h.Leave(h.end, here.errand.None())
	h.Set(here.pickedAs, here.errand.Minus(one))
	h.Set(here.errand, zero)
	room := h.Let(h.room(batch))
	h.If(here.pickedAs.Is(number(service)), func() { h.Set(room, h.room(service)) })
	h.Set(room, room.And(h.hall.promised.Value).And(viewPost(h.address(here.to.Value)).bit.Value))
	h.Leave(h.end, room.None())
	h.eachWaiter(usher, func(thread bpf.Value, w waiter, next bpf.Exit) {
		tid := h.Read(thread, h.tid)
		h.Leave(next, w.its.IsNot(here.pickedAs.Value), w.reach.And(room.Value).None(), tid.Is(interrupted))
		h.Set(here.picked, tid.Value)
	})
}

// dispatch calls at most one usher for each kind.
func (h *hook) dispatch() {
	for k := range movable {
		h.Block(func(end bpf.Exit) {
			left := h.Let(h.hall.crowded[k].Value)
			h.Leave(end, left.None(), h.room(k).None())
			h.Repeat(candidates, func(done, next bpf.Exit) {
				h.Leave(done, left.None())
				cpu, there := h.following(left.Value, h.here.bit.Value)
				h.Set(left, left.Without(there.bit.Value))
				h.call(k, cpu, there, next)
				h.Go(done)
			})
		})
	}
}

// following returns the next CPU of a set after a bit, going round, so that no CPU is favoured.
func (h *hook) following(set, bit bpf.Value) (cpu bpf.Value, its postAt) {
	later := h.Let(set.Without(bit.Times(number(2)).Minus(one)))
	h.If(later.None(), func() { h.Set(later, set) })
	h.Set(later, h.Lowest(later.Value).Or(h.cpu.Without(number(hallSize-1))))
	return later.Value, viewPost(h.address(later.Value))
}

// call rings a crowded CPU's usher, or leaves the block.
func (h *hook) call(k kind, cpu bpf.Value, there postAt, refused bpf.Exit) {
	q := there.queues[k]
	h.Leave(refused, there.running.AtLeast(number(idle)))
	h.Block(func(called bpf.Exit) {
		if k == service {
			h.If(there.running.Is(number(batch)), func() {
				h.nudge(cpu, there, refused)
				h.Go(called)
			})
		}
		h.Leave(refused, h.now.Below(q.since.Plus(h.hall.wait.Value)))
		room := h.Let(h.hall.idle.And(q.reach.Value).Without(h.hall.promised.Value))
		if k == service {
			h.If(room.None(), func() { h.Set(room, h.hall.batch.And(q.reach.Value).Without(h.hall.promised.Value)) })
		}
		h.Leave(refused, room.None())
		to, target := h.following(room.Value, there.bit.Value)
		h.engage(there, refused)
		h.If(h.SetBits(h.hall.promised, target.bit.Value).And(target.bit.Value).Any(), func() {
			h.Set(there.calledAt, zero)
			h.Go(refused)
		})
		h.Set(there.to, to)
		h.Set(there.errand, number(k+1))
		h.If(there.twin.IsNot(cpu), func() { h.If(there.twin.IsNot(to), func() { h.ring(there.twin.Value) }) })
		h.summon(k, cpu, there)
	})
}

// nudge takes a CPU from batch for a service that waits there. The kernel owes batch a few microseconds now and then, and gives it
// all the time until the next tick. An usher that only passes by makes it choose again, once batch has had those.
func (h *hook) nudge(cpu bpf.Value, there postAt, refused bpf.Exit) {
	settled := h.Let(h.now.Minus(h.hall.cost.Times(number(settle))))
	h.Leave(refused, settled.Below(there.queues[service].since.Value), settled.Below(there.switchedAt.Value))
	h.engage(there, refused)
	h.SetBits(h.hall.promised, there.bit.Value)
	h.summon(service, cpu, there)
}

// engage takes an usher that is free and rested, or leaves the block.
func (h *hook) engage(there postAt, refused bpf.Exit) {
	h.Leave(refused, there.calledAt.Any(), h.now.Plus(h.hall.cost.Times(number(rest*burst))).Below(there.fullAt.Value))
	h.Leave(refused, h.Claim(there.calledAt, h.now).Any())
}

// summon wakes an usher that is engaged.
func (h *hook) summon(k kind, cpu bpf.Value, there postAt) {
	h.If(there.fullAt.Below(h.now), func() { h.Set(there.fullAt, h.now) })
	h.Set(there.fullAt, there.fullAt.Plus(h.hall.cost.Times(number(rest))))
	h.ClearBits(h.hall.crowded[k], there.bit.Value) // Until the usher has gone, so that others get their turn.
	h.ring(cpu)
}

func (h *hook) ring(bell bpf.Value) {
	key := h.Let(bell)
	ring := h.Call(asm.FnMapLookupElem, bpf.Map(h.bells), key.Address())
	h.If(ring.Any(), func() { h.Call(asm.FnRingbufOutput, ring, key.Address(), number(8), number(unix.BPF_RB_FORCE_WAKEUP)) })
}
