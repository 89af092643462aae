package bucket

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/internal/base/store"
)

// medium is a [store.Bucket] whose calls may hang whatever their context says, as those to a network file system do.
// A call that is at work, and is not reading or returning bytes, says so with [moved].
type medium interface {
	put(ctx context.Context, name string, r io.Reader, size int64) error
	get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	delete(ctx context.Context, name string) error
	list(ctx context.Context, dir string) ([]string, error)
}

const (
	// mostCalls bounds the calls under way. One that hangs in the kernel keeps a thread.
	mostCalls = 512
	// mostBuffered bounds the memory of the uploads to S3. Those of up to smallUpload don't count, so that a beat waits for none.
	mostBuffered, smallUpload = 2 * partSize, 64 << 10
)

// watched is the Bucket on a medium. It bounds silence, and not the length of a call, which depends on its size.
type watched struct {
	medium         medium
	silence        time.Duration
	calls, buffers *semaphore.Weighted
	moves          *atomic.Uint64 // Rises whenever an upload moves.
}

// watch lets uploads hold so many bytes at once. Each counts for its size, up to partSize.
func watch(m medium, buffered int64) watched {
	return watched{m, store.Silence, semaphore.NewWeighted(mostCalls), semaphore.NewWeighted(buffered), new(atomic.Uint64)}
}

// call leaves f behind, with its context ended, once it has moved nothing for too long.
func (w watched) call(ctx context.Context, onMove func(), f func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	alarm := time.AfterFunc(w.silence, func() { cancel(store.ErrSilent) })
	defer alarm.Stop()
	if w.calls.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	done := make(chan error, 1)
	go func() {
		defer w.calls.Release(1)
		done <- f(context.WithValue(ctx, movedKey{}, func() {
			onMove()
			alarm.Reset(w.silence)
		}))
	}()
	select {
	case err := <-done:
		if err == nil || ctx.Err() == nil {
			return err
		}
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// awaitTurn waits for as long as the uploads ahead move. Otherwise each would wait out the silence of all before it.
func (w watched) awaitTurn(ctx context.Context, buffer int64) error {
	for {
		before := w.moves.Load()
		waiting, cancel := context.WithTimeout(ctx, w.silence)
		err := w.buffers.Acquire(waiting, buffer)
		switch cancel(); {
		case err == nil || ctx.Err() != nil:
			return err
		case w.moves.Load() == before:
			return store.ErrSilent
		}
	}
}

func (w watched) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	if buffer := min(size, partSize); buffer > smallUpload {
		if err := w.awaitTurn(ctx, buffer); err != nil {
			return err
		}
		defer w.buffers.Release(buffer)
	}
	return w.call(ctx, func() { w.moves.Add(1) }, func(ctx context.Context) error { return w.medium.put(ctx, name, moving(ctx, r), size) })
}

func (w watched) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	out, in := io.Pipe()
	go func() {
		err := w.call(ctx, func() {}, func(ctx context.Context) error {
			body, err := w.medium.get(ctx, name, offset, length)
			if err != nil {
				return err
			}
			defer body.Close()
			_, err = io.CopyBuffer(in, moving(ctx, body), make([]byte, min(max(length, 32<<10), 256<<10)))
			return err
		})
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // No reader may take a connection's end for the object's.
			err = errors.New("the connection broke: " + err.Error())
		}
		in.CloseWithError(err)
	}()
	begun := bufio.NewReader(out)
	if _, err := begun.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return readCloser{begun, out}, nil
}

func (w watched) Delete(ctx context.Context, name string) error {
	return w.call(ctx, func() {}, func(ctx context.Context) error { return w.medium.delete(ctx, name) })
}

func (w watched) List(ctx context.Context, dir string) ([]string, error) {
	listed := make(chan []string, 1) // A call that is left behind may still finish.
	err := w.call(ctx, func() {}, func(ctx context.Context) error {
		names, err := w.medium.list(ctx, dir)
		listed <- names
		return err
	})
	if err != nil {
		return nil, err
	}
	return <-listed, nil
}

type readCloser struct {
	io.Reader
	io.Closer
}

type movedKey struct{}

// moved tells the watch that the call of a context is at work. The context carries that, since S3's replies are seen only in its client's transport.
func moved(ctx context.Context) {
	if f, watching := ctx.Value(movedKey{}).(func()); watching {
		f()
	}
}

// moving counts each read as a move.
func moving(ctx context.Context, r io.Reader) io.Reader {
	return io.TeeReader(r, progress(func() { moved(ctx) }))
}

// progress is called for each piece that is written to it.
type progress func()

func (p progress) Write(b []byte) (int, error) {
	p()
	return len(b), nil
}
