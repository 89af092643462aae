package store

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"syscall"

	"sublet.example/sublet/internal/base/archive"
)

func (s *Store) fetch(ctx context.Context, name string, to Folder) error {
	object, err := s.bucket.Get(ctx, name, 0, 0)
	if err != nil {
		return err
	}
	defer object.Close()
	return s.unpackChecked(ctx, name, s.paced(ctx, object), to)
}

// unpackChecked takes an archive for damaged if a second read gives the same wrong bytes. Otherwise the way here is to blame.
func (s *Store) unpackChecked(ctx context.Context, name string, packed io.Reader, to Folder) error {
	first, second := crc32.New(castagnoli), crc32.New(castagnoli)
	wrong := unpackInto(to, io.TeeReader(packed, first))
	if errors.Is(wrong, archive.ErrNoSeal) {
		wrong = s.checkUnsealed(ctx, name, first.Sum32())
	}
	if !errors.Is(wrong, archive.ErrNotAsPacked) {
		return wrong
	}
	again, err := s.bucket.Get(ctx, name, 0, 0)
	if err != nil {
		return err
	}
	defer again.Close()
	if _, err := io.Copy(second, s.paced(ctx, again)); err != nil {
		return err
	}
	if first.Sum32() != second.Sum32() {
		return errUnsteady
	}
	return fmt.Errorf("%w in the store (%w). To start afresh, submit it again, or remove %s and retry it", ErrDamaged, wrong, name)
}

func unpackInto(to Folder, packed io.Reader) error {
	root, err := os.OpenRoot(to.Path)
	if err != nil {
		return OwnDiskError{err}
	}
	defer root.Close()
	var unread error
	err = archive.UnpackSealed(root, readerFunc(func(b []byte) (n int, _ error) {
		n, unread = packed.Read(b)
		return n, unread
	}), archive.Owner{UID: to.UID, GID: to.GID, Range: to.Range})
	if _, ofAFile := errors.AsType[syscall.Errno](err); ofAFile && !errors.Is(err, unread) {
		return OwnDiskError{err}
	}
	return err
}
