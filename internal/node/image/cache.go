//go:build linux

package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/core/snapshots"
	"github.com/containerd/errdefs"
	"github.com/opencontainers/go-digest"
	"golang.org/x/sys/unix"
)

// What containerd unpacks stays cached at its own cost, where no limit of batch's reaches. Once batch has read such pages, the
// kubelet takes them for used memory, and killing batch would not free them. So a layer is written out and dropped from the cache
// before its first use. Pages that batch has to read in are charged to it.

// folder tells an unpacked folder from a later one of its name, as containerd makes after its root is wiped.
type folder struct {
	path    string
	inode   uint64
	changed unix.Timespec
}

// layer is what is known of one unpacked folder.
type layer struct {
	mu      sync.Mutex
	dropped bool
	spoiled error // A failed write, which leaves zeros. The kernel tells of it only once.
}

func awaitWrites(fd int) error {
	return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

// settle returns once each layer of a view is on the disk, and out of the cache. The folders are in order from the top, and
// chain, which names their snapshots, from the bottom.
func (s *Store) settle(ctx context.Context, c *client.Client, view string, folders []string, chain []digest.Digest) error {
	for i, dir := range folders {
		var stat unix.Stat_t
		if err := unix.Stat(dir, &stat); err != nil {
			return &fs.PathError{Op: "stat", Path: dir, Err: err}
		}
		known, _ := s.layers.LoadOrStore(folder{dir, stat.Ino, stat.Ctim}, &layer{})
		top := chain[max(0, len(chain)-1-i):]
		spoiled, err := known.(*layer).drop(ctx, dir, s.awaitWrites, func() (bool, error) { return isMarked(ctx, c, top) })
		if spoiled {
			giveUp(ctx, c, view, top)
			s.discard(ctx, c, top)
		}
		if err != nil {
			return fmt.Errorf("writing an image to the disk: %w", err)
		}
	}
	return nil
}

// spoiledLabel tells later agents of a spoiled layer, since containerd may refuse to remove it.
const spoiledLabel = "sublet/spoiled"

var errMarked = errors.New("a write of one of its layers had failed")

// giveUp labels the lowest of a view's top layers and removes the view, also for a start that has been killed: containerd never
// removes on request a layer whose view it has had to collect. Whatever fails, the next start tries again.
func giveUp(ctx context.Context, c *client.Client, view string, top []digest.Digest) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callWithin)
	defer cancel()
	if len(top) > 0 {
		info := snapshots.Info{Name: top[0].String(), Labels: map[string]string{spoiledLabel: "true"}}
		_, _ = c.SnapshotService(snapshotter).Update(ctx, info, "labels."+spoiledLabel)
	}
	_ = c.SnapshotService(snapshotter).Remove(ctx, view)
}

func isMarked(ctx context.Context, c *client.Client, top []digest.Digest) (bool, error) {
	if len(top) == 0 {
		return false, nil
	}
	info, err := c.SnapshotService(snapshotter).Stat(ctx, top[0].String())
	return info.Labels[spoiledLabel] != "", err
}

// discard removes the top layers of an image, so that they are unpacked again, into new folders. containerd refuses while
// another start has a view of them, and that one then does the same.
func (s *Store) discard(ctx context.Context, c *client.Client, top []digest.Digest) {
	select {
	case s.pulling <- struct{}{}: // An unpack may be about to build on them.
		defer func() { <-s.pulling }()
	case <-ctx.Done():
		return
	}
	for _, name := range slices.Backward(top) {
		if err := c.SnapshotService(snapshotter).Remove(ctx, name.String()); err != nil && !errdefs.IsNotFound(err) {
			return
		}
	}
}

// drop starts every write before it waits for any, since only clean pages go. A sync of the disk would wait for the services' writes too.
func (l *layer) drop(ctx context.Context, dir string, await func(fd int) error, marked func() (bool, error)) (spoiled bool, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dropped || l.spoiled != nil {
		return l.spoiled != nil, l.spoiled
	}
	if spoiled, err := marked(); spoiled || err != nil {
		return spoiled, cmp.Or(err, errMarked)
	}
	err := eachFile(ctx, dir, func(fd int) error {
		l.spoiled = unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
		return l.spoiled
	})
	if err == nil {
		err = eachFile(ctx, dir, func(fd int) error {
			l.spoiled = await(fd)
			return cmp.Or(l.spoiled, unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED))
		})
	}
	l.dropped = err == nil
	return l.spoiled != nil, err
}

func eachFile(ctx context.Context, dir string, do func(fd int) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err := cmp.Or(err, ctx.Err()); err != nil || !entry.Type().IsRegular() {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		return do(int(f.Fd()))
	})
}
