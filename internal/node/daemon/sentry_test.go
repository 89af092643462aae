//go:build linux

package daemon

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A sentry is a program that does all that a move of its threads could spoil, over and over, and looks for any trace of one.
type sentry struct {
	*sentryLog
	cpus   unix.CPUSet // Those that it began with. Its cpuset may only grow.
	policy uintptr
}

// sentryLog is a file that a sentry shares with its test.
type sentryLog struct {
	rounds [4]atomic.Int64 // Of each duty.
	harmed atomic.Int64    // The length of harm, which is the first that it saw.
	harm   [256]byte
	first  atomic.Bool
	// growth is odd while the test grows the cpuset on a Linux before 6.2, where that itself gives each thread the whole of it.
	growth atomic.Int64
}

func openSentryLog(path string) *sentryLog {
	const size = int(unsafe.Sizeof(sentryLog{}))
	f := sure(os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666))
	defer f.Close()
	_, _ = f.Truncate(int64(size)), f.Chmod(0o666) // The test does both first.
	return (*sentryLog)(unsafe.Pointer(&sure(unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))[0]))
}

// sentryMain takes its log, and whether to have an RLIMIT_RTTIME that any tick at real-time priority would exceed.
func sentryMain(args []string) int {
	s := &sentry{sentryLog: openSentryLog(args[0]), policy: ownPolicy()}
	s.check(unix.SchedGetaffinity(0, &s.cpus) == nil, "it can't read its mask")
	if limited, _ := strconv.ParseBool(args[1]); limited {
		s.check(unix.Setrlimit(unix.RLIMIT_RTTIME, &unix.Rlimit{Cur: 1, Max: 1}) == nil, "it can't set its limit")
	}
	fmt.Println("ready")
	for i, duty := range []func(){s.look, s.fork, s.choose, s.startThread} {
		go func() {
			for runtime.LockOSThread(); ; s.rounds[i].Add(1) {
				began := time.Now()
				duty()
				nap(min(time.Since(began), 20*time.Millisecond) * time.Duration(rand.N(16))) // So cores are sometimes idle, on a machine of any speed.
			}
		}()
	}
	select {}
}

func (s *sentry) check(ok bool, format string, args ...any) {
	if !ok && !s.first.Swap(true) {
		s.harmed.Store(int64(copy(s.harm[:], fmt.Sprintf(format, args...))))
	}
}

func nap(d time.Duration) { _ = unix.Nanosleep(new(unix.NsecToTimespec(int64(d))), nil) }

func awhile(f func()) {
	for began := time.Now(); time.Since(began) < 400*time.Microsecond; {
		f()
	}
}

//go:nosplit
func ownPolicy() uintptr {
	policy, _, _ := syscall.RawSyscall6(unix.SYS_SCHED_GETSCHEDULER, 0, 0, 0, 0, 0, 0)
	return policy
}

// The traces that a thread can find on itself.
const (
	narrowMask = 1 << iota
	otherPolicy
)

// traces keeps out of Go's runtime, so that a child can call it.
//
//go:nosplit
//go:norace
func (s *sentry) traces() (found uintptr) {
	var mask unix.CPUSet
	_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_GETAFFINITY, 0, unsafe.Sizeof(mask), uintptr(unsafe.Pointer(&mask)), 0, 0, 0)
	for i := range mask {
		if s.cpus[i]&^mask[i] != 0 {
			found |= narrowMask
		}
	}
	if ownPolicy() != s.policy {
		found |= otherPolicy
	}
	return found
}

func (s *sentry) look() {
	awhile(func() {
		found := s.traces()
		s.check(found&narrowMask == 0, "a thread saw a narrow mask")
		s.check(found&otherPolicy == 0, "a thread saw another policy")
		runtime.SetDefaultGOMAXPROCS() // The runtime would do it only once a second.
		s.check(runtime.GOMAXPROCS(0) >= s.cpus.Count(), "GOMAXPROCS fell")
	})
}

func (s *sentry) fork() {
	var all, before unix.Sigset_t
	all.Val[0] = ^all.Val[0]
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &all, &before) // The child must not run Go's handlers.
	pid := s.child()
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &before, nil)
	var status unix.WaitStatus
	for pid > 0 {
		if _, err := unix.Wait4(pid, &status, 0, nil); err != unix.EINTR {
			break
		}
	}
	s.check(pid > 0 && status.Exited(), "a fork failed: %v", status)
	s.check(status.ExitStatus()&narrowMask == 0, "a child inherited a narrow mask")
	s.check(status.ExitStatus()&otherPolicy == 0, "a child inherited another policy")
}

//go:nosplit
//go:norace
func (s *sentry) child() int {
	pid, _, errno := syscall.RawSyscall6(unix.SYS_CLONE, uintptr(unix.SIGCHLD), 0, 0, 0, 0, 0)
	if errno == 0 && pid == 0 {
		_, _, _ = syscall.RawSyscall6(unix.SYS_EXIT_GROUP, s.traces(), 0, 0, 0, 0, 0)
	}
	return int(pid)
}

// choose pins and unpins itself, again and again, to one CPU or to all but one.
func (s *sentry) choose() {
	var every unix.CPUSet
	every.Fill()
	awhile(func() {
		var chosen, kept unix.CPUSet
		cpu := rand.N(len(s.cpus) * 64)
		for !s.cpus.IsSet(cpu) {
			cpu = (cpu + 1) % (len(s.cpus) * 64)
		}
		if chosen.Set(cpu); rand.N(2) == 0 {
			chosen = s.cpus
			chosen.Clear(cpu)
		}
		growth := s.growth.Load()
		err := unix.SchedSetaffinity(0, &chosen)
		nap(20 * time.Microsecond)
		err = cmp.Or(err, unix.SchedGetaffinity(0, &kept))
		grown := (growth%2 == 1 || s.growth.Load() != growth) && kept.Count() > s.cpus.Count()
		s.check(err == nil && (kept == chosen || grown), "a thread chose the mask %b, and has %b", chosen[0], kept[0])
		s.check(unix.SchedSetaffinity(0, &every) == nil && s.traces() == 0, "a thread could not unpin itself")
	})
}

// startThread has one look around, and exit.
func (s *sentry) startThread() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		awhile(func() { s.check(s.traces() == 0, "a new thread saw a narrow mask or another policy") })
	}()
	<-done
}
