package store

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/archive"
	"sublet.example/sublet/internal/base/idrange"
)

// Each attempt writes only objects that bear its own generation and id, and the checkpoint is the archive of the highest
// generation. So a request that arrives late, or a node that thaws, can replace nothing, and the bucket needs no conditional writes.

// Attempt is one container's use of a checkpoint.
type Attempt struct {
	// Pool is the one whose key it is. It is empty for a container that an agent of 0.2.0 started.
	Pool string
	Key  string
	ID   container.ID
	// Generation is what its restore gave.
	Generation Generation
	// Lapsed reports whether its lease has run out at any time, so that its task may have gone on elsewhere unknown to this node.
	Lapsed func() bool
	// Omit names the files of its folder that a save leaves out.
	Omit []string
}

func (a Attempt) checkLease() error {
	if a.Lapsed() {
		return ErrSuperseded
	}
	return nil
}

// These errors are not worth another try.
var (
	ErrTooLarge   = archive.ErrTooLarge
	ErrSuperseded = errors.New("a later attempt has taken over the checkpoint")
)

// Folder is where a checkpoint is restored, and whose its files become.
type Folder struct {
	Path     string
	UID, GID int
	Range    idrange.Range // For the files of a container's other users. It may be zero.
}

// Restored is the result of a restore.
type Restored struct {
	Generation Generation // For the Attempt, in all later calls.
	Found      bool       // There was a checkpoint.
}

// RestoreCheckpoint waits for any save that is under way, and for that of the attempt after, unless that is empty. It then fills an
// empty folder with the newest checkpoint, if there is one. Once it has succeeded, the caller owes a SaveCheckpoint, a
// ReleaseCheckpoint or a DiscardCheckpoint, and may start the container only if its lease has still not lapsed: that is what
// makes the order of generations the order in which attempts ran.
func (s *Store) RestoreCheckpoint(ctx context.Context, a Attempt, after container.ID, to Folder) (none Restored, _ error) {
	abandoned, err := s.awaitSaves(ctx, a.scope(), a.ID, after)
	if err != nil {
		return none, err
	}
	all, _, err := s.listSaves(ctx, a.scope())
	if err != nil {
		return none, err
	}
	if err := s.verify(ctx); err != nil { // A mount that has gone has no checkpoint either.
		return none, err
	}
	// The clock keeps the order if the store has been emptied beneath an attempt that has yet to save.
	a.Generation = Generation(max(1, time.Now().UnixMicro()))
	if len(all) > 0 {
		a.Generation = max(a.Generation, all[len(all)-1].generation+1)
	}
	if err := s.putPool(ctx, a); err != nil {
		return none, err
	}
	found := true
	if newest := all.newest(kindArchive); newest.name != "" {
		err = s.fetch(ctx, newest.name, to)
	} else {
		found, err = s.restoreFirst(ctx, a, all, to)
	}
	if err != nil {
		return none, err
	}
	if err := a.checkLease(); err != nil {
		return none, err
	}
	if err := s.putPulse(ctx, a); err != nil {
		return none, err
	}
	if err := s.deleteAll(ctx, abandoned...); err != nil { // Only now, or their nodes might take the task for deleted.
		return none, err
	}
	return Restored{a.Generation, found}, s.verify(ctx)
}

// awaited returns ErrSuperseded once no other attempt can have a use for this one's save. A pending object that has gone
// shows that only if the lease has lapsed. Otherwise someone may have emptied the store, and this node has the only copy.
func (s *Store) awaited(ctx context.Context, a Attempt) error {
	if !a.Lapsed() {
		return nil
	}
	return s.stillPending(ctx, a)
}

func (s *Store) stillPending(ctx context.Context, a Attempt) error {
	_, err := s.getBytes(ctx, a.object(kindPending), 0, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return s.superseded(ctx)
	}
	return err
}

// superseded is the error for an object that has gone, unless the whole store has, as when a mount fails.
func (s *Store) superseded(ctx context.Context) error {
	if err := s.verify(ctx); err != nil {
		return err
	}
	return ErrSuperseded
}

// SaveCheckpoint stores a folder that nothing writes to any more, and deletes what that makes obsolete. One whose files hold more
// than limit is refused. So is one for which sound fails once its files have been read.
func (s *Store) SaveCheckpoint(ctx context.Context, a Attempt, dir string, limit grant.Bytes, sound func() error) error {
	err := s.whileBeating(ctx, a, func() error { return s.putFolder(ctx, a.object(kindArchive), dir, limit, sound, a.Omit...) })
	if err != nil {
		return err
	}
	if err := s.verify(ctx); err != nil { // A mount may have gone meanwhile.
		return err
	}
	return s.prune(ctx, a)
}

// prune follows a save. It returns only ErrSuperseded: the save itself is done, and what stays goes with the next one, or with the task.
func (s *Store) prune(ctx context.Context, a Attempt) error {
	all, _, err := s.listSaves(ctx, a.scope())
	if err != nil {
		return nil //nolint:nilerr // See above.
	}
	newest := all.newest(kindArchive).generation
	// If its pending object is all that was there and has gone, the task's checkpoint was deleted while this node stood still.
	deleted := a.Lapsed() && len(all) == 1 && all[0].name == a.object(kindArchive)
	obsolete := append(all.before(newest), a.object(kindPending)) // A last beat may have come after a deletion.
	if deleted {
		obsolete = all.before(a.Generation + 1)
	}
	_ = s.deleteSaves(ctx, a.Key, obsolete)
	if deleted || newest > a.Generation {
		return ErrSuperseded
	}
	return nil
}

func (s *Store) putFolder(ctx context.Context, name, dir string, limit grant.Bytes, lastCheck func() error, omit ...string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	listed, err := archive.List(archive.Folder{Root: root}, archive.Options{Limit: limit, Sparse: true, Omit: omit})
	if err != nil {
		return err
	}
	content, packed := io.Pipe()
	defer content.Close()
	go func() { packed.CloseWithError(listed.PackSealed(packed)) }()
	return s.putChecked(ctx, name, content, listed.Size()+int64(archive.SealSize), lastCheck)
}

// putChecked holds the last byte back until lastCheck has passed. A folder asks it again just before the rename.
func (s *Store) putChecked(ctx context.Context, name string, content io.Reader, size int64, lastCheck func() error) error {
	checked := readerFunc(func([]byte) (int, error) {
		if err := lastCheck(); err != nil {
			return 0, err
		}
		return 0, io.EOF
	})
	return s.bucket.Put(ctx, name, s.paced(ctx, io.MultiReader(io.LimitReader(content, size-1), checked, content, checked)), size)
}

// ReleaseCheckpoint lets the next attempt start from the checkpoint as it is.
func (s *Store) ReleaseCheckpoint(ctx context.Context, a Attempt) error {
	if err := s.stillPending(ctx, a); err != nil { // Or this would leave an object of a task that has been deleted.
		return err
	}
	if err := s.putBytes(ctx, a.object(kindNone), []byte("\n")); err != nil {
		return err
	}
	return s.bucket.Delete(ctx, a.object(kindPending))
}

// DiscardCheckpoint removes the checkpoint of a task that has succeeded. It leaves what any later attempt has stored.
func (s *Store) DiscardCheckpoint(ctx context.Context, a Attempt) error {
	if err := s.stillPending(ctx, a); err != nil {
		return err
	}
	all, shared, err := s.listSaves(ctx, a.scope())
	if err != nil {
		return err
	}
	names := all.before(a.Generation + 1)
	if !shared {
		names = slices.Insert(names, 0, legacyArchive(a.Key))
	}
	return s.deleteSaves(ctx, a.Key, names)
}

// DeleteCheckpoint removes all that the store has of a task that will not run again, once any save that is under way is over.
// A broker of 0.4.0 names no pool, which stands for all.
func (s *Store) DeleteCheckpoint(ctx context.Context, pool, key string) error {
	if _, err := s.awaitSaves(ctx, deletable(pool, key), "", ""); err != nil {
		return err
	}
	all, shared, err := s.listSaves(ctx, deletable(pool, key))
	if err != nil {
		return err
	}
	if shared {
		return s.deleteSaves(ctx, key, all.before(math.MaxUint64))
	}
	if err := s.deleteLegacyDrafts(ctx, key); err != nil {
		return err
	}
	// HasCheckpoint goes by the last two of these, and by the saves.
	return s.deleteSaves(ctx, key, append(all.before(math.MaxUint64), legacyPulse(key), legacyMark(key), legacyArchive(key)))
}

// deleteSaves also removes the key's folder, if the store has real ones and that is empty then.
func (s *Store) deleteSaves(ctx context.Context, key string, names []string) error {
	if err := s.deleteAll(ctx, names...); err != nil {
		return err
	}
	if s.folder != "" {
		_ = s.bucket.Delete(ctx, savesDir(key)) // It stays if a later attempt has something in it.
	}
	return nil
}

// HasCheckpoint reports whether DeleteCheckpoint has anything left to remove, and whether it must leave another pool's. It only reads.
func (s *Store) HasCheckpoint(ctx context.Context, pool, key string) (has, shared bool, _ error) {
	if all, shared, err := s.listSaves(ctx, deletable(pool, key)); err != nil || len(all) > 0 || shared {
		return len(all) > 0, shared, err
	}
	for _, name := range []string{legacyMark(key), legacyArchive(key)} {
		if _, err := s.getBytes(ctx, name, 0, 1); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, false, err
		}
	}
	return false, false, nil
}
