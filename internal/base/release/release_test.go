package release

import (
	"os"
	"strings"
	"testing"
)

func TestTheChangelogBeginsWithThisRelease(t *testing.T) {
	text, err := os.ReadFile("../../../CHANGELOG.md")
	if _, rest, _ := strings.Cut(string(text), "\n## "); err != nil || !strings.HasPrefix(rest, Number+"\n") {
		t.Errorf("the changelog's first heading is not %s: %v", Number, err)
	}
}
