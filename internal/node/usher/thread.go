//go:build linux

package usher

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// Ushers and their minder stay out of Go's scheduler, whose locks an ordinary thread may hold while it waits for a CPU, and whose
// monitor would wake for each of their calls. To the runtime, each is in one long system call. What they run between these two
// must be nosplit, and must neither allocate nor write a pointer.

//go:linkname leaveRuntime runtime.entersyscall
func leaveRuntime()

//go:linkname rejoinRuntime runtime.exitsyscall
func rejoinRuntime()

// call takes addresses on the stack, which can't move meanwhile.
//
//go:nosplit
//go:norace
func call(number, a, b, c, d uintptr) (ok bool) {
	_, _, errno := syscall.RawSyscall6(number, a, b, c, d, 0, 0)
	return errno == 0
}

// now is mono.Now.
//
//go:nosplit
//go:norace
func now() uint64 {
	var t unix.Timespec
	_, _, _ = syscall.RawSyscall6(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0, 0, 0, 0)
	return uint64(t.Sec*int64(time.Second) + t.Nsec)
}

// The priorities of SCHED_FIFO. Zero is SCHED_OTHER.
const (
	usherPriority  = 1
	minderPriority = 2
)

//go:nosplit
//go:norace
func prioritize(tid uintptr, priority int32) (errno uintptr) {
	policy := uintptr(unix.SCHED_FIFO)
	if priority == 0 {
		policy = unix.SCHED_NORMAL
	}
	_, _, e := syscall.RawSyscall6(unix.SYS_SCHED_SETSCHEDULER, tid, policy, uintptr(unsafe.Pointer(&priority)), 0, 0, 0)
	return uintptr(e)
}

// onOwnThread runs f on a thread that ends with it, unless it is the process's first.
func onOwnThread(f func()) func() {
	return func() {
		runtime.LockOSThread()
		defer prioritize(0, 0)
		f()
	}
}

// takePlace keeps this thread to some CPUs, with a priority.
func takePlace(priority int32, cpus ...int) error {
	if err := allow(0, cpus...); err != nil {
		return fmt.Errorf("keeping a thread to the CPUs %v: %w", cpus, err)
	}
	if errno := prioritize(0, priority); errno != 0 {
		return fmt.Errorf("taking real-time priority, which needs CAP_SYS_NICE and a cgroup that has time for it: %w", syscall.Errno(errno))
	}
	return nil
}

// cpuSet has room for any number, unlike unix.CPUSet.
func cpuSet(cpus ...int) (set []uint64) {
	for _, cpu := range cpus {
		for len(set) <= cpu/64 {
			set = append(set, 0)
		}
		set[cpu/64] |= 1 << (cpu % 64)
	}
	return set
}

// keepTo is only for the ushers' own threads.
//
//go:nosplit
//go:norace
func keepTo(tid uintptr, set []uint64) (errno uintptr) {
	_, _, e := syscall.RawSyscall6(unix.SYS_SCHED_SETAFFINITY, tid, uintptr(8*len(set)), uintptr(unsafe.Pointer(&set[0])), 0, 0, 0)
	return uintptr(e)
}

func allow(tid int, cpus ...int) error {
	if errno := keepTo(uintptr(tid), cpuSet(cpus...)); errno != 0 {
		return syscall.Errno(errno)
	}
	return nil
}

// bell is how a hook wakes a thread: a ring buffer whose contents mean nothing.
type bell struct {
	poll          uintptr
	read, written *atomic.Uint64
	events        [2]unix.EpollEvent
}

func ringSpec() *ebpf.MapSpec {
	return &ebpf.MapSpec{Type: ebpf.RingBuf, MaxEntries: uint32(os.Getpagesize())}
}

// newBell returns a CPU's, which also rings for good once the crew is stopping.
func (c *crew) newBell(cpu int) (*bell, error) {
	ring, err := c.newMap(ringSpec())
	if err != nil {
		return nil, err
	}
	page := os.Getpagesize()
	read, err := c.mapped(ring.FD(), 0, page, unix.PROT_WRITE)
	if err != nil {
		return nil, err
	}
	written, err := c.mapped(ring.FD(), page, page, 0)
	if err != nil {
		return nil, err
	}
	poll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	c.undo(func() error { return unix.Close(poll) })
	for _, fd := range []int{ring.FD(), c.stopBell} {
		if err := unix.EpollCtl(poll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN}); err != nil {
			return nil, err
		}
	}
	c.rings[cpu] = ring
	return &bell{poll: uintptr(poll), read: (*atomic.Uint64)(read), written: (*atomic.Uint64)(written)}, nil
}

//go:nosplit
//go:norace
func (b *bell) wait() {
	const forEver = ^uintptr(0)
	call(unix.SYS_EPOLL_PWAIT, b.poll, uintptr(unsafe.Pointer(&b.events)), uintptr(len(b.events)), forEver)
	b.read.Store(b.written.Load())
}
