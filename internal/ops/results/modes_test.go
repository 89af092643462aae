package results

import (
	"archive/tar"
	"errors"
	"io"
	"io/fs"
	"os"
	"testing"
)

func TestWhatWasPrivateIsSavedPrivate(t *testing.T) {
	private := func(w io.Writer) error {
		first := tar.NewWriter(w)
		top := &tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"SUBLET.top": "700"}}
		return errors.Join(first.WriteHeader(top), first.Flush(), tree{"a": "1"}.pack(w))
	}
	for command, save := range map[string]func(string, string, func(io.Writer) error) error{"run": layOver, "fetch": replace} {
		dir := t.TempDir()
		must(t, os.WriteFile(dir+"/key", []byte("old"), 0o600), save(dir, "key", text("new")), save(dir, "keys/", private))
		wantTree(t, dir, tree{"key": "new", "keys/a": "1"})
		for name, want := range map[string]fs.FileMode{"/key": 0o600, "/keys": 0o700} {
			got, err := os.Stat(dir + name)
			if must(t, err); got.Mode().Perm() != want {
				t.Errorf("%s: %s has the mode %v, want %v", command, name, got.Mode(), want)
			}
		}
	}
}
