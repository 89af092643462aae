//go:build linux

package image

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"time"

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
// A syncfs would wait for the services' writes too, and an fsync of each file takes ten times as long as this.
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
	return commitJournal(filepath.Dir(dir))
}

// commitJournal makes all earlier changes of metadata outlast a loss of power. ext4 and XFS log them in order, so it is enough
// to sync one more, which is made to a folder that no container sees.
func commitJournal(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	if err := os.Chtimes(dir, time.Time{}, time.Now()); err != nil {
		return err
	}
	return folder.Sync()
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
