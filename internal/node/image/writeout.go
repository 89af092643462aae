//go:build linux

package image

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func awaitWrites(fd int) error {
	return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

// writeOut returns once a layer's folder is on the disk, and out of the page cache.
//
// What containerd unpacks stays cached at its own cost, where no limit of batch's reaches. Once batch has read such pages, the
// kubelet takes them for used memory, and killing batch would not free them. Pages that batch has to read in are charged to it.
//
// sync_file_range writes no metadata, and links and whiteouts can't be opened for an fsync. So only syncfs is sure to keep all of a
// layer on every file system, though it also waits for what the services have written to that one.
func (s *Store) writeOut(ctx context.Context, dir string) error {
	err := eachFile(ctx, dir, func(fd int) error { return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
	if err != nil {
		return err
	}
	err = eachFile(ctx, dir, func(fd int) error {
		if err := s.awaitWrites(fd); err != nil {
			return err
		}
		return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)
	})
	if err != nil {
		return err
	}
	return syncFileSystem(dir)
}

func syncFileSystem(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(folder.Fd())))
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
