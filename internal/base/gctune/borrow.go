package gctune

import (
	"iter"
	"sync"
)

// maxIdle bounds the helpers that are kept for later.
const maxIdle = 256

// Borrow runs f on one of a few shared goroutines, and returns when it has. F may block. The caller must not be
// locked to its thread.
//
// It is for the work of goroutines that are many or short-lived. While Go marks, each goroutine's first allocation
// makes it scan 64 KiB, however little it asked for. With a goroutine for each node, that is three times the cost of a
// report, so in a surge a collection would take every core until it was done. A caller that allocates only inside f
// pays nothing, and keeps a small stack. A closure is an allocation too, so make f once.
func Borrow(f func()) {
	h := idle.take()
	h.work = f
	h.resume()
	h.work = nil
	if !idle.put(h) {
		h.stop()
	}
}

// helper is a coroutine, so that a switch to it does not go through the scheduler.
type helper struct {
	work   func()
	resume func() (struct{}, bool)
	stop   func()
}

func newHelper() *helper {
	h := new(helper)
	h.resume, h.stop = iter.Pull(func(pause func(struct{}) bool) {
		for h.work(); pause(struct{}{}); {
			h.work()
		}
	})
	return h
}

// helpers is a stack, so that the same few do nearly all of the work. A sync.Pool would drop them without stopping them.
type helpers struct {
	mu    sync.Mutex
	stack [maxIdle]*helper
	count int
}

var idle helpers

func (s *helpers) take() *helper {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count == 0 {
		return newHelper()
	}
	s.count--
	return s.stack[s.count]
}

func (s *helpers) put(h *helper) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.count == maxIdle {
		return false
	}
	s.stack[s.count] = h
	s.count++
	return true
}
