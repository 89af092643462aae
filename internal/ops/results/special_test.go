package results

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// overAPipe calls save for each kind of output that has an empty file where a folder has a named pipe, at out/rows.
func overAPipe(t *testing.T, save func(f *Folder, p Place, write func(io.Writer) error)) {
	for output, write := range map[string]func(io.Writer) error{"out/": tree{"rows": ""}.pack, "out/r*": tree{"rows": ""}.pack, "out/rows": text("")} {
		dir := t.TempDir()
		f, err := Open(dir)
		must(t, err, os.Mkdir(dir+"/out", 0o700), unix.Mkfifo(dir+"/out/rows", 0o600))
		save(f, PlaceOf(output, output, true), write)
		must(t, f.Close())
	}
}

func (f *Folder) has(name string, kind fs.FileMode) bool {
	info, _ := f.look(name)
	return info != nil && info.Mode().Type() == kind
}

func TestNoOutputIsLaidOverANamedPipe(t *testing.T) {
	refusal := func(err error) bool { return err != nil && strings.Contains(err.Error(), "out/rows is a pipe") }
	overAPipe(t, func(f *Folder, p Place, write func(io.Writer) error) {
		if err := f.Check(p, true); !p.packed() && !refusal(err) {
			t.Errorf("the check of %+v gave %v", p, err)
		}
		err := f.LayOver(p, true, write)
		if kept, _ := filepath.Glob(f.root.Name() + "/sublet-unsaved-*"); !refusal(err) || len(kept) != 1 || !f.has("out/rows", fs.ModeNamedPipe) {
			t.Errorf("%+v gave %v, and is kept as %q", p, err, kept)
		}
	})
}

func TestAFetchSetsANamedPipeAside(t *testing.T) {
	for _, succeeded := range []bool{true, false} {
		overAPipe(t, func(f *Folder, p Place, write func(io.Writer) error) {
			d, err := f.Draft(Place{})
			must(t, err)
			defer d.Close()
			must(t, d.Replace(p, succeeded, write))
			if !f.has("out/rows", 0) || !f.has("stale/out/rows", fs.ModeNamedPipe) || f.SetAsideCount() != 1 {
				t.Errorf("%+v, of a task whose success is %v, did not set the pipe aside", p, succeeded)
			}
		})
	}
}
