//go:build linux

package usher

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// An usher is the thread that moves others away from one CPU.
type usher struct {
	*crew
	*post
	cpu  uint64
	bell *bell
	loan *loan

	// The futex that it lifts with. It is in shared memory, since its holder is in another process.
	lock *uint32
	past unix.Timespec

	decoy   uintptr // A thread that never wakes.
	decoyAt uint64
	mask    []uint64

	home, anywhere []uint64 // Sets of CPUs.
}

//go:nosplit
//go:norace
func (u *usher) serve() {
	leaveRuntime()
	for !u.stopping.Load() {
		u.bell.wait()
		if u.calledAt.Load() != 0 {
			u.goHome()
			u.answer()
		}
		u.loan.resume()
		u.holdForTwin()
	}
	rejoinRuntime()
}

// goHome brings an usher back to its CPU. It is not pinned there, since it could then neither end a lift nor die while another
// real-time thread, such as the one that it lifts, has that CPU. The kernel moves it only in that case.
//
//go:nosplit
//go:norace
func (u *usher) goHome() {
	if u.thread.Load() != u.usher.Load() && u.running.Load() != uint64(realTime) {
		u.loan.since.Store(now()) // If such a thread comes first, the minder gives it an ordinary thread's turn there.
		keepTo(0, u.home)
		keepTo(0, u.anywhere)
		u.loan.since.Store(0)
		u.loan.resume()
	}
}

//go:nosplit
//go:norace
func (u *usher) answer() {
	to, tid, k := u.to.Swap(u.cpu), u.picked.Swap(0), u.pickedAs.Load()%uint64(movable)
	u.errand.Store(0)
	u.calls.Add(1)
	landed := u.cpu
	if tid != 0 && to != u.cpu {
		if landed = u.lift(tid, to); landed != u.cpu {
			u.moved[k].Add(1)
		}
		if landed != to {
			u.strays.Add(1)
		}
	}
	if landed != to {
		u.posts[u.first.Load()].hall.promised.And(^u.posts[to].bit.Load())
	}
	u.spent.Add(min(now()-u.calledAt.Load(), dearestCall))
	u.calledAt.Store(0)
}

const futexLockPI, futexUnlockPI = 6, 7

// lift moves a thread that waits on this CPU, changes nothing that it can see, and returns where it went.
//
// The usher asks for a priority-inheriting lock that names the thread as its holder, with a deadline that has passed. The thread
// inherits real-time priority, so this CPU has two such threads, and the kernel pushes it to another. The priority ends with the
// call, also if the usher is killed or frozen. See loan for a call that does not end.
//
//go:nosplit
//go:norace
func (u *usher) lift(tid, to uint64) (landed uint64) {
	u.aim(to)
	u.awaitTwin(to)
	*u.lock = uint32(tid)
	u.landed.Store(u.cpu)
	u.loan.since.Store(now())
	u.lifted.Store(tid)
	if call(unix.SYS_FUTEX, uintptr(unsafe.Pointer(u.lock)), futexLockPI, 0, uintptr(unsafe.Pointer(&u.past))) {
		call(unix.SYS_FUTEX, uintptr(unsafe.Pointer(u.lock)), futexUnlockPI, 0, 0) // The thread ended just then, and left us the lock.
	}
	u.lifted.Store(0)
	u.loan.since.Store(0)
	return u.landed.Load()
}

// aim steers the next push. Given a choice of CPUs, the kernel takes the first after the one that it last chose from this CPU,
// and a change of the decoy's affinity is such a choice.
//
//go:nosplit
//go:norace
func (u *usher) aim(to uint64) {
	before := u.previous[to]
	if before == u.decoyAt { // The kernel would see nothing to do.
		u.placeDecoy(to)
	}
	u.placeDecoy(before)
}

//go:nosplit
//go:norace
func (u *usher) placeDecoy(cpu uint64) {
	u.mask[u.decoyAt/64] = 0
	u.mask[cpu/64], u.decoyAt = 1<<(cpu%64), cpu
	keepTo(u.decoy, u.mask)
}

// The kernel pushes to a CPU's twin if it can, however busy that is. So the twin's usher is rung too, and occupies it for the lift.
//
//go:nosplit
//go:norace
func (u *usher) longestHold() uint64 { return 3 * u.posts[u.first.Load()].hall.cost.Load() }

//go:nosplit
//go:norace
func (u *usher) awaitTwin(to uint64) {
	twin := u.twin.Load()
	if twin == u.cpu || twin == to {
		return
	}
	for end := now() + u.longestHold(); u.posts[twin].running.Load() != uint64(realTime) && now() < end; {
	}
}

//go:nosplit
//go:norace
func (u *usher) holdForTwin() {
	twin := &u.posts[u.twin.Load()]
	if twin == u.post || twin.calledAt.Load() == 0 || twin.to.Load() == u.cpu {
		return
	}
	u.goHome()
	for end := now() + u.longestHold(); twin.calledAt.Load() != 0 && now() < end; {
	}
}
