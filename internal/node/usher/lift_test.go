//go:build linux

package usher

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// startCrew starts ushers that have no cgroups named, and so move nothing by themselves.
func startCrew(t *testing.T, unified bool) *crew {
	t.Helper()
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		t.Fatal(err)
	}
	board, err := OpenBoard(filepath.Join(t.TempDir(), "board"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = board.Close() })
	c := &crew{board: board.page, stopped: make(chan struct{})}
	for cpu := 0; len(c.cpus) < min(2, own.Count()); cpu++ {
		if own.IsSet(cpu) {
			c.cpus = append(c.cpus, cpu)
		}
	}
	all, err := seats(machine(), c.cpus)
	if err != nil || len(all) < 2 || all[1].first != all[0].first {
		t.Skip("this needs two CPUs that share a cache")
	}
	if _, err := os.Stat("/sys/kernel/btf/vmlinux"); err != nil {
		t.Skip(err)
	}
	t.Cleanup(c.stop)
	if err := c.start(all, unified); errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	return c
}

// liftPinned has an usher lift a thread that can't be pushed, and sleep in the lift as it does on an older kernel. The thread then has
// the usher's CPU, at the usher's own priority. It reports whether the lift ended while that thread still ran.
func liftPinned(t *testing.T, c *crew, prepare func(*usher) error) (ended bool) {
	t.Helper()
	cpu := c.cpus[0]
	u, err := c.newUsher(cpu)
	if err != nil {
		t.Fatal(err)
	}
	var back atomic.Bool
	started, result := make(chan int), make(chan bool)
	go onOwnThread(func() {
		if err := allow(0, cpu); err != nil {
			t.Error(err)
		}
		started <- unix.Gettid()
		leaveRuntime()
		for end := now() + uint64(10*time.Second); !back.Load() && now() < end; {
		}
		rejoinRuntime()
		result <- back.Load()
	})()
	pinned := <-started
	policy := make(chan uint32)
	go onOwnThread(func() {
		if err := errors.Join(u.begin(), prepare(u)); err != nil {
			t.Error(err)
		}
		u.goHome()
		u.past = unix.NsecToTimespec(time.Now().Add(time.Second).UnixNano())
		u.lift(uint64(pinned), uint64(c.cpus[1]))
		back.Store(true)
		u.loan.resume()
		attr, _ := unix.SchedGetAttr(0, 0)
		policy <- attr.Policy
	})()
	if ended = <-result; ended && <-policy != unix.SCHED_FIFO {
		t.Error("the usher has lost its priority")
	}
	return ended
}

func TestALiftEndsWithNobodyToMindIt(t *testing.T) {
	if !liftPinned(t, startCrew(t, true), func(u *usher) error { u.loan = new(loan); return nil }) {
		t.Error("the thread kept the usher's priority")
	}
}

func TestTheMinderEndsALiftThatIsStuck(t *testing.T) {
	if !liftPinned(t, startCrew(t, true), func(u *usher) error { u.anywhere = u.home; return allow(0, int(u.cpu)) }) {
		t.Error("the thread kept the usher's priority")
	}
}

func TestWhoeverMindsTheBoardEndsALiftThatIsStuck(t *testing.T) {
	_, board := paperMinder(t, "ss")
	policy := make(chan uint32)
	go onOwnThread(func() {
		defer close(policy)
		if prioritize(0, usherPriority) != 0 {
			return
		}
		board.page.ushers.Store(1)
		board.page.loans[0].usher.Store(uint64(unix.Gettid()))
		board.page.loans[0].since.Store(firstLook)
		for _, age := range []time.Duration{time.Millisecond, time.Minute, host.Step} {
			board.Mind(mono.Time(firstLook).Add(age))
			attr, _ := unix.SchedGetAttr(0, 0)
			policy <- attr.Policy
		}
	})()
	var got []uint32
	for p := range policy {
		got = append(got, p)
	}
	if got == nil {
		t.Skip("this needs leave to use SCHED_FIFO")
	} else if want := []uint32{unix.SCHED_FIFO, unix.SCHED_FIFO, unix.SCHED_NORMAL}; !slices.Equal(got, want) {
		t.Errorf("after a young loan, a forgotten one and a stuck one, the policies are %v, want %v", got, want)
	}
}
