//go:build linux

package output

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"sublet.example/sublet/container"
)

// manifestFile is in each log's folder. It is empty until the log is finished, and then gives the size of each other
// file, so that what a loss of power or an old disk leaves of a log is not taken for all of it. The logs of 0.1 have none.
const manifestFile = "manifest"

func (s *Logs) manifestPath(id container.ID) string {
	return filepath.Join(s.folder(id), manifestFile)
}

// makeFolder comes before anything is put in a log's folder.
func (s *Logs) makeFolder(id container.ID) error {
	if err := os.MkdirAll(s.folder(id), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(s.manifestPath(id), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return f.Close()
}

func (s *Logs) sizes(id container.ID) (map[string]int64, error) {
	sizes := map[string]int64{}
	return sizes, fs.WalkDir(os.DirFS(s.folder(id)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || path == manifestFile {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			sizes[path] = info.Size()
		}
		return err
	})
}

func (s *Logs) writeManifest(id container.ID) error {
	if err := s.makeFolder(id); err != nil {
		return err
	}
	sizes, unlisted := s.sizes(id)
	text, err := json.Marshal(sizes)
	if err := cmp.Or(unlisted, err); err != nil {
		return err
	}
	return os.WriteFile(s.manifestPath(id), text, 0o600)
}

// CheckWhole fails unless all of a finished log is there.
func (s *Logs) CheckWhole(id container.ID) error {
	text, unread := os.ReadFile(s.manifestPath(id))
	sizes, err := s.sizes(id) // Asked last, as the log may be dropped meanwhile.
	var want map[string]int64
	switch {
	case err != nil:
		return fmt.Errorf("the node no longer has the output of %s", id)
	case errors.Is(unread, fs.ErrNotExist):
	case json.Unmarshal(text, &want) != nil || !maps.Equal(sizes, want):
		return fmt.Errorf("the node has lost the rest of the output of %s", id)
	}
	return nil
}
