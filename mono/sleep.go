package mono

import (
	"context"
	"time"
)

// Sleep waits for d on Go's own clock, or until ctx ends. It returns the context's error.
func Sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
