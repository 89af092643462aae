//go:build linux

package site

import (
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/audit/record"
)

// The lengths of a steady service's two states.
const (
	Plateau     = 100 * time.Second
	PlateauCalm = 20 * time.Second
)

// RunService is a service that idles, and without warning wants its whole request of CPU, of memory or of both.
// A steady one instead wants from 40% to 80% of the CPU, for long. It never returns without an error.
func RunService(records string, line record.Service, seed uint64, calm time.Duration, steady bool) error {
	log, err := record.Open(records, "service-"+line.Node)
	if err != nil {
		return err
	}
	memory, err := newBallast(line.Request.Memory - overhead)
	if err != nil {
		return err
	}
	// Huge pages make the jump as sudden as the kernel allows. One without them is only slower.
	_ = unix.Madvise(memory.pages, unix.MADV_HUGEPAGE)
	cores := int(line.Capacity.CPU / 1000)
	runtime.GOMAXPROCS(cores + 1) // The line is written on time while every core spins.

	live := func(wants record.Size, span time.Duration) {
		line.Wants = wants
		end := time.Now().Add(span)
		duty := 1.0 // It spins on every core, so that only what batch takes can keep it from its request.
		if steady {
			duty = float64(wants.CPU)/float64(line.Capacity.CPU) + 0.04 // The rest covers the turns that a second cuts through.
		}
		for i := 0; i < cores && wants.CPU > 0; i++ {
			go spin(duty, end)
		}
		for time.Now().Before(end) {
			line.Holds, line.CPU = int64(memory.held), cpuUsed()
			log.Add(record.Event{Service: &line})
			next := time.Now().Add(beat)
			if wants.Memory > 0 {
				memory.fill(next)
			}
			time.Sleep(time.Until(next))
		}
		memory.release()
		log.Sync()
	}

	all := record.Size{CPU: line.Request.CPU, Memory: int64(len(memory.pages))}
	surges := []record.Size{all, {CPU: all.CPU}, {Memory: all.Memory}}
	random := rand.New(rand.NewPCG(seed, 0))
	for steady {
		live(record.Size{}, PlateauCalm)
		live(record.Size{CPU: line.Capacity.CPU * (40 + random.Int64N(41)) / 100}, Plateau)
	}
	for i := random.IntN(len(surges)); ; i++ {
		live(record.Size{}, calm/2+time.Duration(random.Int64N(int64(calm))))
		live(surges[i%len(surges)], 7*time.Second)
	}
}

// spin uses a share of one core until the end. It makes up for what it is denied.
func spin(duty float64, end time.Time) {
	runtime.LockOSThread()
	began, used := time.Now(), readClock(unix.CLOCK_THREAD_CPUTIME_ID)
	for time.Now().Before(end) {
		if duty < 1 && float64(readClock(unix.CLOCK_THREAD_CPUTIME_ID)-used) > duty*float64(time.Since(began)) {
			time.Sleep(3 * time.Millisecond)
		}
	}
}
