//go:build linux

package image

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/containerd/containerd/v2/client"

	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/mono"
)

// stallAfter is how long a registry may send nothing before it is asked again.
const stallAfter = time.Minute

var errStalled = registryError{errors.New("the download has stalled")}

// watch returns an error once a download has stalled, or containerd has gone, for which its client would wait in silence.
func (s *Store) watch(ctx context.Context, c *client.Client) error {
	var last map[string]int64
	for movedAt := time.Now(); mono.Sleep(ctx, time.Second) == nil; {
		asking, cancel := context.WithTimeout(ctx, callWithin)
		writes, err := c.ContentStore().ListStatuses(asking)
		if cancel(); err != nil && !s.answers(ctx) {
			return sandbox.NodeFault(errors.Join(errors.New("containerd went away during the pull"), err))
		}
		now := map[string]int64{}
		for _, w := range writes {
			now[w.Ref] = w.Offset
		}
		if !maps.Equal(now, last) {
			last, movedAt = now, time.Now()
		} else if time.Since(movedAt) >= s.stallAfter {
			return errStalled
		}
	}
	return nil
}

// dropRefused removes the blobs that came whole and were not committed. Their bytes are wrong, and each later try would
// only resume at their end. What is not whole stays, to be resumed.
func dropRefused(ctx context.Context, c *client.Client) {
	writes, _ := c.ContentStore().ListStatuses(ctx) // The next try fails too, and comes here again.
	for _, w := range writes {
		if w.Offset >= w.Total {
			_ = c.ContentStore().Abort(ctx, w.Ref)
		}
	}
}
