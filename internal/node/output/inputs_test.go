//go:build linux

package output

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
)

type slowChunks struct {
	Store
	reads atomic.Int64
}

func (s *slowChunks) ReadChunk(_ context.Context, _ store.ChunkPlace, content *bytes.Buffer) error {
	s.reads.Add(1)
	time.Sleep(time.Second)
	content.Reset()
	content.WriteString("content")
	return nil
}

func TestANodeFetchesAChunkOnceForEachTeamAndKeepsItOnlyWhileThatIsCheap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, from, room, launching := t.TempDir(), new(slowChunks), grant.GiB, true
		open := func() *Inputs { return OpenInputs(dir, from, grant.GiB, func() grant.Bytes { return room }) }
		in := open()
		fetch := func(team string, want error) {
			chunks := []container.Chunk{container.ChunkOf([]byte("content"))}
			if err := in.Claim("pool", team, func() bool { return launching }).Fetch(t.Context(), chunks); !errors.Is(err, want) {
				t.Errorf("a fetch gave %v, want %v", err, want)
			}
		}
		want := func(when string, reads int64, kept int) {
			t.Helper()
			in.Trim()
			if files, _ := filepath.Glob(dir + "/*/*"); from.reads.Load() != reads || len(files) != kept {
				t.Errorf("%s, it has read %d chunks and keeps %d, want %d and %d", when, from.reads.Load(), len(files), reads, kept)
			}
		}
		var starts sync.WaitGroup
		for _, team := range []string{"ads", "ads", "ads", "maps"} {
			starts.Go(func() { fetch(team, nil) })
		}
		starts.Wait()
		room = 0
		time.Sleep(time.Hour)
		want("while launchers need them", 2, 2)
		launching = false
		want("on a short disk", 2, 0)
		fetch("ads", ErrDiskShort)

		room = grant.GiB
		fetch("ads", nil)
		want("between two tasks", 3, 1)
		in = open()
		want("after a restart", 3, 1)
		time.Sleep(keepChunksFor)
		want("later", 3, 0)
	})
}

type damagedChunks struct{ slowChunks }

func (s *damagedChunks) ReadChunk(context.Context, store.ChunkPlace, *bytes.Buffer) error {
	s.reads.Add(1)
	return store.ErrNoChunk
}

func TestOneFetchFindsEveryDamagedChunk(t *testing.T) {
	from, chunks := new(damagedChunks), make([]container.Chunk, 10*chunksAtOnce)
	for i := range chunks {
		chunks[i] = container.ChunkOf(make([]byte, i))
	}
	in := OpenInputs(t.TempDir(), from, grant.GiB, func() grant.Bytes { return grant.GiB })
	err := in.Claim("pool", "ads", func() bool { return true }).Fetch(t.Context(), chunks)
	if !errors.Is(err, store.ErrNoChunk) || from.reads.Load() != int64(len(chunks)) {
		t.Errorf("it read %d of %d, and says: %v", from.reads.Load(), len(chunks), err)
	}
}
