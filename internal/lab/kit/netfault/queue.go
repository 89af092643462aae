package netfault

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// A queue stands for the kernel's buffers and the wire. When it is full its writer waits, as with a closed window.
	// It must hold what a scheduler is sent during a delay of some seconds, or the delay would also cap the rate.
	maxQueued = 64 << 20
	// A queue's buffer starts small, since there may be one for each of 20,000 links, and grows when a read fills it.
	firstBuffer, largestBuffer = 512, 64 << 10
)

// queue is one direction of a connection. One goroutine fills it and another drains it.
type queue struct {
	gate   *Gate
	open   func(Conditions) bool
	delay  func(Conditions) time.Duration
	cancel <-chan struct{}

	mu      sync.Mutex
	changed sync.Cond
	chunks  []chunk
	size    int
	drained bool // Nobody takes chunks any more.
}

// chunk is bytes on their way. An empty one is the end of the stream.
type chunk struct {
	data []byte
	due  time.Time
}

func newQueue(gate *Gate, open func(Conditions) bool, delay func(Conditions) time.Duration, cancel <-chan struct{}) *queue {
	q := &queue{gate: gate, open: open, delay: delay, cancel: cancel}
	q.changed.L = &q.mu
	return q
}

// put copies data in, and reports whether anyone will still take it.
func (q *queue) put(data []byte) bool {
	due := time.Now().Add(q.delay(q.gate.conditions()))
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.size >= maxQueued && !q.drained {
		q.changed.Wait()
	}
	q.chunks = append(q.chunks, chunk{bytes.Clone(data), due})
	q.size += len(data)
	q.changed.Broadcast()
	return !q.drained
}

func (q *queue) take() chunk {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.chunks) == 0 {
		q.changed.Wait()
	}
	next := q.chunks[0]
	q.chunks[0], q.chunks = chunk{}, q.chunks[1:]
	q.size -= len(next.data)
	q.changed.Broadcast()
	return next
}

// fill queues what from gives, and then its end.
func (q *queue) fill(from io.Reader) {
	defer q.put(nil)
	buffer := make([]byte, firstBuffer)
	for {
		if largest := q.gate.conditions().Largest; len(buffer) <= largest { // Or it would cut a large write into pieces that pass.
			buffer = make([]byte, largest+1)
		}
		n, err := from.Read(buffer)
		if n > 0 && !q.put(buffer[:n]) || err != nil {
			return
		}
		if n == len(buffer) && n < largestBuffer {
			buffer = make([]byte, 2*n)
		}
	}
}

// drain passes each chunk on once it is due and the gate is open, then closes to. It reports whether it got to the end.
func (q *queue) drain(to io.WriteCloser) bool {
	defer func() {
		to.Close()
		q.mu.Lock()
		q.drained, q.chunks = true, nil
		q.changed.Broadcast()
		q.mu.Unlock()
	}()
	for {
		next := q.take()
		passes := func(c Conditions) bool { return q.open(c) && c.carries(len(next.data)) }
		if !sleep(q.cancel, time.Until(next.due)) || !q.gate.await(q.cancel, passes) {
			return false
		}
		if len(next.data) == 0 {
			return true
		}
		if _, err := to.Write(next.data); err != nil {
			return false
		}
	}
}
