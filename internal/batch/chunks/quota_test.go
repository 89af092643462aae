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
			put := func(content ...byte) error {
				return l.Put(l.t.Context(), "etl", 0, container.ChunkOf(content), content)
			}
			if last, over := put('a'), put('b'); last != nil || !errors.Is(over, ErrOverQuota) {
				t.Errorf("beside %d bytes, the last that fits: %v; one more: %v", size, last, over)
			}
		})
	}
}

func TestAStoreThatIsNotMountedForAWhileChangesNoAccount(t *testing.T) {
	put := func(l *leader, content ...byte) error {
		return l.Put(l.t.Context(), "ads", 0, container.ChunkOf(content), content)
	}
	list := func(l *leader) error { return l.listOnce(l.t.Context()) }
	for name, c := range map[string]struct {
		listed    bool
		meanwhile func(*leader) error
	}{
		"the first upload": {false, func(l *leader) error { return put(l, 'x') }},
		"the listing":      {false, list},
		"a later upload":   {true, func(l *leader) error { l.Quota = DefaultQuota; return put(l, 'x') }},
		"a sweep":          {true, func(l *leader) error { return l.sweep(l.t.Context()) }},
		"a measurement":    {true, func(l *leader) error { return l.measure(l.t.Context(), store.PlaceOf("pool", "ads", chunk).Team()) }},
	} {
		lead(t, func(l *leader) {
			if l.shortTerms(time.Minute); c.listed {
				l.check(list(l))
			}
			away := filepath.Join(l.t.TempDir(), "store")
			l.check(os.Rename(l.dir, away), os.Mkdir(l.dir, 0o700))
			if c.meanwhile(l) == nil {
				t.Errorf("%s took an empty mount point for the store", name)
			}
			l.check(os.Remove(l.dir), os.Rename(away, l.dir))
			l.Quota = 2 * leastCharge
			if last, over := put(l, 'a'), put(l, 'b'); last != nil || !errors.Is(over, ErrOverQuota) {
				t.Errorf("after %s, the last that fits: %v; one more: %v", name, last, over)
			}
		})
	}
}
