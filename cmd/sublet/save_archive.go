package main

import (
	"fmt"
	"path/filepath"
	"strings"

	"sublet.example/sublet/container"
)

// outputToSave is one of a task's outputs.
type outputToSave struct {
	container.Output
	packed bool // It is a folder or a glob.
}

// localFolder is [container.SplitArchive] for an output's local name.
func localFolder(local, output string) (folder string, takes func(name string) bool) {
	_, takes = container.SplitArchive(output)
	if strings.HasSuffix(output, "/") {
		return local, takes
	}
	return filepath.Dir(local), takes
}

// checkApart takes a task's outputs by their local names. It fails if one would be saved beneath an entry of a folder or a glob, which the
// task could make a link to anywhere on this machine.
func checkApart(byLocal map[string]string) error {
	for outer, name := range byLocal {
		if !container.IsArchive(name) {
			continue
		}
		outer, takes := localFolder(outer, name)
		for inner, other := range byLocal {
			rest, err := filepath.Rel(outer, inner)
			entry, _, deeper := strings.Cut(rest, "/")
			if err == nil && entry != "." && entry != ".." && takes(entry) && (deeper || strings.HasSuffix(other, "/")) {
				return fmt.Errorf("%s would be saved inside %s", other, name)
			}
		}
	}
	return nil
}
