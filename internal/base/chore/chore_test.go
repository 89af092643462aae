package chore

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// coresTaken runs so many jobs for ten seconds, each on a core of its own.
func coresTaken(t *testing.T, spare float64, jobs int) (cores float64) {
	t.Helper()
	synctest.Test(t, func(*testing.T) {
		const piece, span = 250 * time.Microsecond, 10 * time.Second
		var used atomic.Int64
		defer Pace(func() float64 { return spare }, func() time.Duration { return time.Duration(used.Load()) })()
		var all sync.WaitGroup
		began := time.Now()
		for range jobs {
			all.Go(func() {
				for ; time.Since(began) < span; Yield() {
					time.Sleep(piece)
					used.Add(int64(piece))
				}
			})
		}
		all.Wait()
		cores = float64(used.Load()) / float64(time.Since(began))
	})
	return cores
}

func TestAllWorkTogetherTakesWhatIsSpareAndNeverStandsStill(t *testing.T) {
	for _, c := range []struct {
		spare       float64
		jobs        int
		least, most float64
	}{{8, 1, 0.99, 1}, {0.3, 1, 0.27, 0.31}, {0.3, 20, 0.27, 0.31}, {0, 1, 0.015, 0.03}, {-1, 20, 0.015, 0.03}} {
		if got := coresTaken(t, c.spare, c.jobs); got < c.least || got > c.most {
			t.Errorf("with %v cores spare, %d jobs took %.3f", c.spare, c.jobs, got)
		}
	}
}
