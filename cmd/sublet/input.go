package main

import (
	"context"
	"errors"
	"os"
	"time"

	"sublet.example/sublet/mono"
)

// signalLag is how long after the end of a pipe the signal that ended it may be seen: Ctrl-C reaches its writer too.
const signalLag = 200 * time.Millisecond

var errInputInterrupted = exitError{Code: exitInterrupted, Err: errors.New("interrupted before its input was whole, so nothing was done")}

// readInput reads a file, or standard input for "-". What was read at an interrupt may be cut anywhere, and is dropped.
func readInput[T any](ctx context.Context, path string, read func(*os.File) (T, error)) (none T, _ error) {
	var content T
	done := make(chan error, 1)
	go func() { // Even the opening of a named pipe waits.
		f := os.Stdin
		var err error
		if path != "-" {
			if f, err = os.Open(path); err != nil {
				done <- err
				return
			}
			defer f.Close()
		}
		content, err = read(f)
		if info, unknown := f.Stat(); unknown != nil || !info.Mode().IsRegular() {
			_ = mono.Sleep(ctx, signalLag)
		}
		done <- err
	}()
	select {
	case <-ctx.Done():
	case err := <-done:
		if ctx.Err() == nil {
			return content, err
		}
	}
	return none, errInputInterrupted
}
