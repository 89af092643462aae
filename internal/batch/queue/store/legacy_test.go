package store

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// The sample is a snapshot of two tasks, a frame that adds a third, and one that ends the first.
func TestOnlyTheLastWriteOfAnOldQueueMayBeTorn(t *testing.T) {
	file := must(os.ReadFile("testdata/queue-1"))
	var ends []int
	for in := bytes.NewReader(file[len(legacyHeader):]); in.Len() > 0; ends = append(ends, len(file)-in.Len()) {
		readFrame(in)
	}
	path, s := filepath.Join(t.TempDir(), "tasks"), must(Open(nil, t.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	opens := func(data []byte) bool {
		return errors.Join(os.WriteFile(path, data, 0o600), s.db.DeleteRange([]byte("a"), []byte("z"), pebble.NoSync), s.ImportLegacy(path, &pb.Head{Format: Format})) == nil
	}
	for at := 0; at < len(file); at += 3 {
		flipped := bytes.Clone(file)
		flipped[at] ^= 0x10
		if cut, flip := opens(file[:at]), opens(flipped); cut != (at >= ends[1]) || flip != (at >= ends[2]) {
			t.Fatalf("at byte %d of frames that end at %v: a cut opens: %v; a flipped bit opens: %v", at, ends, cut, flip)
		}
	}
}
