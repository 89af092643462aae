// Package spool keeps what it reads of a stream, so that each attempt of a task can be given the same bytes.
package spool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

const (
	// inMemory is how much is kept without a file, so that a small input needs no temporary folder.
	inMemory = 1 << 20
	// readAhead is how far past the furthest request the stream is read. So an endless one fills no disk unless a task reads it.
	readAhead = 2 * container.MaxInputChunk
)

// Spool is a [client.InputSource]. It is safe for concurrent use.
type Spool struct {
	mu      sync.Mutex
	changed sync.Cond
	head    []byte   // The first bytes.
	tail    *os.File // The rest. It has no name, so nothing is left behind however the process ends.
	size    int64
	wanted  int64
	end     error // io.EOF, or why there will be no more.
}

// New starts to read source. A source of over limit bytes fails once a reader gets that far.
func New(source io.Reader, limit grant.Bytes) *Spool {
	s := new(Spool)
	s.changed.L = &s.mu
	go s.fill(source, limit)
	return s
}

// TooLarge is the error for a stream that is over its limit.
func TooLarge(limit grant.Bytes) error {
	return fmt.Errorf("it is over %v, which is the most that is kept for a rerun; have the task fetch its data", limit)
}

func (s *Spool) fill(source io.Reader, limit grant.Bytes) {
	buffer := make([]byte, container.MaxInputChunk)
	for s.awaitRoom() {
		n, err := source.Read(buffer)
		s.mu.Lock()
		switch {
		case s.end != nil: // It was closed.
		case s.size+int64(n) > int64(limit):
			s.end = TooLarge(limit)
		default:
			s.end = err
			if err := s.add(buffer[:n]); err != nil {
				s.end = fmt.Errorf("keeping it for a rerun: %w; TMPDIR says where", err)
			}
		}
		s.changed.Broadcast()
		s.mu.Unlock()
	}
}

func (s *Spool) awaitRoom() (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.end == nil && s.size >= s.wanted+readAhead {
		s.changed.Wait()
	}
	return s.end == nil
}

func (s *Spool) add(data []byte) error {
	if s.tail == nil && len(s.head)+len(data) <= inMemory {
		s.head, s.size = append(s.head, data...), s.size+int64(len(data))
		return nil
	}
	if s.tail == nil {
		f, err := os.CreateTemp("", "sublet-stdin-")
		if err != nil {
			return err
		}
		s.tail = f
		if err := os.Remove(f.Name()); err != nil {
			return err
		}
	}
	n, err := s.tail.Write(data)
	s.size += int64(n)
	return err
}

// Next implements [client.InputSource].
func (s *Spool) Next(ctx context.Context, offset int64) (data []byte, end bool, _ error) {
	defer context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.changed.Broadcast()
	})()
	s.mu.Lock()
	defer s.mu.Unlock()
	if offset < 0 || offset > s.size {
		return nil, false, fmt.Errorf("the task has been given %d bytes, and only %d came from here", offset, s.size)
	}
	s.wanted = max(s.wanted, offset)
	s.changed.Broadcast()
	for offset == s.size && s.end == nil && ctx.Err() == nil {
		s.changed.Wait()
	}
	whole := s.end == io.EOF //nolint:errorlint // An error that wraps it is no proper end.
	if offset == s.size && !whole {
		return nil, false, s.end
	}
	data = make([]byte, min(s.size-offset, container.MaxInputChunk))
	n := copy(data, s.head[min(offset, int64(len(s.head))):])
	if n < len(data) {
		if _, err := s.tail.ReadAt(data[n:], offset+int64(n-len(s.head))); err != nil {
			return nil, false, err
		}
	}
	return data, whole && offset+int64(len(data)) == s.size, nil
}

// Close frees the file. A read of the source that is under way is not interrupted.
func (s *Spool) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end = errors.New("the spool is closed")
	s.changed.Broadcast()
	if s.tail != nil {
		_ = s.tail.Close() // Its content is no longer needed.
	}
}
