package raftlog

import (
	"io/fs"
	"maps"
	"os"
	"testing"
)

func TestASalvageLeavesTheFolderAsItIs(t *testing.T) {
	contents := func(dir string) map[string]string {
		files, folder := map[string]string{}, os.DirFS(dir)
		check(t, fs.WalkDir(folder, ".", func(path string, entry fs.DirEntry, err error) error {
			var content []byte
			if err == nil && !entry.IsDir() {
				content, err = fs.ReadFile(folder, path)
			}
			files[path] = string(content)
			return err
		}))
		return files
	}
	for _, sample := range []string{"testdata/folder-v1", "testdata/folder-v2"} {
		dir := unpack(t, sample)
		before := contents(dir)
		if check(t, Salvage(dir, new(tape))); !maps.Equal(before, contents(dir)) {
			t.Errorf("%s was changed", sample)
		}
	}
}
