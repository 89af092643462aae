//go:build linux

package site

import (
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/audit/record"
)

// RunService is a service that idles, and without warning wants its whole request of CPU, of memory or of both.
// It never returns without an error.
func RunService(records string, line record.Service, seed uint64, calm time.Duration) error {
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
		// It spins on every core, so that only what batch takes can keep it from its request.
		for i := 0; i < cores && wants.CPU > 0; i++ {
			go func() {
				for time.Now().Before(end) {
					continue
				}
			}()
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
	for i := random.IntN(len(surges)); ; i++ {
		live(record.Size{}, calm/2+time.Duration(random.Int64N(int64(calm))))
		live(surges[i%len(surges)], 7*time.Second)
	}
}
