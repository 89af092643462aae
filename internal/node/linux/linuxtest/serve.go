//go:build linux

package linuxtest

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var served server

// server is an open-loop service: requests arrive at random, and wait in one queue for a thread on each core.
type server struct {
	mu    sync.Mutex
	times []time.Duration
}

func (s *server) run(cores float64) {
	const work = 3500 * time.Microsecond
	runtime.GOMAXPROCS(runtime.NumCPU() + 2) // Only the kernel may keep a request waiting.
	queue := make(chan time.Time, 1<<16)
	for range runtime.NumCPU() {
		go func() {
			runtime.LockOSThread()
			for arrived := range queue {
				for until := threadTime() + work; threadTime() < until; {
				}
				s.mu.Lock()
				s.times = append(s.times, time.Since(arrived))
				s.mu.Unlock()
			}
		}()
	}
	for next := time.Now(); ; queue <- next {
		next = next.Add(time.Duration(rand.ExpFloat64() * float64(work) / cores))
		time.Sleep(time.Until(next))
	}
}

func (s *server) latency() (p99, longest int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	times := s.times
	if s.times = nil; len(times) == 0 {
		return 0, 0
	}
	slices.Sort(times)
	return times[len(times)*99/100].Milliseconds(), times[len(times)-1].Milliseconds()
}

func threadTime() time.Duration {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts) // The caller's own clock is always there.
	return time.Duration(ts.Nano())
}
