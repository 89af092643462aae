package chunks

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
)

func TestAChunkOfAnEarlierReleaseCountsForAboutItsSize(t *testing.T) {
	for size, counts := range map[grant.Bytes]grant.Bytes{1: leastCharge, grant.MiB: grant.MiB, grant.MiB + 1: grant.MiB + leastCharge, container.MaxChunk: container.MaxChunk} {
		lead(t, func(l *leader) {
			old := bytes.Repeat([]byte("x"), int(size))
			folder := filepath.Join(l.dir, string(store.PlaceOf("pool", "etl", container.ChunkOf(old))))
			l.check(os.MkdirAll(folder, 0o700), os.WriteFile(filepath.Join(folder, "WITHNOSIZE"), old, 0o600))
			l.shortTerms(time.Hour)
			l.Quota = counts + leastCharge
			put := func(content ...byte) error { return l.Put(l.t.Context(), "etl", container.ChunkOf(content), content) }
			if last, over := put('a'), put('b'); last != nil || !errors.Is(over, ErrOverQuota) {
				t.Errorf("beside %d bytes, the last that fits: %v; one more: %v", size, last, over)
			}
		})
	}
}
