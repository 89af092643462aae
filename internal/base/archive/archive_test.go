package archive

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestHolesAndHardLinksComeBackAndAreNotStored(t *testing.T) {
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
	listed, err := List(Folder{from}, Options{Limit: 4 * grant.MiB, Sparse: true})
	check(t, err)
	var archive bytes.Buffer
	if check(t, listed.Pack(&archive)); archive.Len() != int(listed.size) || archive.Len() > len(want)/4 {
		t.Errorf("it has %d bytes, and was listed with %d", archive.Len(), listed.size)
	}

	to, err := os.OpenRoot(again)
	check(t, err)
	defer to.Close()
	check(t, Unpack(to, &archive, Owner{UID: os.Getuid(), GID: os.Getgid()}))
	got, unread := to.ReadFile("latest")
	db, lost := to.Stat("db")
	latest, err := to.Stat("latest")
	check(t, unread, lost, err)
	if blocks := db.Sys().(*syscall.Stat_t).Blocks; !bytes.Equal(got, want) || !os.SameFile(db, latest) || blocks*512 >= db.Size() {
		t.Errorf("it came back as %d bytes in %d blocks, with one inode: %v", len(got), blocks, os.SameFile(db, latest))
	}
}

func unpackHeaders(t *testing.T, dir string, headers ...tar.Header) error {
	var packed bytes.Buffer
	w := tar.NewWriter(&packed)
	for _, h := range headers {
		check(t, w.WriteHeader(&h))
		_, err := w.Write(bytes.Repeat([]byte("x"), int(h.Size)))
		check(t, err)
	}
	root, err := os.OpenRoot(dir)
	check(t, err, w.Close())
	defer root.Close()
	return Unpack(root, &packed, Caller)
}

func TestAnotherProgramsArchiveIsLaidOverAFolder(t *testing.T) {
	dir := t.TempDir()
	check(t, os.Mkdir(dir+"/d", 0o700), os.WriteFile(dir+"/d/longer", []byte("old text"), 0o600), os.WriteFile(dir+"/d/kept", []byte("kept"), 0o600),
		os.Symlink("kept", dir+"/d/link"))
	check(t, unpackHeaders(t, dir, tar.Header{Typeflag: tar.TypeXGlobalHeader}, tar.Header{Name: "./", Mode: 0o755}, tar.Header{Name: "./d/", Mode: 0o755},
		tar.Header{Name: "./d/longer", Size: 1, Mode: 0o644}, tar.Header{Name: "d/link", Size: 2, Mode: 0o644}, tar.Header{Name: "no/entry/above", Size: 3, Mode: 0o4755}))
	for name, want := range map[string]string{"d/longer": "x", "d/link": "xx", "d/kept": "kept", "no/entry/above": "xxx"} {
		got, unread := os.ReadFile(filepath.Join(dir, name))
		info, err := os.Lstat(filepath.Join(dir, name))
		check(t, unread, err)
		if string(got) != want || info.Mode() != info.Mode().Perm() {
			t.Errorf("%s is %v, with %q", name, info.Mode(), got)
		}
	}
}

func TestNoEntryLeavesItsFolder(t *testing.T) {
	outside := t.TempDir()
	check(t, os.WriteFile(outside+"/there", nil, 0o600))
	for name, headers := range map[string][]tar.Header{
		"dots":      {{Name: "../" + filepath.Base(outside) + "/made"}},
		"absolute":  {{Name: outside + "/made"}},
		"symlink":   {{Typeflag: tar.TypeSymlink, Name: "l", Linkname: outside}, {Name: "l/made"}},
		"hard link": {{Typeflag: tar.TypeLink, Name: "l", Linkname: outside + "/there"}},
		"device":    {{Typeflag: tar.TypeChar, Name: "null", Devmajor: 1, Devminor: 3}},
	} {
		err := unpackHeaders(t, t.TempDir(), headers...)
		if left, _ := os.ReadDir(outside); err == nil || len(left) != 1 {
			t.Errorf("%s: %v, and the other folder has %v", name, err, left)
		}
	}
}

func TestAFileThatShrinksFailsThePackByName(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	check(t, err)
	defer root.Close()
	check(t, root.WriteFile("table", []byte("rows"), 0o600))
	listed, err := List(Folder{root}, Options{Limit: grant.MiB})
	check(t, err, root.WriteFile("table", nil, 0o600))
	if err := listed.Pack(io.Discard); err == nil || !strings.Contains(err.Error(), "table has changed") {
		t.Error(err)
	}
}

func TestAFileThatIsReplacedOrRewrittenFailsThePack(t *testing.T) {
	then := time.Unix(1e9, 0)
	for name, change := range map[string]func(*os.Root) error{
		"replaced by a longer one": func(r *os.Root) error {
			return errors.Join(r.WriteFile("new", []byte("steps=25000"), 0o600), r.Chtimes("new", then, then), r.Rename("new", "settings"))
		},
		"rewritten at its length": func(r *os.Root) error { return r.WriteFile("settings", []byte("steps=25"), 0o600) },
	} {
		root, err := os.OpenRoot(t.TempDir())
		check(t, err)
		check(t, root.WriteFile("settings", []byte("steps=10"), 0o600), root.Chtimes("settings", then, then))
		listed, err := List(Folder{root}, Options{Limit: grant.MiB})
		check(t, err, change(root))
		if err := listed.Pack(io.Discard); err == nil || !strings.Contains(err.Error(), "settings has changed") {
			t.Errorf("%s: %v", name, err)
		}
		check(t, root.Close())
	}
}

func TestAnArchiveThatEndsBetweenEntriesIsCutShort(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	var packed bytes.Buffer
	check(t, err, tar.NewWriter(&packed).WriteHeader(&tar.Header{Name: "first"}))
	defer root.Close()
	if err := Unpack(root, &packed, Caller); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
}
