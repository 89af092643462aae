package metal

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/mono"
)

// The roles of a real run's processes.
const (
	roleAgent   = "agent"
	roleReplica = "replica"
	roleTask    = "task"
)

// Work is the whole life of one of a real run's processes.
func Work(ctx context.Context, args []string) error {
	input := json.NewDecoder(os.Stdin)
	switch {
	case len(args) == 1 && args[0] == roleAgent:
		return runAgent(ctx, input)
	case len(args) == 1 && args[0] == roleReplica:
		return runReplica(input)
	case len(args) > 0 && args[0] == roleTask:
		return runTask(args[1:])
	}
	return fmt.Errorf("%q is no role of a real run", args)
}

// reserve maps memory, and faults in none of it.
func reserve(size int64, hugePages bool) ([]byte, error) {
	region, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	if hugePages {
		_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // A kernel may have no huge pages.
	}
	return region, nil
}

// keepSmall lets no more than the given share of a region ever become huge.
func keepSmall(region []byte, mayBeHuge float64) {
	from := int(float64(len(region))*mayBeHuge) / hugePage * hugePage
	_ = unix.Madvise(region[from:], unix.MADV_NOHUGEPAGE) // A kernel may have no huge pages.
}

func touch(region []byte) {
	for i, page := 0, os.Getpagesize(); i < len(region); i += page {
		region[i] = 1
	}
}

func cpuTime(clock int32) time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(clock, &ts) // The clocks of the caller's own CPU time are always there.
	return time.Duration(ts.Nano())
}

// sleepUntil has the kernel wake this very thread. Go's timers would add a hop through its scheduler, and are coarse.
func sleepUntil(at mono.Time) {
	ts := unix.NsecToTimespec(int64(at))
	for mono.Now() < at {
		_ = unix.ClockNanosleep(unix.CLOCK_BOOTTIME, unix.TIMER_ABSTIME, &ts, nil) // Only a signal fails it.
	}
}

// churn does about ten microseconds of arithmetic, and returns a number to pass to its next call.
func churn(x uint64) uint64 {
	for range 5000 {
		x = xorshift(x)
	}
	return x
}

func xorshift(x uint64) uint64 {
	x ^= x << 13
	x ^= x >> 7
	return x ^ x<<17
}
