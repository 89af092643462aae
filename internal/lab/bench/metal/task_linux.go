package metal

import (
	"cmp"
	"errors"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/mono"
)

const (
	// taskOverhead is the part of a task's request that is left for its program, its waiter and its page tables.
	taskOverhead = 24 * grant.MiB
	// A task works for a slice, then rests so as to keep to its request.
	slice = 2 * time.Millisecond
	chunk = 256 << 10
)

// workOf returns the CPU time that a task needs, or zero for a container that is not a scenario's task.
func workOf(spec *container.Spec) time.Duration {
	runTime, _ := scenario.RunTime(spec)
	return time.Duration(float64(runTime) * spec.Request.CPU.Cores())
}

// runTask is a batch container. It faults in its memory, of which only its drawn share can become huge, and spins or
// copies until it has had its CPU time. Like a simulated one, it ignores notice, never runs faster than its request,
// and never makes up for time that it lost.
func runTask(args []string) error {
	if len(args) < 4 {
		return errors.New("a task needs its CPU, its memory, whether to copy, its threads, and its run time")
	}
	cpu, badCPU := strconv.ParseInt(args[0], 10, 32)
	memory, badMemory := strconv.ParseInt(args[1], 10, 64)
	copies, badCopies := strconv.ParseBool(args[2])
	perCore, badThreads := strconv.Atoi(args[3])
	region, err := reserve(max(memory-memory/256-int64(taskOverhead), 2*chunk), false)
	if err := cmp.Or(badCPU, badMemory, badCopies, badThreads, err); err != nil {
		return err
	}
	spec := &container.Spec{Args: args}
	if scenario.HeedsAdvice(spec) && os.Getenv("GLIBC_TUNABLES") != "" { // As the malloc of the programs that it stands for.
		_ = unix.Madvise(region[:int(float64(len(region))*scenario.MostBornHuge)/hugePage*hugePage], unix.MADV_HUGEPAGE) // A kernel may have no huge pages.
	}
	keepSmall(region, scenario.HugeShare(spec))
	signal.Ignore(unix.SIGTERM)
	request := grant.MilliCPU(max(1, cpu))
	work := workOf(&container.Spec{Args: args, Request: grant.Resources{CPU: request}})
	threads := int((request*grant.MilliCPU(max(1, perCore)) + grant.Core - 1) / grant.Core)
	runtime.GOMAXPROCS(threads + 1)
	var all sync.WaitGroup
	for i := range threads {
		share := len(region) / threads
		all.Go(func() { labour(region[i*share:(i+1)*share], request.Cores()/float64(threads), work, copies) })
	}
	all.Wait()
	return nil
}

// labour is one of a task's threads, which may use the given share of a core.
func labour(region []byte, share float64, work time.Duration, copies bool) {
	const mostCredit = 5 * slice // So that a late wake-up, or a wait for the quota's next period, costs nothing.
	runtime.LockOSThread()
	x, at, filled := uint64(1), 0, false
	due, spent := mono.Now(), cpuTime(unix.CLOCK_THREAD_CPUTIME_ID)
	for cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) < work {
		began := spent
		for ; spent-began < slice; spent = cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) {
			end := min(at+chunk, len(region))
			switch {
			case !filled:
				touch(region[at:end])
			case copies:
				copy(region[at:end], region[(at+len(region)/2)%len(region):])
			default:
				x = churn(x)
			}
			if at = end; at == len(region) {
				at, filled = 0, true
			}
		}
		due = max(due.Add(time.Duration(float64(spent-began)/share)), mono.Now().Add(-mostCredit))
		sleepUntil(due)
	}
	runtime.KeepAlive(x)
}
