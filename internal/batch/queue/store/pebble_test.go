package store

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestADatabaseOutlivesFailedReadsOfItsFreeSpace(t *testing.T) {
	var failed atomic.Int32
	files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpGetDiskUsage {
			return nil
		}
		failed.Add(1)
		return syscall.EIO
	}))
	s := must(Open(files, t.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.Close()
	for range 3 {
		if err := errors.Join(s.SetHead(&pb.Head{Format: Format}), context.Cause(s.sound)); err != nil {
			t.Fatal(err)
		}
	}
	if failed.Load() == 0 {
		t.Error("no read failed")
	}
}

func TestACompactionThatFailsStopsTheDatabase(t *testing.T) {
	var full atomic.Bool
	files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, tableSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}))
	s := must(Open(files, t.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	for range 2 {
		must(0, s.SetHead(&pb.Head{Format: Format}))
	}
	full.Store(true)
	_ = s.db.Compact(t.Context(), []byte("a"), []byte("z"), false) // The listener's word is the one that counts.
	if err := context.Cause(s.sound); !errors.Is(err, syscall.ENOSPC) {
		t.Error(err)
	}
}
