//go:build linux

package image

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// uncached holds the layers whose pages have been dropped from the file cache.
//
// What containerd unpacks stays cached at its own cost, where no limit of batch's reaches. Once batch has read such pages, the
// kubelet takes them for used memory, and killing batch would not free them. Pages that batch has to read in are charged to it.
type uncached struct {
	layers sync.Map // Of a folder, which containerd never names twice, to its *layerState.
}

type layerState struct {
	mu      sync.Mutex
	dropped bool
}

// ensure returns once each layer has been dropped, by this call or an earlier one.
func (u *uncached) ensure(ctx context.Context, layers []string) error {
	for _, dir := range layers {
		known, _ := u.layers.LoadOrStore(dir, &layerState{})
		if err := known.(*layerState).drop(ctx, dir); err != nil {
			return fmt.Errorf("dropping an image from the file cache: %w", err)
		}
	}
	return nil
}

// drop starts every write before it waits for any, since only clean pages go. A sync of the disk would wait for the services' writes too.
func (l *layerState) drop(ctx context.Context, dir string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dropped {
		return nil
	}
	if err := eachFile(ctx, dir, func(fd int) error { return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE) }); err != nil {
		return err
	}
	err := eachFile(ctx, dir, func(fd int) error {
		return cmp.Or(unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT), unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED))
	})
	l.dropped = err == nil
	return err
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
