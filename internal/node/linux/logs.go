//go:build linux

package linux

import (
	"cmp"
	"context"

	"sublet.example/sublet/internal/link"
)

// ReadLog returns a piece of a container's output. Any goroutine may call it.
func (h *Host) ReadLog(q link.LogQuery) (link.LogChunk, error) {
	chunk, err := h.driver.ReadLog(q)
	if err != nil {
		err = cmp.Or(h.site.pods().OutputElsewhere(q.ID), err)
	}
	return chunk, err
}

// AwaitLog returns once ReadLog has news, or ctx ends. Any goroutine may call it.
func (h *Host) AwaitLog(ctx context.Context, q link.LogQuery) { h.driver.AwaitLog(ctx, q) }
