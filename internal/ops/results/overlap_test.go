package results

import (
	"archive/tar"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"testing"
	"time"
)

func TestASavedFolderHasTheModeOfAnyNewOne(t *testing.T) {
	for _, mode := range []string{"1777", "555"} {
		pack := func(w io.Writer) error {
			top := &tar.Header{Typeflag: tar.TypeXGlobalHeader, PAXRecords: map[string]string{"SUBLET.top": mode}}
			first := tar.NewWriter(w)
			return errors.Join(first.WriteHeader(top), first.Flush(), tree{"a": "1"}.pack(w))
		}
		dir := t.TempDir()
		must(t, os.Chmod(dir, 0o775|fs.ModeSetgid), os.Mkdir(dir+"/plain", 0o777), replace(dir, "0/*", pack), layOver(dir, "out/", pack))
		want, err := os.Stat(dir + "/plain")
		for _, name := range []string{"/0", "/out"} {
			got, other := os.Stat(dir + name)
			if must(t, err, other); got.Mode() != want.Mode() {
				t.Errorf("%s has the mode %v, want %v", name, got.Mode(), want.Mode())
			}
		}
	}
}

func TestALinkThatOneOutputKeepsAndAnotherFollowsIsSavedFollowed(t *testing.T) {
	outputs := map[string]func(io.Writer) error{
		"out/": tree{"d/a": "1", "file": "->d/a", "last": "->d"}.pack, "out/file": text("1"), "out/l*": tree{"last/a": "1"}.pack,
	}
	want := tree{"out/d/a": "1", "out/file": "1", "out/last/a": "1"}
	for _, order := range [][]string{{"out/", "out/l*", "out/file"}, {"out/l*", "out/file", "out/"}} {
		dir := t.TempDir()
		f, err := Open(dir)
		must(t, err)
		for _, name := range order {
			must(t, f.LayOver(PlaceOf(name, name, true), true, outputs[name]))
		}
		must(t, f.Close())
		wantTree(t, dir, want)
	}
	dir := t.TempDir()
	for range 3 { // As for a task that failed, whose files replace no older ones.
		fetch(t, dir, func(d *Draft) {
			for _, name := range []string{"out/", "out/l*", "out/file"} {
				must(t, d.Replace(PlaceOf(name, name, true), false, outputs[name]))
			}
			if n := d.folder.SetAsideCount(); n != 0 {
				t.Errorf("%d count as set aside", n)
			}
		})
		wantTree(t, dir, want)
	}
}

func fetch(t *testing.T, dir string, save func(*Draft)) {
	f, err := Open(dir)
	must(t, err)
	d, err := f.Draft(Place{})
	must(t, err)
	save(d)
	d.Close()
	must(t, f.Close())
}

func TestAMissingOutputSetsAsideNothingThatHasJustBeenSaved(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		fetch(t, dir, func(d *Draft) {
			must(t, d.Replace(PlaceOf("0/out", "out/", true), false, tree{"a": "1"}.pack), d.folder.SetAside(PlaceOf("0/out/*", "out/*", true)))
		})
		wantTree(t, dir, tree{"0/out/a": "1"})
	}
}

func TestOneHasItsTurnInAFolderAtATime(t *testing.T) {
	dir := t.TempDir()
	fetch(t, dir, func(d *Draft) {
		for range 2 {
			end, err := d.folder.TakeTurn(t.Context())
			must(t, err)
			brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			if _, err := d.folder.TakeTurn(brief); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a second got %v", err)
			}
			cancel()
			end()
		}
	})
	wantTree(t, dir, tree{})
}

func TestAnOutputNeverTakesThePlaceOfOneFromAnotherPath(t *testing.T) {
	for _, c := range []struct {
		name  string
		write func(io.Writer) error
		fits  bool
	}{
		{"/out/a.csv", text("other"), false},
		{"/out/a.csv", text("1"), true},
		{"/out/d", text("1"), false},
		{"/out/*.csv", tree{"a.csv": "other"}.pack, false},
		{"/out/*.csv", tree{"a.csv": "1"}.pack, true},
		{"/out/*", tree{"d/c": "other"}.pack, false},
		{"/out/*", tree{"d/c": "3"}.pack, true},
	} {
		for _, supersedes := range []bool{false, true} {
			dir := t.TempDir()
			for range 2 {
				fetch(t, dir, func(d *Draft) {
					must(t, d.Replace(PlaceOf("0/out", "out/", true), supersedes, tree{"a.csv": "1", "b.csv": "2", "d/c": "3"}.pack))
					if err := d.Replace(PlaceOf("0"+c.name, c.name, true), supersedes, c.write); (err == nil) != c.fits {
						t.Errorf("%s beside out/ gives %v", c.name, err)
					}
				})
				wantTree(t, dir, tree{"0/out/a.csv": "1", "0/out/b.csv": "2", "0/out/d/c": "3"})
			}
		}
	}
}
