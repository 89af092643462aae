package client

import (
	"context"
	"errors"
	"io"
	"time"

	"sublet.example/sublet/mono"
)

// SignalLag is how long after the end of a pipe the signal that ended it may be seen: Ctrl-C reaches its writer too.
const SignalLag = 200 * time.Millisecond

// errEndInDoubt takes the place of an end that an interrupt may have caused.
var errEndInDoubt = errors.New("interrupted before it was known to be whole")

// WithholdEnd returns a reader that ends only if ctx outlasts the end of from by [SignalLag]. What can seek is no pipe, and is returned as it is.
func WithholdEnd(ctx context.Context, from io.Reader) io.Reader {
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
		return n, errEndInDoubt
	}
	return n, err
}
