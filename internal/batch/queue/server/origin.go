package server

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"sublet.example/sublet/internal/base/durable"
)

// originFile holds a line with its own identity on its file system, which no copy of it has. The number of a committed change follows.
const originFile = "origin"

// origin knows whether a data folder is a copy, as a backup that was put back is. The ledger can't show that such a
// queue lacks the tasks that were taken while no broker answered.
//
// Each start, each stop and each change that no broker witnessed makes a new file. So a backup that is written over the folder
// gives it another's identity, or else leaves it with a change that the queue lacks.
type origin struct {
	checked bool
	copied  atomic.Bool   // Until a leader's change shows that the queue has gone on from here.
	reached atomic.Uint64 // The change in the file.
}

// check is for a start.
func (o *origin) check(path string) error {
	o.checked = true
	return o.renew(path, 0)
}

// noteQueue comes before check, if the folder has a queue. Every start since 0.5.0 has made the file, so without that it is an older backup.
func (o *origin) noteQueue(path string) { o.copied.Store(!exists(path)) }

// leave is for a stop, after some change.
func (o *origin) leave(path string, change uint64) {
	if o.checked {
		_ = o.renew(path, change) // The next start does the same, and reports a failure.
	}
}

// renew makes a new file, unless the present one is a copy.
func (o *origin) renew(path string, change uint64) error {
	written, err := os.ReadFile(path)
	switch {
	case o.copied.Load():
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return o.settle(path, change)
	}
	actual, unknown := identityOf(path)
	if err := errors.Join(err, unknown); err != nil {
		return err
	}
	number, matches := strings.CutPrefix(string(written), actual)
	if reached, err := strconv.ParseUint("0"+number, 10, 64); matches && err == nil {
		return o.settle(path, max(change, reached))
	}
	o.copied.Store(true)
	return nil
}

// doubts reports whether a queue may have been put back, if it has only come as far as some change with all of its log.
func (o *origin) doubts(change uint64) bool { return o.copied.Load() || change < o.reached.Load() }

// settle makes the folder count as the original from some change on.
func (o *origin) settle(path string, change uint64) error {
	scratch := path + scratchSuffix
	if err := os.WriteFile(scratch, nil, 0o600); err != nil {
		return err
	}
	identity, err := identityOf(scratch)
	if err := errors.Join(err, os.WriteFile(scratch, fmt.Append(nil, identity, change), 0o600), durable.Sync(scratch)); err != nil {
		return err
	}
	o.copied.Store(false)
	o.reached.Store(change)
	return errors.Join(os.Rename(scratch, path), durable.Sync(filepath.Dir(path)))
}
