package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// folder gives what it makes to its own group as well, so that brokers can read what agents write.
type folder string

// openFolder never makes the folder: one that is missing is more likely a mount that failed.
func openFolder(path string) (folder, error) {
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		err = fmt.Errorf("%s is not a folder", path)
	}
	abs, lost := filepath.Abs(path)
	return folder(abs), cmp.Or(err, lost)
}

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

// syncEvery keeps each sync short, so that a slow disk is not taken for a silent one.
const syncEvery = 16 << 20

func (f folder) put(ctx context.Context, name string, r io.Reader, size int64) error {
	dir := filepath.Dir(f.path(name))
	if err := f.makeFolder(dir); err != nil {
		return err
	}
	draft, err := renameio.NewPendingFile(f.path(name), renameio.WithTempDir(dir), renameio.WithStaticPermissions(0o640))
	if err != nil {
		return err
	}
	defer draft.Cleanup() //nolint:errcheck // It only removes a draft that failed.
	for left := size; left > 0; left -= syncEvery {
		if _, err := io.CopyN(draft, r, min(left, syncEvery)); err != nil {
			return err
		}
		if err := draft.Sync(); err != nil {
			return err
		}
	}
	// A call that hung must not replace what has come since, whether it was given up or its reader has had second thoughts.
	if _, err := io.Copy(io.Discard, r); cmp.Or(err, ctx.Err()) != nil {
		return cmp.Or(err, ctx.Err())
	}
	if err := draft.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return syncFolder(dir)
}

// makeFolder makes the folders between f and dir, durably.
func (f folder) makeFolder(dir string) error {
	if _, err := os.Stat(dir); err == nil || dir == string(f) {
		return err
	}
	if err := f.makeFolder(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncFolder(filepath.Dir(dir))
}

func syncFolder(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return cmp.Or(d.Sync(), d.Close())
}

func (f folder) get(_ context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, err
	} else if length == 0 {
		return file, nil
	}
	return readCloser{io.NewSectionReader(file, offset, length), file}, nil
}

func (f folder) delete(_ context.Context, name string) error {
	if err := os.Remove(f.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f folder) list(_ context.Context, dir string) ([]string, error) {
	entries, err := os.ReadDir(f.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}
