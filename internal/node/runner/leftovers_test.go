//go:build linux

package runner

import (
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestALeftoverProcessIsChargedOnlyForTimeThatIsItsOwn(t *testing.T) {
	var starved, spinning leftovers
	for at := time.Duration(0); at < 2*leftoverWork; at += leftoverLook {
		starved.judge(time.Hour, false, true, false)
		spinning.judge(time.Hour+at, false, false, false)
	}
	if starved.over || starved.worked > 0 {
		t.Errorf("one that got no CPU for its input is at %+v", starved)
	}
	if spinning.over || spinning.worked < leftoverWork {
		t.Errorf("one that only computes is at %+v", spinning)
	}
}

// Time is counted in reads. One thread of a thousand wakes after every fifty.
func TestAProcessWithManyThreadsAndATimerIsSeenAsleep(t *testing.T) {
	var threads []int
	for i := range 1000 {
		threads = append(threads, i)
	}
	var l leftovers
	var clock, paid int
	asleep := func(ticker int, look func()) bool {
		return l.sleepThrough(func(files int) { paid += files }, func() ([]int, error) { return slices.Clone(threads), nil }, func(thread int) string {
			if clock++; thread == ticker {
				return strconv.Itoa((clock + 25) / 50)
			}
			return "0"
		}, look)
	}
	if first, second := asleep(500, func() {}), asleep(500, func() {}); first || !second {
		t.Errorf("the first look gave %v, and the second %v", first, second)
	}
	if paid < clock {
		t.Errorf("%d reads were made, and %d waited their turn", clock, paid)
	}
	if asleep(500, func() { clock += 50 }) {
		t.Error("a thread ran during the look, unseen")
	}
	if asleep(-1, func() { threads = append(threads, 1000) }) {
		t.Error("a thread began during the look, unseen")
	}
}

func TestLooksAtLeftoversShareOneAllowance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads, began := newProcReads(t.Context()), time.Now()
		var looks sync.WaitGroup
		for range 12 {
			looks.Go(func() { reads(procReadsEachSecond) })
		}
		if looks.Wait(); time.Since(began) < 11*time.Second {
			t.Errorf("twelve seconds' reads took %v", time.Since(began))
		}
	})
}

// Time is counted in reads again. Each of 300 threads wakes after every 2,000, and they take turns.
func TestAProcessWithManyThreadsThatPollIsSeenAsleep(t *testing.T) {
	const period = 2000
	threads := make([]int, 300)
	for i := range threads {
		threads[i] = i
	}
	var l leftovers
	var clock int
	state := func(thread int) string {
		clock++
		return strconv.Itoa((clock + thread*period/len(threads)) / period)
	}
	unseen := errors.New("it never seemed to be asleep")
	for range 100 {
		if l.sleepThrough(func(int) {}, func() ([]int, error) { return slices.Clone(threads), nil }, state, func() {}) {
			unseen = nil
		}
	}
	knownbug.Shows(t, "polling-leftover-stays", "never seemed", unseen)
}
