package server

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// keys makes sure that a key names one task. A call has its keys to itself from before it looks them up in the store
// until its tasks are stored. Calls with other keys don't wait for its reads.
type keys struct {
	mu      sync.Mutex
	claimed map[string]chan struct{} // By store.FullKey. Closed at the release.
}

func keysOf(tasks []queue.Submission) (all []string) {
	for _, task := range tasks {
		if task.Key != "" {
			all = append(all, store.FullKey(task.Scope, task.Key))
		}
	}
	return all
}

// claim takes all of a call's keys at once, so that two calls can't wait for each other.
func (k *keys) claim(ctx context.Context, tasks []queue.Submission) (release func(), _ error) {
	all, done := keysOf(tasks), make(chan struct{})
	for other := k.tryClaim(all, done); other != nil; other = k.tryClaim(all, done) {
		select {
		case <-other:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		for _, key := range all {
			delete(k.claimed, key)
		}
		close(done)
	}, nil
}

// tryClaim returns nil, or what to wait for.
func (k *keys) tryClaim(all []string, done chan struct{}) chan struct{} {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, key := range all {
		if other := k.claimed[key]; other != nil {
			return other
		}
	}
	for _, key := range all {
		k.claimed[key] = done
	}
	return nil
}

// sorting tells the new tasks of a call from those that its keys name already.
type sorting struct {
	named []*pb.KeyRow // For each task of the call.
	added []queue.Submission
	rows  []*pb.KeyRow // For each of added. They have no id yet.
	size  grant.Bytes  // Of added.
}

func (s *sorting) sort(tasks []queue.Submission, from *store.Store) error {
	known, err := from.Keys(keysOf(tasks))
	if err != nil {
		return err
	}
	for i, task := range tasks {
		key := store.FullKey(task.Scope, task.Key)
		row := known[key]
		switch {
		case row == nil || task.Key == "":
			row = &pb.KeyRow{Digest: task.Digest}
			known[key], s.rows, s.added, s.size = row, append(s.rows, row), append(s.added, task), s.size+task.Size()
		case len(row.GetDigest()) > 0 && !bytes.Equal(row.GetDigest(), task.Digest):
			return fmt.Errorf("tasks[%d].key: %q: %w", i, task.Key, queue.ErrKeyTaken)
		}
		s.named = append(s.named, row)
	}
	return nil
}
