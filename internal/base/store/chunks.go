package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/container"
)

// A chunk's folder has copies of it, under random names that are never used again, and that end in its size. So a delete that arrives late can't
// remove a later upload. Beside a copy there may be a mark that retires it: tasks still read it, but no new one may count on it.
// Another mark has the time since which no scheduler has seen a use of the chunk, so that this outlasts a change of leader.
const (
	inputsDir   = "v1/inputs"
	retiredMark = ".retired"
	sizeMark    = "-"
	idleMark    = "idle." // Unix seconds follow.
)

// ErrNoChunk is not worth another try.
var ErrNoChunk = errors.New("a part of it is gone from the store, or is damaged there; submit it again")

// ChunkPlace is the folder of one team's chunk. No team can name another's.
type ChunkPlace string

// PlaceOf takes the team as a spec has it.
func PlaceOf(pool, team string, chunk container.Chunk) ChunkPlace {
	teamSum := sha256.Sum256([]byte(team)) // A team's name may be any text.
	return ChunkPlace(path.Join(inputsDir, pool, fmt.Sprintf("%s-%x", chunk, teamSum[:16])))
}

// Chunk returns the digest of what belongs there.
func (p ChunkPlace) Chunk() container.Chunk {
	digest, _, _ := strings.Cut(path.Base(string(p)), "-")
	return container.Chunk(digest)
}

// Team returns what all of one team's places have in common.
func (p ChunkPlace) Team() string {
	_, team, _ := strings.Cut(path.Base(string(p)), "-")
	return team
}

func (p ChunkPlace) object(name string) string { return string(p) + "/" + name }

// ListChunks returns the places of all of a pool's chunks, if the store has that id.
func (s *Store) ListChunks(ctx context.Context, storeID, pool string) (places []ChunkPlace, _ error) {
	dir := path.Join(inputsDir, pool)
	var names []string
	err := s.inStore(ctx, storeID, func() (err error) {
		names, err = s.bucket.List(ctx, dir)
		return err
	})
	for _, name := range names {
		if at := ChunkPlace(path.Join(dir, name)); at.Chunk().Valid() {
			places = append(places, at)
		}
	}
	return places, err
}

// copies leaves out marks, and a folder's drafts.
func copies(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return strings.Contains(name, ".") })
}

// HasChunk reports whether there is a copy that is not retired. A scheduler's calls take the id that the brokers name, if they have yet.
func (s *Store) HasChunk(ctx context.Context, storeID string, at ChunkPlace) (bool, error) {
	names, err := s.bucket.List(ctx, string(at))
	has := slices.ContainsFunc(copies(names), func(name string) bool { return !slices.Contains(names, name+retiredMark) })
	if has && err == nil && storeID != "" {
		err = s.checkID(ctx, storeID)
	}
	for _, name := range names {
		if has && err == nil && strings.HasPrefix(name, idleMark) {
			err = s.bucket.Delete(ctx, at.object(name))
		}
	}
	return has && err == nil, err
}

// sizeStep is what the size of a copy is rounded up to, if its name has none, as with those of 0.4.0.
const sizeStep = 256 << 10

// ChunkSize returns a chunk's size, or zero if it has no copy.
func (s *Store) ChunkSize(ctx context.Context, storeID string, at ChunkPlace) (int, error) {
	size, err := s.sizeOf(ctx, at)
	if size == 0 && err == nil { // A mount that has failed lacks everything.
		err = s.inStore(ctx, storeID, func() (err error) {
			size, err = s.sizeOf(ctx, at)
			return err
		})
	}
	return size, err
}

func (s *Store) sizeOf(ctx context.Context, at ChunkPlace) (int, error) {
	names, err := s.bucket.List(ctx, string(at))
	if names = copies(names); err != nil || len(names) == 0 {
		return 0, err
	}
	for _, name := range names {
		_, text, _ := strings.Cut(name, sizeMark)
		if size, err := strconv.Atoi(text); err == nil {
			return size, nil
		}
	}
	steps := sort.Search(container.MaxChunk/sizeStep, func(step int) bool {
		var there []byte
		if err == nil {
			there, err = s.getBytes(ctx, at.object(names[0]), int64(step)*sizeStep, 1)
		}
		return len(there) == 0
	})
	if errors.Is(err, fs.ErrNotExist) { // A sweep is deleting it.
		return 0, nil
	}
	return steps * sizeStep, err
}

// MarkIdle returns the time of its first call since HasChunk last found the chunk, on any scheduler.
func (s *Store) MarkIdle(ctx context.Context, storeID string, at ChunkPlace) (since time.Time, _ error) {
	names, err := s.bucket.List(ctx, string(at))
	if err := cmp.Or(err, s.checkID(ctx, storeID)); err != nil {
		return since, err
	}
	var newest int64
	for _, name := range names {
		if text, isMark := strings.CutPrefix(name, idleMark); isMark {
			seconds, _ := strconv.ParseInt(text, 10, 64) // One with no number counts for nothing.
			newest = max(newest, seconds)
		}
	}
	if newest > 0 {
		return time.Unix(newest, 0), nil
	}
	return time.Now(), s.putBytes(ctx, at.object(fmt.Sprint(idleMark, time.Now().Unix())), nil)
}

// PutChunk adds a copy, if the store has that id.
func (s *Store) PutChunk(ctx context.Context, storeID string, at ChunkPlace, content []byte) error {
	name := at.object(rand.Text() + sizeMark + strconv.Itoa(len(content)))
	return s.inStore(ctx, storeID, func() error { return s.putBytes(ctx, name, content) })
}

// CheckMounted fails if the store is a folder that lacks that id.
func (s *Store) CheckMounted(ctx context.Context, storeID string) error {
	if s.folder == "" {
		return nil
	}
	return s.checkID(ctx, storeID)
}

// inStore fails unless the store has that id before and after a call. Only a folder must wait to hear of one, since its mount may have failed.
func (s *Store) inStore(ctx context.Context, storeID string, call func() error) error {
	if s.folder == "" && storeID == "" {
		return call()
	}
	if err := s.checkID(ctx, storeID); err != nil {
		return err
	}
	if err := call(); err != nil {
		return err
	}
	return s.checkID(ctx, storeID)
}

// checkID is verify for a scheduler, which must make no id.
func (s *Store) checkID(ctx context.Context, want string) error {
	if want == "" {
		return fmt.Errorf("no broker has found %s, which the first agent writes; do the brokers and agents have this store too?", idName)
	}
	id, err := s.ID(ctx)
	if err == nil && id != want {
		return s.errAnotherStore(id, want)
	}
	return err
}

// ReadChunk replaces a buffer's content with a chunk's, which has matched its digest unless there is an error.
func (s *Store) ReadChunk(ctx context.Context, at ChunkPlace, content *bytes.Buffer) error {
	names, err := s.bucket.List(ctx, string(at))
	if err != nil {
		return err
	}
	for _, name := range copies(names) {
		if err := s.readCopy(ctx, at, name, content); !errors.Is(err, ErrNoChunk) {
			return err
		}
		_ = s.putBytes(ctx, at.object(name+retiredMark), nil) // So that the next submission replaces it. The next reader tries again.
	}
	if err := s.verify(ctx); err != nil { // A mount that has failed lacks everything.
		return err
	}
	return ErrNoChunk
}

// readCopy takes a copy for damaged if two reads give the same wrong bytes. Otherwise the way here is to blame.
func (s *Store) readCopy(ctx context.Context, at ChunkPlace, name string, content *bytes.Buffer) error {
	var found [2]container.Chunk
	for i := range found {
		object, err := s.bucket.Get(ctx, at.object(name), 0, 0)
		if err != nil {
			return err
		}
		content.Reset()
		_, err = content.ReadFrom(s.paced(ctx, io.LimitReader(object, container.MaxChunk+1)))
		if err := errors.Join(err, object.Close()); err != nil {
			return err
		}
		found[i] = container.ChunkOf(content.Bytes())
		if found[i] == at.Chunk() {
			return nil
		}
	}
	if found[0] == found[1] {
		return ErrNoChunk
	}
	return errUnsteady
}

// RetireChunk retires the copies that there are now, and returns the call that deletes just those. It touches no store but the
// one with that id: another cluster's may have a pool of the same name.
func (s *Store) RetireChunk(ctx context.Context, storeID string, at ChunkPlace) (remove func() error, _ error) {
	if err := s.checkID(ctx, storeID); err != nil {
		return nil, err
	}
	names, err := s.bucket.List(ctx, string(at))
	if err != nil {
		return nil, err
	}
	for _, name := range copies(names) {
		if err := s.putBytes(ctx, at.object(name+retiredMark), nil); err != nil {
			return nil, err
		}
		names = append(names, name+retiredMark)
	}
	slices.Sort(names) // A copy goes before its mark.
	return func() error {
		for _, name := range slices.Compact(names) {
			if err := s.bucket.Delete(ctx, at.object(name)); err != nil {
				return err
			}
		}
		if s.folder != "" {
			_ = s.bucket.Delete(ctx, string(at)) // It stays if a new copy has come.
		}
		return nil
	}, nil
}
