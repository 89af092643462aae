package raftlog

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// enqueueTimeout bounds the wait for room in the library's queue, and so what piles up behind a hung disk.
const enqueueTimeout = time.Second

// await runs one of the library's calls on the leader.
func (l *Log) await(ctx context.Context, call func(*engine) raft.Future) error {
	if l.Lead() == 0 {
		return ErrNotLeader
	}
	return l.finish(ctx, func() raft.Future { return call(l.engine.Load()) })
}

// commit is await for a call that appends an entry, which a new leader may do only once it is established. The library
// gives no signal of that, but it holds a change of members back by itself.
func (l *Log) commit(ctx context.Context, call func(*engine) raft.Future) error {
	term := l.Lead()
	for ; term != 0 && !l.established(term); term = l.Lead() {
		if err := ctx.Err(); err != nil {
			return err
		}
		l.sleep(time.Millisecond)
	}
	if term == 0 {
		return ErrNotLeader
	}
	err := l.await(ctx, call)
	if err != nil && l.Lead() != term && !errors.Is(err, ErrNotLeader) { // The library keeps only the text of a store's error.
		return fmt.Errorf("%w: %w", ErrNotLeader, err)
	}
	return err
}

// finish gives up with ctx or the member. The library's futures know no context, and some outlive its shutdown.
func (l *Log) finish(ctx context.Context, call func() raft.Future) error {
	done := make(chan error, 1)
	go func() { done <- call().Error() }()
	select {
	case err := <-done:
		for _, lost := range []error{raft.ErrNotLeader, raft.ErrLeadershipLost, raft.ErrLeadershipTransferInProgress, raft.ErrRaftShutdown} {
			if errors.Is(err, lost) {
				return fmt.Errorf("%w: %w", ErrNotLeader, err)
			}
		}
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-l.ctx.Done():
		return fmt.Errorf("%w: %w", ErrNotLeader, l.Err())
	}
}

// Signal wakes everyone who waits for the next event. Its zero value is ready for use.
type Signal struct {
	mu      sync.Mutex
	waiters chan struct{}
}

// Next returns a channel that the next Fire closes. Take it before looking at what it guards.
func (s *Signal) Next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiters == nil {
		s.waiters = make(chan struct{})
	}
	return s.waiters
}

// Fire wakes the waiters.
func (s *Signal) Fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiters != nil {
		close(s.waiters)
		s.waiters = nil
	}
}
