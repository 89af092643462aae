//go:build linux

package usher

import (
	"sync/atomic"
	"unsafe"

	"sublet.example/sublet/internal/node/usher/bpf"
)

// kind is what a thread is to the ushers.
type kind uint64

const (
	service kind = iota
	batch
	other    // It belongs to no named cgroup, and is never moved.
	idle     // The CPU has nothing to run.
	realTime // An usher, or a thread that no usher could interrupt.

	movable = other // The number of kinds that are.
)

// word is written by hooks and threads on any CPU.
type word = atomic.Uint64

// post is what the hooks and the ushers share about one CPU. Times are mono.Time.
type post struct {
	// These are set before the hooks are attached.
	bit   word // Its place in its hall's sets. It is zero for a CPU that is not the node's.
	first word // The lowest CPU of its hall, whose post holds the hall.
	twin  word // The other hyperthread of its core, or itself.
	usher word // A thread's id.

	// The hooks write these while the kernel has this CPU's queue locked.
	running, before word // Kinds.
	switchedAt      word
	thread          word
	turns           word
	queues          [movable]queue

	// A call to its usher. Whoever sets calledAt may write the next three, and the usher clears it.
	calledAt word
	fullAt   word // When it will have rested from all calls so far.
	to       word // The CPU that is promised, or this one.
	errand   word // One more than the kind to move, until a thread is picked.
	picked   word // The thread to move.
	pickedAs word
	lifted   word // The thread that has the usher's priority.
	landed   word // The CPU that the kernel gave it.

	moved  [movable]word
	strays word
	calls  word
	spent  word // On those.
	_      [2]word

	hall hall
}

// queue is the threads of one kind that wait for a CPU. Those of batch count only if they can be moved.
type queue struct {
	count word
	since word // It has not been empty since then.
	may   word // The other CPUs of the hall that any of them may use.
	reach word // Those to which an usher can move any of them.
}

// hall is up to 64 CPUs that share a cache and a NUMA node, and whose numbers differ only in their last six bits.
// Threads move only within it. Its sets fill one line of the cache, so most events read no other CPU's memory.
type hall struct {
	all         word
	idle, batch word          // What they run.
	promised    word          // A thread is on its way there.
	crowded     [movable]word // Their queue is not empty.
	wait, cost  word          // See pace.
}

const (
	hallSize  = 64
	cacheLine = 64
)

// Posts and halls begin at a line of the cache.
var _ = [1]struct{}{}[unsafe.Sizeof(post{})%cacheLine+unsafe.Offsetof(post{}.hall)%cacheLine]

// postAt is a post in a hook's code.
type postAt struct {
	bit, first, twin, usher, running, before, thread, turns bpf.Word
	calledAt, fullAt, to, errand, picked, pickedAs          bpf.Word
	lifted, landed, switchedAt                              bpf.Word
	queues                                                  [movable]queueAt
}

type queueAt struct{ count, since, may, reach bpf.Word }

func viewPost(address bpf.Value) (v postAt) {
	var p post
	at := func(w *word) bpf.Word { return address.At(uintptr(unsafe.Pointer(w)) - uintptr(unsafe.Pointer(&p))) }
	v.bit, v.first, v.twin, v.usher = at(&p.bit), at(&p.first), at(&p.twin), at(&p.usher)
	v.running, v.before, v.thread, v.turns = at(&p.running), at(&p.before), at(&p.thread), at(&p.turns)
	v.calledAt, v.fullAt, v.to, v.errand = at(&p.calledAt), at(&p.fullAt), at(&p.to), at(&p.errand)
	v.picked, v.pickedAs, v.lifted, v.landed, v.switchedAt = at(&p.picked), at(&p.pickedAs), at(&p.lifted), at(&p.landed), at(&p.switchedAt)
	for k := range movable {
		q := &p.queues[k]
		v.queues[k] = queueAt{at(&q.count), at(&q.since), at(&q.may), at(&q.reach)}
	}
	return v
}

// hallAt is a hall in a hook's code.
type hallAt struct {
	all, idle, batch, promised, wait, cost bpf.Word
	crowded                                [movable]bpf.Word
}

// viewHall takes the address of the hall's first post.
func viewHall(address bpf.Value) hallAt {
	var p post
	at := func(w *word) bpf.Word { return address.At(uintptr(unsafe.Pointer(w)) - uintptr(unsafe.Pointer(&p))) }
	h := &p.hall
	return hallAt{
		at(&h.all), at(&h.idle), at(&h.batch), at(&h.promised), at(&h.wait), at(&h.cost),
		[...]bpf.Word{at(&h.crowded[service]), at(&h.crowded[batch])},
	}
}
