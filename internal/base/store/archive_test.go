package store

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"sublet.example/sublet/grant"
)

// unpackAs020 returns the files that release 0.2.0 makes of an archive with no folders or symbolic links.
func unpackAs020(t *testing.T, archive []byte) map[string]string {
	files := map[string]string{}
	for r := tar.NewReader(bytes.NewReader(archive)); ; {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			return files
		}
		content, cut := io.ReadAll(r)
		check(t, err, cut)
		if _, again := files[h.Name]; again || h.Name == "." {
			t.Fatalf("it would fail on %s, which exists", h.Name)
		}
		files[h.Name] = string(content)
	}
}

func TestEitherReleaseStartsFromACheckpointWithHolesAndHardLinks(t *testing.T) {
	dir, again := t.TempDir(), t.TempDir()
	want := make([]byte, 1<<20+5)
	f, err := os.Create(filepath.Join(dir, "db"))
	check(t, err, f.Truncate(int64(len(want))), os.Link(f.Name(), filepath.Join(dir, "latest")))
	_, err = f.WriteAt([]byte("data"), 1<<19-2)
	copy(want[1<<19-2:], "data")
	check(t, err, f.Close())
	from, err := os.OpenRoot(dir)
	check(t, err)
	defer from.Close()
	listed, err := listFolder(from, 4*grant.MiB)
	check(t, err)
	var archive bytes.Buffer
	if check(t, listed.pack(&archive)); archive.Len() != int(listed.size) {
		t.Errorf("it has %d bytes, and was listed with %d", archive.Len(), listed.size)
	}
	if !maps.Equal(unpackAs020(t, archive.Bytes()), map[string]string{"db": string(want), "latest": string(want)}) {
		t.Error("0.2.0 gets other bytes")
	}

	to, err := os.OpenRoot(again)
	check(t, err)
	defer to.Close()
	check(t, unpack(to, &archive, os.Getuid(), os.Getgid()))
	got, unread := to.ReadFile("latest")
	db, lost := to.Stat("db")
	latest, err := to.Stat("latest")
	check(t, unread, lost, err)
	if blocks := db.Sys().(*syscall.Stat_t).Blocks; !bytes.Equal(got, want) || !os.SameFile(db, latest) || blocks*512 >= db.Size() {
		t.Errorf("it came back as %d bytes in %d blocks, with one inode: %v", len(got), blocks, os.SameFile(db, latest))
	}
}
