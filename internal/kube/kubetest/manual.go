//go:build linux

package kubetest

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Source returns the path of a file of the repository.
func Source(tb testing.TB, path string) string {
	tb.Helper()
	root, err := exec.CommandContext(tb.Context(), "go", "list", "-m", "-f", "{{.Dir}}").Output()
	Must(tb, err)
	return filepath.Join(strings.TrimSpace(string(root)), path)
}

var codeBlock = regexp.MustCompile("(?s)\n```\\w*\n(.*?\n)```\n")

// Example returns the first block of code under a heading of one of the manual's pages, so that a test runs what a reader would.
func Example(tb testing.TB, page, heading string) string {
	tb.Helper()
	text, err := os.ReadFile(Source(tb, "docs/"+page))
	Must(tb, err)
	_, section, _ := strings.Cut(string(text), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	block := codeBlock.FindStringSubmatch(section)
	if block == nil {
		tb.Fatalf("%s has no code under %q", page, heading)
	}
	return block[1]
}
