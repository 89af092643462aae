//go:build linux

package image

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/leases"
	"github.com/containerd/errdefs"
	"github.com/opencontainers/image-spec/identity"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/runner"
)

var errCollected = errors.New("the image was replaced or removed just then")

// viewError is for a step after an image was found unpacked, which nothing in the image can fail.
func viewError(err error) error {
	if errdefs.IsNotFound(err) {
		err = fmt.Errorf("%w: %w", errCollected, err)
	}
	return runner.NodeFault(err)
}

// unpack first puts the image's layers under the container's lease. containerd leases only those that it makes, and
// would collect one that an earlier build left, while it builds on that.
func unpack(ctx context.Context, c *client.Client, img client.Image) error {
	diffs, err := img.RootFS(ctx)
	if err != nil {
		return err
	}
	lease, _ := leases.FromContext(ctx)
	for _, layer := range identity.ChainIDs(slices.Clone(diffs)) {
		if err := c.LeasesService().AddResource(ctx, leases.Lease{ID: lease}, leases.Resource{ID: layer.String(), Type: "snapshots/" + snapshotter}); err != nil {
			return runner.NodeFault(err)
		}
	}
	if err = img.Unpack(ctx, snapshotter); err == nil || ctx.Err() != nil {
		return err
	}
	for _, errno := range []unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EIO, unix.EROFS, unix.ENOMEM, unix.EMFILE, unix.ENFILE} {
		if strings.HasSuffix(strings.TrimSuffix(err.Error(), ": unknown"), errno.Error()) { // Only their text crosses its socket.
			return runner.NodeFault(err)
		}
	}
	// It is the image's fault only if the node can make a layer at all. This one goes with the lease.
	if _, unfit := c.SnapshotService(snapshotter).Prepare(ctx, lease+"-trial", ""); unfit != nil && !errdefs.IsAlreadyExists(unfit) {
		return runner.NodeFault(err)
	}
	return err
}
