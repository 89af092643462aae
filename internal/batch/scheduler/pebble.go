package scheduler

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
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
