package server

import (
	"context"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/mono"
)

// WithCore implements [collect.Leader].
func (t *term) WithCore(f func(mono.Time, *queue.Core)) {
	t.client.Do(func(now mono.Time, _ *session.Core) { f(now, t.core) })
}

// Save implements [collect.Leader].
func (t *term) Save(ctx context.Context, f func(*queue.Core)) error {
	return t.durably(ctx, func(mono.Time) { f(t.core) })
}

// Read implements [collect.Leader].
func (t *term) Read(f func(*store.Store) error) error { return t.replica.read(f) }

func (t *term) dataSpace() (free, size grant.Bytes, err error) { return t.diskSpace(t.options.Dir) }
