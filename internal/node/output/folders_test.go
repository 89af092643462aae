//go:build linux

package output

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/scratch"
)

func TestAGlobFollowsTheLinksThatItTakes(t *testing.T) {
	for target, want := range map[string]string{
		"work/epoch7":      "m-0=first m-1=weights",
		"/tmp/work/epoch7": "m-0=first m-1=weights",
		"work":             "m-0=first m-1= m-1/epoch7=weights",
		"m-0":              "m-0=first m-1=m-0",
		"m-2":              "m-0=first m-1=m-2; m-1 is a link to nothing",
		"m-1":              "m-0=first m-1=m-1; m-1: too many levels of symbolic links",
		"/etc/passwd":      "m-0=first m-1=/etc/passwd; m-1: " + errOutside.Error(),
	} {
		run, _ := say(t, "")
		s, log := newLog(t, run, t.TempDir())
		ending := exitWith(t, map[string]string{"m-0": "first", "work/epoch7": "weights"}, "m-*")
		ending.Pack = true
		if err := os.Symlink(target, filepath.Join(ending.Scratch, scratch.TmpDir, "m-1")); err != nil {
			t.Fatal(err)
		}
		defect, err := log.Seal(ending)
		chunk, _ := s.Read(link.LogQuery{ID: "c", Output: container.Output{File: "m-*"}})
		var entries []string
		r := tar.NewReader(bytes.NewReader(chunk.Data))
		for h, end := r.Next(); end == nil; h, end = r.Next() {
			content, _ := io.ReadAll(r)
			entries = append(entries, h.Name+"="+h.Linkname+string(content))
		}
		if got := strings.Join(entries, " ") + strings.Replace(defect.Detail, "keeping the output m-*:", ";", 1); got != want || err != nil {
			t.Errorf("a link to %s gave %q, %v", target, got, err)
		}
	}
}
