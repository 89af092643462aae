package store

import (
	"archive/tar"
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"path"
	"strings"

	"sublet.example/sublet/grant"
)

// Up to 0.3.0, all attempts of a key shared one archive, and one mark that named the attempt which could replace it. This file
// restores such an archive, finishes the containers that an agent of 0.3.0 began, and keeps such agents off a key that has moved on.

func legacyArchive(key string) string { return path.Join(checkpointsDir, key+".tar") }
func legacyMark(key string) string    { return path.Join(checkpointsDir, key+".busy") }
func legacyPulse(key string) string   { return path.Join(checkpointsDir, key+".pulse") }

// IsShared reports whether an object is one that the attempts of 0.3.0 share. A bucket must not repeat the deletion of one, and a
// folder keeps its drafts in NAME.drafts, which such an attempt removes when it takes over.
func IsShared(name string) bool { return path.Dir(name) == checkpointsDir }

// stub takes the place of the shared archive. An agent of 0.3.0 would otherwise start from an old checkpoint, or from none, and
// say nothing. It fails to read this entry's offset, quotes that, and ends the container as a node fault, which schedulers retry.
var stub = func() []byte {
	var b bytes.Buffer
	w := tar.NewWriter(&b)
	records := map[string]string{"SUBLET.offset": "this checkpoint needs an agent of Sublet 0.4.0 or later"}
	if err := errors.Join(w.WriteHeader(&tar.Header{Name: "moved", Format: tar.FormatPAX, PAXRecords: records}), w.Close()); err != nil {
		panic(err)
	}
	return b.Bytes()
}()

// restoreFirst is for a key of which no attempt has an archive of its own yet. It leaves the stub in place.
func (s *Store) restoreFirst(ctx context.Context, a Attempt, all saves, to Folder) (found bool, _ error) {
	shared, err := s.bucket.Get(ctx, legacyArchive(a.Key), 0, 0)
	missing := errors.Is(err, fs.ErrNotExist)
	if missing {
		shared, err = io.NopCloser(strings.NewReader("")), s.verify(ctx)
	}
	if err != nil {
		return false, err
	}
	defer shared.Close()
	content := bufio.NewReader(s.paced(ctx, shared))
	head, err := content.Peek(len(stub))
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	stubbed, imported := bytes.Equal(head, stub), all.newest(kindImported).name
	switch {
	case !missing && !stubbed: // It is never older than a copy.
		found, err = true, s.importLegacy(ctx, a, content, to)
	case imported != "":
		found, err = true, s.fetch(ctx, imported, to)
	default:
		err = nil
	}
	if err != nil || stubbed {
		return found, err
	}
	return found, s.putStub(ctx, a)
}

// importLegacy stores the shared archive again, since the stub is about to replace it.
func (s *Store) importLegacy(ctx context.Context, a Attempt, archive io.Reader, to Folder) error {
	if err := s.unpackChecked(ctx, legacyArchive(a.Key), archive, to); err != nil {
		return err
	}
	return s.putFolder(ctx, a.object(kindImported), to.Path, math.MaxInt64, func() error { return nil })
}

// putStub first takes away the mark and the drafts of an agent of 0.3.0 that has fallen silent, so that its save fails if it wakes.
func (s *Store) putStub(ctx context.Context, a Attempt) error {
	_, busy, err := s.legacySave(ctx, a.Key)
	switch {
	case err != nil:
		return err
	case a.Lapsed(): // Such an agent may be running a later attempt.
		return ErrSuperseded
	case busy:
		if err := s.bucket.Delete(ctx, legacyMark(a.Key)); err != nil {
			return err
		}
		if err := s.deleteLegacyDrafts(ctx, a.Key); err != nil {
			return err
		}
	}
	return s.putChecked(ctx, legacyArchive(a.Key), bytes.NewReader(stub), int64(len(stub)), a.checkLease)
}

// deleteLegacyDrafts removes the folder in which an agent of 0.3.0 wrote an archive before it renamed it.
func (s *Store) deleteLegacyDrafts(ctx context.Context, key string) error {
	if s.folder == "" {
		return nil
	}
	dir := legacyArchive(key) + ".drafts"
	names, err := s.bucket.List(ctx, dir)
	for _, name := range append(names, "") {
		_ = s.bucket.Delete(ctx, path.Join(dir, name)) // NFS keeps one that this machine has open, under a name that nobody will rename.
	}
	return err
}

// legacySave reports whether the key has a mark, and returns something that changes while its holder saves.
func (s *Store) legacySave(ctx context.Context, key string) (pulse []byte, busy bool, _ error) {
	for _, name := range []string{legacyMark(key), legacyPulse(key)} {
		text, err := s.getBytes(ctx, name, 0, 0)
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return nil, false, err
		}
		pulse, busy = append(pulse, text...), true
	}
	return pulse, busy, nil
}

// holdsLegacyMark fails unless the mark still names the attempt, in its first word.
func (s *Store) holdsLegacyMark(ctx context.Context, a Attempt) error {
	mark, err := s.getBytes(ctx, legacyMark(a.Key), 0, 0)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.HasPrefix(mark, []byte(a.ID+" ")) {
		return s.superseded(ctx)
	}
	return err
}

// saveLegacy replaces the shared archive, since the next attempt may be on a node of either release.
func (s *Store) saveLegacy(ctx context.Context, a Attempt, dir string, limit grant.Bytes, sound func() error) error {
	return s.finishLegacy(ctx, a, func() error {
		err := s.putFolder(ctx, legacyArchive(a.Key), dir, limit, func() error { return errors.Join(sound(), s.holdsLegacyMark(ctx, a)) })
		if err != nil {
			return err
		}
		return s.putNone(ctx, a) // For an attempt that names this one.
	})
}

// finishLegacy beats until the mark is gone, or a slow call might remove the next attempt's.
func (s *Store) finishLegacy(ctx context.Context, a Attempt, work func() error) error {
	err := s.whileBeating(ctx, a, func() error {
		if err := work(); err != nil {
			return err
		}
		if err := s.holdsLegacyMark(ctx, a); err != nil {
			return err
		}
		return s.bucket.Delete(ctx, legacyMark(a.Key))
	})
	if err == nil {
		_ = s.bucket.Delete(ctx, legacyPulse(a.Key)) // With no mark, it means nothing.
	}
	return err
}
