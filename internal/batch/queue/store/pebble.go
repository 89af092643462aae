package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"
)

// openPebble also returns what the database takes for fatal as it opens, such as a full disk.
func openPebble(dir string, options *pebble.Options, log *slog.Logger) (*pebble.DB, error) {
	var db *pebble.DB
	l := pebbleLog{log, make(chan error), make(chan struct{})}
	options.Logger = l
	done := make(chan error, 1)
	go func() {
		var err error
		db, err = pebble.Open(dir, options)
		done <- err
	}()
	select {
	case err := <-done:
		close(l.opened)
		return db, err
	case err := <-l.fatal:
		return nil, err
	}
}

// failOn reports the faults that a database can't work past: damage, and a flush or a compaction that fails. Its other
// background errors, in reading a table's statistics or the disk's free space, only cost it some tuning.
func failOn(dir string, fail func(error), log *slog.Logger) *pebble.EventListener {
	failWrite := func(err error) { fail(fmt.Errorf("the queue's database in %s has failed: %w", dir, err)) }
	var lastFlush atomic.Pointer[pebble.FlushInfo]
	warnings := rate.Sometimes{Interval: time.Minute}
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			fail(fmt.Errorf("%w: %s: %w", ErrDamaged, info.Path, info.Details))
		},
		CompactionEnd: func(info pebble.CompactionInfo) {
			if info.Err != nil && !errors.Is(info.Err, pebble.ErrCancelledCompaction) {
				failWrite(info.Err)
			}
		},
		// A flush that had nothing to write has an Err too. Only a real one comes again as a BackgroundError.
		FlushEnd: func(info pebble.FlushInfo) { lastFlush.Store(&info) },
		BackgroundError: func(err error) {
			if flush := lastFlush.Load(); flush != nil && errors.Is(err, flush.Err) {
				failWrite(err)
				return
			}
			warnings.Do(func() { log.Warn("the queue's database met an error in the background", "dir", dir, "cause", err) })
		},
	}
}

// pebbleLog is what the database says.
type pebbleLog struct {
	*slog.Logger
	fatal  chan error
	opened chan struct{}
}

func (l pebbleLog) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return, and is called with the database's lock held. Once that is open, readers would hang on it, so it panics.
func (l pebbleLog) Fatalf(format string, args ...any) {
	err := fatalError{fmt.Sprintf(format, args...), args}
	select {
	case l.fatal <- err:
		select {}
	case <-l.opened:
		panic(err)
	}
}

type fatalError struct {
	text string
	args []any
}

func (e fatalError) Error() string { return e.text }

func (e fatalError) Unwrap() (causes []error) {
	for _, arg := range e.args {
		if cause, ok := arg.(error); ok {
			causes = append(causes, cause)
		}
	}
	return causes
}
