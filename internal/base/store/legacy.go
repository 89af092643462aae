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
)

// Up to 0.3.0, all attempts of a key shared one archive, and one mark that named the attempt which could replace it. This file
// restores such an archive.

const legacySuffix = ".tar"

func legacyArchive(key string) string { return path.Join(checkpointsDir, key+legacySuffix) }
func legacyMark(key string) string    { return path.Join(checkpointsDir, key+".busy") }
func legacyPulse(key string) string   { return path.Join(checkpointsDir, key+".pulse") }

// stub takes the place of a shared archive that has been imported. Releases 0.4.0 and 0.5.0 stored these very bytes for every key.
var stub = func() []byte {
	var b bytes.Buffer
	w := tar.NewWriter(&b)
	records := map[string]string{"SUBLET.offset": "this checkpoint needs an agent of Sublet 0.4.0 or later"}
	if err := errors.Join(w.WriteHeader(&tar.Header{Name: "moved", Format: tar.FormatPAX, PAXRecords: records}), w.Close()); err != nil {
		panic(err)
	}
	return b.Bytes()
}()

// restoreFirst is for a key of which no attempt has an archive of its own yet.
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
	switch imported := all.newest(kindImported).name; {
	case err != nil && !errors.Is(err, io.EOF):
		return false, err
	case !missing && !bytes.Equal(head, stub): // It is never older than a copy.
		return true, s.importLegacy(ctx, a, content, to)
	case imported != "":
		return true, s.fetch(ctx, imported, to)
	}
	return false, nil
}

// importLegacy stores the shared archive again as an attempt's own, and so as that of its pool alone.
func (s *Store) importLegacy(ctx context.Context, a Attempt, archive io.Reader, to Folder) error {
	if err := s.unpackChecked(ctx, legacyArchive(a.Key), archive, to); err != nil {
		return err
	}
	if err := s.putFolder(ctx, a.object(kindImported), to.Path, math.MaxInt64, func() error { return nil }); err != nil {
		return err
	}
	return s.putChecked(ctx, legacyArchive(a.Key), bytes.NewReader(stub), int64(len(stub)), a.checkLease)
}

// deleteLegacyDrafts removes the folder in which earlier releases wrote that archive before they renamed it.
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
