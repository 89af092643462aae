package raftlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

func TestNoChangedBitOfASnapshotsMetaChangesWhatItMeans(t *testing.T) {
	d := foundWith(t, t.TempDir())
	defer d.close()
	want, err := d.List()
	check(t, err)
	path := d.snapshotPath(want[0].ID, "meta.json")
	text, err := os.ReadFile(path)
	check(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	check(t, err)
	defer file.Close()
	for bit := range 8 * len(text) {
		changed := bytes.Clone(text)
		changed[bit/8] ^= 1 << (bit % 8)
		d.snapshot = Position{}
		_, err := file.WriteAt(changed, 0)
		if check(t, err); d.inspectSnapshot() != nil {
			continue
		}
		got, _ := d.List()
		for _, meta := range got {
			meta.Peers = want[0].Peers // Nothing reads it.
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("it takes %s", changed)
		}
	}
}

func TestASnapshotThatIsDamagedWhileItsMemberRunsIsNotSent(t *testing.T) {
	d := foundWith(t, t.TempDir())
	defer d.close()
	var stopped error
	d.fail = func(err error) { stopped = err }
	all, err := d.List()
	check(t, err)
	raiseIndex(t, d.dir)
	if _, _, err := d.Open(all[0].ID); err == nil || !errors.Is(stopped, ErrDamaged) {
		t.Errorf("opening it gave %v, and the member stopped for %v", err, stopped)
	}
}

func raiseIndex(t *testing.T, dir string) {
	paths, err := filepath.Glob(dir + "/snapshots/*/meta.json")
	check(t, err)
	text, err := os.ReadFile(paths[0])
	check(t, errors.Join(err, os.WriteFile(paths[0], bytes.Replace(text, []byte(`"Index":1`), []byte(`"Index":3`), 1), 0o600)))
}

func TestTheIndexOfASnapshotWithNoSumIsCheckedByItsName(t *testing.T) {
	dir := unpack(t, "testdata/folder-v2")
	raiseIndex(t, dir)
	if err := Salvage(dir, new(tape)); !errors.Is(err, ErrDamaged) {
		t.Error(err)
	}
}

func TestASavedSumMatchesItsSnapshot(t *testing.T) {
	dir := unpack(t, "testdata/folder-v2")
	check(t, os.CopyFS(dir, os.DirFS("testdata/sum-v1")))
	check(t, Salvage(dir, new(tape)))
}
