//go:build linux

package usher

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// try shows that this kernel moves a lifted thread to where it is aimed, and that the hooks see that. It runs on the usher's own
// thread, and lifts one that it starts.
func (u *usher) try(to int) error {
	var done atomic.Bool
	defer done.Store(true)
	started := make(chan int)
	u.threads.Go(onOwnThread(func() {
		started <- unix.Gettid()
		for !done.Load() {
		}
	}))
	tid := <-started
	const tries = 20
	for range tries {
		u.goHome()
		// Once it has come here, it waits behind this thread.
		if err := errors.Join(allow(tid, int(u.cpu)), allow(tid, u.cpus...)); err != nil {
			return err
		}
		landed := u.lift(uint64(tid), uint64(to))
		u.loan.resume()
		if landed == uint64(to) {
			return nil
		}
		time.Sleep(time.Millisecond)
	}
	return errors.New("a trial thread did not move as it was aimed; the ushers must be in the machine's first PID namespace, on CPUs that the kernel balances")
}
