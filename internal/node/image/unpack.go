//go:build linux

package image

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/content"
	"github.com/containerd/containerd/v2/core/images"
	"github.com/containerd/containerd/v2/core/leases"
	"github.com/containerd/containerd/v2/core/snapshots"
	"github.com/containerd/errdefs"
	"github.com/opencontainers/go-digest"
	"github.com/opencontainers/image-spec/identity"
	oci "github.com/opencontainers/image-spec/specs-go/v1"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/idrange"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
)

// containerd's own Unpack commits each layer's snapshot without a sync. If a write then fails, the layer has zeros in it, and the
// kernel says so only once. So a layer is committed here only after it is on the disk, and under a name of Sublet's own. A snapshot
// that anything else has unpacked, such as `ctr import` or an earlier release, is never used. Those of 0.4.0 begin "synced-", and may lack files.

// snapshotNames returns the name of each layer's snapshot, from the bottom.
func snapshotNames(diffs []digest.Digest) (names []string) {
	for _, chain := range identity.ChainIDs(slices.Clone(diffs)) {
		names = append(names, "synced2-"+chain.String())
	}
	return names
}

// topSnapshot is empty for an image with no layers.
func topSnapshot(diffs []digest.Digest) string {
	if len(diffs) == 0 {
		return ""
	}
	return snapshotNames(diffs)[len(diffs)-1]
}

func isUnpacked(ctx context.Context, c *client.Client, img client.Image) bool {
	diffs, err := img.RootFS(ctx)
	if err == nil {
		_, err = c.SnapshotService(snapshotter).Stat(ctx, topSnapshot(diffs))
	}
	return err == nil // Unpacking it again gives the error.
}

var errCollected = errors.New("the image was replaced or removed just then")

// viewError is for a step after an image was found unpacked, which nothing in the image can fail.
func viewError(err error) error {
	if errdefs.IsNotFound(err) {
		err = fmt.Errorf("%w: %w", errCollected, err)
	}
	return sandbox.NodeFault(err)
}

// unpack makes the snapshots that an image lacks. Only one may run at a time.
func (s *Store) unpack(ctx context.Context, c *client.Client, img client.Image) error {
	diffs, err := img.RootFS(ctx)
	if err != nil {
		return err
	}
	manifest, err := images.Manifest(ctx, c.ContentStore(), img.Target(), img.Platform())
	if err != nil {
		return err
	}
	blobs := slices.DeleteFunc(manifest.Layers, func(d oci.Descriptor) bool { return !images.IsLayerType(d.MediaType) })
	if len(blobs) != len(diffs) || len(diffs) == 0 {
		return fmt.Errorf("its manifest has %d layers, and its configuration %d", len(blobs), len(diffs))
	}
	lease, _ := leases.FromContext(ctx)
	parent, owners := "", new(idrange.Large)
	for i, name := range snapshotNames(diffs) {
		// containerd leases only the snapshots that it makes, and would collect one that an earlier build left.
		err := c.LeasesService().AddResource(ctx, leases.Lease{ID: lease}, leases.Resource{ID: name, Type: "snapshots/" + snapshotter})
		var found snapshots.Info
		if err == nil {
			found, err = c.SnapshotService(snapshotter).Stat(ctx, name)
		}
		if errdefs.IsNotFound(err) {
			err = s.unpackLayer(ctx, c, layer{blobs[i], diffs[i], name, parent}, owners)
		} else {
			*owners, err = ownersIn(found), sandbox.NodeFault(err)
		}
		if err != nil {
			return err
		}
		parent = name
	}
	// This keeps the snapshots for as long as the image, and lets go of any that were unpacked before.
	const keeps = "containerd.io/gc.ref.snapshot." + snapshotter
	_, err = c.ContentStore().Update(ctx, content.Info{Digest: manifest.Config.Digest, Labels: map[string]string{keeps: parent}}, "labels."+keeps)
	return viewError(err)
}

// layer is one step of an image.
type layer struct {
	blob         oci.Descriptor
	diff         digest.Digest // Of the blob once it is uncompressed.
	name, parent string        // Of snapshots.
}

// unpackLayer commits a layer's snapshot once all of it is on the disk. Until then the snapshot has a name that no start looks for,
// and goes with the container's lease, so nothing needs to be written or removed after a fault.
func (s *Store) unpackLayer(ctx context.Context, c *client.Client, l layer, owners *idrange.Large) error {
	service, draft := c.SnapshotService(snapshotter), "unpacking-"+rand.Text()
	mounts, err := service.Prepare(ctx, draft, l.parent)
	if err != nil {
		return sandbox.NodeFault(err)
	}
	folders, err := foldersOf(mounts, "upperdir")
	if err != nil {
		return sandbox.NodeFault(err)
	}
	writesHeld := scratch.WatchWrites(filepath.Dir(folders[0]))
	applied, err := c.DiffService().Apply(ctx, l.blob, mounts)
	var unwritten error
	if err == nil {
		unwritten = s.writeOut(ctx, folders[0])
	}
	switch unwritten = errors.Join(unwritten, writesHeld()); {
	case unwritten != nil:
		return sandbox.NodeFault(fmt.Errorf("writing an image to the disk: %w", unwritten))
	case err != nil:
		return applyError(fmt.Errorf("unpacking the layer %s: %w", l.diff, err))
	case applied.Digest != l.diff:
		return fmt.Errorf("its layer %s unpacks as %s", l.diff, applied.Digest)
	}
	label, err := noteOwners(owners, folders[0])
	if err != nil {
		return sandbox.NodeFault(err)
	}
	if err := service.Commit(ctx, l.name, draft, label); !errdefs.IsAlreadyExists(err) { // An agent that has just died may have got there first.
		return sandbox.NodeFault(err)
	}
	return nil
}

// applyError blames the image, unless the node is short of something, or broken.
func applyError(err error) error {
	for _, errno := range []unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EIO, unix.EROFS, unix.ENOMEM, unix.EMFILE, unix.ENFILE} {
		if strings.HasSuffix(strings.TrimSuffix(err.Error(), ": unknown"), errno.Error()) { // Only their text crosses containerd's socket.
			return sandbox.NodeFault(err)
		}
	}
	return err
}
