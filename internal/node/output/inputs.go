//go:build linux

package output

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
)

// The errors of a fetch for which the store is not to blame.
var (
	ErrOverScratch = errors.New("the inputs are larger than the scratch space that the node allows")
	ErrDiskShort   = errors.New("the node's disk has no room for the inputs")
)

const (
	// chunksAtOnce bounds the chunks in an agent's memory, for all containers together, since that is not batch's.
	chunksAtOnce = 4
	// keepChunksFor is how long an unused chunk waits for a job's next task.
	keepChunksFor = 10 * time.Minute
	// mostSpareChunks bounds the work of each Trim, where chunks are small.
	mostSpareChunks = 2048
	// leastRoom is what can be fetched between two readings of the disk's room.
	leastRoom = 128 * grant.MiB
)

var chunkBuffers = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, container.MaxChunk+bytes.MinRead)) }}

// Inputs is a node's cache of the chunks of large inputs, so that a job's tasks fetch each once. It is safe for concurrent use.
// Nothing in it is synced: a launcher checks each chunk as it copies that, and removes one that is wrong.
type Inputs struct {
	dir     string
	store   Store
	bound   grant.Bytes // On one container's inputs, and on the chunks that none needs.
	room    func() grant.Bytes
	buffers *semaphore.Weighted

	mu     sync.Mutex
	chunks map[string]*cachedChunk // By path.
	claims []*Claim
}

type cachedChunk struct {
	fetching *semaphore.Weighted // Its holder may touch fetched, and the file.
	fetched  bool                // By this process. A loss of power may have spoiled any other.
	size     atomic.Int64
	used     time.Time // The cache's lock guards it.
}

// OpenInputs takes over what an earlier agent has left, which its launchers may still be reading. room is the disk's, above its reserve.
func OpenInputs(dir string, from Store, bound grant.Bytes, room func() grant.Bytes) *Inputs {
	in := &Inputs{dir: dir, store: from, bound: bound, room: room, buffers: semaphore.NewWeighted(chunksAtOnce), chunks: map[string]*cachedChunk{}}
	left, _ := fs.Glob(os.DirFS(dir), "*/*") // Only a bad pattern fails.
	for _, name := range left {
		if info, err := os.Stat(filepath.Join(dir, name)); err == nil {
			in.use(filepath.Join(dir, name)).size.Store(info.Size())
		}
	}
	return in
}

// use needs the lock.
func (in *Inputs) use(path string) *cachedChunk {
	if in.chunks[path] == nil {
		in.chunks[path] = &cachedChunk{fetching: semaphore.NewWeighted(1)}
	}
	in.chunks[path].used = time.Now()
	return in.chunks[path]
}

// Claim is the chunks of one container.
type Claim struct {
	// Dir has each that was fetched, under its digest, and only those of the container's team.
	Dir string

	in         *Inputs
	pool, team string
	needed     func() bool
	size       atomic.Int64
	paths      []string // The cache's lock guards it.
}

// Claim begins a container's fetches. Its chunks stay for as long as needed says so.
func (in *Inputs) Claim(pool, team string, needed func() bool) *Claim {
	dir := filepath.Join(in.dir, fmt.Sprintf("%.16x", sha256.Sum256([]byte(pool+"/"+team))))
	return &Claim{Dir: dir, in: in, pool: pool, team: team, needed: needed}
}

// Fetch gets the chunks that the node lacks, a few at once, and tries each again by itself. It goes on past one that is damaged, since
// only a read marks a chunk for the next submission to replace.
func (c *Claim) Fetch(ctx context.Context, chunks []container.Chunk) error {
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(chunksAtOnce)
	var lost atomic.Pointer[error]
	for _, chunk := range chunks {
		fetches.Go(func() error {
			err := c.fetch(ctx, chunk)
			if errors.Is(err, store.ErrNoChunk) {
				lost.Store(&err)
				return nil
			}
			return err
		})
	}
	if err := fetches.Wait(); lost.Load() == nil {
		return err
	}
	return *lost.Load()
}

func (c *Claim) fetch(ctx context.Context, chunk container.Chunk) error {
	path := filepath.Join(c.Dir, string(chunk))
	c.in.mu.Lock()
	cached := c.in.use(path)
	if len(c.paths) == 0 {
		c.in.claims = append(c.in.claims, c)
	}
	c.paths = append(c.paths, path)
	c.in.mu.Unlock()
	if err := cached.fetching.Acquire(ctx, 1); err != nil {
		return err
	}
	defer cached.fetching.Release(1)
	if !cached.fetched || !exists(path) {
		if c.in.room() < leastRoom {
			return ErrDiskShort
		}
		at := store.PlaceOf(c.pool, c.team, chunk)
		if err := Persist(ctx, func(ctx context.Context) error { return c.in.download(ctx, at, path, &cached.size) }); err != nil {
			return err
		}
		cached.fetched = true
	}
	if c.size.Add(cached.size.Load()) > int64(c.in.bound) {
		return ErrOverScratch
	}
	return nil
}

func (in *Inputs) download(ctx context.Context, at store.ChunkPlace, path string, size *atomic.Int64) error {
	if err := in.buffers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer in.buffers.Release(1)
	content := chunkBuffers.Get().(*bytes.Buffer)
	defer chunkBuffers.Put(content)
	if err := in.store.ReadChunk(ctx, at, content); err != nil {
		return err
	}
	size.Store(int64(content.Len()))
	err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), writeAs(path, alwaysFits, func(to *yielding) error {
		_, err := content.WriteTo(to)
		return err
	}))
	if err != nil {
		return store.OwnDiskError{Err: err}
	}
	return nil
}

// Trim removes chunks that no container needs, the oldest first, until they fit the bound, and are no more than the disk's room.
// Call it about once a second. It can hang with the disk.
func (in *Inputs) Trim() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.claims = slices.DeleteFunc(in.claims, func(c *Claim) bool { return !c.needed() })
	spare := maps.Clone(in.chunks)
	for _, c := range in.claims {
		for _, path := range c.paths {
			in.use(path)
			delete(spare, path)
		}
	}
	var size grant.Bytes
	for _, cached := range spare {
		size += grant.Bytes(cached.size.Load())
	}
	most := min(in.bound, in.room())
	for i, path := range slices.SortedFunc(maps.Keys(spare), func(a, b string) int { return spare[a].used.Compare(spare[b].used) }) {
		if size <= most && len(spare)-i <= mostSpareChunks && time.Since(spare[path].used) < keepChunksFor {
			return
		}
		if !spare[path].fetching.TryAcquire(1) { // A container that was killed has left its fetch behind.
			continue
		}
		if err := os.Remove(path); err == nil || errors.Is(err, fs.ErrNotExist) {
			size -= grant.Bytes(spare[path].size.Load())
			delete(in.chunks, path)
		}
		spare[path].fetching.Release(1)
	}
}
