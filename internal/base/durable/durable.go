// Package durable makes sure that the disk holds what a program believes it does.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// Sync syncs a file or a folder.
func Sync(path string) error { return with(path, (*os.File).Sync) }

// WriteFile replaces a file in one step, and returns once the disk has both its content and its name.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return Sync(dir)
}

// Renew replaces a file with a synced copy of what it reads as. Nobody else may be writing in its folder.
//
// After a failed sync, Linux keeps the pages that it could not write, and calls them clean. The next process would read
// them, sync them without an error, and build on bytes that a reboot takes away.
func Renew(path string) error {
	dir := filepath.Dir(path)
	draft, err := os.OpenFile(filepath.Join(dir, ".renewing"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600) // One name, so crashes leave one at most.
	if err != nil {
		return err
	}
	if err := errors.Join(with(path, func(f *os.File) error { return copyFile(draft, f) }), draft.Sync(), draft.Close()); err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	return errors.Join(os.Rename(draft.Name(), path), Sync(dir))
}

func copyFile(to, from *os.File) error {
	info, err := from.Stat()
	if err != nil {
		return err
	}
	_, err = io.Copy(struct{ io.Writer }{to}, from) // Given two files, the kernel might share their blocks.
	if owner := info.Sys().(*syscall.Stat_t); os.Geteuid() == 0 && owner.Uid != 0 {
		err = errors.Join(err, to.Chown(int(owner.Uid), int(owner.Gid)))
	}
	return errors.Join(err, to.Chmod(info.Mode()))
}

func with(path string, use func(*os.File) error) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}
