package deploy

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

func TestEveryLinkInThePagesLeadsSomewhere(t *testing.T) {
	repository := os.DirFS("..")
	code, link := regexp.MustCompile("(?s)```.*?```"), regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	heading, punctuation := regexp.MustCompile(`(?m)^#+ (.*)`), regexp.MustCompile(`[^\w -]`)
	prose := func(page string) string {
		text, _ := fs.ReadFile(repository, page) // A folder has no headings.
		return code.ReplaceAllString(string(text), "")
	}
	hasAnchor := func(page, anchor string) bool {
		for _, found := range heading.FindAllStringSubmatch(prose(page), -1) {
			if strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(found[1]), ""), " ", "-") == anchor {
				return true
			}
		}
		return false
	}
	for _, pattern := range []string{"*.md", "*/*.md", "*/*/*.md", "internal/*/*/*.md"} {
		pages, err := fs.Glob(repository, pattern)
		if err != nil || len(pages) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		for _, page := range pages {
			for _, found := range link.FindAllStringSubmatch(prose(page), -1) {
				to := page
				if found[1] != "" {
					to = path.Join(path.Dir(page), found[1])
				}
				if _, err := fs.Stat(repository, to); err != nil || found[2] != "" && !hasAnchor(to, found[2]) {
					t.Errorf("%s: %s leads nowhere", page, found[0][1:])
				}
			}
		}
	}
}
