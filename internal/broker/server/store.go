package server

import (
	"context"
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
)

const (
	storeEvery = time.Second
	// maxStoreID keeps a damaged store from filling links.
	maxStoreID = 64
)

// watchStore follows the store's id, which the first agent makes. While the store can't be read, the last id stands.
func (s *server) watchStore(ctx context.Context) error {
	for failing := false; ; {
		id, err := s.opts.Store.ID(ctx)
		if id = id[:min(len(id), maxStoreID)]; err == nil && id != s.store.Load().ID {
			s.store.Store(&link.StoreSeen{ID: id})
		}
		if err != nil && !failing && ctx.Err() == nil {
			s.log.Warn("the store can't be read", "cause", err)
		}
		if failing = err != nil; mono.Sleep(ctx, storeEvery) != nil {
			return nil //nolint:nilerr // The broker is stopping.
		}
	}
}

func (s *server) tellOfStore(v *visitor) {
	if seen := s.store.Load(); seen != v.store {
		v.store = seen
		v.conn.Send(wire.Message{StoreSeen: seen})
	}
}
