//go:build linux

package daemon

import (
	"context"
	"time"

	"sublet.example/sublet/internal/node/image"
	"sublet.example/sublet/mono"
)

// shedImages gives back the disk of batch's images while the node is closed, as it is for want of disk. A kubelet's
// image collector can't see them, and would remove the services' images instead.
func (w *witness) shedImages(ctx context.Context, images *image.Store) {
	for mono.Sleep(ctx, time.Second) == nil {
		w.mu.Lock()
		closed := w.sample.Closed != ""
		w.mu.Unlock()
		if closed {
			images.Shed(ctx)
		}
	}
}
