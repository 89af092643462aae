package programs

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/mono"
)

const (
	connections = 48
	// giveUp is how long a request waits for a connection. It then counts at that latency, so that a backlog ends.
	giveUp = 5 * time.Second
)

// drive sends requests at random times for a span from origin, at the rate that is asked for each moment, whether or not
// earlier ones are answered. It returns their latencies, by the second in which they were due. A wrong answer is an error.
func (s *service) drive(ctx context.Context, origin mono.Time, span time.Duration, rate func(time.Duration) float64) ([][]time.Duration, error) {
	var mu sync.Mutex
	latencies := make([][]time.Duration, span/time.Second+1)
	due := make(chan time.Duration, 1<<20)
	senders, ctx := errgroup.WithContext(ctx)
	for n := range connections {
		senders.Go(func() error {
			request, hangUp, err := s.dial(ctx, s, n)
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, hangUp)
			for at := range due {
				if mono.Now().Sub(origin)-at < giveUp {
					if err := request(); err != nil {
						return err
					}
				}
				took := mono.Now().Sub(origin) - at
				mu.Lock()
				latencies[at/time.Second] = append(latencies[at/time.Second], took)
				mu.Unlock()
			}
			return nil
		})
	}
	go pace(ctx, due, origin, span, rate)
	if err := senders.Wait(); err != nil {
		return nil, fmt.Errorf("%s: %w", s.name, err)
	}
	return latencies, nil
}

// pace has the kernel wake this very thread for each request. Go's timers are too coarse.
func pace(ctx context.Context, due chan<- time.Duration, origin mono.Time, span time.Duration, rate func(time.Duration) float64) {
	defer close(due)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for at := time.Duration(0); at < span && ctx.Err() == nil; at += time.Duration(rand.ExpFloat64() / rate(at) * float64(time.Second)) {
		for ts := unix.NsecToTimespec(int64(origin.Add(at))); mono.Now() < origin.Add(at); {
			_ = unix.ClockNanosleep(unix.CLOCK_BOOTTIME, unix.TIMER_ABSTIME, &ts, nil) // Only a signal fails it.
		}
		due <- at
	}
}

// settle is the time that connections get to open before a load begins.
const settle = 500 * time.Millisecond

// calibrate finds the rate at which the service uses its share of its request in a phase. All services do it together.
func (s *service) calibrate(ctx context.Context, phase int) error {
	const trials, span, firstRate = 4, 2 * time.Second, 500
	o := s.rig.opts
	if s.rate != 0 {
		s.rates[phase] = s.rate * o.level(phase) / o.Ordinary
		return nil
	}
	rate := max(firstRate, s.rates[before])
	for range trials {
		origin := mono.Now().Add(settle)
		began := make(chan time.Duration)
		time.AfterFunc(settle, func() {
			cpu, _ := s.meter.CPU() // The next reading fails too.
			began <- cpu
		})
		_, err := s.drive(ctx, origin, span, func(time.Duration) float64 { return rate })
		from := <-began
		if err != nil {
			return err
		}
		to, err := s.meter.CPU()
		if err != nil {
			return err
		}
		rate *= o.level(phase) * s.request.CPU.Cores() * float64(span) / float64(max(to-from, time.Millisecond))
	}
	s.rates[phase] = rate
	return nil
}
