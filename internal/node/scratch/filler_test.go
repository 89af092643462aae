//go:build linux

package scratch

import (
	"cmp"
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestOnlyTheLargestHolderIsNamedForAShortDisk(t *testing.T) {
	for _, c := range []struct {
		ofFiles bool
		ids     []container.ID
		named   container.ID
		margin  Room
	}{
		{false, []container.ID{"idle", "large", "larger", "many"}, "larger", Room{Bytes: 10 * grant.MiB}},
		{false, []container.ID{"large", "larger"}, "", Room{Bytes: 20 * grant.MiB}},
		{true, []container.ID{"idle", "larger", "many"}, "many", Room{Files: 2 * trifleFiles}},
		{true, []container.ID{"many"}, "", Room{Files: 4 * trifleFiles}},
		{false, []container.ID{"idle"}, "", Room{}},
		{true, []container.ID{"larger"}, "", Room{}},
	} {
		g := Guard{Disk: newDisk(Config{StateDir: t.TempDir()}), Bound: grant.GiB}
		var users []User
		for _, id := range c.ids {
			dir := g.Disk.Path(id)
			data := make([]byte, map[container.ID]grant.Bytes{"large": 2 * grant.MiB, "larger": 4 * grant.MiB}[id])
			_, _ = rand.Read(data) // A disk may compress.
			err := cmp.Or(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, "data"), data, 0o600))
			for i := 0; id == "many" && i < trifleFiles; i++ {
				err = cmp.Or(err, os.WriteFile(filepath.Join(dir, strconv.Itoa(i)), nil, 0o600))
			}
			if err != nil {
				t.Fatal(err)
			}
			users = append(users, User{ID: id, Unnamed: func() grant.Bytes { return 0 }})
		}
		if got := g.Filler(users, c.ofFiles, c.margin); got != c.named {
			t.Errorf("of %v, %q is named", c.ids, got)
		}
	}
}
