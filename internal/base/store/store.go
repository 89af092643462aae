// Package store keeps containers' inputs, output and checkpoints where they outlive a node. Schedulers write the inputs, and agents the rest.
//
//	v1/id                                 Random text, which tells this store from any other.
//	v1/check-RANDOM                       There for a moment, while an agent tries whether it can write.
//	v1/inputs/POOL/DIGEST-TEAM/COPY       A chunk of a large input. See chunks.go.
//	v1/output/ID/stdout, stderr           As they were written. An empty one is left out.
//	v1/output/ID/files/N                  The spec's named files, by number.
//	v1/output/ID/index.json               Written last. It names the rest, which counts for nothing without it.
//	v1/checkpoints/KEY.saves/N.ID.KIND    The objects of the attempt ID, whose generation is N. See saves.go.
//	v1/checkpoints/KEY.tar, .busy, .pulse Those of releases up to 0.3.0. See legacy.go.
//	v1/sums/DIGEST                        The checksum of a checkpoint that has none of its own. See unsealed.go.
package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/chore"
	"sublet.example/sublet/internal/base/recent"
	"sublet.example/sublet/internal/link"
)

// Silence is how long a call to a Bucket may move nothing, before it fails with ErrSilent.
const Silence = 30 * time.Second

// ErrSilent is a call that was given up.
var ErrSilent = fmt.Errorf("it did not answer for %v", Silence)

// Bucket holds objects by names with slashes. It is safe for concurrent use. Each call returns once its context ends.
type Bucket interface {
	// Put makes an object appear whole, in place of any that has its name. It is durable when Put returns.
	// A bucket that keeps a draft reads past size just before that appears, and drops it at any error but the end.
	Put(ctx context.Context, name string, r io.Reader, size int64) error
	// Get reads length bytes from offset, or with a length of zero the whole object. A missing one is [fs.ErrNotExist].
	// The reader ends early only where the object does. No other error of it is [io.EOF] or [io.ErrUnexpectedEOF].
	Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error)
	// Delete is no error for an object that is missing.
	Delete(ctx context.Context, name string) error
	// List returns the last parts of the objects and folders that are directly beneath dir. It has all that were put before the call.
	List(ctx context.Context, dir string) ([]string, error)
}

// Store is the layout above, in a Bucket.
type Store struct {
	bucket      Bucket
	makingID    *semaphore.Weighted
	pace        *rate.Limiter
	giveUpAfter time.Duration
	trialName   string                             // See tryWriting.
	expected    *atomic.Pointer[link.StoreSeen]    // See Expect.
	folder      string                             // Empty unless it is one.
	indexes     *recent.Map[container.ID, []entry] // Of long outputs. An index never changes.
}

// An agent copies outside batch's throttle, so it moves no more than this in a second, all containers together.
const mostPerSecond = 128 << 20

// New returns the store in a bucket.
func New(b Bucket) *Store {
	return &Store{
		bucket: b, pace: rate.NewLimiter(mostPerSecond, maxChunk), giveUpAfter: giveUpAfter, trialName: "v1/check-" + rand.Text(),
		expected: new(atomic.Pointer[link.StoreSeen]), makingID: semaphore.NewWeighted(1), indexes: new(recent.Map[container.ID, []entry]),
	}
}

// NewMounted is New for a bucket that is a folder, and so reads as empty when its mount has failed.
func NewMounted(b Bucket, folder string) *Store {
	s := New(b)
	s.folder = folder
	return s
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

// OwnDiskError is a failure of the caller's files, for which the store is not to blame.
type OwnDiskError struct{ Err error }

func (e OwnDiskError) Error() string { return e.Err.Error() }
func (e OwnDiskError) Unwrap() error { return e.Err }

func ownDisk(r io.Reader) io.Reader {
	return readerFunc(func(b []byte) (int, error) {
		n, err := r.Read(b)
		if err != nil && !errors.Is(err, io.EOF) {
			err = OwnDiskError{err}
		}
		return n, err
	})
}

// paced also stops reading once ctx ends.
func (s *Store) paced(ctx context.Context, r io.Reader) io.Reader {
	return readerFunc(func(b []byte) (int, error) {
		n, err := r.Read(b[:min(len(b), maxChunk)])
		chore.Yield()
		return n, cmp.Or(s.pace.WaitN(ctx, n), err)
	})
}

// entry is one line of an index.
type entry struct {
	Stderr bool     `json:"stderr,omitempty"`
	File   string   `json:"file,omitempty"`
	Start  int64    `json:"start"`
	Size   int64    `json:"size"`
	Pool   string   `json:"pool,omitempty"`
	Sums   []uint32 `json:"crc32c,omitempty"` // Of each summedBlock.
}

const indexName = "index.json"

func outputName(id container.ID, name string) string { return path.Join("v1/output", string(id), name) }

// name numbers files, since a path that is fine in a container may not be in a bucket.
func (p entry) name(index int) string {
	switch {
	case p.File != "":
		return "files/" + strconv.Itoa(index)
	case p.Stderr:
		return "stderr"
	}
	return "stdout"
}

// PutOutput stores all that a container wrote. Its pool says who may read that once the ledger has forgotten the container.
func (s *Store) PutOutput(ctx context.Context, id container.ID, pool string, parts []link.LogPart) error {
	if err := s.verify(ctx); err != nil {
		return err
	}
	entries := make([]entry, len(parts))
	for i, p := range parts {
		entries[i] = entry{Stderr: p.Stderr, File: p.File, Start: p.Start, Size: p.Size, Pool: pool}
		if p.Size == 0 {
			continue
		}
		var summed summer
		data := io.TeeReader(io.LimitReader(ownDisk(p.Data), p.Size), &summed)
		if err := s.bucket.Put(ctx, outputName(id, entries[i].name(i)), s.paced(ctx, data), p.Size); err != nil {
			return err
		}
		entries[i].Sums = summed.sums
	}
	index, err := json.Marshal(entries)
	if err != nil {
		return err
	}
	if err := s.putBytes(ctx, outputName(id, indexName), index); err != nil {
		return err
	}
	return s.verify(ctx) // A mount may have gone meanwhile.
}

// The errors of ReadOutput. A restore may give ErrDamaged too.
var (
	ErrNotStored  = errors.New("the store does not have it")
	ErrDamaged    = errors.New("it is damaged") // Another try would not help.
	ErrNotWritten = errors.New(container.NotWritten)
)

var errUnsteady = errors.New("two reads gave different bytes")

const maxChunk = 1 << 20

func (s *Store) index(ctx context.Context, id container.ID) ([]entry, error) {
	if known, ok := s.indexes.Load(id); ok {
		return known, nil
	}
	return s.readIndex(ctx, id)
}

func (s *Store) readIndex(ctx context.Context, id container.ID) (parts []entry, _ error) {
	_, err := readChecked(func() ([]byte, error) { return s.getBytes(ctx, outputName(id, indexName), 0, 0) }, func(index []byte) bool {
		parts = nil
		return json.Unmarshal(index, &parts) == nil && !slices.ContainsFunc(parts, entry.miscounted)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotStored
	} else if err != nil {
		return nil, fmt.Errorf("the store's index of %s: %w", id, err)
	}
	if slices.ContainsFunc(parts, func(p entry) bool { return p.Size > maxChunk }) {
		s.indexes.Store(id, parts)
	}
	return parts, nil
}

// PoolOf returns the pool whose output a container's is.
func (s *Store) PoolOf(ctx context.Context, id container.ID) (string, error) {
	parts, err := s.index(ctx, id)
	if len(parts) == 0 {
		return "", cmp.Or(err, ErrNotStored)
	}
	return parts[0].Pool, nil
}

// ReadOutput returns a piece of an output, from the query's offset or from the first byte that was kept.
func (s *Store) ReadOutput(ctx context.Context, q link.LogQuery) (link.LogChunk, error) {
	parts, err := s.index(ctx, q.ID)
	if err != nil {
		return link.LogChunk{}, err
	}
	i := slices.IndexFunc(parts, func(p entry) bool { return p.Stderr == q.Output.Stderr && p.File == q.Output.File })
	if i < 0 {
		return link.LogChunk{}, ErrNotWritten
	}
	p := parts[i]
	chunk := link.LogChunk{Offset: max(q.Offset, p.Start), Size: p.Start + p.Size}
	left := chunk.Size - chunk.Offset
	chunk.Done = left <= int64(q.Most())
	if left <= 0 {
		return chunk, nil
	}
	at, length := chunk.Offset-p.Start, min(left, int64(q.Most()))
	from, to := p.blocksOf(at, at+length)
	blocks, err := readChecked(func() ([]byte, error) { return s.readRange(ctx, q.ID, p.name(i), from, to) },
		func(blocks []byte) bool { return int64(len(blocks)) == to-from && p.intact(from, blocks) })
	if errors.Is(err, ErrDamaged) && int64(len(blocks)) < to-from {
		err = fmt.Errorf("%w: it is cut short, or gone", err)
	}
	if err != nil {
		return link.LogChunk{}, fmt.Errorf("the store's copy of %v of %s: %w", q.Output, q.ID, err)
	}
	chunk.Data = blocks[at-from:][:length]
	return chunk, nil
}

// readChecked takes an object for damaged if two reads give the same wrong bytes. Otherwise the way here is to blame.
func readChecked(read func() ([]byte, error), right func([]byte) bool) ([]byte, error) {
	var found [2][]byte
	for i := range found {
		var err error
		if found[i], err = read(); err != nil || right(found[i]) {
			return found[i], err
		}
	}
	if bytes.Equal(found[0], found[1]) {
		return found[0], ErrDamaged
	}
	return nil, errUnsteady
}

// readRange returns as much of a range as one of an output's objects has. One that has gone while its index stays has nothing.
func (s *Store) readRange(ctx context.Context, id container.ID, name string, from, to int64) ([]byte, error) {
	object, err := s.bucket.Get(ctx, outputName(id, name), from, to-from)
	if errors.Is(err, fs.ErrNotExist) {
		_, err := s.readIndex(ctx, id) // All of it may have expired, or a mount may have failed.
		return nil, err
	} else if err != nil {
		return nil, err
	}
	defer object.Close()
	into := make([]byte, to-from+1)
	switch n, err := io.ReadFull(object, into); {
	case err == nil: // A server that ignores a range sends the whole object.
		return nil, errors.New("the store sent more than was asked for")
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return into[:n], nil
	default:
		return nil, err
	}
}

func (s *Store) putBytes(ctx context.Context, name string, b []byte) error {
	return s.bucket.Put(ctx, name, bytes.NewReader(b), int64(len(b)))
}

func (s *Store) getBytes(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	r, err := s.bucket.Get(ctx, name, offset, length)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}
