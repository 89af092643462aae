// Package offload keeps a loop that must stay on time from waiting for a call that is nearly always quick, but may block for
// seconds. A system call can't be cancelled, so it is left to finish on another goroutine.
package offload

import "time"

// Call has at most one call under way, so a long wait ties up one thread. The zero value is ready. It is for one goroutine at a time.
type Call[T any] struct{ result chan T }

// Try calls f, and waits for its result for no longer than the given time. While that result is outstanding, later tries neither
// call nor wait, and the first one after it has come returns it.
func (c *Call[T]) Try(within time.Duration, f func() T) (result T, ok bool) {
	if c.result != nil {
		select {
		case result = <-c.result:
			c.result = nil
			return result, true
		default:
			return result, false
		}
	}
	done := make(chan T, 1)
	go func() { done <- f() }()
	select {
	case result = <-done:
		return result, true
	case <-time.After(within):
		c.result = done
		return result, false
	}
}

// Outstanding reports whether some call's result has yet to be returned.
func (c *Call[T]) Outstanding() bool { return c.result != nil }

// Abandon hands any outstanding result to release, whenever it comes.
func (c *Call[T]) Abandon(release func(T)) {
	if late := c.result; late != nil {
		c.result = nil
		go func() { release(<-late) }()
	}
}

// Within calls f, and reports whether it returned within the given time.
func Within(within time.Duration, f func()) bool {
	_, ok := new(Call[any]).Try(within, func() any { f(); return nil })
	return ok
}
