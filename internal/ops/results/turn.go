package results

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const turnFile = ".sublet-fetching"

// TakeTurn waits until no other process has its turn in the folder. Two that replace one output at once would set aside each other's.
func (f *Folder) TakeTurn(ctx context.Context) (end func(), _ error) {
	for ctx.Err() == nil {
		lock, err := f.root.OpenFile(turnFile, os.O_RDWR|os.O_CREATE, 0o666)
		if errors.Is(err, fs.ErrPermission) { // It may be another user's.
			if theirs, unread := f.root.Open(turnFile); unread == nil {
				lock, err = theirs, nil
			}
		}
		if err != nil {
			return nil, err
		}
		busy := errors.Is(unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) // Some file systems have no locks.
		held, _ := lock.Stat()
		if named, _ := f.root.Stat(turnFile); !busy && os.SameFile(held, named) { // The last holder has removed its own.
			return func() { _, _ = f.root.Remove(turnFile), lock.Close() }, nil
		}
		_ = lock.Close()
		time.Sleep(50 * time.Millisecond)
	}
	return nil, context.Cause(ctx)
}
