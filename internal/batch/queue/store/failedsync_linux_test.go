package store

import (
	"log/slog"
	"path/filepath"
	"slices"
	"testing"

	"sublet.example/sublet/internal/node/scratch/scratchtest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// The manifest is the only file that Pebble appends to. This holds only while it writes a new one as it opens.
func TestAManifestThatAFailedSyncLeftInTheCacheOutlastsARestartAndAReboot(t *testing.T) {
	thin := scratchtest.NewThin(t)
	dir, log := filepath.Join(thin.Dir, "db"), slog.New(slog.DiscardHandler)
	s := must(Open(nil, dir, log))
	must(0, s.SetHead(&pb.Head{Format: Format, Sequence: 7}))
	must(0, s.Close())
	thin.LeaveOnlyInCache(slices.Max(must(filepath.Glob(dir + "/MANIFEST-*"))))
	must(0, must(Open(nil, dir, log)).db.Close()) // With no flush.
	thin.Reboot()
	s = must(Open(nil, dir, log))
	defer s.Close()
	if s.Head().GetSequence() != 7 {
		t.Errorf("it has %v", s.Head())
	}
}
