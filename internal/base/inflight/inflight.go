// Package inflight bounds the bulk data that is under way on a path which urgent messages share, such as a link or a replicated log.
//
// A fixed bound either starves a fast path or clogs a slow one. So the bound follows the delay, as in LEDBAT (RFC 6817): it grows
// while transfers take little longer than the fastest one did, and shrinks when they queue.
package inflight

import (
	"context"
	"sync"
	"time"
)

// Window is safe for concurrent use. Callers enter in the order of their arrival.
type Window struct {
	least, most int
	queueing    time.Duration
	turn        chan struct{} // Full while a caller is first in line.
	freed       chan struct{}

	mu         sync.Mutex
	size, used int
	fastest    time.Duration
}

// New returns a window of between least and most bytes, which aims to delay the path by no more than queueing.
func New(least, most int, queueing time.Duration) *Window {
	return &Window{least: least, most: most, queueing: queueing, size: least, turn: make(chan struct{}, 1), freed: make(chan struct{}, 1)}
}

// Use waits for room, and calls transfer with how many bytes that may move. This is want, or less but at least half of the least size.
// transfer returns how many it did move.
func (w *Window) Use(ctx context.Context, want int, transfer func(allowed int) (moved int, _ error)) error {
	allowed, err := w.enter(ctx, want)
	if err != nil {
		return err
	}
	began := time.Now()
	moved, err := transfer(allowed)
	w.leave(allowed, moved, time.Since(began))
	return err
}

func (w *Window) enter(ctx context.Context, want int) (int, error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	for {
		if allowed, ok := w.take(want); ok {
			return allowed, nil
		}
		select {
		case <-w.freed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// take gives no transfer the whole window, so that the path is busy with one while another's answer returns.
func (w *Window) take(want int) (allowed int, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	allowed = min(want, max(w.least/2, w.size/4))
	if w.used+allowed > w.size {
		return 0, false
	}
	w.used += allowed
	return allowed, true
}

func (w *Window) leave(allowed, moved int, took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.used -= allowed
	if moved > 0 && (w.size == w.least || took < w.fastest) { // A delay that remains at the least size is the path's own.
		w.fastest = took
	}
	if took > w.fastest+w.queueing {
		w.size = max(w.least, w.size-allowed/2)
	} else if 8*(w.used+moved) >= w.size { // A window that is hardly used says nothing of the path.
		w.size = min(w.most, w.size+moved/2)
	}
	select {
	case w.freed <- struct{}{}:
	default:
	}
}
