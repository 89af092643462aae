package server

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"

	"sublet.example/sublet/internal/base/durable"
)

// originFile holds its own identity on its file system, which no copy of it has.
const originFile = "origin"

// origin knows whether a data folder is a copy, as a backup that was put back is. The ledger can't show that such a
// queue lacks the tasks that were taken while no broker answered.
type origin struct {
	checked bool
	copied  atomic.Bool // Until a leader's change shows that the queue has gone on from here.
}

// check acts only the first time.
func (o *origin) check(path string) error {
	if o.checked {
		return nil
	}
	o.checked = true
	written, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return o.settle(path)
	}
	actual, unknown := identityOf(path)
	if err := errors.Join(err, unknown); err != nil {
		return err
	}
	if string(written) == actual { // Each start makes a new file, so that a backup which is written over it doesn't match.
		return o.settle(path)
	}
	o.copied.Store(true)
	return nil
}

// leave makes a new file at a stop too, so that no backup from while the scheduler ran matches it.
func (o *origin) leave(path string) {
	if o.checked {
		_ = new(origin).check(path) // The next start does the same, and reports a failure.
	}
}

// settle makes the folder count as the original. If a crash undoes that, it is only done again.
func (o *origin) settle(path string) error {
	scratch := path + scratchSuffix
	if err := os.WriteFile(scratch, nil, 0o600); err != nil {
		return err
	}
	identity, err := identityOf(scratch)
	if err := errors.Join(err, os.WriteFile(scratch, []byte(identity), 0o600), durable.Sync(scratch)); err != nil {
		return err
	}
	o.copied.Store(false)
	return os.Rename(scratch, path)
}
