package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheManualListsJustTheBugsThatTestsShow(t *testing.T) {
	root := os.DirFS("../../..")
	ids := func(pattern, path string) (found []string) {
		text, err := fs.ReadFile(root, path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
			found = append(found, string(match[1]))
		}
		return found
	}
	var shown []string
	_ = fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, _ error) error { // What it misses shows as a difference.
		if strings.HasSuffix(path, "_test.go") {
			shown = append(shown, ids(`knownbug\.Shows\([\w.]+, "([^"]+)"`, path)...)
		}
		return nil
	})
	const row = "(?m)^\\| `([a-z0-9-]+)` \\|"
	slices.Sort(shown)
	shown = slices.Compact(shown)
	if listed := slices.Sorted(slices.Values(ids(row, "docs/known-issues.md"))); !slices.Equal(shown, listed) {
		t.Errorf("tests show\n%v\nand the manual lists\n%v", shown, listed)
	}
	for _, id := range ids(row, "README.md") {
		if !slices.Contains(shown, id) {
			t.Errorf("the README lists %s, which no test shows", id)
		}
	}
}
