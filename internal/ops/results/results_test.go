package results

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

// tree has files' contents by their names. A content that starts with "->" stands for a link.
type tree map[string]string

func (files tree) pack(to io.Writer) error {
	w := tar.NewWriter(to)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		h, content := &tar.Header{Name: name, Mode: 0o644, Size: int64(len(files[name]))}, files[name]
		if target, isLink := strings.CutPrefix(content, "->"); isLink {
			h.Typeflag, h.Linkname, h.Size, content = tar.TypeSymlink, target, 0, ""
		}
		if err := w.WriteHeader(h); err != nil {
			return err
		}
		if _, err := io.WriteString(w, content); err != nil {
			return err
		}
	}
	return w.Close()
}

func text(content string) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.WriteString(w, content)
		return err
	}
}

var random = regexp.MustCompile(`-[A-Z2-7]{8,}`)

func wantTree(t *testing.T, dir string, want tree) {
	t.Helper()
	got := tree{}
	err := filepath.WalkDir(dir, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(name)
		if target, notLink := os.Readlink(name); notLink == nil {
			content, err = []byte("->"+target), nil
		}
		got[random.ReplaceAllString(strings.TrimPrefix(name, dir+"/"), "")] = string(content)
		return err
	})
	if err != nil || !maps.Equal(got, want) {
		t.Errorf("the folder has %q, want %q; %v", got, want, err)
	}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func layOver(dir, output string, write func(io.Writer) error) error {
	f, err := Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.LayOver(PlaceOf(output, output, true), true, write), f.Close())
}

func replace(dir, output string, write func(io.Writer) error) error {
	f, err := Create(dir)
	if err != nil {
		return err
	}
	d, err := f.Draft(Place{})
	if err == nil {
		err = d.Replace(PlaceOf(output, output, true), true, write)
		d.Close()
	}
	return errors.Join(err, f.Close())
}

func TestNoSaveFollowsALinkThatAnEarlierOneLeft(t *testing.T) {
	for output, write := range map[string]func(io.Writer) error{"out/": tree{"model": "new"}.pack, "out/m*": tree{"model": "new"}.pack, "out/model": text("new")} {
		for _, target := range []string{"../home", "own"} {
			top := t.TempDir()
			dir := top + "/results"
			must(t, layOver(top, "*", tree{"home/model": "mine", "results/own/model": "mine", "results/out": "->" + target}.pack))
			if err := layOver(dir, output, write); err == nil || !strings.Contains(err.Error(), "out is a link") {
				t.Errorf("%s: %v", output, err)
			}
			kept, _ := filepath.Glob(dir + "/sublet-unsaved-*")
			must(t, os.RemoveAll(kept[0]), replace(dir, output, write))
			wantTree(t, top, tree{"home/model": "mine", "results/own/model": "mine", "results/out/model": "new", "results/stale/out": "->" + target})
		}
	}
}

func TestNothingInStaleIsReplacedOrFollowed(t *testing.T) {
	dir, home := t.TempDir()+"/new/er", t.TempDir()
	must(t, replace(dir, "o*", tree{"out": "->" + home}.pack))
	for i, name := range []string{"a", "b", "a", "b"} {
		must(t, replace(dir, "out/", tree{name: fmt.Sprint(i), "caf\xe9/each": fmt.Sprint(i)}.pack))
	}
	wantTree(t, home, tree{})
	wantTree(t, dir, tree{"out/b": "3", "out/caf\xe9/each": "3", "stale/out": "->" + home, "stale/~2/out/a": "0", "stale/~3/out/b": "1", "stale/~4/out/a": "2"})
}

func TestTheSameResultAgainLeavesNoStaleFolder(t *testing.T) {
	dir, result := t.TempDir(), tree{"d/e/f": "1"}
	must(t, replace(dir, "0/out/", result.pack), os.Chmod(dir+"/0/out/d", 0o500), replace(dir, "0/out/", result.pack), replace(dir, "0/out/*", result.pack))
	if entries, err := os.ReadDir(dir); err != nil || len(entries) != 1 {
		t.Errorf("%v, %v", entries, err)
	}
}

func TestAnEntryOfAnotherKindLeavesNoMixOfTwoResults(t *testing.T) {
	dir, second := t.TempDir(), tree{"a": "2", "m": "2", "z": "2"}
	must(t, layOver(dir, "p/", tree{"a": "1", "m/x": "1", "z": "1"}.pack))
	if err := layOver(dir, "p/", second.pack); err == nil || !strings.Contains(err.Error(), "p/m is a folder here") {
		t.Error(err)
	}
	want := tree{"p/a": "1", "p/m/x": "1", "p/z": "1", "sublet-unsaved/a": "2", "sublet-unsaved/m": "2", "sublet-unsaved/z": "2"}
	wantTree(t, dir, want)
	must(t, replace(dir, "p/", second.pack))
	delete(want, "p/m/x")
	maps.Copy(want, tree{"p/a": "2", "p/m": "2", "p/z": "2", "stale/p/m/x": "1"})
	wantTree(t, dir, want)
}

func TestAMoveThatFailsUndoesThoseBeforeIt(t *testing.T) {
	dir, before := t.TempDir(), tree{"a": "old", "new": "new"}
	f, err := Open(dir)
	must(t, err, layOver(dir, "./", before.pack))
	if err := f.moveAll([]move{{"a", "aside"}, {"new", "a"}, {"none", "b"}}); !errors.Is(err, fs.ErrNotExist) {
		t.Error(err)
	}
	must(t, f.Close())
	wantTree(t, dir, before)
}

func TestAnOutputThatIsCutReplacesNothing(t *testing.T) {
	dir := t.TempDir()
	cut := func(w io.Writer) error { return errors.Join(tree{"a": "new"}.pack(w), io.ErrUnexpectedEOF) }
	must(t, layOver(dir, "p/a", text("old")))
	for _, output := range []string{"p/", "p/*", "p/a"} {
		if layOver(dir, output, cut) == nil || replace(dir, output, cut) == nil {
			t.Errorf("%s passed for whole", output)
		}
	}
	wantTree(t, dir, tree{"p/a": "old"})
}

func TestTwoOutputsWithOneLocalNameAreBothKept(t *testing.T) {
	dir := t.TempDir()
	f, err := Open(dir)
	must(t, err)
	lay := func(glob, content string) error {
		return f.LayOver(PlaceOf(glob, glob, true), true, tree{"part-1.csv": content}.pack)
	}
	must(t, lay("*.csv", "train"), lay("*-1.*", "train"))
	if lay("part-*", "test") == nil {
		t.Error("one output replaced the other")
	}
	must(t, f.Close())
	wantTree(t, dir, tree{"part-1.csv": "train", "sublet-unsaved/part-1.csv": "test"})
}

func TestADraftIsOutsideTheResultAndGoesOnceItsProcessHas(t *testing.T) {
	dir, place := t.TempDir(), PlaceOf("p/", "p/", true)
	f, err := Open(dir)
	must(t, err, layOver(dir, "p/a", text("old")))
	d, err := f.Draft(place)
	must(t, err)
	arrived, err := d.receive(place, tree{"a": "killed"}.pack)
	must(t, err, layOver(dir, "p/a", text("new")))
	wantTree(t, dir+"/p", tree{"a": "new"})
	wantTree(t, dir+"/"+arrived, tree{"a": "killed"})
	must(t, d.lock.Close(), f.Close(), replace(dir, "p/", tree{"a": "newer"}.pack))
	wantTree(t, dir, tree{"p/a": "newer"})
}

func TestManyLayTheirFilesInOneFolderAtOnce(t *testing.T) {
	dir, want := t.TempDir(), tree{"out/all": "same"}
	var all sync.WaitGroup
	for i := range 16 {
		want[fmt.Sprint("out/d/", i)] = "own"
		all.Go(func() {
			if err := layOver(dir, "out/", tree{fmt.Sprint("d/", i): "own", "all": "same"}.pack); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	wantTree(t, dir, want)
}
