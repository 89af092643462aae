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
			shown = append(shown, ids(`knownbug\.(?:Shows|MayShow)\(\w+, "([^"]+)"`, path)...)
		}
		return nil
	})
	const row = "(?m)^\\| `([a-z0-9-]+)` \\|"
	listed := append(ids(row, "docs/known-issues.md"), ids(row, "docs/promises.md")...)
	slices.Sort(listed)
	if slices.Sort(shown); !slices.Equal(slices.Compact(shown), listed) {
		t.Errorf("tests show\n%v\nand the manual lists\n%v", slices.Compact(shown), listed)
	}
}
