package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
	"strings"

	"sublet.example/sublet/internal/base/archive"
)

// A checkpoint that a release before 0.5.0 saved has no checksum, so no task starts from it until an operator has had one recorded.
// That is an object apart. To write the archive again could bring back one that had just been deleted.

// ErrUnchecked is such a checkpoint. Another try is of no use until the operator has acted.
var ErrUnchecked = errors.New("a release before 0.5.0 saved it, with no checksum. To go on from it as it is, an operator must run 'sublet convert-store'")

func sumName(object string) string { return fmt.Sprintf("v1/sums/%x", sha256.Sum256([]byte(object))) }

func sumText(sum uint32) []byte { return fmt.Appendf(nil, "crc32c %08x\n", sum) }

// checkUnsealed compares an archive's CRC-32C with the one that was recorded.
func (s *Store) checkUnsealed(ctx context.Context, name string, sum uint32) error {
	recorded, err := s.getBytes(ctx, sumName(name), 0, 0)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w (%s)", ErrUnchecked, name) // A long detail is cut short.
	case err == nil && !bytes.Equal(recorded, sumText(sum)):
		return fmt.Errorf("%w: its checksum is not the one in %s", archive.ErrNotAsPacked, sumName(name))
	}
	return err
}

// SumCheckpoints records the checksum of each checkpoint that has none, and tells each of every checkpoint that it has read.
// It changes no other object, so the cluster may be running.
func (s *Store) SumCheckpoints(ctx context.Context, each func(name string, recorded bool)) error {
	names, err := s.archives(ctx)
	if err != nil {
		return err
	}
	for _, name := range names {
		switch recorded, err := s.recordSum(ctx, name); {
		case err == nil:
			each(name, recorded)
		case !errors.Is(err, fs.ErrNotExist): // A later save has replaced it.
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (s *Store) archives(ctx context.Context) (names []string, _ error) {
	entries, err := s.bucket.List(ctx, checkpointsDir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if key, is := strings.CutSuffix(entry, savesSuffix); is {
			all, err := s.listKey(ctx, key)
			if err != nil {
				return nil, err
			}
			for _, o := range all {
				if o.kind == kindArchive || o.kind == kindImported {
					names = append(names, o.name)
				}
			}
		} else if path.Ext(entry) == legacySuffix {
			names = append(names, path.Join(checkpointsDir, entry))
		}
	}
	return names, nil
}

// recordSum never replaces a sum, which would hide damage since it was taken.
func (s *Store) recordSum(ctx context.Context, name string) (recorded bool, _ error) {
	if _, err := s.getBytes(ctx, sumName(name), 0, 0); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	object, err := s.bucket.Get(ctx, name, 0, 0)
	if err != nil {
		return false, err
	}
	defer object.Close()
	sum := crc32.New(castagnoli)
	sealed, err := archive.HasSeal(io.TeeReader(object, sum))
	if err != nil || sealed || sum.Sum32() == crc32.Checksum(stub, castagnoli) {
		return false, err
	}
	return true, s.putBytes(ctx, sumName(name), sumText(sum.Sum32()))
}
