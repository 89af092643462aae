// Package pipeend tells the end of a pipe's data from its writer's death at an interrupt. Ctrl-C reaches a whole pipeline, and
// the reader may see the end of its input before it sees the signal.
package pipeend

import (
	"context"
	"errors"
	"io"
	"time"

	"sublet.example/sublet/mono"
)

// SignalLag is how long after the end of a pipe the signal that ended it may be seen.
const SignalLag = 200 * time.Millisecond

// ErrInterrupted takes the place of an end that an interrupt may have caused.
var ErrInterrupted = errors.New("interrupted before it was known to be whole")

// Withhold returns a reader that ends only if ctx outlasts the end of from by [SignalLag]. What can seek is no pipe, and is returned as it is.
func Withhold(ctx context.Context, from io.Reader) io.Reader {
	if file, ok := from.(io.Seeker); ok {
		if _, err := file.Seek(0, io.SeekCurrent); err == nil {
			return from
		}
	}
	return lateEnd{ctx, from}
}

type lateEnd struct {
	ctx  context.Context
	pipe io.Reader
}

func (l lateEnd) Read(buffer []byte) (int, error) {
	n, err := l.pipe.Read(buffer)
	if errors.Is(err, io.EOF) && mono.Sleep(l.ctx, SignalLag) != nil {
		return n, ErrInterrupted
	}
	return n, err
}
