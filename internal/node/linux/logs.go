//go:build linux

package linux

import (
	"context"

	"sublet.example/sublet/internal/link"
)

// ReadLog returns a piece of a container's output. Any goroutine may call it.
func (h *Host) ReadLog(q link.LogQuery) (link.LogChunk, error) { return h.driver.ReadLog(q) }

// AwaitLog returns once ReadLog has news, or ctx ends. Any goroutine may call it.
func (h *Host) AwaitLog(ctx context.Context, q link.LogQuery) { h.driver.AwaitLog(ctx, q) }
