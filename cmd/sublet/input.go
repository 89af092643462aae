package main

import (
	"context"
	"errors"
	"os"

	"sublet.example/sublet/client"
	"sublet.example/sublet/mono"
)

var errInputInterrupted = exitError{Code: exitInterrupted, Err: errors.New("interrupted before its input was whole, so nothing was done")}

// readInput reads a file, or standard input for "-". What was read at an interrupt may be cut anywhere, and is dropped.
func readInput[T any](ctx context.Context, path string, read func(*os.File) (T, error)) (T, error) {
	return untilInterrupted(ctx, func() (content T, err error) { // Even the opening of a named pipe waits.
		f := os.Stdin
		if path != "-" {
			if f, err = os.Open(path); err != nil {
				return content, err
			}
			defer f.Close()
		}
		content, err = read(f)
		if info, unknown := f.Stat(); unknown != nil || !info.Mode().IsRegular() && !info.IsDir() {
			_ = mono.Sleep(ctx, client.SignalLag)
		}
		return content, err
	})
}

// untilInterrupted runs a read that can't be interrupted, and leaves it behind if ctx ends.
func untilInterrupted[T any](ctx context.Context, read func() (T, error)) (none T, _ error) {
	var content T
	done := make(chan error, 1)
	go func() {
		var err error
		content, err = read()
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
