package server

import (
	"context"
	"time"

	"sublet.example/sublet/internal/broker"
)

// quorumWithin is how long a call waits for a ledger that answers none of the broker's ticks either.
const quorumWithin = 850 * time.Millisecond

// whileQuorate bounds calls of the ledger. They may take up to limit, but only while the ledger is heard from.
func (s *server) whileQuorate(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, lost := context.WithCancelCause(ctx)
	ctx, cancel := context.WithTimeout(ctx, limit)
	watch := time.AfterFunc(quorumWithin, func() {
		for ctx.Err() == nil {
			silence := s.status().LastTick
			if silence >= quorumWithin {
				lost(broker.ErrUnavailable)
			}
			_, _ = await(ctx, time.After(quorumWithin-silence))
		}
	})
	return ctx, func() {
		watch.Stop()
		cancel()
		lost(nil)
	}
}
